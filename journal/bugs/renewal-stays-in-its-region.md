# A renewal stayed in its region

**Found by** an independent tester (a model).

**How it showed.** With one node's uplink down, `key renew-tokens` exited 0 and the old token worked on in the other region (`suspects/renewal_stays_in_its_region`).

**Cause.** Only a leader offered tokens and names to other regions, and no order waited for that.

**Fix.** Every node offers them. An order that ends access also brings the end to each region itself, and names those that have not confirmed it within 8 s. The command
then exits 4, unless it has `--region`.

**Options.** Refusing it until all regions answer, as a renewal did, leaves the leaked token good everywhere.

**Test.** `NamedTokenTest` covers a cut. Only the script covers one lost uplink.

**Cost.** In a cut such an order takes up to 8 s.
