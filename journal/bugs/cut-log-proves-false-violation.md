# A log that was cut after an `off` proved a false Violation

**Found by** an independent tester (a model).

**How it showed.** An agent parked in a cell with `off`, came back early and left. With its later lines deleted from a real proof of a
Clear, `verify` accepted a Violation. No key was needed.

**Cause.** A later event can take back the stay that an `off` promises, and a log that just stops does not show that there was none.

**Fix.** A proof counts an agent that is off in a cell only with a marker of it for that window or a later one (`Retrial`).

**Test.** `ProofForgeryTest.aLogThatStopsAtAnOffProvesNoStayAfterIt`.

**Cost.** Such a Violation is published as before, but can be proved only after the agent's next marker. An earlier proof of one must
be made again.
