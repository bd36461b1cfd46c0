# `verdicts --rollup` said "kept its own limits" of a marked Clear

**Found by** an independent tester (a model), attacking [the fix for an agent that is added for the past](backdated-agent-overturns-region.md).

**Cause.** The text went by `answer` alone.

**Fix.** A marked Clear is printed as any other verdict is, with its mark and whom it lacks.

**Test.** `VerdictsCommandTest`, seen to fail.

**Cost.** None.
