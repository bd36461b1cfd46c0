# Leads that were ruled out

Independent testers (models) saw each once, on cores that other work shared. Both were run again at the standard load on 32 idle cores, four for each node, twice each.

| lead | first seen | run again | the slowest Violation, s |
|---|---|---|---|
| A node fails during a drain | 8.0 s with a kill, 6.7 s with a cut. [A stop of 2 s](bugs/survivor-fails-during-a-drain.md) was then found and shortened | Four nodes; n3 is drained, and n1 killed 3 s later. The cut was not run | 0.33, 0.47 |
| Slow writes beside a dead node | 5.6 and 5.2 s | `--fault kill:n1@5s+22s --fault slow-disk:n2@9s+16s`, which adds 500 ms to each sync | 3.08, 2.67; after a jam 3.38, 2.38 |

A third run of the second, on six shared cores, gave 3.4 s, and 4.4 after a jam.

A tester also saw a Violation 76 s late after narrow links between regions, while another cluster was starting on its cores. `tests.blackbox.regions --regions 3 --seed 5 --faults narrow crash-in-cut` showed nothing late after them.

With one node dead, every sync on a Violation's path is the slow disk's, and there are up to six in a row. So syncs of over about 800 ms would pass 5 s, and no default can prevent that without skipping one.

## Seeds traced for 0.6.0

| seed | cause | outcome |
|---|---|---|
| `--changes` 7000000052 | The check allowed one clock error after a lookback, but two stamps can be off in opposite ways | The check was wrong, and `c151fee8` had mended it. The old schedule passes with that slack alone |
| 21061000458 at `3d9943b2`; 9000500261 showed the same, but its build is gone | One replica was dead and another found damage, so no node could tell an agent what the cluster holds | The agent is right to wait. The check now allows that one wait until the faults end (`SimRobot.finishedButForAsking`) |
| `--revocations` 7061020159, 7061020177 and 20061030087 at `627d7fb4` | One of a pair was revoked before the third was back. Its partner waits for the override, and says so | That is the listed limit of pairs. `RevokedGates` took it for a wait at the gate |
| 9061010350 at `627d7fb4` | A late record was dated after its own stamp, and so could not be read. A later `recovered` then lifted nothing before it | That is by design (`AgentDoubts.noteUnread`). The oracle lacked the rule, and now has it |
| `--upgrades` 20061030024 at `627d7fb4` | A window of 20 to 22 s became a Violation at 49 s, and names events 30 to 140 of one agent, of which 39 to 46 and 58 to 60 had expired. Probably 140 is a late record, and one range spans both pieces | [Fixed](bugs/seeds-with-needless-marks-and-names.md) |
| `--arrivals` 7061020067 at `627d7fb4` | A Clear was marked as too close once a lost agent's events came, beside another's `no_fix`. The judge finds no ground for the mark | [Fixed](bugs/seeds-with-needless-marks-and-names.md) |
| `--arrivals` 20061030037 at `627d7fb4` | `ARRIVAL_DECIDES_NOTHING` | [Traced](bugs/seeds-that-might-hide-a-false-clear.md) to a retired agent's close call |
| `--retention` 9061010006 at `627d7fb4` | A late emission for second 2 was counted at 11 s, and the window became Clear. That second expired. A new fold met the late record at 18 s, could not count the second again, and marked the Clear | [Fixed](bugs/seeds-with-needless-marks-and-names.md) |
