# An alert that a cut-off region sent after its take-over never ended

**Found by** an independent tester (a model): `old_nodes_alert_never_ends`.

**How it showed.** The place was Clear, and both receivers held the breach.

**Cause.** The stand-ins gave the breach another id, and their one reset covered only what came before the take-over.

**Fix.** They reset again after a hand-over, up to its time. Superseded nodes no longer refresh their alerts at Alertmanager.

**Test.** Two tests in `RegionalPagingTest`, which failed first.

**Options.** The old nodes could end their own alerts when they stop. But where both sides gave one id, that would close a breach that goes on.
