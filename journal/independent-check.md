# The independent check

A model wrote `blackbox/` from the specification and `docs/`, without reading the monitor's source.
[black-box.md](../docs/internals/black-box.md) describes its faults and checks.

## Release 0.4.0

A third model ran these. It wrote none of the product, and read only the specification, the docs, the journal and the nodes' logs.
**No false verdict and no loss of an acknowledged event was seen. One run of `drain-survivor` broke promise 4**, which led to a fix, and waits of 2.6 s remain unexplained.

### What holds each promise

| promise | black-box check |
|---|---|
| 1. durable, and counted once | `stored`, `copies` |
| 2. Clear only on whole evidence | `right`, `early`, `blockers`; the case of backdated pieces |
| 3. final for every reader | `final` |
| 4. prompt and proved | `prompt`, `proved` |
| 5. nothing dropped under overload; one broken agent | only the flood's case |
| tolerance | `tolerant`, and two cases |
| revocations, drains, rebalancings, a wrong clock | their scripts, and `revoked` |
| retention; backups | `retention`, and a case each |
| cursors; progress with one machine out | `feed`; `progress` |
| data and agents of 0.2.0 and 0.3.0 | `upgrade`, from each |
| new: a lookalike is never Clear; a node that is cut off gives no stale answer; a revocation ends the admin token; Polling; Refused for a version that is not served | a case each. All five fail on 0.3.0 |
| power loss, full or damaged disks, overload, several shards, changed rules and places, alerts, proofs, MAVLink, urgent Markers, `at_risk` | **none** |

### At the standard load

`python3 -m tests.blackbox` ran once, on `f840ba96`, with 20 cores of a 32-core machine whose other cores and disk had other work. All checks held.

| promise | what clients sent and got back |
|---|---|
| 1 | 36,401,447 events were sent, acknowledged, and read back once and unaltered. None was acknowledged while two nodes were paused |
| 2 | Every verdict agreed with the trace. In 1,951,451 cases an Unknown named the jammed agent in reach |
| 3 | No feed reopened a verdict, and no query lacked one, in 92 million cases |
| 4 | 6,847 windows of Violation were timed. `swarm` was 9 ms late at p99, and 934 ms at worst |

| from | timed | median | worst wait |
|---|---|---|---|
| the start | 15 | 5 ms | 8 ms |
| the kill | 139 | 6 ms | 26 ms |
| the pause | 119 | 17 ms | 186 ms |
| the cut | 260 | 11 ms | 236 ms |
| the cut and empty disk | 200 | 10 ms | 33 ms |
| the old disk | 170 | 16 ms | 206 ms |
| 20 s after the restart of all | 5,944 | 12 ms | 257 ms |

- The worst wait met no fault. The trace ends all jams at once, here of 122 agents, and the budget's last piece was acknowledged 147 ms later.
  In the first 250 ms 152,000 events were acknowledged, and the 20 cores were up to nine tenths busy. The nodes logged nothing in that second,
  so the stage that took the time is not known.
- The 236 ms began 1.3 s into the cut, a second after the election and the takeovers had ended. The logs show no cause.
- The 206 ms began 119 ms after the leader's kill. The new leader came 64 ms later, and squads were being taken over until 6 ms before the Violation.

### With 400 agents

These are all the runs of the suite, with its workload and seeds. Each figure is the worst wait, in milliseconds, of a run in which all checks held.
Most ran two at a time on 8-core virtual machines, with another logging library than the release's. Those marked \* shared 12 busy cores.

