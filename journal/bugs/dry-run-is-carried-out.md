# A dry run was carried out

**Found by** an independent tester (a model).

**How it showed.** An order with `"dry_run":"True"` really set retention, or revoked a node.

**Cause.** `asBoolean(false)` gives its default for any text but `true` and `false`.

**Fix.** `OrderFields` reads an order's flags, numbers and times, and refuses what it would have to guess. Looking for the same mistake
found four more: `?dry_run=true` in the query was ignored, `gate/override` ignored its whole body, a fractional `port` or `grace_s` was cut,
and a `from` in epoch seconds meant 1970, so `agent lose` took the whole mission.

**Test.** `OrderInputTest`.

**Cost.** `"dry_run":"true"` and `1`, which happened to work, are now refused too.
