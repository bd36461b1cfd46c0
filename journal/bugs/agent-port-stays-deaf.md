# A node's agent port stopped accepting for good

**Found by** an independent tester (a model).

**How it showed.** A node had taken over a revoked node's port. 2,048 callers stalled there while one called its own port.
After all had left, its own port accepted nobody, and its health was 200.

**Cause.** One count of open handshakes serves all ports, but a caller that left switched on only its own port, and only if
the count then had room.

**Fix.** `Acceptor` remembers the ports that it has paused, and resumes them all once there is room.

**Test.** `AgentLinkTest.aCrowdAtOnePortLeavesNoOtherPortDeaf`.

**Cost.** None.
