# A take-over during `add-region` names the wrong host

**Found by** an independent tester (a model), who saw the wrong name twice and the refusal once.

**How it showed.** South is split off and burns. `add-region north` gives the old nodes' borrowed name to new ones, and waits for that partner. `take-over south` puts the stand-ins on the old nodes, and the split ends.
The atlas then has north as their host, while they run on nodes that are now east. When those burn too, every `take-over south` exits 2, with "its stand-ins are starting", though its mirror is whole.

**Cause.** `Growth` looks for stand-ins only when the split begins, and the take-over does not look for a split that gives its host's name away.

**Options.** Refusing the take-over leaves no way on but to call the split off, since that waits for the lost partner. Naming the host by the name that it will have is wrong if the split is called off.

**Also mended.** The refusal of such a split named no region, and `hand-back north` exits 0 and does nothing. It now names the region to hand back (`AddedRegionTest`). The tester followed that way, and no verdict or event changed.

**Fix.** A stand-in's name says which node runs it, and the atlas says which region has that node now. Every decision asks that (`Atlas.hostsOf`), so it is right whether the split ends or is called off. The hosted region then corrects the name in its own entry, which only `status` and earlier releases still read.
For their sake `add-region` still refuses to give away the name of nodes that already run stand-ins.

**Test.** `AddedRegionTest.standInsThatComeDuringTheSplitAreFoundByTheirNodes`.
