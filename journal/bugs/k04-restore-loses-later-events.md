# K4: after a restore, an honest agent had a gap for good

**Found by** the developers, and shown on real processes by an independent tester (a model).

**How it showed.** Events that were acknowledged since the backup were gone, and the Violation that they proved. The agent never sealed again. Once it had been enrolled again, whatever its old
log recorded was a `limits` Violation. It also kept the mission's changes of the lost history.

**Cause.** An agent dropped each event at its acknowledgement, and asked only for changes beyond the number that it knew.

**Fix.** The agent keeps its acknowledged events on disk, and [delivers them again](../redelivery.md). No order is needed, so none convicts it.

**Test.** `RedeliveryTest` and `SessionTest.anInquiryIsAnsweredWithWhatAnyReplicaHasAcknowledged`.

**Cost.** Up to 64 MiB more on a robot's disk, and one more sync for each compaction. Two new frames, which only a restored cluster gets. Events beyond those 64 MiB, or
those that an agent of 0.4.0 has dropped, are still gone, and that agent must be enrolled again.
