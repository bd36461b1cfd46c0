# After a takeover, a long budget read its whole lookback before it could be proved

**Found by** a reading of the code.

**How it showed.** A fold that was restored from its snapshot read six hours of events to answer one request.

**Cause.** The sums of finished spans were only in the active replica's memory.

**Fix.** Snapshots hold the sums of the long spans. Each says how many zones the rule had, so after a change it still serves those.

**Test.** `LongLookbackTest.aTakeoverKeepsTheSumsAndStillCountsWhatComesLate`, seen to fail: it read 21,601 events, and now at most 1,200.
`soDoesAChangeThatAddsAZone` read 3,600.

**Cost.** Under a budget of 20 minutes or more, a snapshot grows by up to 192 sums for each agent and zone that it emitted in. For an added zone,
the lookback is read again in the background.
