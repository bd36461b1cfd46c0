# Violations that come late while nodes start (K141 to K144, K147, K152)

**Open.** These runs had at most four cores of a busy machine, so they show where time goes and not how much.

| case | run | what it showed |
|---|---|---|
| All nodes restart | `bench --seed 4625 --agents 800 --fault kill:all@20s+5s`, on three cores | The shard led 2.5 s after the nodes served, and showed the first Violations 0.6 s later. The others came up to 23 s late, but so did the generator |
| A take-over | `load/take_over_makes_violations_late`, 1,200 agents | 36 of 81 were late, by up to 22 s. The stand-ins' shard first led 22 s after they served, and then changed its leader twice. Agents' handshakes timed out, and the hosts lost their links to each other twice |
| A rolling restart; a cut in a drain | `load/upgrade_makes_violations_late` on one release, and `load/cut_in_drain_makes_violations_late`, with 600 agents and both fixes below | None of 99 and of 46 was late. The worst took 0.3 s |
| A hand-back | `takeover/hand_back_pages_that_shard_is_away`, three times | It paged once, beside a build, and that run's logs were not kept. In one that did not, the shard was without a leader for under a second |

The take-over ran before [links](slow-peers-were-dialled-to-a-halt.md) and [leaders](each-new-leader-was-too-busy.md) were made to outlast a shortage of CPU.
The first of those may also explain the Violation that came 76 s after narrow links. With it, `narrow` kept the 5 s, but so it had before.

**The restart's queue** was read again, and left. Live frames already have their own lane, with four times the replay's share. What waits is a piece inside its agent's backlog, and
[no order of frames](k42-late-after-all-restart.md) finds that sooner.

## At the standard load

Three runs each of 6,000 agents, in turn on a machine with 32 cores, before and after [the shorter replay](long-replay-before-the-lead.md) and [the stand-ins' priority](stand-ins-ran-in-the-background.md).
The restart had four cores for each node. In the two scripts, cut to 70 and 60 s, nodes and generator shared 16. The host was short of CPU in each side's first run, and both scripts failed their set-up in the very first.

| | 642c0585 | 7702eaac |
|---|---|---|
| restart: the shard leads, s after the nodes serve | 2.8; 1.8; 1.8 | 1.1; 0.4; 0.9 |
| the last Violation that waited over 2 s is shown | 10.8; 6.1; 5.2 | 6.1; 4.1; 6.0 |
| take-over: late after the resume | -; 1; 3 | 99; 11; 21 |
| the worst, s | -; 6.4; 6.3 | 18.7; 8.8; 8.2 |
| the generator's own lateness, p99, s | -; 0.8; 0.5 | 11.7; 4.2; 3.5 |
| `add-region`: late | -; 2; 8 | 0; 51; 0 |
| the worst, s | -; 5.9; 7.0 | 1.8; 11.4; 4.6 |
| the generator's own lateness, p99, s | -; 2.5; 1.2 | 0.5; 4.2; 1.0 |

So the shard leads sooner, and **all three stay open.** After a restart the backlog now sets the time. The take-over's waits were longer than before. The generator's lateness, which counts in them, rose by more,
perhaps since stand-ins now compete with it as equals. No run has given it cores of its own. In the first `add-region` on the right, the command ended after the load.

## On seven cores of a busy machine

| case | agents | result |
|---|---|---|
| a take-over, before and after | 400 | The last waiting Violation came 7 s after `resume` returned, and then before it did. With 1,200 the new code was starved in both runs, and failed by 50 and 64 s |
| a rolling upgrade from 0.6.0 | 1,200 | None of 116 was late. The worst took 0.12 s |
| a cut in a drain | 500 | None of 54, and 0.52 s. With 1,200 they were late before the fault |
| `add-region` | 400 | 16 of 45 were late while squads moved. That was the rig: Linux shares busy cores among sessions, and its three nodes had one. With one each, none was late. The split came after the load, and took 10 s with no core idle |

**The hand-back's page is true.** On two or three cores it came in four of six runs before, and two of six after. In those two, the last stand-in offered the lead to a cold member, whose election timed out.
The stand-in won again, and offered it again at once, for up to 20 terms. [The offer ran out too soon](offer-of-the-lead-ran-out.md).

## With cores of its own for the generator

Three runs each of 6,000 agents, on a machine with 32 cores that ran nothing else. The generator had eight, or sixteen in the restart, and each node four. The three new nodes of `add-region` shared twelve.
The scripts were given `node_cpus`, and cut to 50 to 70 s. The commit is 7b9b9e86, unless another is named.

| case | late, of those timed | the worst, s |
|---|---|---|
| a take-over, at 642c0585 | 5; 9; 0 of about 370 | 7.2; 11.3; 3.1 |
| a take-over | 2; 0; 0 | 6.3; 3.6; 2.9 |
| `add-region` | 0; 0; 0 of 637 | 1.9; 1.6; 1.3 |
| a cut in a drain | 0; 0; 0 of 317 | 0.6; 0.9; 0.6 |

**No fix made the take-over worse.** The longer waits above came with a generator that shared the stand-ins' cores. It stays open for the one run that took 6.3 s, for a Violation that was provable 5 s after the resume.
The benchmark's own check failed in all six take-overs. The script declares no lapse for the 19 s without the region, which is enough for that; other causes were not looked for.
**`add-region` and the drain kept the 5 s** in every run, so they were late only where cores were shared.

**The restart** was tried with short replay frames served as urgent, which would let the piece in `WaitingFramesTest` pass. It gained nothing, and was not kept. The nodes were down for 5 s, and times are from the first Violation that had to wait.

| | the first of those that waited is shown, s | the median | the last |
|---|---|---|---|
| as it is | 10.2; 9.5; 10.2 | 11.5; 10.8; 12.2 | 13.8; 14.4; 14.4 |
| short frames first | 10.0; 9.8; 10.0 | 11.5; 11.3; 10.6 | 14.0; 14.3; 12.6 |

So most of the wait is the outage and the start, and the backlog adds 3 to 5 s. The judge, which allows for a restart, passed all six.
