# After `max_speed` was raised, a breach named an expired fix, or was missed

**Found by** a reading of the code.

**How it showed.** In a scripted shard, the breach named a fix that had expired. A replica that started from the base, and `verify`, saw no breach at all.

**Cause.** Across a change, two fixes were allowed the higher speed for all their time apart. So which fixes constrain most depended on later changes, and retention had kept the wrong ones.

**Fix.** Each top speed counts only while it is in force. A change then adds the same allowance to all earlier fixes, and the outermost stay the outermost.

**Tests.** `StoredPastTest.aBreachOfARaisedTopSpeedNamesAFixThatIsKept` and `eachTopSpeedCountsOnlyWhileItIsInForce`.

**Cost.** None. A rise no longer excuses a move that was too fast for the limits of its time.

**What failed.** Keeping every fix that could be the only proof under some higher speed: `SlowBreachTest`'s creep and its noisy mast then expired next to nothing.
Finding the breach by one rule and naming a fix by the other mended only the replica that still had all fixes in memory.
