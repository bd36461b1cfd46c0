# `agent reenrol` dated in the past turned an agent's Clear roll-up into Unknown

**Found by** an independent tester (a model).

**Cause.** A roll-up that gained an agent for the past kept its Clear only if some member was still Clear. The old log was no member any more.
The same happened to a squad whose agents were all retired or moved by the change that gave it a new one.

**Fix.** A shard also tells a roll-up where a former member is sealed (`RollupSweep.formerMember`). The Clear stays, with evidence `lost`, until the new log is sealed.

**Test.** Three cases in `BackdatedRosterTest`, seen to fail. The tester's script passes.

**Cost.** None beyond [that of the mark](backdated-agent-overturns-region.md).
