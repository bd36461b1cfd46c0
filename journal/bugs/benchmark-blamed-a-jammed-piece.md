# The benchmark blamed the cluster for a jammed piece

`GrowingClusterTest` failed with "a Violation within a region came late", by 22.9 s. Its workload failed that check with no `add-region` too.

**Cause.** The breach needs an emission that is recorded 7 ms before its agent is jammed for 23 s. The judge allows that a jam may catch what an agent still holds. The benchmark's own check of waits within a region did not, and counted from the earliest arrival that was possible.

**Fix.** That check now counts from the same arrivals as the judge's (`Timing.Wait.owedMs`), and still excuses no cut between regions. This loosens it, for pieces recorded within 1.5 s of a jam. The limit, the workload and the printed waits are unchanged.

**Test.** `JudgeTest` has a jam on each side of that margin.
