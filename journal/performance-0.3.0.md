# The runs behind 0.3.0's figures

[The manual](../docs/reference/performance.md) has the commands, the hardware and the 60 s runs, on `5674b66`.
[0.2.0's page](performance-0.2.0.md) is kept. This file has the rest, and the runs that gave no figure.

The standard load ran on cores 0-15, and each other load beside it on cores 16-31, with its own `--base-port`. Sharing a disk and
a host may have cost both. No run was repeated.

## Runs that gave no figure

- **0.2.0, seed 901, both loads.** Cut off at 135 s, where the others took 103 to 118. The machine's CPUs waited 75 s for the host's,
  against at most 5.4 s in the other runs. Their output was lost.
- **`baseline` (`bd65901`), seeds 911 to 913.** All three were cut off at 85 s, where 0.3.0 took about 60. They had a lead of 20 s and four cores for
  the generator. The two whose progress was seen had played under 2 million events by then. The cause was not traced; the lead
  was probably too short for that generator. With a lead of 25 s and 20 cores for the generator, seeds 921 to 923 all finished, and are on the performance page. The host took CPU during the baseline's second run.

## The runs of 20 s

The judge passed each. Waits are in ms, for the worst rule.

| load, seed | median; worst live wait | worst during the replay | worst late Violation; all verdicts | cores | generator late, p99 |
|---|---|---|---|---|---|
| standard, 911 | 7.9; 36 | 15 | 330; 669 | 2.87 | 3.3 |
| 912 | 7.7; 39 | 22 | 561; 896 | 2.90 | 2.8 |
| 913 | 8.4; 30 | 30 | 301; 701 | 2.92 | 3.2 |
| nodes 40 ms apart, 911 | 130; 151 | 140 | 389; 867 | 4.10 | 204 |
| `field`, 912 | 8.8; 95 | 49 | 431; 1,457 | 4.58 | 73 |
| 3 million events a second, 913 | 88; 602 | 602 | 1,095; 10,778 | 6.60 | 367 |

## The generator in the 60 s runs

| seeds 901, 902, 903 | 0.3.0 | 0.2.0, without 901 |
|---|---|---|
| late at p99 on `standard`, ms | 3.4, 4.6, 5.2 | 96, 134 |
| on `lossy` | 6.0, 9.0, 28 | 210, 406 |

Each release ran its own generator, and four cores were too few for 0.2.0's. Its waits here are thus worse than those it published.
The kill of seed 902 caused no election in 0.3.0, so only the other two are known to have hit a leader.
