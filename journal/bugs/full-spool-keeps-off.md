# A full spool refused the return from `off`, and left no doubt

**Found by** an independent tester (a model).

**How it showed.** A robot that was `off` with a full spool booted out of range and took a picture. It was refused, and its windows became Clear.

**Cause.** The refusal was remembered only in memory, and the run ended before it had the time.

**Fix.** The first refusal stores a note of the loss whatever the room, and [that ends the `off`](../positive-word.md).

**Test.** `OffPromiseTest.aReturnThatAFullSpoolRefusesOutOfRangeIsDoubt`.
