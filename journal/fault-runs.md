# Fault runs

All but [the last section](#030-on-separate-machines) were made on 0.1.0 and 0.2.0, before the data path was rebuilt.
[The manual](../docs/internals/fault-runs.md) says how to repeat them.

## On one machine

All 19 passed at their first try on `cfc7a30`, two at a time, with ten cores each and one shared disk. The `overload` run's
nodes had core 0 to themselves. These small fleets give only a few live waits for each fault:

| runs | worst live wait after a fault | worst wait after the replay |
|---|---|---|
| `kill`, `pause`, `mute`, `slow-disk`, `full-disk`, `lost-disk`, `corrupt`, `dead`, `replay-kill`, `region` | 41 ms | 1.0 s |
| `cut`, `deaf` | 341 ms | 0.8 s |
| `two-down`; `restart-all` | 3.4 s; 6.1 s | 0.8 s |
| `reader`, `replay-flap` | | 0.9 s |
| `region-replay`, in a fleet of 1,000 | 754 ms, during the replay | 4.7 s |

`overload` now barely overloads that core: 98% of its events were acknowledged in time. With `OVERLOAD_RATE=1000` it was 47%
of 28.8 million, and 41% for the worst squad. That run passed too, in 1.0 GiB a node.

| case | seen |
|---|---|
| a flooding agent | A squad-mate's Violations took at most 158 ms meanwhile |
| a Violation in a backlog | The median breach came out when 2 to 10% of a squad's backlog was in, and 19 to 27% of a region's |
| a region returns with 6 million events | In the standard fleet, all that it blocked was decided in 4.5 and 7.1 s, and in 3.8 s with a node killed midway. Its Violations took at most 2.1 s, and live ones 133 ms. On two cores a node it took 9.5 s |
| overload | With 1,500 agents, three nodes on one core took 22% of 21.6 million events within their 60 s, the worst squad 20%, and the rest afterwards, in 1.4 GiB a node. One core is too little for 6,000 agents' links alone: that run did not finish in four minutes |
| all nodes down for 10 s | At the standard load the backlog drained 15 s from the start. With two cores a node that took 33 s, and the judge failed the run |

## On separate machines

The standard load, seed 1, on virtual machines with AMD EPYC processors: three nodes of 4 cores, and two load machines
and a reader of 8, [run like this](../docs/internals/testing.md#on-other-machines). Their network is tunnelled, which costs the nodes CPU.
In every run below the judge found no wrong or missing verdict, and both load machines found each event stored once.
[scale.md](scale.md#faults-and-changes-at-the-standard-load) has the schedules.

Each fault was inflicted once, on the shard's leader. Power loss drops all unsynced writes, and a partition also parts the
node from agents and the reader. The target is 1 s.

| fault | worst live wait during it, ms | in the 10 s after its end |
|---|---|---|
| power loss, and a start 12 s later | 568 | 182 |
| cut off for 10 s | 359 | 139 |
| all that it sends is lost for 10 s | 282 | 59 |
| all that it is sent is lost for 10 s | 374 | 162 |
| its disk is capped at 20 operations a second for 20 s | 540 | 63 |
| its machine is destroyed 0.3 s into a squad's replay | 441 | |
| cut off for good, with 40 ms between nodes | **1,398** | |

A spare took the destroyed node's place by itself after the default 60 s, and held all 150 squads 16 s later. No live wait
exceeded 278 ms from then on.

| order | worst live wait, ms |
|---|---|
| `mission apply`, adding a tenth more places | 797 |
| `cluster backup` of one node, 86 MB | 31 |
| `cluster add` | 370 |
| `cluster drain` of the leader, which took 22 s | 512 |

When **all three lose power**, nothing acknowledged is lost, and Violations are late until the backlog has drained:

| outage | worst live wait | caught up, after the last start | allowed | judge |
|---|---|---|---|---|
| once, for 5 s | 25 s | 30 s | 30 s | passed, barely |
| twice: for 3 s, and 11 s later for 10 s | 79 s | about 58 s, as the load ended | 32 s | **failed**: 440 late Violations |

Restarted nodes on these machines take in little more than the live load for most of a minute. Allow for that, or give
them more than four cores, which has not been tried.

Each procedure for operators was also followed on separate machines, with five robots. They had no running systemd: the nodes
ran as the unit's user with its `ExecStart` line.

## 0.3.0 on separate machines

The standard load, seed 1, on `5674b66`. Each node was pinned to 4 cores of its own 8-core virtual machine (AMD EPYC), and
started a minute before the live part. A fourth machine played all agents and judged. Each run was made once, and none is left out.

The set-up differs from the one above, so the figures do not compare directly. The network's tunnel could use the other
four cores, one machine did the work of three, and the clocks were not slewed: at one reading, two nodes were 68 ms apart.

| run | judge | live wait outside faults: median, p99, ms | cores | batches received again |
|---|---|---|---|---|
| no fault, 120 s | passed | 22, 56 | 2.99 | 763 |
| a power loss and three orders, 180 s | passed | 47, 206 | 3.58, without the added node | at least 6,232 |
| all lose power twice, 160 s | **failed**: 4 late Violations | 78, 8,140 | 4.87 | at least 8,443 |
| 0.2.0 with no fault, 120 s, on the third run's machines | **failed**: 1,254 early Violations | 29, 140 | 3.90 | |

No run of 0.3.0 had a wrong or missing verdict, or lost an event. The run with no fault missed the targets of 12 ms and 0.9 cores,
and its nodes received 48,803 of 14.8 million events again. A node's counters die with it, hence "at least". The early
Violations of 0.2.0 that the judge printed came about 50 ms before their windows, which points to the clocks. The generator was a limit in both failed runs.

| second run | worst live wait, ms | target |
|---|---|---|
| the shard's leader loses power at 30 s | **323** | 300 |
| it starts at 42 s | 226 | 300 |
| `mission apply` at 60 s, adding a tenth more places from 80 s. The judge knows only the first places | **404** | 300 |
| `cluster add` at 100 s | 86 | 300 |
| `cluster drain` of the leader at 122 s, which took 19 s | **318** | 300 |

**The double power loss still fails the judge.** The schedule was the same as before: power is lost at 80 and 94 s, the nodes
start at 83 and 104 s, and promise 4 is suspended for 56 s. The nodes were frozen at those moments, and lost their unsynced
writes within 2.4 s. Acknowledgements caught up 25 to 30 s after the last start, against about 58 s. The worst live wait was 56 s, against 79 s.

The first guess, that some agents were stuck, did not hold: the four late Violations fit jams that began before the cluster had recovered.

- Three are of one zone. Two of the three agents in its attack were jammed from 97.9 to 147.58 s, and the Violations came at 147.69 s.
- One is of a zone where a group was jammed from 113.9 to 160.0 s, and it came at 160.33 s. Which agents proved it was not checked.

The judge starts a Violation's deadline again when a suspension ends, but does not allow for a jam that began during it.
So it probably asked for evidence that no link could carry by then. The judge was not changed, and the run was not repeated.