| `--script` | `18151b33` | `1520d664` | `f840ba96` | `790d60c6` | `1775937c` |
|---|---|---|---|---|---|
| `faults` | 105 | 102 | 33 | 2,644 | 2,656 |
| `upgrade` from 0.3.0 | 117 | 125 | 152 | 200 | 113 |
| `upgrade` from 0.2.0 | | 111\* | 113\* | | |
| `retention` | | 202 | 77 | 151 | |
| `clocks` | | 575\* | 180\* | 154\* | |
| `keys` | | 247 | 323 | 434 | |
| `drain-leaver` | | 971 | 208 | 184 | 220 |
| `drain-survivor` | | 344 | **Failed** `prompt`: 12,751 | 231 | 932 |
| `drain-learner` | | 59 | 1,121 | | 368 |
| `rebalance-old` | | 101 | 74 | 183\* | |
| `rebalance-learner` | | 219 | 71 | | 385 |
| `revoke-survivor` | | 147 | 113 | 112 | 179 |
| `revoke-learner` | | 121 | 71 | 79 | 89 |
| the cases and `selftest` | the five new ones: **one failed** \* | 28: **the same one failed** \* | all 28 passed | | |

**`drain-survivor`.** In the fourth drain, one fault left the shard without a leader for 11.6 s. Acknowledgements went on, and the feed was silent.

| seconds | the logs show |
|---|---|
| 0 | n1 becomes the shard's leader, after the drained n5 |
| 0.06, 0.14 | Two changes of members. After the first, n5 still answers, and is "unknown to us" |
| 1.41 | n1 is cut off. It is then killed, and its disk emptied |
| 1.6 | n6 and the new n7 time out, and neither wins the shard. The control group, which has had a third change, elects n7 |
| 13.17 | n1 is back, and leads. The third change follows |

So n5 was probably removed before n7 had a vote, which left two voters. [Consensus](../docs/internals/consensus.md) says that a member that still works is removed
last. `1775937c` is the fix. The script also held on two builds that had the fault, so its pass since then shows little.

**Waits of 2.6 s are not explained.** Both runs of `faults` since `790d60c6` had them, and none of the four before; 0.3.0 had 3,006 ms in the same step.
The leader was cut off 0.3 and 0.7 s after another node's cut had healed. Two Violations came only after it was killed, 3 s later. In the run that was traced,
a new leader came within 0.2 s, but the pieces were not acknowledged until 0.4 s after the kill. If only the kill freed them, a longer cut would break promise 4.
To try that, two more runs on `1775937c` each cut off the leader for 12 s, nine times in a row. All checks held, and the worst wait was 268 ms.
But in 6 of the 18 cuts a few agents waited over 2.5 s for an acknowledgement, and at worst 4.7 s, where the median agent's longest wait was 2.0 s.

**The lookalike.** A position with the field `"kind":"x"` left its site Clear, while `wire-protocol.md` said that a position which looks like an action
raises doubt. The page was corrected, since the contract only keeps a position's other fields. The case now expects that Clear, and expects doubt for the
same field on an event whose type has no name. `check` likewise takes a `position` line with a `kind`, a `site` or an `amount` as a position.

**The checker** took `tolerance` out of the mission for every `upgrade`, and then judged without one. 0.3.0 would have used its default. It now does that only for
older releases.

## Release 0.3.0

A second model ran these. It changed none of the product, and had read its tests. **No false verdict and no loss of an
acknowledged event was seen.** `keys` and the two `revoke-*` scripts did not pass on the release's code, as below.

`python3 -m blackbox` ran on `5b7ccb1` at the standard load, on 22 cores of a 32-core machine that had other work. Nodes were killed,
paused, cut off, and brought back with an empty and an old disk.

| promise | what clients sent and got back | checks |
|---|---|---|
| 1 | 36,401,447 events were sent, acknowledged, and read back once and unaltered. None was acknowledged while two nodes were paused | `stored` and `copies` held |
| 2 | Every verdict agreed with the trace. In 1,605,588 cases an Unknown named the jammed agent in reach | `right`, `early` and `blockers` held |
| 3 | No feed reopened a verdict, and no query lacked one, in 76 million cases | `final` held |
| 4 | 6,768 windows of Violation were timed. The worst wait was 3,006 ms, after the cut that ends with an empty disk, and otherwise 370 ms. `swarm` was up to 1,655 ms late | `prompt` and `proved` held |
| tolerance | No Clear was doubtful, and no doubt went beyond the rounded bounds | `tolerant` held |
| cursors, progress | Three readers got the same feed. Clears went on in each of the three single faults | `feed` and `progress` held |

