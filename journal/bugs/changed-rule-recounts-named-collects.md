# A changed rule gave a removed site's collects to its neighbour

**Found by** an independent tester (a model).

**How it showed.** One change removed `quay` and lengthened `within`. A collect for `quay` then proved a Violation at `depot`.

**Cause.** A rule's new version knew only its own sites.

**Fix.** `SiteNames` knows what each name has meant in all versions. A collect counts by nearness unless it names another site that the rule knew when
it first knew both. That also fixes two leads: a renamed site lost its collects, and a collect that had named an unknown site left its neighbour when
that site was added.

**Test.** `StoredPastTest.aRemovedSitesCollectsDoNotPassToItsNeighbour`, `aRenamedSiteKeepsItsCollects` and
`aCollectThatNamedNoKnownSiteStaysWithItsNeighbour`.

**Cost.** None.
