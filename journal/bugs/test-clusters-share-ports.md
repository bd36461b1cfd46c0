# Two tests' clusters could get the same ports

**Found by** a reading of the code, in a search for tests that fail now and then. No run is known to have failed for it.

**Cause.** With no base port, a local cluster takes one of 900 ranges that is free at that moment. A range also looks free while its nodes
are starting or down, and so do the ports after it, which added nodes and stand-ins take. CI makes about 100 clusters, up to seven at once.

**Fix.** Each JVM of the system tests binds the first port of a block of its own, and takes all its nodes' ports from that block (`Ports`).
The blocks lie outside the range that the product picks from. The product is unchanged, and `DemoTest`, the clients' tests and `scripts/test-package` still let it pick.
