# Checks that changed after 0.1.0

When a fault test fails, the system is fixed. A test that is itself wrong is replaced by one as strict, and a model that
did not write the change reads it. This is that reading. It covers the whole diff since `b9b778a` of the existing tests, the
simulation, the judge, the generator and the benchmark. Changes that only follow a new signature or add a case are left out.

| check | change | verdict |
|---|---|---|
| `EvidenceQuery` | takes `expired` for acknowledged events | **Too loose:** it did so in any run. It now needs a retention order, and a base that covers them |
| `ChangeHearing` | excuses a missed Violation with the cause `expired` | **Too loose:** also where no `ExpiryWatch` ran. Now only with retention |
| `ExpiryWatch` | excuses that cause for an added place | **Too loose:** in all its windows. Now only where the lookback precedes the place |
| oracle's `Limits` | accepts, and never demands, a breach for a collect without a fix beyond reach of any earlier fix, or of the way back to its area | Follows from the contract's reach. **Slightly loose:** with no position error it accepted a site in range. Fixed |
| `ChangeHearing` | counts a retired agent's later events | Stricter |
| `ChangeHearing` | takes doubts from the oracle, not from the product's `Checker` | More independent. It gives up reach's rounding margin, which the contract allows either way |
| `ChangeHearing` | reads an agent's row from its joining | Right: the earlier row never applied |
| `ChangeHearing`, `ChangeRun` | of a wiped spool, only the acknowledged part can demand a Violation or an end to `declared_lost` | Right. Clears are still held against all of it |
| `ExpiryWatch` | demands expiry only up to markers that arrived whole | Right: nothing else can be sealed |
| `RandomChange` | one robot for one added name | A narrower draw. The oracle cannot judge a sensor that changes, so no run covers that |
| `Storm` | a third staged schedule shares one slot | The older two run a third less often. Accepted then. Each now has one severe run in 16 again |
| `Cluster.replacements` | counts audited replacements, not placements | Stricter: a drain excuses no loss |
| `JournalTap`, `ReportTap` | cover joined agents and outlines; expired numbers are no copies | Stricter |
| simulated disk | a failed process's changes are covered by the next one's syncs | Right: a real `fsync` covers the file |
| `SimulationTest` | 12 seeds with changes became 32 | A superset, though the new orders alter each seed's schedule |
| `ReportingTest` | quiet replicas never send a vouched fact; the window is filled through three nodes | The design changed. A new case demands the fact when the shard lacks the speaker's; the overflow's assertions are the same |
| `RecordingTest` | a jam of 2,400 s, not 900 s | Smaller records need it to outgrow the first allocation. Same assertion |
| `StoreModelTest`, `DurabilityTest` | lower bounds on size and on batches | Stricter |
| `NodeBackupTest` | restores an archive, not a copied folder | Same assertions, and one more |
| `VicinityTest` | deleted with its class | `SpeedCheckTest` holds the replacement against all pairs |
| oracle's `Track`, `AgentLog`, `Pieces` | a pivot's short cut; compact contents | Exact, by the triangle inequality. It shares that idea with `SpeedCheck`, but no code, and `GroundTest` holds it against all pairs |
| black-box checker | rewritten to judge the standard load, with more scripts | The same faults, deadlines and margins. **Too loose** in one point: it no longer noticed evidence out of order. Restored |
| black-box `progress` | skips a fault in which jammed agents surely block every place | Right: the contract forbids those Clears. A history with no case still fails |
| `NewUserTest`, `ProtocolExamplesTest` | expect the new question of `import`; compare frames by fields | As strict |
| generator | faster | The same load: with 240 agents, six presets give the same files as 0.1.0, byte for byte |
| player | from 100 events a second, hands an agent 50 ms at once | The standard load is untouched. Waits count from the trace's time, but **it lowers the cost of an event**, so a figure at such a rate must say so |
| bench's audit | reads long logs in their signed form | The same comparison. It no longer exercises `evidence` for them |
| bench's bytes into the mission tier | counts the live part only | Fair, and the total is still printed. **Not comparable with 0.1.0's figure** |
| `GroupTest` | two cases staged a working member's removal before its replacement voted | One was as strict. The other was **too loose**: it passed with the ledger's safeguard off. It now also pauses the leaver |

## What no check covered

`ReleasedDataTest` passed while an upgrade rewrote the feed. A restart decides the entries since the last snapshot again,
and three changes to the decider gave other records for 0.1.0's entries: another order of chores, remembered spans of
doubt, and forgetting at ended places. Answers stayed the same, but cursors moved, and members with different snapshots
wrote different ledgers. A real cluster showed it after a backlog.

To find all causes, 0.1.0's simulation recorded 12,699 shard logs with the ledger's hash after each entry. This version
replayed them, from the start and from snapshots: at least 14 differed, and none does now. `ReleasedLogTest` keeps one for each
cause. Entries that change the mission carry no version, so chores that are done within one follow today's rules; no
log showed a difference from that.

**Any change to what `Decider` writes, or when, must leave the entries of earlier releases as they were.**
