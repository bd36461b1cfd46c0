# After `agent reenrol`, a report pointed to the wrong event

**Found by** an independent tester (a model).

**How it showed.** `d-1:6-6` was an event of the first log, and `evidence` showed the second.

**Cause.** Text and CSV dropped the log's number.

**Fix.** For an agent with several logs they say `d-1 (log 1)` and `d-1/log1`.

**Test.** `ExplainerTest.eventsOfAnAgentWithSeveralLogsAreNamedWithTheirLog`.

**Cost.** A program that reads the report's cells sees the suffix for such agents.