That worst wait is far above the 461 ms of the earlier standard runs, and its cause was not looked for. Only the flood of
`blackbox.cases` tries promise 5.

The other scripts had 400 agents at 5 events a second, mostly two at a time on 8 cores.

| code of | `--script` | result |
|---|---|---|
| `5b7ccb1` | `faults`, `upgrade` from 0.2.0, `retention`, `clocks`, all three `drain-*`, both `rebalance-*`, and the nine cases | All held. The worst wait was 3,537 ms, in `drain-survivor` |
| `5b7ccb1` | `revoke-learner` | **Failed** `run`, `stored`, `right`, `prompt` and `feed`: one agent never found the cluster again. All 580,030 acknowledged events were stored once. A first try found its port in use |
| `5b7ccb1` | `revoke-survivor` | **Failed**: see below |
| `5b7ccb1` | the same, accepting "already revoked" | **Failed** `run`, `stored`, `right`, `prompt` and `feed`: 41 agents never found the cluster again. All 431,908 acknowledged events were stored once |
| `d26e295` | the same, for 140 s | **Failed** `run`, `stored`, `right` and `feed` for one such agent. Each revocation returned at the first try. All 388,198 acknowledged events were stored once |
| `5b7ccb1` | `keys` | **Failed** `run` and `right`: one guard's last window stayed Unknown, naming that guard. `revoked` held |

**`revoke-survivor`.** A revocation committed, and a survivor was then cut off. The command kept asking the revoked node, which never
hears of it, and exited 4. Given again, it exited 2. The script gave up with the survivor dead, so two machines were out and the
load stalled. With the survivor back the cluster served within 5 s, and held all 169,646 acknowledged events. `d26e295` changes the
command. In that history the revoked node also answered `audit`, with a log that ends before its revocation, and `cluster up` had not
returned after 45 s.

**Stranded agents.** Of those 41, 40 were in one jam while all three nodes that they knew were revoked. The operations page says that such
an agent needs `latest-placement.bin`, which the scripts do not give it. So a `revoke-*` script passes or fails by when its jams end. The
one on `d26e295` was also jammed through all revocations; the other two were not traced. In these three runs only the first
failures of `right` were read, and were Unknowns.

**`keys`.** A guard closes its link after a Pong, and does not await its last marker's Ack. The window was still Unknown after a
restart, and became Clear when the marker was sent again. So the marker was probably never stored, which is the checker's fault.
That race is still there.

Earlier runs:

| code of | `--script` | result |
|---|---|---|
| `e8359e5` | `faults`, `retention`, `drain-leaver`, `revoke-survivor` | All held, at four clusters on 8 cores |
| `e8359e5` | `upgrade`; `drain-learner` | `prompt` failed, at up to 15 s, with `swarm` 10 s late; the last fault came after the load |
| `e8359e5` | the cases | One spoke protocol 1, which is no longer served. The node closed the link with no Refused |
| `e8359e5` | `keys`, `clocks` | Never began: the guards' order came too late, and that machine had no libfaketime |
| `e8359e5` | `drain-survivor`, both `rebalance-*`, `revoke-learner` | **Failed** at a load of up to 119 on 8 cores. Three had an order take over 90 s, which ended their players and left windows undecided. The fourth was up to minutes late. No verdict was false |
| `6be4685` | `upgrade`, `keys`, `rebalance-old`, `drain-survivor`, the cases | All held, at two clusters on 8 cores |

## After 0.2.0

The checker now judges the default tolerance, and has scripts for moves, revocations and wrong clocks.

