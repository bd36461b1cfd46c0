# The oracle wanted a promised breach before it had happened

**Found by** a sweep: seeds 21000000033 and 21000000035 broke `VIOLATION_IS_PROMPT`.

**Cause.** The product now waits until a breach that rests on an `off` has happened. The oracle still began that wait with the window.

**Fix.** Such a wait begins at the breach's instant (`Pieces.provedAt`). Any other proof counts as soon as it is held, whatever its stamps.

**Test.** `SimulationTest.aPromisedBreachIsDueOnlyOnceItHasHappened`.

**Later.** [A promise now proves no stay at all](parked-robot-left-just-in-time.md), and the oracle follows.
