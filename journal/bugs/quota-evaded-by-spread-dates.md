# An agent that spread its events' dates had no quota

**Found by** a reading of the code (K35).

**How it showed.** `Quota` took all of 1.6 GB in a mission that was a minute old, since each frame's events spanned 50 s.

**Cause.** A frame that was sparse by its own dates was free, however many frames claimed the same time.

**Fix.** An agent's sparse frames together get 128 kB for each second of the mission, and of one hour more. Beyond that they count as dense.

**Test.** `QuotaTest.spreadDatesBuyNoMoreThanTheRateSinceTheMissionBegan`. It was not rerun on real processes.

**Cost.** None seen. A node counts in memory, so its restart renews the allowance. In an old mission the allowance is large, and may come
all at once: [an honest backlog can too](../limits-with-no-fix.md#smaller-limits).
