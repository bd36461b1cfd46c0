# A node that was replaced while it hung was never ready again

**Found by** an independent tester (a model).

**How it showed.** After SIGSTOP, its replacement and SIGCONT, `/v1/ready` stayed 503, though the node held nothing.

**Cause.** Its Raft members never got the entry that removed them. They took themselves for voters, and readiness asked each for a linearizable read.

**Fix.** A member that the placement has dropped, and that no leader speaks to, is not asked.

**Test.** `NodeReplacementTest.aNodeThatWasReplacedWhileItHungLacksNothingWhenItReturns`, seen to fail.

**Cost.** None.
