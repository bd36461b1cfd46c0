# Long waits around agents' links, traced

This follows [agent-links.md](agent-links.md). Each slow wait was traced with a throwaway build that logged every frame's sending,
arrival and folding, every hint, and every task of over 40 ms. Figures are single runs of `bench --quick`, unless a table says more.
Other parts of the data path changed at the same time.

## A budget 9.5 s late after a jam

**It was the stopwatch, and had been mended unknowingly.** It shows on `lossy`, seed 4, 3,000 agents, only in a run of 80 s: four runs
of other lengths showed nothing, and a search of twelve lengths with the oracle alone found it. A group's link came up for 28 ms between
two jams, which is less than its delay of 40. The old stopwatch timed the Violation from that moment, and gives 9,610 ms today too. The
second jam ended 9,267 ms later, so the wait was 343 ms.

## Seconds of wait after a cut, an empty disk or a node's return

A cut of 8 s, and then an empty disk, at the standard load. The agents had four cores. The worst waits were always those of agents
whose own process was late, never of the cluster.

| code | worst wait, ms | what the trace showed |
|---|---|---|
| at first | 12,531 | A process sent four routine batches in each turn of its loop. With slow turns they queued for 12 s, though urgent ones passed |
| a share of the queue in each turn | 1,629 | As the cut ended, the node heard one peer before the other and named that one as silent. Its standby agents all moved to it |
| no such Nudge; standbys called over 10 s | 3,025 | The node ended its links after 4 s, and its 2,000 agents called again in the same instant: their rest counted from the link's opening |
| the rest counts from the link's end | 5,162 | No storm was left, and yet the agents were 5 s late |

The first three rows show real faults, and each has a test. **The guess that handshakes made the agents late was wrong**, three times. A profile
showed their threads at 0.77 to 0.94 of a core for 3,000 agents, cut or no cut. Their compiler took 0.5 more, and the proxy between the nodes 0.2, so
two cores were full at half the fleet. Then `bench` started the returning node **on the agents' cores**, and pinned it a second later.
That cost the agents about 4 core-seconds at each return. It now starts on its own.

The [independent check](independent-check.md) met 3.0 s after the same two faults, with its agents 1.7 s late. It was not repeated, so that
these were its causes is likely, and not shown.

On virtual machines with no pinning, a wait of 1.5 s came 10 s after a return. A survivor's stripe stood
still for 0.8 s, and two leaders in turn missed their heartbeats. Two repeats had tasks of 200 to 300 ms on all of a node's threads at once, and no
slow sync, so the cause is probably the cold node taking the cores that all shared. On pinned cores the worst wait after a kill's
end was 47 and 144 ms.

## Lossy radio

These are the 16 slowest waits of 240 s on `field`.

| cause | seen | remedy |
|---|---|---|
| A full cell's hint lapsed for one refresh, just before the newcomer came. Why it lapsed was not found | 4 | Pieces stay urgent for 300 ms after a hint |
| An occupant had only just entered, and its hint was on its way | 2 | Pieces stay urgent for 1.5 round trips after an urgent event |
| Both of an occupant's streams were stalled | 1, and 3 in the next run | A third link while it is hinted |
| A zone became hot only with its last large piece, and small ones waited in batches | 1 | None. It costs one round trip |
| A window began just after a jam's end, or the shard was busy with a window's end | the rest | Not the links' |

A hinted occupant sends 20 packets a second, and a loss stalls a stream for 280 ms, so each stream is stalled 5.5% of the time. Two are
stalled together 0.3%, for one of four occupants 1.2%: just the p99. With three it is 0.07%. Taking two of three links in turn would
cost no bytes, but leaves 0.55%. A third link for every agent would be 6,000 more sockets for the 2% that are in a crowd.

| run, on virtual machines | agents | first waits | worst: collection; budget; crowding, ms | radio bytes an event |
|---|---|---|---|---|
| `field`, before | 2,000 | 283 | 63; 97; 203 | 17.9 |
| `field`, with the first two remedies; a noisy machine | 2,000 | 283 | 88; 121; 132 | 18.2 |
| `lossy`, the same | 2,000 | 264 | 91; 98; 74 | 17.2 |
| `field`, with all three; the agents up to 25 ms late at p99 | 2,000 | 283 | 195; 190; 376 | 18.9 |
| **`lossy`**, with all three, on a quiet machine | 1,500 | 238 | **18; 35; 22** | 17.4 |
| **`field`**, the same | 1,500 | 262 | **25; 46; 26** | 18.3 |

The last two ran on another machine with fewer agents, so they show that the links no longer stand in the way, not what each remedy gained.

## One node's faults, with enough cores for the agents

The standard load for 50 s on an idle machine: 4 cores for each node, and 16 for the agents. Each fault began within 100 ms of a window's end,
but for the clock's and the empty disk. Worst waits in ms in the 10 s after each began or ended. The judge passed all six runs.

| fault | 0.3.0 | now |
|---|---|---|
| slow disk at 40 s | **378** | 295 |
| kill at 40 s | 246 | 280 |
| pause at 40 s | 233 | 231 |
| a fast clock at 26 s | 16 | 22 |
| cut at 10 s, then an empty disk | 23 | 59 |
| kill at 10 s, and its return | 21 | 66 |
| pause at 10 s | 21 | 22 |

Few breaches fall at 10 s, so the last three rows say little of a takeover. They do show that **0.3.0 has no wait of seconds either** once its
agents have cores. The slowest waits are crowdings, which need a takeover, then a hint, then the occupants' next events. Since these runs, a standby
no longer waits 125 ms for a peer whose connection has closed.
