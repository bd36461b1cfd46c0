# A region refused its lost orders while agents ran

**Found by** an independent tester (a model): `takeover/lost_order_cannot_be_given_again`.

**How it showed.** After a take-over or a region's restore, a repeated order was refused because "windows are decided", though nothing was. A Violation that had been shown became Clear.

**Cause.** What a shard has exported counts as decided. It also counted the markers that it had only taken in, and that the restore's fence was keeping back.

**Fix.** `DeciderView.undecidedFromMs` counts exports and imports only up to the fence. A fence is set only where nothing is decided, and while it stands nothing beyond it leaves or is thinned.

**Test.** `LostOrderTest`.

**Cost.** None.

**Options and wrong guesses.** A second stored mark, of what has really left, would have changed the shard's format, and says no more than the fence does.
