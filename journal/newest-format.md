# A new cluster starts in the newest format

**Problem.** A reading of the code showed that a cluster with no `format` setting writes that of 0.6.0, and that only `cluster finalize` gives it one.
So a cluster made by a later release would have lacked every fix that needs a new form, until somebody finalized an upgrade that never happened.

**Options.**

| option | why not |
|---|---|
| The cluster finalizes itself once all nodes have answered | It runs with the old bugs until then, for good if one region never starts. It also adds an order that nobody gave to the audit log |
| A file of its own in each folder | Later configurations are differences from the first, and their ids do not cover settings. A node whose copy lacks the file would write the old format for ever, unnoticed |
| A line in `node.properties` | The same, and people edit that file. A stand-in has none, and gets its first configuration from the mirror |
| The format follows the first placement, in the same bytes | Chosen |

`FirstPlacement` is the form of `placement.bin` and of the placement in a mirrored `Lineage`, so added nodes and stand-ins get the format with no code of their own.
Agents of 0.6.0 stop reading before it. A node of 0.6.0 would too, and would then take part with the wrong format, so such a cluster's `node.properties` has
`format=2`, which that release refuses.

Simulated programs each have their own `Release` now. With the process's one, a test's format would depend on which tests had run before it.

**Test.** `ClusterFolderTest.aNewClusterStartsInTheNewestFormatAndSoDoItsStandIns`.
