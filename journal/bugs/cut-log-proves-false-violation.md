# A log that was cut after an `off` proved a false Violation

**Found by** an independent tester (a model).

**How it showed.** An agent parked in a cell with `off`, came back early and left. With its later lines deleted from a real proof of a
Clear, `verify` accepted a Violation. No key was needed.

**Cause.** A later event can take back the stay that an `off` promises, and a log that just stops does not show that there was none.

**Fix.** Violations are judged again by a fold in which an `off` proves a stay only as far as the next marker or event
(`SquadFold.countOnlyMarkedStays`).

**What failed.** The first fix checked afterwards whether a log stopped at the `off`. A second tester appended the agent's own last
marker as a `base`. The log then went on, and the promised stay stood.

**Test.** `ProofForgeryTest.aLogThatStopsAtAnOffProvesNoStayAfterIt`, and `noCutOrSkipHidesAReturnOrALateRecord`.

**Cost.** Such a Violation is published as before, but can be proved only after the agent's next marker. An earlier proof of one must
be made again.
