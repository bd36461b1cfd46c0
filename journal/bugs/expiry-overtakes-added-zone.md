# Expiry overtook a change of the mission (K12, K49)

**Found by** an independent tester (a model).

**How it showed.** `within` was lengthened during a round of expiry. The zone's total counted emissions that the round then deleted, so no squad could
name them. The zone never got a verdict again, and nothing more expired. With a short lookback the Violation named expired events, as in seed
700200912.

**Cause.** A round acted on what the shards had needed at its start.

**Fix.** What is needed says for which version of the mission, and a round that finds a later one adopts nothing. A fold takes a base that is still
being synced as adopted. If events expire all the same, by a replica that has not heard of the change, an overdue window's totals are its proof, with
the events that remain.

**Test.** `SquadExpiryTest.aRoundThatAChangeOfTheMissionOvertakesLetsNothingExpire` and
`StoredPastTest.aZoneWhoseEmissionsExpireOnceTheyAreCountedGoesOnGettingVerdicts`.

**The second cause.** A replica that had not heard of the change let events expire which another active one had counted, and the latest base won.
Now a replica takes a peer's base only with all that it keeps itself, and with what the peer let expire before it knew of an added place. The peer says how far that is, so it holds across a restart or a gap. Of two bases with one marker, the one that keeps more wins, so
the stale replica fetches those events back. `SquadExpiryTest.anAddedZonesViolationNamesNoEventsThatARoundUnderWayLetsExpire` holds this.

**The third cause.** That made up for the race, and did not prevent it. It needs no failure: replicas under different versions of the mission do not hear each other, so one that learns of a change first
folds by itself, and counts what its peer is deleting. `ExpiryRaceTest` had passed only because none of its twenty schedules met it; of 400 such schedules 8 failed before this fix, and none after. Now a replica asks its peers before it adopts a base (`ExpiryConsent`). A peer with a later mission stops the round.
One that agrees, and then learns of a change, withholds those events from its folds until the base comes or 2 s pass (`PromisedExpiry`). `SquadExpiryTest.whatAnAddedZoneCountsNeverExpiresOnAReplicaThatIsInTouch` steps through the cases.

**The fourth cause.** With only one link cut, the asker took the replica that knew of the change for dead, although the third heard it. The third now withholds its consent while any peer has a later mission.
It stays silent, since 0.6.0 would read any answer as consent, so such a round takes 5 s. `SquadExpiryTest.whatAnAddedZoneCountsKeepsTwoCopiesDuringACut` had been expected to fail.

**What has no fix.** A replica may hear of the change when no peer hears it, or after they have agreed and before their base has come round the cut. Its peers see just what they would if it were dead, and must let events expire.
It sees just what it would if they had not, and must show the Violation.

**Cost.** Each change of the mission can cost a round. Where the race remains, one round's events of a squad stay for good, named or not. Until repair has run they have one copy,
and the stale replica calls them expired.

**Options and wrong guesses.**

| idea | why not |
|---|---|
| Spare only what the present fold may have counted | Our first fix. A restart forgot that, and the test with one failed |
| Spare on every replica | Our second. A standby then brought back what the only fold had let expire just before the change, and `ExpiryRaceTest` failed |
| Spare after every restart | A node that was down for a day would keep that day for good |
| Refuse the stale base | The next one builds on it, and until then the replicas' ranges differ, so no query passes |
| Have a majority agree on a base first | Every change and every takeover would wait for a peer before it folds, which puts the 5 s at risk |
| Let nothing expire while a replica is away | It would close the rest of the race, but one dead node of three would fill the others' disks |
| Rely on summaries to bring the base to a peer that waits | Those that are sent across a change are dropped, and the next came after the 2 s. The base is now sent again at the change |
| Take all that is older than the retention as expired for an added place | It loses true Violations whose events are still there, and all those of back-dated evidence |
