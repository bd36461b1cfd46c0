# An end of service dropped a `blind` from a lookback

**Found by** the simulation (`--arrivals 1`, seed 1000000044): one history was Unknown in two orders of arrival, and Clear in the third.

**How it showed.** An agent was blind by a site. A change then added that site, or renewed it, from a time at or after which the agent was retired. The order
that retired it, or any later one, made the site Clear, though the `blind` lay in its lookback.

**Cause.** The fix for [a blind that outlived its agent](blind-outlives-its-agent.md) dropped any doubt whose first window began after the service, as
one that the agent could not have reached in time. But a doubt's windows are also cut to the place's first open one.

**Fix.** Only a start beyond the first open window counts as one of reach. Any other doubt lasts for a lookback after the service.

**Test.** `StoredPastTest.aBlindInAnAddedSitesLookbackStaysWhenItsAgentIsRetired`. `ChangedMissionCheck` had excused all doubt after an agent's service, and no longer does.

**Cost.** A place that the agent would first have reached just as its service ended can stay in doubt for a lookback.
