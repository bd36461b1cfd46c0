# A dead node's view held an agent in place by a stolen key's `off`

**Found by** a reading of the code.

**How it showed.** In a scripted shard, a replica died, and then a parked agent's key was revoked. A cell within its reach stayed Clear for as long as
the `off`.

**Cause.** Only a live fold let the reach grow from the theft.

**Fix.** The shard does so in every view: at the revocation, at an upgrade, and for coverage that was on its way (`SquadCoverage.endStolenOff`).

**Test.** `WithdrawnFactTest.norInTheViewOfAReplicaThatDiedBeforeTheRevocation`, seen to fail.

**Cost.** None.
