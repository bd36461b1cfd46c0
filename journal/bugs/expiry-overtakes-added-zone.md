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

**Cost.** Each change of the mission can cost a round.

**Options and wrong guesses.** In that last case the Violation is true but cannot be exported as a proof. That stays open:
`SquadExpiryTest.anAddedZonesViolationNamesNoEventsThatARoundUnderWayLetsExpire` is expected to fail. It takes two active replicas, of which one has not heard of the
change. The other cannot just refuse the base, since the next one builds on it. A fix needs a majority to agree on a base before it counts, and a lookback to ask a majority first. That was not built. Every change of the mission and every takeover
would then wait for a peer before it folds, which puts the 5 s at risk. And where the base came first, it would only turn this true Violation into an Unknown. To take all that is older than the retention as expired
for an added place needs no peer, but loses true Violations whose events are still there.
