# A home that hung just after an outage held an agent's events for 10 s

- **Found by** the simulation, at seed 22000000083.
- **Showed.** All three nodes were cut off from each other, and refused calls. The agent's home then hung, and the others served. The agent called neither for 10 s.
- **Cause.** After any outage of all, a handshake has 10 s to itself, since a restart queues the whole fleet's.
- **Fix.** That holds only if a call to the other node has ended with no refusal in words. One that has refused each call was doing as many handshakes throughout.
- **Test.** `StagedSeedsTest`, which was an expected failure. `FailoverTest` still has one handshake after a restart.
- **Left.** After a restart of all, a home that hangs still takes 10 s. The agent hears nothing from it, just as from one with a queue of 9 s, so any sooner call is also made in each such queue. With 3 s an agent [made three handshakes](../changed-checks.md).
