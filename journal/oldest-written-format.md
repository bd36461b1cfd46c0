# Writing nothing older than the last release's format

## The problem

Release 0.7.0 asked 23 gates in 42 places, so that it could run beside 0.6.0 and go back to it. A cluster goes back by one release at most, so 0.8.0 needs none of them.
They also hid the users' path from the tests: a unit test ran at format 2 unless it made a release of its own.

## Options

| option | why not, or why |
|---|---|
| Refuse data of format 2 until 0.7.0 has finalized it | A backup of 0.6.0 would then need two programs to open |
| Raise the stored format by an order at the first start | A region that is cut off could not start, and the first digests of the nodes include the format |
| **Leave the stored number, and write at least format 3** | Chosen. It is what each node did during a finalize, which "may come at any moment, on each node at its own" |

A node of 0.6.0 could misread that. So a node whose stored format is 2 asks the others for their releases at its start, and stops if one is too old. Its data is marked as format 3, which 0.6.0 refuses.
It first asked once, for two seconds, which can be over before its links are up. It now asks until every node has answered.
One gate stays, by the stored number: a region's split must come out the same on both sides, and one side may have made it under an earlier release.

## Checks that changed

| check | change |
|---|---|
| `PlanAndOrderTest`, `PermitNamesOrderTest` | They no longer expect three refusals "until finalizing". A stored plan with no base is still tested, by taking the base out |
| `EndedTrustTest` | An unfinalized region hands over at once, so the test no longer expects it to wait |
| `BorderPropertyTest` | Its case for a finalized cluster had become a copy of the first |
| `BlindBundlesTest` | It compared format 3 with format 2, which had no bundles. It now turns bundles off by a scoped value |