**Tolerance.** The contract lets a monitor round outwards, so no one set of `too_close` windows is right. The checker has two
bounds: a history that it can construct forbids a Clear, and only the rounded bounds allow doubt. On 1,000 agents at 20 events a
second, `jigsaw check` doubted all 25 windows inside the first, 9 of the 456 between the two, and none of the 38,109 outside.
The outer bound was wrong at first: it failed three runs on the window after a budget's breach. The sum at a window's end has
pieces stamped after it, so the contract lets it show in the next. The bound is now a second longer.

These are all the runs that were judged. Each had 200 or 400 agents at 5 events a second, on 14 cores with 8 to 11 runnable
threads for each. **None was seen to give a wrong answer or to lose an acknowledged event.** None had the standard load.

| code of | `--script` | result |
|---|---|---|
| `5158ab8` | `clocks`, `keys`, `drain-survivor`, `rebalance-old`, `revoke-learner` | All held |
| `a636ce0` | `blackbox.cases` | All nine passed |
| `a636ce0` | `keys`, with the old key's links kept open | Two Violations took 6.7 and 10.7 s. `swarm` was up to 12.9 s late |
| `a636ce0` | `faults` | `prompt` and `progress` failed: `swarm` began to play three minutes late |
| `d9d9e16` | `upgrade` from 0.2.0, `retention` | The same, by two minutes. The last fault of `retention` came after the load |
| `d9d9e16` | `drain-leaver`, `rebalance-learner` | All held |
| `d9d9e16` | `revoke-survivor` | Only `run` failed: the first revocation came a second before the first acknowledgement |
| `d9d9e16` | `drain-learner` | **Failed** `run`, `stored`, `right` and `feed`: one agent never found the cluster again after all its nodes were drained. Its events stayed unacknowledged, and its places Unknown |

The late runs had most of their faults before the player had caught up, so they show little. `run` now fails a fault that comes before
the first acknowledgement. Other runs were stopped unjudged: eight clusters at once starved each other, since a node spent 25 s
of CPU on warming up. Small runs now do without the optimising compiler.

## At the standard load

The first checker kept an object for each event, which 36 million would not fit. It now reads events into columns, and judges
each place on its own, on all cores. It still needs only Python's standard library.

`python3 -m blackbox` first ran on `03ee9f2`. Nodes, agents, relays and readers had 20 cores of a 32-core AMD EPYC machine, and
one disk. Recording took 8 min 21 s, and judging 2 min 20 s on other, shared cores. All eleven checks held, over 36,401,447
events, 268,320 verdicts and 6,593 timed windows of Violation.

| from | timed | worst wait |
|---|---|---|
| the start | 19 | 28 ms |
| the kill | 145 | 54 ms |
| the pause | 222 | 40 ms |
| the cut | 164 | 20 ms |
| the cut and empty disk | 357 | 213 ms |
| the old disk | 28 | 14 ms |
| 20 s after the restart of all | 5,658 | 88 ms |

A Violation that lasts counts once for each window. The faults were over after 125 of the 300 s. `swarm` played its lines
358 ms late at p99 and 3.5 s at worst; no timed Violation shows that.

The same command ran twice more: on `b5570fa`, and on the code of `57cb80d`, after the last fix. All eleven checks held both
times. The worst waits were 461 and 387 ms, both in the cut that ends with an empty disk.

A copy of the first history was corrupted in five ways at once. Each was found, and nothing else failed:

| corruption | failures |
|---|---|
| one stored event removed, and one moved by 3 ms | 2 of `stored` |
| one Violation shown as Clear in the last query | 23 of `right` |
| half a second's Violations shown 6 s later | 71 of `prompt` |
| one of 168,285 records left out of the resumed feed | 1 of `feed` |

## Retention, node changes and upgrades

These had 300 agents at 5 events a second, and the first 600. They shared 12 cores with other work, at a load average of up to 82.

