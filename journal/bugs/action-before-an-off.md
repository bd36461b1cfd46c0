# An action from just before an off broke it

**Found by** an independent tester (a model), on real processes.

**How it showed.** One program emitted, and another said `off` 40 ms later and was read first. `limits` paged.

**Cause.** An event that is up to 100 ms behind the log's end is moved up to it, and that put this one after the `off`.

**Fix.** An event from before the `off` that ends the log is a late record, however slightly.

**Test.** `ReturnFromOffTest.anActionFromJustBeforeAnOffIsNoReturn`.

**Cost.** None.
