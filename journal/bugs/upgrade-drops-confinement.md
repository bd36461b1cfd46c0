# Beside nodes of 0.6.0, nobody checked a confined person's orders

**Found by** an independent tester (a model), who tried the fixes to access in a half-upgraded cluster. No release had it.

**How it showed.** North's operator stood down a southern squad, and a hosted region's admin removed the host's site. Either release alone refused both.

**Cause.** The check of a squad had moved from the first node to the home, and the home read the giver's regions from a new field. So a new first node and an old home both passed the order, and so did the reverse.

**Fix.** The home also reads the field that 0.6.0 sends. Until finalizing, the first node still checks a squad.

**Test.** `ConfinementTest.anOrderThatANodeOfTheLastReleasePassesOnIsConfinedToo`, written with the fix. The squad's half has only the tester's script, which needs a built 0.6.0.

**Cost.** Until finalizing, a confined person cannot name a squad that only another home knows.
