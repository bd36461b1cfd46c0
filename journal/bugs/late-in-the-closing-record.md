# Late Violations in a record that shared its machine

**Found by** the load script and checker of an independent tester (a model), at `2fcf1ddf`. A plain cluster at the standard load and three regions ran side by side, on 17 and 15 cores and one disk.
No verdict was wrong, and every event was acknowledged. But 243 of 5,114 Violations of the plain one took over 5 s, at worst 13.8 s, most while a node refilled an empty or old disk. They waited for the acknowledgement.

**Guess.** A regression since `8d174a67`, where the worst promised wait was 3.8 s.

**What was seen.** The same commit, seed and script, alone on 24 cores, kept every check: 2,698 promised Violations, at worst 727 ms, and 29.2 million events. So it was no regression, and is a case of [shared cores](late-on-few-cores.md).
Whether the cores or the disk ran short was not told apart.

The regional run's short counts in `status` [had another cause](status-added-up-two-windows.md).

The script `sizes/short_blinds_fill_the_heap` also saw one Violation take 19.6 s, at `7b9b9e86` on two busy cores. At `fe584482`, on five cores of its own, the worst took 1.4 s.

## The record at `fe584482`

Three regions, alone on 24 cores: all 8.8 million events were acknowledged, and the tester's own checks held, among them 4,128 readings of `status`. `bench` failed the run for 15 `NOT_FINAL`, and printed five.
Two are Violations that became `unavailable` in the take-over, as the manual allows. Three are one Violation whose `evidence` went from `complete` to `incomplete` and back within 0.24 s, as the stand-ins decided it again.
Its answer never changed. That may be what the unexplained `NOT_FINAL` of earlier records were.

The plain cluster at the standard load then kept every check, and `bench` passed it: 3,023 promised Violations, at worst 1.4 s.
