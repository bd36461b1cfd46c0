# Signed reports

A proof of a Clear holds the logs of every agent in reach, so it shows one client the other clients' sites, and none can be made for a period with an Unknown.

| the nodes sign | outcome |
|---|---|
| Rows, from which the command draws a page | Not built. `verify` would have to draw the page again to know that it says what the rows say, so every later release would keep every earlier layout |
| A digest that the command sends | Not built. A node must read the verdicts itself to vouch for them, so this saves only the download |
| **The page's own lines** | Chosen. `verify` needs to know nothing of the layout |

Three nodes write the page at once, and two must agree to the byte. So it has no time of its making and no blockers, which change from moment to moment. That also keeps agents' names out.
The key is a digest of the CA's public key, which outlasts all orders. Its cost is that `verify` knows of no revocation. Two signers make up for one stolen node, and not for two.
