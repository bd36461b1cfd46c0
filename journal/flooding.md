# One agent that floods

Credit bounded what an agent had in flight, but not what it sent in all. `FloodTest` lets one agent send whatever three
node processes take, for 15 s, in a mission of 16,000 cells, and times a squad-mate's Violations. The machine was busy.

| the flood | events taken before | worst wait before | events taken now | worst wait now |
|---|---|---|---|---|
| positions | 19.7 million | 53 ms | 11.7 million | 143 ms |
| events of 3 KB | 40,256 | 37 ms | 17,476 | 21 ms |
| in and out of a full cell | 9.2 million | 55 ms | 5.1 million | 158 ms |
| losing its fix at every other event | not recorded | **over 10 s** | 3.7 million | 23 ms |
| behind its own marker | not run | | 6.5 million | 32 ms |

Links are served in turn, so sheer numbers delayed nobody. Two things did harm.

**Doubts.** A shard holds each against all its places. After 100 in one second of an agent's log, one doubt now stands for
the rest of that second (`DoubtLimit`). Reach from the earlier fix holds that from the later ones, so it can only cost a
Clear. An index of the places would not have been enough: under `scope: fleet` every doubt touches every place.

**Disk.** 8 MB a second on each of three disks ends with every agent refused. A plain limit on the rate would slow the
replay of a long jam, so `Quota` charges only for frames that hold more than 128 kB for each second that their events
span, or [beyond that rate since the mission began](bugs/quota-evaded-by-spread-dates.md). What is taken now is nearly all the burst of 16 MiB on each of three replicas, which the test's agent calls in turn.
It refuses the link rather than withholding credit, because a new link starts with fresh credit.
