# A reader needed every region's names

**Leak.** Commands turned records into numbers and back by one mission. So a token that was confined to a region got every agent's and place's name from `/v1/configuration` and `/v1/slice`. Its own
region's slice also had the guests' whole rows, and a hash of each far site's name, which confirms a guess.

**Wrong answer.** `watch` without `--json` kept one mission for each version number. Two regions at the same version shared it, so one's records were printed with the other's names.

**Fix.** Names travel with the records. JSON records are described by the names in them (`Strangers`), and a packed line brings what it names (`NamedRecords`). `access add --folder` writes a folder with no mission.
A confined name lost one thing: a region's fingerprint covers the far sites' hashes, so it can no longer make proofs where other regions have sites.

**Test.** `PeopleTest` decodes every route's answer, the three forms of the feed and the folder's files, and follows the whole feed as text.
