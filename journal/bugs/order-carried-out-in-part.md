# A standing cut left an order carried out in only some regions (K116)

**Found by** a reading of the code, while writing a test for the known case.

**Cause.** Each home rehearses its part first, but the rehearsal did not ask the regions that must prepare for that part. If east could not reach far, west committed and east could not.

**Fix.** The rehearsal asks them (`Administration.reachRegionsConcerned`). **Test.** `PartialOrderTest`. **Cost.** One more round trip for a shared order.

**Still open.** A cut that begins between the rehearsal and the commit. See [what the protocol gives up](../regions-orders.md#what-it-gives-up).
