# Generating the load

**Problem.** The standard load is 36 million events. Many processes each need their own agents' part of it, and the
judge needs all of it, without a file of several gigabytes. It must hold hundreds of attacks and near misses for each
rule, whose outcomes are certain although routine traffic shares their places.

**Choice.** Plan once, and stream afterwards. The plan holds only routes, tasks and jams. Each agent's events then
follow from its route and its own seed, so any subset can be made alone.

| to keep | how | instead of |
|---|---|---|
| passers-by out of a planted cell | agents travel on lanes, and cells lie between them | steering round cells, which cannot promise an arrival time |
| a budget's outcome certain | bound routine emissions from the routes, at seven standard deviations, and size the shares to fit | silencing routine emitters, which would remove most of the budget rule's load: 740 tasks keep most of the 240 zones busy |
| ten dark minutes in a five-minute run | start the mission early, with all other agents `off` | a full lead-in of 57 million events |

The alternatives were reasoned about, not built.

**Measured** for `standard`, seed 1, in CPU time of one thread on a heavily shared AMD EPYC machine: the plan takes
0.7 s, and the stream gives 3.3 million lines a second.

**What did not work as intended.** A budget attack does not always give exactly one run of Violations. In 3 of 372
attacks, routine traffic took the zone below its budget and back again while the planted emissions still counted. Those
verdicts are right, so the list of planted tasks promises only the window of the last piece.

**Known bias.** All agents and places lie in 48 work areas of 3.2 km², and no agent leaves its area. A jammed agent
therefore blocks many places soon, which is hard on the monitor, but each squad touches few shards, which is easy on it.

## High rates

**Problem.** At 600,000 events a second the generator took 6.6 cores, so nothing higher could be judged. In time order,
each event belongs to another agent, whose state has left the cache.

| change | why |
|---|---|
| from 100 events a second, an agent gets 50 ms of its log at once | its state is fetched once for each burst. The delay counts in the waits |
| flushes that wait for the same sync leave as one frame | an agent in a hot place flushed for each event |
| an event is encoded once, and copied to the spool, the held chunks, the digest and the frame | it was encoded four times and decoded once |
| held chunks lie in an array | adding to their tree was 14% of the player's samples |
| a throughput collector for those players | pauses hardly matter beside the bursts |

The changes were not measured one by one. With 1,500 agents at 1,000 events a second, the generator takes 1.3 cores. With
6,000 at 300 it takes 4.8: a burst is then only 15 events, and there are four times as many frames, each of which also
crosses the proxy.

**What did not help.** Sharing decoded names between events, and copying ASCII without encoding it: 67 ns an event to
decode and hash before, and 68 after. Bursts of 100 ms would be cheaper still, but were not used, since they would also
spare the cluster a sixth of its frames.

**The highest rates**, one 30 s run each, on 16 cores of an idle 32-core AMD EPYC and its disk, warm-up included. The dark
squad's ten minutes return at the same rate, on top of the live load.

```sh
taskset -c 0-15 ./jigsaw bench --agents 2400 --rate 1000 --duration 30s --processes 1 --lead 24s
```

| agents × rate | events a second | judge | worst live wait, ms | cluster; generator, cores |
|---|---|---|---|---|
| 6,000 × 300 | 1.8 million | passed | 654 | 8.9; 4.8 |
| 6,000 × 360 | 2.16 million | failed: one Violation late | 10,063 | 9.4; 4.7 |
| 2,400 × 1,000 | 2.4 million | passed | 3,217 | 9.3; 3.2 |
| 3,000 × 1,000 | 3 million | not judged: stopped after 140 s, while reading back | | |

Clears were late in both passing runs: 37% and 25% came within 2 s, and the replay took 17 and 28 s. At 1.8 million the six
stripe threads were 90% busy, over half of that in the fold, and the nodes' collectors took 1.3 cores. Four stripes a node
did not hold 3 million, in a run that shared the machine with another.

## A cheaper and more punctual generator

**Problem.** A live wait's target is 12 ms, and the generator's own lateness counts in it. On eight cores the generator also
took so much that the standard load collapsed before it had begun.

**Method.** The generator played into a throwaway sink that acknowledges at once, on six cores of an idle eight-core AMD EPYC
virtual machine, for 30 s. These runs have no judge, and say nothing of the cluster. Each figure is one run.

| standard load | cores, once compiled | CPU before the live part, s | lines late, p99; worst, ms | urgent event at the socket, median; p90, ms |
|---|---|---|---|---|
| before | 3.4 | 94 | 3.5; 54 | 1.3; 2.9 |
| after, eight threads | 2.3 | 48 | 0.9; 13 | 0.9; 1.5 |
| after, four threads | 1.9 | 46 | 0.5; 7.5 | 0.85; 1.2 |

