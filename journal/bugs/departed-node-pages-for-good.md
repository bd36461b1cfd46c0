# A node that had gone to a new region paged as not serving

**Found by** trying `cluster add-region` by hand with a pager.

**Cause.** `NodeWatch` goes by name. A check failed during the split, the name left the placement, and no later check could clear it.

**Fix.** A name that is not in the placement counts as serving.

**Test.** `NodeWatchTest`.
