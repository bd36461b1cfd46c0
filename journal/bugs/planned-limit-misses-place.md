# A planned limit missed a place that had dropped its own

**Found by** an independent tester (a model): `plans/planned_limit_misses_place`.

**How it showed.** Under a rule that allows nobody, a cell with a robot was Clear.

**Cause.** A place that the plan's files stated was never moved to the rule's new limit, though its limit had changed since.

**Fix.** It stays only while it has the limit that those files gave it.

**Test.** `PlanAndOrderTest`, with the edit `OWN_LIMIT_DROPPED`.
