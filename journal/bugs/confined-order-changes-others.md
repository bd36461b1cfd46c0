# A confined person's order changed what was another's

**Found by** an independent tester (a model).

**How it showed.** She stood down a southern robot through its squad, and removed the east's pager and site (`people/squad_order_reaches_other_region`,
`people/old_nodes_admin_rules_third_region`).

**Cause.** Rights were checked on what an order named, in a slice that lacked far members, or by the committing nodes' name.

**Fix.** `Confinement` compares the configuration before and after, at the home: each changed agent, place, plan and route must be hers. Its refusal names nothing.

**Test.** `ConfinementTest`.

**Cost.** A mixed squad must be ordered by its agents' names. Her route with no filter gets her region as one.
She can add none where nodes of her region's name serve others, since it would get their breaches. Narrowing such routes would take promised pages from them.
