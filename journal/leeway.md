# Frames every 250 ms, or every 900

## The problem

The stripes took 1.25 of the cluster's 2.0 cores, and no method had 7% of that. The cost follows frames, each of which meets cold caches. An agent in a zone or a cell sent one every 250 ms.
In the first 40 s there were also 870 urgent frames a second, of which 490 were for sightings.

## The options for a zone's share

| option | outcome |
|---|---|
| The room, divided by the agents of the squads that emit there | Not built. About a tenth of those are in the zone, so a share that the shard could reserve was under one frame's emissions |
| Shares that the shard hands out and takes back | Not built. Taking one back needs the same path as a hint, and a new leader would not know what is out |
| **Half of what the agent itself emitted there in four recent seconds** | Chosen. The shard has those totals, so it knows the sum of all shares and heats the zone while that much room is left |

No share makes the 250 ms hold without hints: another agent's large emission can always leave the held ones as the last pieces. So an agent holds back only while its node says that a hint would come (Ease), and only on a
link of under 20 ms. **`lossy`, `field` and regional clusters therefore gain nothing from it.** If the path for hints fails unnoticed, a piece waits up to 1 s on its agent.

A stay in a cell is held back on the same word. The shard already takes an agent to be inside until it hears otherwise.

## The trade-off alone

1,500 agents for 60 s, both at once on five busy cores each. One pair, which the judge passed. In an earlier pair the eased cluster started late, its generator fell 10 s behind, and it failed.

| | [every 250 ms](../experiments/frames-every-250ms/README.md) | eased |
|---|---|---|
| radio bytes for each event | 17.8 | 16.0 |
| cores: cluster; stripes near the end | 1.29; 0.52 | 1.24; 0.49 |
| urgent frames a second that hints caused | 42 | 55 |
| live wait, ms: median; p99 | 12.6; 40 | 14.9; 33 |

Only the radio bytes and the hints are beyond the noise.

## With known sightings

Each agent is also told what its squad has sighted. Telling only what had been repeated cut those frames from 475 a second to 360, so first sightings are told too. What the whole shard has would cut them further in a
mission's first minutes, and was not built.

The standard load for 40 s on a quiet machine, seed 933, in turn, with a trace in both. The judge passed all. The later commit also has the [later hedge and sliced sweeps](stripe-waits.md), and markers by squad, which were dropped.

| | b17671e9 | with both |
|---|---|---|
| cores of the cluster | 2.08, 2.07, 2.17 | 1.85, 1.78, 1.79 |
| of the stripes, in the last 10 s | 1.28, 1.24, 1.27 | 1.03, 0.96, 0.99 |
| urgent frames a second for sightings; for hints | 488; 242 | 272; 335 |
| live p99, ms | 17, 23, 40 | 26, 19, 15 |

**Our wrong guess** was that the shares could be added to a zone's margin for free. That raised the hinted frames by 90 a second. With the larger of the two margins, and hints reviewed every 100 ms, they were 242 again.

## Weighed and not built

| idea | why not |
|---|---|
| Acknowledgements held for 2 s | About 0.03 cores by the counts, and a dead path would be noticed a second later |
| One message for an urgent frame, where three go | A trial saved 0.06 cores and cost 0.4 ms. Waits come first |
| TLS records past Netty's handler | At most 8% of the stripes before the frames were cut, and it reads a private field of Netty |
| One replica packs, and standbys store whole blocks | Packing takes 0.03 cores at the standard load, and 0.5 at 2 million events a second. Replicas' generations would have to be identical |
