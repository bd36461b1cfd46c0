# A change from the present window made every squad read its whole history

**Found by** an independent tester (a model).

**How it showed.** After twelve hours, `mission apply --from` the present window's start held up a live Violation for 20 s.

**Cause.** The fold and its only snapshot had both gone past the change, so the squad was folded from nothing.

**Fix.** A replica keeps three earlier snapshots, each from just before a window's start and at least 10 s apart. It goes on
from the latest that the change leaves usable. Two snapshots on a timer of their own were tried first; the nearest was
then too old.

**Test.** `TakeoverTest.aChangeFromThePresentWindowFoldsOnlyTheLatestEventsAgain`. In the tester's run the wait is now 111 ms.

**Cost.** Up to three more snapshots of each squad in memory. A change that reaches further back, or comes just after a node's
start, still folds from the bases.
