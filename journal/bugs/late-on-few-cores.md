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
