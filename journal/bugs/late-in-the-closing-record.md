# Late Violations and short counts in the closing record

**Found by** the load script and checker of an independent tester (a model), run again at `2fcf1ddf`. **Open:** nothing is traced, and no fix was tried.

**How it showed.** A plain cluster at the standard load and three regions ran side by side, on 17 and 15 cores. No verdict was wrong, and every event was acknowledged.

| run | seen |
|---|---|
| plain | 243 of 5,114 Violations took over 5 s, at worst 13.8 s. Most came while a node refilled an empty or old disk. In the six that were printed, the wait was for the acknowledgement. `bench` exited 4 |
| regional | 6 of 3,432 readings of `status` counted fewer decided verdicts than had been shown, and one of them fewer Violations. `bench` counted 92 verdicts as taken back; the readers saw 91 become `unavailable` in the take-over |

At `8d174a67`, with the machine less busy and an earlier schedule of faults, the worst promised wait was 3.8 s, and `status` held. So the cause may be the shared disk, the schedule or a later change.

The script `sizes/short_blinds_fill_the_heap` also saw one Violation take 19.6 s, at `7b9b9e86` on two busy cores. It was not run again.
