# A standing cut left an order carried out in only some regions (K116)

**Found by** a reading of the code, while writing a test for the known case.

**Cause.** Each home rehearses its part first, but the rehearsal did not ask the regions that must prepare for that part. If east could not reach far, west committed and east could not.

**Fix.** The rehearsal asks them (`Administration.reachRegionsConcerned`). **Test.** `PartialOrderTest`. **Cost.** One more round trip for a shared order.

**Still open.** A cut that begins between the rehearsal and the commit. See [what the protocol gives up](../regions-orders.md#what-it-gives-up).

**Why it cannot be all or nothing.** East has rehearsed, and is then cut off. It sees the same whether west went on to commit or gave up. So it either applies the order in a history where west has not, or lacks it in one where west has, or
judges nothing that the order concerns until the link returns. The last breaks the promise that a cut-off region goes on. Storing the rest and giving it after the cut would only do what the operator is told to, and was not built:
by then east has decided the order's windows, so it would apply from a time that nobody chose.
