# One region resolved what another still paged for

Found by an independent tester (a model): `people/cut_resolves_neighbours_wait`, `people/regions_share_one_outage_id`, `people/add_region_resolves_open_risks` and `takeover/take_over_ends_other_regions_alerts`.

**Cause.** Ids, labels and the `reset` named no region. After `add-region` both sides also had the same deliveries.

**Fix.** Each names its sender. After a split one side keeps the old alerts. The other pages the risks that it has taken over under its own ids.

**Test.** `RegionalPagingTest`.

**Cost and options.** A matter that both sides find is two alerts, and `add-region` pages open risks once more. Handing each old alert to its incident's new home fails for a page about several incidents.
