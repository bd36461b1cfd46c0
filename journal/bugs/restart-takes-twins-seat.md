# A program that restarted ended the doubt about its dead twin

**Found by** a reading of the code, and shown on real processes by an independent tester (a model).

**How it showed.** Two radios named `["emit"]`. One died. The other said `end` and connected again, and the zone was Clear.

**Cause.** A restart was known only by the program's ended seat. That counted only if it had reported something, and the next client of any program erased it.

**Fix.** A seat stores its twins: the programs that named the same concerns beside it. None of them can take it.
If a twin with the same command line ends while the seat is vacant, it takes two such clients to fill the seat.

**Test.** `SuccessionTest.aCameraThatRestartsIsNotItsDeadTwin`, whose seven stories were seen to fail. `healthyTwinsComeBackInAnyOrder` and `eachOfTwoTwinsCanBeRetiredThroughOneCommand` hold that the doubt can end.

**Cost.** A seat holds up to 64 more numbers. A twin's own command retires the seat only while that twin is connected.
Twins with one command line [can still be confused](../agent-limits.md).