| change | its own gain |
|---|---|
| TLS records reach the proxy in memory, not by a Unix socket | not measured alone: both tries met an overloaded machine. It removes two of three system calls and open files, which lets one process hold the fleet |
| one process in place of three | the compiler took 13 s before the live part in place of 34, and 0.20 cores at first in place of 0.54 |
| timers ring together once a millisecond | 6% of the agents' threads, side by side. The heap of timers fell from 3.8% of their samples to 1.6% |
| four threads in place of eight, on few cores | 2.2 cores to 1.9, though the first run was being profiled. With 16 cores it keeps eight, which should queue less after a fault |
| the heap is touched at the start; a slice of the trace scans an array of times | each had been 5 s of the lead-in's profile |
| a chunk is copied without being read | it had been 17% of a dense replay's samples, and is 1% of a dense run's |
| bursts are generated on the thread that plays them | at 6 million events a second, 4.6 cores (profiled) to 3.5; lines late at p99 by 3.2 s, then 0.47 s |
| short turns: four routine batches at a time, and a window's end 16 agents at a time | not measured alone |
| an urgent event takes along the batch that awaits its sync | not measured. About 1% of urgent events overtook one, by the timers' arithmetic |
| an agent that is behind batches for 230 ms, not 50 | a generator that was behind had sent 35,000 frames a second in place of 14,000, which kept it behind |

**The floor,** estimated from the counts and unit costs, is about 1.1 cores at the standard load:

| work each second | cores |
|---|---|
| 14,400 sends on loopback at 20 µs, and 7,700 receives at 5 | 0.33 |
| 120,000 events, each of another agent, at about 12 cache misses | 0.3 |
| 8,000 wake-ups at 15 µs, and 650 syncs at 150 µs with two hand-offs | 0.26 |
| TLS, signatures and generating | 0.15 |

The rest is more cache misses. An event takes 0.4 µs to record in a burst and 3 µs in time order, and Netty's pipeline and the
uplink are as cold for each frame. Real robots have none of that cost, and a flat array of agents would not be their library.

At 6 million events a second the generator takes 3.5 to 4.1 cores, in three runs. Recording is 0.4 µs an event and generating
0.07, so its floor on this path is about 3. The judge took 153 s on eight cores for such a run of 203 million events, with `--quick`.

**What did not help.**

- Fewer objects on the recording path: 3.3 µs an event before and 3.2 after, over three runs that differ by more. A bit mask that
  deferred the uplink's flags was taken out again.
- Shenandoah with huge pages and compact headers: the same CPU. The parallel collector saved 8%, and made lines 61 ms late at worst.
- Growing the spool's log in larger steps. A sync takes 0.5 ms, 1.2 ms with 128 KiB of growth, and 32 ms with 6 MiB.
- A shorter lead for `bench --quick`. On eight cores the fleet needs 25 s to connect, and runs that began sooner collapsed.

## Playing an agent only when it would act

**Problem.** The generator took 0.39 cores for each thousand agents, so large runs measured it as much as the cluster. In a profile, recording was 65% of the
Java samples on the agents' threads, spread over some 25 objects of an agent that had left the cache. Plain bursts of 250 ms had shown a bound of −43%, but they change when frames leave.

**Choice.** A routine event waits until its agent wakes, or for as long as the agent would have kept it anyway (230 or 900 ms). It is then recorded with the agent's clocks set back (`LazyFeed`).
A second monitor, on the thread that makes the trace, says which events cannot wait (`Foresight`). A hinted agent gets each event at once.
`LazyFeedTest` records every frame of seven agents for 40 s, under random hints, and finds the same bytes at the same milliseconds both ways. Without foresight it finds a difference.
In a real run, an event that waited and proved urgent counts in the generator's lateness.

| 4,000 agents on three cores of a busy machine, seed 8122, one run each, 20 s of the live part | before | after |
|---|---|---|
| the agents' threads, cores | 1.33 | 1.05 |
| the whole process, cores | 1.55 | 1.28 |

That is −17%, with some garbage taken out of `OpenDoubts`, `Line` and `Sources` at the same time. **The aim was −50%, so this is a miss.**

**What stands in the way.** The profile is now flat: no method has over 3.3%, the kernel has 14% and the JVM 8%. Recording is still 47% of the Java samples. We had counted on five
wake-ups of an agent a second, but every acknowledgement and every timer of the uplink is one too, and so is each deadline of 230 ms that an eased agent would not have had.

**Considered, and not built.**

- Catching up only before a flush, a marker or a hint, by calls inside `Agent`. It should save another tenth. But each new way to wake an agent would then have to remember the call, where the
  present wrappers are right whatever the agent does.
- Agents that pull their own events, so that the player touches no routine line. The player's loop is 17% of the Java samples.
- A dry run of the agent's own monitor, which would know when an eased agent can wait for 900 ms. Every rule type would need a way to copy its watch.

**A side effect.** A sign of life now costs almost nothing until the agent wakes, so all agents get theirs at the window's very end. Before, 16 got it each millisecond, and a crowd that formed
at an edge waited up to 47 ms for the generator. Runs against earlier commits include that gain, which is the generator's and not the cluster's.
