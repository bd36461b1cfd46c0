# Evidence outlasted its retention during an upgrade (K152)

**Found by** a patched simulation, in which members were made to adopt every 150 entries ([committed records](../committed-records.md)).

**Cause.** A member that adopts its leader's records has not judged those windows itself, so it still needs their evidence. It asks for a checkpoint at once and then every 30 s, and each ends that need.

**No fix, as it is right.** The one considered was to have only members that decide say what a shard needs. But a stricter release that comes to lead finds the breach which the old one
called Clear, and must name its events. The old leader would have let those go. Retention promises a least age, and its rounds can be ten minutes apart.

**Test.** `MixedReleasesTest.aMemberThatAdoptsHoldsTheEvidenceThatItNamesOnceItLeads` shows the need, and `aCheckpointLetsThatEvidenceExpire` its end, although the member adopts again.
They replace a test that demanded the expiry, and was expected to fail. The 30 s are read from `Proposer`, and no test times them.
