# After `add-region`, a guest's changed key refused every order

**Found by.** An independent tester (a model).

**How it showed.** `manual/add_region_refuses_every_later_order`: "d-2 is homed in south".

**Cause.** `SharedOrder` took every key that had ever changed for a change by this order. A split leaves the ring on both sides.

**Fix.** It checks the keys that differ from those before the order. A cluster that is stuck needs only the upgrade.

**Test.** `AddedRegionTest.aKeyThatWasChangedBefore...`.

**Cost.** None.

**Options and wrong guesses.** Dropping guests' keys at the split would not help a cluster that is already split.
