# A new kind that nothing reports was not doubted until the agent heard of it

**Found by** [the agent's property test](../whole-agent-test.md).

**How it showed.** The roster gave the robot a kind that none of its sources reports. Its sites were Clear for the time out of range, and after each restart.

**Cause.** Doubt began when the change arrived, and a restart began again from the enrolment.

**Fix.** `AllowedActions` keeps the latest known row in the spool, and doubts back to a new row's start. The MAVLink feed names its concerns, so this holds for it too.

**Test.** `WholeAgentPropertyTest`.

**Cost.** A few bytes in the spool. The doubt is a late record, which marks Clears.
