# Orders were lost with two disks, and the cluster gave Clears without them

**Found by** an independent tester (a model), from a reading.

**How it showed.** In simulation one control member was cut off while an order added a crew. The other two then came back with empty or older data.
A place that only this crew could reach went from Unknown to Clear.

**Cause.** The gate took the best log that was left. Only `cluster restore` raised a doubt.

**Fix.** A control member notes each order's entry outside `data/` before it acknowledges it (`Witness`). If two members have noted more than the best log holds,
or have neither a note nor a log, the gate has the node mark its data as restored. The rest is [a restore](../restore.md). The leader now also waits for
each member's word from after its gate.

| option | why not |
|---|---|
| Doubt whenever two members start empty | It misses older data, and stops verdicts when the third member is up to date and nothing is lost |
| Note the revision after it has committed | An order could be acknowledged, and both nodes die, before either had noted it |
| Found the group at once, as before | A founder that was slow then looked like a lost disk, and one more raised a needless doubt (seed 17). Founders now write their notes first |

**Test.** `RestoreTest.ordersThatAreLostWithTwoDisksRaiseTheDoubt` and `anOrderThatIsLostWithEveryNodesDataRaisesTheDoubtHoweverSoon` failed without it.
`lostDisksThatCostNoOrderRaiseNoDoubt` holds the other side.

**Cost.** A second sync for each order on each member. Two lost folders need `cluster resume` even if no order was lost.
[What no file can show](../limits-with-no-fix.md#two-lost-disks-k2-and-a-restore-k4) remains.
