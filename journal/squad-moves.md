# Moving a squad without losing evidence

The protocol is in [docs/internals/squad-moves.md](../docs/internals/squad-moves.md).

## The problem

0.2.0 swapped a squad's replica in one step, once the other two said `reconciled`. That meant "caught up once". Probes on the
real classes showed three results:

| steps | result |
|---|---|
| Cut one replica off, drain the second, empty the third just after | 1 of 1,003 acknowledged events was left, and `drain` revoked the only holder |
| Move while a link is cut, and send a second account | {A,B} and {C,D} both acknowledged, with no conflict raised |
| A node misses its removal and gets the squad back | It counted as filled with 10 of 5,000 events |

The simulation missed all three. It never rebalanced, its faults came at random times while a move takes a fraction of a
second, and any replacement excused a loss that overlapped it.

## Options

Only the last was built. The others were rejected on paper.

| option | why not |
|---|---|
| Keep the swap, and ask for a fresher `reconciled` | Evidence is acknowledged between any report and the swap. Only a fence ends that |
| A full joint quorum: two old and two new, so also {leaver, learner, one survivor} | A receiver folds as soon as it has synced an offer, since it and the sender are a quorum. With triples it cannot tell, and needs a commit message and a table of undecided offers. The learner could also store a losing account, and split the four two and two |
| An epoch in every offer | Each end checks the pair against its own synced epoch, and that suffices. Only the answer to a roll call needs one |
| **A joint epoch in which only the two survivors vote** | Chosen. A quorum stays a pair, and a frame costs nothing more |

The price is that a survivor's failure in the joint epoch stops that squad's acknowledgements until the move retreats, after
2 s. On real processes under load the joint epoch lasted 0.2 to 0.5 s. A learner gets no offers and copies by repair, so it
holds only accounts that have won.

## Wrong guesses

- **That the end of a move must hear the leaver.** Its offers that are open at the fence can never be confirmed, so it would
  never answer a roll call. Two reconciled survivors hold everything between them, and the leaver is needed only to
  reconcile one.
- **That a silent leaver may always be given up after a wait.** The first version did so in a drain too, which would then exit 0
  while the leaver might have the only copy. Now only a revocation ends that wait. An undrained node is still given up, or a
  dead node plus one restart would stop evidence queries for good.
- **That aimed faults were enough.** With cuts and lost disks at every step, 500 seeds passed. So did 600 seeds of each of
  three sabotages: end the move without waiting, let the learner vote, trust an emptied survivor. Repair closes the gap
  within a second, so a random loss rarely meets it. The run now checks every 5 ms that two *present* members have synced
  each acknowledged event, and one schedule strands evidence on the leaver. The three are caught at seeds 12, 12 and 2.

## Deleting the old copy

Segments mix squads, so freeing every byte of one squad would rewrite the whole store, and make all of it count as newly
arrived. Erasure takes the agents out of the indexes, and rewrites only segments that are at least half theirs. It first
confirms the placement with the control group: a node with an old copy of it may be a member again. What 0.2.0 left behind
is kept until that squad next moves, because nothing showed those moves to be safe.

## On real processes

The black-box checker, 600 agents at 5 events a second, all on four cores of a machine with a load average of 40 to 67:

| run | safety checks | worst Violation during the moves |
|---|---|---|
| `--script operations`: rebalance, revoke, drain | held, 1,183,647 cases of `stored` | 3.2 s |
| a drain while a survivor is cut off, the other emptied as it exits; a node emptied during a rebalancing | held, 749,530 cases of `stored` | 3.5 s |

The drain waited for as long as the cut lasted. Both runs failed `prompt`, and the first `progress`, in the part before any move
was ordered: by up to 54 s while builds shared the four cores, and 10 s without. They say nothing about latency on a quiet machine.

## Two stale nodes

A leaver that is cut off for the whole move never syncs the fence, and a survivor that then loses its disk forgets it. The two
could be a quorum of an old epoch. They are not, because a node that starts is no replica until the control group has confirmed
its placement.

## An agent that missed every move

The black-box checker drained four nodes in turn. One agent was jammed throughout, knew only its three replicas, and called
their dead addresses for ever.

| option | outcome |
|---|---|
| Ask the other nodes of the enrolment | Not enough. They may all be gone too, and the agent would go on calling one that was stolen |
| Nodes name all nodes; the agent stores the list and asks them in turn | Chosen. It also covers deaths and revocations |
| `drain` keeps a node that may be a silent agent's last | Chosen too, as no list can name a node that was added during the jam |
| Compare the agent's last contact with the time at which each node was added | No node stores the last contact, and a sealed `off` would pass for one |

`drain` trusts only a first node that is alive, or a node that has heard the agent since it started. So after a restart it can
keep a node without need, which costs nothing but the machine. An agent whose known nodes all die still needs a new placement.
