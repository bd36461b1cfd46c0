# A take-over forgot a region that had been split off

**Found by** an independent tester (a model): `takeover/take_over_forgets_added_region`.

**Cause.** The split went ahead while the partner was cut off, so the mirror still owned the new region's places.

**Fix.** The shard halts only while the mirror is within 5 s, and `add-region` ends only once the mirror has the split. If the region is lost between the two, the take-over is refused:
the partner compares the images with the splits that it knows, and asks the region's added nodes whether they have left.

**Test.** `AddedRegionTest.noSplitGoesAheadOfTheMirror` and `aMirrorThatHasJustMissedTheSplitIsNotTakenOver`.

**Cost.** `add-region` needs the partner. A loss in those seconds needs backups, and if the new region is cut off as well, nothing refuses the take-over.

**Options.** Holding the halt until the mirror has it would add a second or two to a pause that already nears 5 s. [Splitting the image afterwards](backup-from-before-add-region.md) gives false Clears.
