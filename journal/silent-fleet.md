# A silent fleet, and dense backlogs

## Repeated Unknowns

With the standard fleet silent, each of 3,440 places named up to 6,000 blockers in every window: 272 GB of ledger a day.
A block's dictionary of blockers did not help, because one list (84 kB) is larger than a block (32 kB).

| option | outcome |
|---|---|
| A record that says "blockers as before" | Rejected. A reader that starts from a cursor has no "before", and programs read `missing` |
| Cut long lists | Rejected. The contract has one entry for each blocker |
| A token bucket for each place, 16 entries a window | On paper still 1.4 to 6 GB a day |
| Repeat only when the list has changed | Comparing needs the list, which is 20 million reach checks a window |
| Pause for as long as the blockers have been silent (doubling) | Built. One round at two hours measured 164 MB, and two hours have ten rounds |
| Pause for that long for every 40 blockers | Chosen: three rounds in two hours, and the fourth after five days. It now applies only [beyond a place's share](bugs/unknowns-pause-at-normal-load.md) |

The median silence is used and not the mean, or one agent that is dark for a week would silence a large zone's fresh jams.

`status` built every place's list to count each agent's places, and gave no answer in 60 s. It now stops counting after
300,000 pairs and lists the remaining unsealed agents. With the fleet silent for two hours the API answered in 0.82 to
0.84 s, on a busy machine.

## Dense backlogs

One picture within range of 200 sites is 200 facts, and intake was bounded only in bytes and events. Pausing intake alone
is too late: 256 KiB under way is 20,000 events, or four million facts. The scheduler now holds all work on backlogs while
50,000 facts wait for a shard that is still acknowledging.

My first reproduction did not fail: ten drones of one squad share their facts. Ten squads, released from a jam at once, took
0.2.0's nodes to 2.14 to 2.17 GB resident, against 1.72 to 1.91 now. The replay is slower (41 s against about 60, on a busy
machine), because replicas that held facts back now send them too.
