# A repeated `key rotate` trusted the old key until the repeat

**Found by** an independent tester (a model), in [an earlier fix](repeated-cancel-and-rotation.md). Windows after the grace went from Unknown to Clear. `RepeatedOrdersTest` showed that a running grace moved by up to a second too.

**Cause.** The command turned `--until` into whole seconds from now, and no fewer than none. The restored cluster had also taken the old key's later markers by then.

**Fix.** The order has the field `until`, which may lie in the lost time and nowhere else in the past. A log that is sealed beyond it counts only that far, as after a theft, until the new key seals it.
Other logs are left alone, or neighbours would mark the Clears of robots that changed their keys in time.

**Test.** `RepeatedOrderTest.aGraceEndsWhenItFirstDid...`, written with the fix, and the tester's script.

**Not covered.** An old key that first seals such a window between the order's look at the logs and its commit.
