# A Violation's evidence went back after a take-over

**How it showed.** A region had shown a Violation's evidence as `complete`, and was lost before its mirror had that. The new epoch said `incomplete` until the markers came again.

**Fix.** In the time that the old epoch may have shown, an open Violation has `"unavailable":true` and no `evidence` (`FormerEpochs`). A roll-up that is a Violation does the same. It waits for `cluster finalize`,
since the flag is in the feed's records and an older node would show the whole answer as unavailable.

**Options.** Calling the whole verdict `unavailable` would take back a Violation that is proved. Calling the evidence complete may be false. The JSON has no `awaits: take_over`, which readers take to mean that there is no answer.

**Test.** `HandedClearsTest`, `MergedRollupsTest`, and the simulation's check that no verdict goes back, which had excused this.
