# A node that was behind gave a short log as whole

**Found** by an independent tester (a model): `nodes/lagging_node_denies_sealed_log`. `prove` then refused a sealed Violation.

**Cause.** `/v1/log` ended where this replica's markers did. Only a read beyond its last event makes a replica ask its peers, and a signed log never made one.

**Fix.** It makes that read first, and fails if the replica cannot catch up. **Test.** `HttpApiTest.aReplicaThatCannotCatchUpGivesNoSignedLogAsWhole`.

**Cost.** One round between the replicas for each log. **Options.** Asking at the end lets the replica catch up behind the reader. Asking only if the wanted marker is absent misses a gap before it.
