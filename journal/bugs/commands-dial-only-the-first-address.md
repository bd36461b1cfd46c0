# Commands tried only the first address of a node's name

**Found by** an independent tester (a model).

**How it showed.** Each name had two addresses, and the node listened on the second. Nodes and agents connected, but `status` and `verdicts` exited 4.

**Cause.** `HttpsURLConnection` connects to the first address only.

**Fix.** `AnyAddressSockets` gives it a socket that goes to the first address that accepts. The JDK still checks the certificate against the name
(`HttpsClient.afterConnect`).

**Test.** `AnyAddressSocketsTest`, and the tester's script on real processes.

**Cost.** For a name with several addresses, one more TCP connection for each real one, and 2 s for each address that is silent.
