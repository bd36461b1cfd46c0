# Rights went by nodes, and not by the roster

**Found by** an independent tester (a model).

**How it showed.** North's operator read other regions' places and evidence, commanded their robots and closed their incidents (`people/known_unbounded_region_sees_all`,
`people/host_regions_operator_commands_guest`, `people/old_nodes_operator_sees_third_region`, `people/outsider_closes_contradiction`,
`suspects/clears_of_other_regions_place_leak`).

**Cause.** Confinement reused the scope of `--region`, which must err wide. That took a home's name for a region, an unbounded reach for every place, and an incident with
no region for everybody's.

**Fix.** `Owners` says whose each agent and place is, as a `RosterRegion`. A question says whether its reader is confined, and `Viewpoint` then goes only by that.
Acknowledging needs the place or an agent to be one's own.

**Options.** Narrowing `--region` for everybody would hide places from a cut-off region's own shift. Wrapping every home's name in a type would have touched most of the
code, and keeps nothing apart that one type does not.

**Test.** `ConfinedSightTest` asks for the same sight on a plain, a regional, a hosting and a split cluster. `PeopleTest`, `NamedTokenTest`.

**Cost.** Where nodes hold more than a person may see, their audit log, plans and metrics are refused, and so are proofs. A node of 0.6.0 answers as before.
