# A blind hides only a position from some rules

Every restart of an agent writes a `blind`. Until 0.7.0 that made each window Unknown in every place that the agent could reach, for every rule.
A budget with a day's lookback then stayed Unknown for a day.

But a rule that takes only presence, such as occupancy, separation or a budget of seconds, learns nothing from an agent except where it is. For it a blind is
a lost fix: the agent may have been inside for all of that time, and no more. So the shard weighs it as it weighs a lost fix, and says Clear if the rule
holds even so. A rule that takes actions still gets a gap, since a blind agent may have done anything.

The other option was for the squad to send a near stay in place of the gap. That changes bytes, would wait for an upgrade to be final, and loses the cause
that an Unknown names. Weighing in the shard needs none of that: `Gap.isWeighed` asks the rule's filter.

Nothing is weighed under `tolerance: none`, which has no near facts. Nor is a gap that stands for a crowd of agents, which no longer says where each was.
