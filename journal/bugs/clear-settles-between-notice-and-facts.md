# A late record left a Clear unmarked if its window settled just then

**Found by** the simulation: `--arrivals 1`, seeds 77002157 and 77002591.

**How it showed.** A late fix made a cell too close to call. It reached the cluster just as the last awaited agent was sealed. The window became Clear, and was never marked. In other orders of arrival it was.

**Cause.** A place hears of a late piece twice: by a notice, and by its facts, which may come later. It watched only the windows that had settled at the notice.
One that settled between the two was neither held by the facts nor watched.

**Fix.** A place watches the piece's windows up to 30 s beyond the notice, settled or not, and marks those that are final when the facts show a close call.

**Test.** `LateRecordTest.alsoIfItsWindowSettlesBetweenItsNoticeAndItsFacts`, seen to fail. Both seeds pass. So do 910006950, 910007199, 920006873 and 920007045 on their own build with only this fix: each Clear comes at the same instant, and is marked within 0.7 s. It was not run on real processes.

**Cost.** A place with a late piece is judged on each fact for a few windows more. It was not measured.
