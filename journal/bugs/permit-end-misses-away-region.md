# `permit end` passed over a region that was away

**Found by** an independent tester (a model), with a paused region and a second copy of the cluster's folder.

**How it showed.** The command exited 0, and the permit went on at that region's place. A trespass there was Clear.

**Cause.** It looked for the permit's places in what the folder last knew of a silent region.

**Fix.** It goes by missions that each region confirms. If one is away, it ends the permit where it can, and exits 4. `mission apply --overwrite` compared its files with the same old knowledge, and now needs every region too.

**Test.** `PermitEndTest`. It was written after the fix; the tester's script failed before it.

**Cost.** In a cut, both commands need `--region` to exit 0.
