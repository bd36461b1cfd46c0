# Snapshots once a window, and what a fold costs

## The problem

Every 2.5 s each active replica encoded all its folds, and they were then copied on their way to two peers and into three checkpoints. With 4,000 agents that took 0.045 cores and made 17 MB of garbage a second,
a sixth of all. Half of the encoding was the totals' events, and a fifth the speed check's fixes.

| option | outcome |
|---|---|
| Send only what has changed | Not built. Every agent's state changes in every round, so it could spare only the older totals: under half of the work, for a second format and a chain that a lost part breaks |
| A standby that keeps a decoded fold | Not built. It moves the decoding into every round, and doubles the folds' memory |
| **Fewer snapshots, at the best moment** | Chosen. Just after the markers, little is held back, so the open reports are few, and little of the open window must be hashed again |

Encoding, shipping and saving fell to a quarter, as the rounds did. Small snapshots are still taken often, since there is nothing to save. So the simulation's small fleets never reach the long period; runs on real processes do.

## The takeover

We had guessed that folding again was most of a takeover. It was a third. With 1,333 agents to take over, making and restoring the folds took 116 ms of CPU in cold code, folding what had come since took 52, and hashing
the open window again took 170 afterwards. Rarer snapshots multiply only the second part. So the first went to a worker, and the third lost a needless 256 objects for each agent.

5,000 agents on three busy cores for each survivor, seed 21, one run each. The judge passed both. Each cell gives the four stripes, from the decision to the last squad.

| kill | before, ms | after, ms | events folded again, before; after | worst live wait in the next 10 s, ms |
|---|---|---|---|---|
| 1 s into a window, which is now the worst moment | 79, 129, 228, 271 | 103, 140, 160, 165 | 61,000; 258,000 | 133; 19 |
| 6 s into one, with the code warm | 47, 82, 90, 105 | 33, 67, 124, 143 | 50,000; 120,000 | 21; 10 |

On two cores a node the worker has no core of its own. A kill at the worst moment then took 210 to 510 ms with 4,000 agents, for 410 ms of CPU on the four stripes, while the compiler took about as much.
So a stripe also takes its snapshots once it has folded 250,000 events, which is every 5 s at 15,000 agents. One quiet run of that size, with the other stages' changes too, had a worst wait of 222 ms after a kill.

**The order of squads says little after a kill.** The dead node's agents send their unanswered pieces again as urgent: 865 urgent frames in 200 ms with 6,000 agents, against the usual 20. Each one with new events
moves its squad to the front. In that run (seed 7204, two cores a node) an entry into a cell waited 260 ms for its squad. Telling such frames from real urgent ones has not been tried.

A quiet run of 15,000 agents, before these changes, showed that a node's return costs more than its death. It used all four cores for over 10 s, took all its squads back meanwhile, and waits rose to 1.9 s.
A primary now takes them a quarter at a time, and only when its loop has not been 50 ms late for four seconds. Its gain was not measured. Without it, a later run of that size waited at most 253 ms after the return.

We first put two waits of that run, 253 and 237 ms, down to a returned node that gives no hints. In a simulation it hints from the start: none of 288 breaches in the 26 s after a return waited more than 4 ms.
Both waits had a phase of exactly 231 ms before an *urgent* frame left its agent. An agent whose node reported the greatest lag held every urgent event for 230 ms, and a cold node reports that lag after one long stall.
That rule was meant for streams of urgent events, so it now only spaces frames out. The run has no record of the lag, so this cause is inferred, and the run was not repeated.

## The fold's roofline

One thread, 2,000 agents' eased frames of 17 events, with the caches swept between rounds, on a busy virtual machine. Runs of one build differ by a tenth.

| | ns an event |
|---|---|
| before | 630 to 720 |
| actions screened without the roster's row; one test for an ordinary event | 560 to 660 |
| the same under G1, which gets huge pages where ZGC does not | 510 |
| batches of 130 events, with reading them from memory | 450, of which 90 is that reading |

In a cluster the fold took 0.064 cores for 4,000 agents before these changes, so about 0.1 at the standard load, against a floor of 0.04. It makes 47 bytes of garbage for each event.

**What stands in the way.** Even in long batches, where no state is cold, an event costs 360 ns: decoding 130, the speed check 85, and the three rules 100. Merely stepping over an event's bytes takes 35 to 55 ns on this machine.
Cold state adds about 250 ns, spread over some thirty objects of the agent and the shapes, names and totals that it touches. One record for each agent could win at most that, 0.03 cores, and was not built.

**What failed.** Cutting long batches into runs of one second, so that the quick checks of a box would pass more often, gained nothing: 500 to 530 ns against 450 to 580.
