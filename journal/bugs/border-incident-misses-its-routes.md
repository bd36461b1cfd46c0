# An incident at a border missed its routes

Found by an independent tester (a model): `people/risk_across_border_pages_nobody`, `borders/guests_marked_clear_pages_nobody`, `borders/joint_breach_misses_its_agents_region`, `borders/moved_agent_pages_nobody` and `people/marked_clear_waits_for_page`.

**Cause.** A region's route was only on its own nodes, and only a breach counted its place's region. A marked Clear was held back as a risk. A reader's scope left out the home of an agent that had changed region.

**Fix.** Homes lend their routes, `Audience` adds the place's region to every kind, and a scope includes each home with an agent of the region. See [the design](../alerts-across-regions.md).

**Test.** `RegionalPagingTest`.

**Cost and options.** Lending waits for `cluster finalize`. A place with no stated region belongs to the nearest starts. Taking those from the present roster made incidents depend on when a node read them, so the first rows count.
