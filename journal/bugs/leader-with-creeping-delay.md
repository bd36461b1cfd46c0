# A leader whose links slowed down gradually kept the lead

**Found by** an independent tester (a model).

**How it showed.** Its links gained 20 ms every 100 ms, up to 3 s. 25 of 31 Violations came over 5 s late, the worst after 19.7 s, and the
healthy nodes answered no query.

**Cause.** Heartbeats kept arriving at their usual spacing, so no timeout fired.

**Fix.** Voters time their links on the thread that no work holds (`Echoes`). A leader that is far from all others steps down if they are
near each other.

**Test.** `CreepingDelayTest`, seen to fail. It also holds that a leader stays if all links, or only a follower's, are slow.

**Cost.** Ten small messages a second from each member to each other.

Stepping down when commits take long would also fire under overload, where a change of leader only adds work.

**Still open.** On real processes the healthy nodes now answer, but 5 of 31 Violations were still late, the worst after 7.6 s. Probably the slow node
also stays the primary of its squads, for the same reason. That is not traced, and the script stays in `tests/known/`.
