# A take-over just after a split gave places two owners

**Found by** a reading of the code.

**How it showed.** The old nodes burn within a second of the split, and the partner cannot reach the new ones. It ran the whole unsplit region beside them.

**Cause.** The partner took the new nodes' silence for proof that no split had happened.

**Fix.** No split goes ahead until the mirror has the order, so a mirror that lacks the split always shows it under way. Its stamp now says so, and the take-over is refused.
The operator mends the link, or stops the new nodes for good and gives `--accept-loss`.

**Test.** `AddedRegionTest.norWhileTheNewRegionIsCutOffUnlessItIsGivenUp`. **Cost.** It waits for `cluster finalize`. Any take-over during `add-region` needs that option.
