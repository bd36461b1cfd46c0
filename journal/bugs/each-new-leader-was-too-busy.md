# Each new leader of a shard was too busy to stay (K148)

**Found by** a back-dated run of `shift`: forty leaders in five minutes ([the runs](../shift-shares.md)).

**Repeated** with the load of `load/kill_in_replay_churns_leaders`, 400 robots, and all three nodes moved onto one core. It needs no kill. On four cores, 300 robots gave one election.

**Cause,** from samples of the shard's stack while its heartbeat was overdue. A new leader is sent every unacknowledged report, asks every event request again, copies its decider and decides a large first entry.
That is many short tasks, but its heartbeat waited up to 5 s behind them. After 2 s it was taken for hung, and the next leader began the same work. Event requests were only a small part of it.

**Fix.** Each change of leader doubles the time for which a busy loop is spoken for, up to 16 s, until one leader has lasted 30 s (`KeepAlive`). A hung sync, a pause and a death are noticed as before.
The samples also showed `Lookahead` taking committed facts from the front of an array, which is quadratic in a backlog. It now has a queue.

| code, side by side for three minutes | changes of leader | events acknowledged |
|---|---|---|
| before | 18 | 663,000 |
| with both | 4 | 1,004,000 |

That is one run each, on a busy machine. Both were stopped before the script gave its own result.

**Test.** `KeepAliveTest`, which was written after the fix. `Lookahead`'s change has none.

**Cost.** Within 30 s of an election, a leader whose loop really hangs is replaced after 4 s or more, not 2.

**Open.** One change in each run was the kill, so three were still needless. Taking a new leader's reports in slices would spare them, and was not built.

**Tried and not kept:** the same doubling for the time in which a silent leader is given up, from 150 ms to 1.2 s. Two pairs of runs of the script had 400 robots and all nodes on one core, and were stopped after 330 s.
The logs name 10 and 8 leaders without it, and 10 and 6 with it; the last terms were 22 and 14, against 16 and 9. That is little, and a second death within 30 s would be noticed up to a second later.
