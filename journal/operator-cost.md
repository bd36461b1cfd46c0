# What operators cost the cluster

## The problem

With a console on each of three nodes and one alert route, the HTTP and query threads took about 0.3 cores at the standard
load. Each console also made every stripe visit its agents, and the shard read its whole ledger, every four seconds.

## What was changed

Samples of 20 ms in 35 s, over all three nodes, from one profile before and one after. They were changed together.

| work | before | after | change |
|---|---|---|---|
| reading the agents' status, on the stripes | 116 | 16 | consoles share one reading for 10 s, and ask for no clocks |
| encoding the scan's pages | 86 | 20 | `/v1/attention` lists only the blockers, and reads no ledger |
| copying for scans and the map, on the shard | 48 | 47 | none. It is the open places' blockers, in slices of 0.25 ms |
| the alert threads | 67 | 35 | only the sender checks the nodes, and only the others ask for its deliveries each second |
| HTTP threads | 693 | 463 | the above, incidents' JSON kept until they change, and a pause of 200 ms in the console's feed |

In thousandths of a core the HTTP threads went from 343 to 246, and the encoding of pages from 40 to 6.

Not built: deriving the counts and blockers from the feed, since a record does not say what it replaces and blockers change
between records; and sending only changed incidents, since a cached text costs little more than its bytes.

We had guessed that the consoles' feeds were the largest part. The pause hardly changed the feed's 160 samples: most belong to
the benchmark's own three readers, which are there with no console too.

## Consoles on and off

Alternating runs of 30 s from a cold start, all passed by the judge. Each figure is off, then on.

| machine | live p99, ms | median, ms | cluster, cores |
|---|---|---|---|
| 32 idle cores, six a node, standard load | 53, 47 | 12.3, 8.2 | 3.71, 3.81 |
| | 61, 51 | 7.6, 6.3 | 2.83, 3.31 |
| | 118, 81 | 8.9, 7.5 | 2.99, 3.85 |
| 8 cores for nodes and fleet, 3,000 agents | 41, 44 | 8.1, 8.2 | 2.03, 2.45 |
| | 91, 102 | 8.5, 16.4 | 1.97, 2.69 |
| | 65, 65 | 8.9, 9.9 | 2.38, 2.77 |
| | 181, 184 | 10.4, 9.3 | 2.38, 2.64 |
| | 43, 94 | 7.5, 7.9 | 2.13, 2.58 |
| | 59, 139 | 7.7, 9.3 | 2.27, 2.71 |

With cores to spare the waits are no worse. Where cores are short they are. Consoles are not yet almost free: these runs
cost about 0.45 cores more. Of that we could place 0.1 in the HTTP threads and 0.07 in the compiler. The runs include each page's
first load on cold code, which we suspect and did not measure apart.

## The other ways in

On 8 cores, with 6,000 agents and 4.1 million stored events. Commands had the launcher's class archive, except `check`.

| command | before | after |
|---|---|---|
| `status` | 1.02 to 1.19 s | 0.90 to 0.97 s |
| `verdicts` of one place | 0.98 to 1.07 s | 0.80 to 0.89 s |
| `evidence` of one agent | 1.1 s | not timed again |
| `verdicts`, all 3,605 records | 1.2 s | |
| `evidence`, all 423 MB | 7.2 s | |
| `watch --from-start`, 18,718 records of 123 MB | 2.0 s | |
| `check`, 4.1 million lines | 9.0 to 11.0 s | |

With the whole fleet silent, `/v1/status` took 0.70 to 1.06 s, nearly all for 300,000 pairs of a place and a blocker. Counting 50,000
it takes 0.28 to 0.69 s. Its totals still read the whole ledger, so a console asks for them only on a rule's page.

A small answer is nearly all cold start: arguments 0.23 s, TLS 0.33 s and JSON 0.08 s, one after another. `Preloading` overlaps them.
An ahead-of-time cache saved 0.25 s, but made the first `status` take 6.7 s. The first compiler alone saved 0.1 s and would slow long
answers. `check` is bound by parsing on one thread; the parallel collector gave 7.5 s with a fixed young size and 12.0 s without.

## Found at the standard load

A browser and the commands found three faults that the demo's fleet had not shown. A `blocked` incident stayed open after its squad
was back, for as long as its places waited for anybody. `status` named six sound clocks as slow, from pings that a jam had held.
A `speed` incident's offending fix fell off the first page behind the joint violation that it caused.
