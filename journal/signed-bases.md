# Who signs a log's base

Once evidence has expired, a log begins at a base: a marker that the agent signed, and a few earlier events that say where it was and
whether it was blind or off. The marker's digest covers those events, but checking that takes the expired log.

| option | why not, or why |
|---|---|
| Use only the marker | Right for a Violation, since leaving events out proves nothing more. For a Clear it would hide a `blind` that lasts past the base |
| Put the bases in the fingerprint | It would change at every round of expiry |
| Have agents sign their state in each marker | Best, but a new wire format, and no help for stored logs |
| A new cluster secret | Every node would hold it, and revoking a node would have to replace it |
| **A node signs with its own key** | Chosen. The fingerprint covers the CA's key and the revoked nodes |

A node also [signs the Clears themselves](signed-clears.md), so every fingerprint has that part.

What remains is the stated model of trust: a node that is not revoked can sign a false base, and `verify` says that it rests on one.
A `two_accounts` Violation still cannot be proved, and
no way to prove one was tried.
