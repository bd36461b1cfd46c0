# A region read all-clear while it was not

Found by an independent tester (a model): `people/region_clear_beside_unseen_breach`, `people/known_neighbour_listed_as_clear` and `people/known_card_omits_shared_places`.

**Cause.** The overview filtered incidents a second time, by another rule than the list's. A region's row was made from one home's part, however little of the region that covered.

**Fix.** The second filter is gone. `RegionCards` drops a row that covers only shared places, and takes the region's own status wherever a neighbour could make it worse.

**Test.** `OverviewTest`, `RegionCardsTest` and `WholeViewTest`.

**Cost and options.** An overview of all regions takes a second round of questions while neighbours differ. Asking for every region's status every time would multiply the work of a calm cluster too.
