# An operator widened her own view

**Found by** an independent tester (a model).

**How it showed.** After `agent resume --radius 60km` she read a southern breach (`suspects/operator_widens_her_own_view`).

**Cause.** Sight went by her agents' present reach. `agent reenrol --at` and a wider `range` did the same.

**Fix.** Another region's place is open only while both the first roster and the present one reach it. A later log's position wins no place.

**Options.** Refusing such a resume would stop ordinary work near a border. Remembering who widened each row needs a new stored form.

**Test.** `ConfinedSightTest`.

**Cost.** A range that an unconfined admin widens gives no sight either. Verdicts that rest on or await the agent still show.
