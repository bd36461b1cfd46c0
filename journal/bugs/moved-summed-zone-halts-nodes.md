# A summed zone that is moved halts its new owner's nodes

**Open.** Remove a summed zone, and add it under the same name in another region. Both orders succeed. That region's nodes then exit 70, "the slice has no delegate", and all its places are `unavailable`.

**Cause.** `SummedZones.regionsOf` goes by the names of rule and place alone, and only the first owner's slice has delegates.

**To fix.** Refuse the order, or keep the owner in `SummedZone`. By the code, a new name avoids it, and is not summed.
