# A log read as whole before its agent had sent it again

**Found by** an independent tester (a model), on real processes.

**How it showed.** For about 3 s after `cluster resume`, `/v1/evidence` ended normally without events that the old epoch had acknowledged.

**Cause.** Replicas ask only each other where a log ends. After a take-over only the agent knows.

**Fix.** Until the agent has sealed a window since the take-over, or is declared lost, the stored events are followed by an error (`AwaitedLogs`). A period that is sealed is whole as before.

**Test.** `TakeOverTest`. The regional black box no longer excuses the 30 s after `resume`.
