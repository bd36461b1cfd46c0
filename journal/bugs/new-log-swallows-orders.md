# A re-enrolment for later swallowed the orders given before its time

**Found by** an independent tester (a model): `orders/planned_reenrol_swallows_later_orders`.

**How it showed.** A new tag was confirmed, and a cell that is closed to that tag stayed Clear with the robot inside.

**Cause.** Orders looked up an agent's latest log, which had not begun. Stand-downs, resumes and retirements did the same.

**Fix.** `MissionDraft.logsFrom` gives every log of the agent that still serves, and all four orders use it. Each log keeps its own base.

**Test.** `OrdersOfOneAgentTest.aNewLogForLaterSwallowsNone` gives six orders with and without such a log. All six failed first.

**Found in the fix** by another independent tester (a model). The first fix gave a resume's circle to the log that had not begun, which has a base of its own (`resume_moves_planned_log`). That log now just loses the pause.
