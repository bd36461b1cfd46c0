# Mirrors and take-over

[How it works](../docs/internals/regions.md#mirrors).

## What is mirrored

| option | for | against |
|---|---|---|
| **images of each node's files** (chosen) | One mechanism covers evidence, ledgers, Raft logs and whatever is stored next. A take-over is a restore, which is well tested | Three copies cross the link. The images are of three moments, so a verdict can name events that only its agent still has |
| a stream of events, verdicts and orders | One copy, and one prefix | A second writer and reader for every kind of state |
| non-voting members at the partner | Little new code for Raft | Evidence has no leader, and a long cut holds logs or forces snapshots |

Only the first was built. A stand-in has its own ports, because sharing its host's would have put a region into every handshake.

## A Clear does not wait for the mirror

[Both were built](../experiments/clear-waits-for-mirror/README.md), and compared in the simulation only. Waiting cost a Clear 40 ms at the median and 357 ms at worst. Not waiting took back 3 Clears in 40 fires
that were aimed at the 2 s after a window's end. That is about 150 ms of each 10 s window, and only if the robots burn too; the Clear then reads `unavailable`.

Both effects are small. Never waiting stays, because a slow partner then cannot delay a region's verdicts, and the other side needs `unavailable` anyway for when the partner is away.

## Cost

One run of real processes: two regions of three nodes, each with 500 agents at 20 events a second, all on three cores, with no delay between them.

| | |
|---|---|
| lag: median, p90, worst of 147 readings | 270, 461, 540 ms |
| sent to the partner | 142 kB/s, or 14 bytes an event |
| CPU of the sending and keeping threads | 0.027 and 0.026 of a region's 0.70 cores |
| `cluster take-over` after `kill -9` | 7.3 s |
| all 500 agents linked again | 20 to 25 s after the order |

With the lost nodes stopped by `SIGSTOP`, four agents followed within 17 s of the order. In another run, agents that had never linked did not follow, since they knew no partner.

## Tests

`ImageTest` cuts power and links under a writer; 26 of its 31 cases fail without the check for torn cuts. `TakeOverTest` stages the schedules, and caught each of 11 defences being taken out.
`sweep --region-losses 1` draws faults.

## Wrong guesses

- That lost nodes refuse connections. Stopped processes accept them and hang, which held up the agents' search.
- That an old epoch which has stopped is quiet. It paged its own doubt.
- That only the lost region's places need `unavailable`: [its neighbours' do too](bugs/neighbour-unknown-after-take-over.md).

## Limits

- A late record marks a Clear as in question. If the region and that robot both burn before it is mirrored, the Clear comes back unmarked. [No design avoids that](limits-with-no-fix.md#a-mark-that-burns-with-its-region-and-its-robot).
- An old region can page once before it hears of the new epoch.
- News of a take-over is believed from any node with a certificate.
- Repair and moves do not use the shipping of sealed files.