| commit | `--script` | result |
|---|---|---|
| `0ac9b9a` | `faults`, 180 s | The last fault came after the load. `feed` failed: two readers had a true prefix when the checker ended them after 8 s. It now waits until the feed is quiet |
| `0ac9b9a` | `operations`, 210 s | The same two, and so `progress`. Four Violations took 32 to 39 s: the agents connected up to 30 s late, and their first live events met the pause of two nodes |
| `0ac9b9a` | `retention` | All held but `progress`, below. Half of the events expired. The first Violation of each rule was then proved, and `prove` refused an expired Clear |
| `03ee9f2` | `operations` | All held but `progress`, below. The revoked and the drained node stopped themselves. The revoked one exited 2 when started again, also from its backup |
| `03ee9f2` | `upgrade` from 0.1.0 | `prompt` failed once, at 9.2 s, and so did `progress`. `swarm` was up to 9.0 s late, and the Violation came within 0.5 s of its pieces' acknowledgement. The other checks held |
| `cfc7a30` | the same | All held, with `swarm` at most 108 ms late. The worst wait was 62 ms |

`progress` was wrong for so small a fleet: it asked for a Clear while jammed agents could reach every place. It now leaves out such
a fault, and those two histories pass. The standard run passed its earlier form.

The seven `blackbox.cases` passed on `0ac9b9a` and on `cfc7a30`.

## Runs before 0.1.0

These are all the runs that were made. The defaults were then 1,000 agents at 5 events a second, for 210 s. Nodes, agents and readers shared 16 cores of a 32-core AMD EPYC machine with other
work, at a load average of 14 to 75, so the waits are no benchmark.

| commit | options of `python3 -m blackbox` | events | checks | Violations timed | worst wait |
|---|---|---|---|---|---|
| `5d13aa7` | `--agents 600 --duration 180s` | 646,177 | all held | 204 | 355 ms, after the cut |
| `7a4d577` | `--seed 2 --start +60s` | 1,155,196 | all held | 555 | 96 ms, after the cut |
| `da84ac9` | `--seed 3 --agents 1500 --rate 10 --start +70s` | 3,358,965 | all held | 682 | 1,262 ms, after the kill |
| `6191ffe` | `--seed 4 --rate 10 --duration 180s` | 2,012,256 | all held | 364 | 404 ms, after the pause |
| `4393dd8`, after the last fix to the nodes and agents | the defaults | about 1,155,000 | all held | 554 | 21 ms |

In the third run `swarm` played its lines 4.2 s late at p99 and 5.3 s at worst. No timed Violation shows that, and
acknowledgements lagged so much only around the faults of several machines, which are not timed. The cause was not found.

## Does it notice?

`blackbox.selftest` corrupts a small right history in 21 ways, and each fails exactly the expected checks. The first
run's own history was corrupted too:

| corruption | failures |
|---|---|
| one of 646,177 stored events removed | 1 of `stored` |
| each Clear shown 1.5 s sooner, but not before its window's end | 1,740 of `early` |
| the first range left out of each Violation's `events` | 398 of `proved` |

The checker's rules agreed with every planted attack and near miss.

## Tests that were relaxed

The same model read these changes, and no other source.

| change | finding |
|---|---|
| The simulation excused every added place that a partial answer omitted | Too wide: it also excused a node that knew the place. It now excuses only one that has not heard of it. The omission itself remains, and `promises.md` states it |
| `RecordingTest` allowed a marker 900 ms, and now 650 ms | Within the specified 1 s |
| `DiskLosses` counts replacements, not placement versions | It excuses fewer runs than before |
| `Stopwatch` times a late Clear from the end of a second jam that may have caught its marker | It changes a figure, and no promise's check. It can hide a stall that such a jam overlaps, so earlier late waits do not compare |
| `ReportingTest` expects a hint at 99% of a budget, not 95% | Hints carry no promise |
| `bench` skips its starvation check on a back-dated run | Such a run has no live part. It skips the 5 s check too, so it says nothing of promise 4 |
