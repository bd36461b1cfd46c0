# After `max_speed` was raised, a breach named an expired fix

**Found by** a reading of the code.

**How it showed.** In a scripted shard, the breach named a fix that had expired, though one that was kept proved it too.

**Cause.** Retention keeps the outermost fixes under the top speed of the day. A higher one makes later fixes the outermost, and the fold still had those in memory.

**Fix.** The fold chooses among the fixes that have not expired.

**Test.** `StoredPastTest.aBreachOfARaisedTopSpeedNamesAFixThatIsKept`.

**Cost.** None.

**What no fix can remove.** If only an expired fix proves the breach, the Violation is true and names it, and a replica that starts from the base misses it.
That needs a rise so small that it adds less than `position_error` over the time since that fix. Each fix of a creep that slows down is the only proof under some higher
speed, so to provide for all, nothing could expire. We tried keeping every such fix. `SlowBreachTest`'s creep and its noisy mast then expired next to nothing.
