# A replaced admin token still gave orders

**Found by** an independent tester (a model).

**How it showed.** An order with the old token, sent to a cut-off node after `key renew-tokens`, committed when the cut healed. It was
itself a renewal, so its sender then had the only working token.

**Cause.** The token was checked once, on arrival, against the node's own copy of the configuration. The order was then worked out again on
each newer one.

**Fix.** `Tokens.guard` makes the check part of the change, so it runs on the very configuration that the order commits on. A backup goes
the same way. `gate/override` commits nothing, so it checks again once its body is in.

**Test.** `OrderAccessTest`, which failed with 200.

**Cost.** None. A node that is cut off still answers reads with an old token, since nothing has told it.
