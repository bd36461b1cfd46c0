# Taking facts back

## The problem

Facts merge in any order and never shrink, which is what makes resending safe. But three kinds rest on more than events, and
gave false Violations when that stopped holding.

| fact | rests on | stops holding when |
|---|---|---|
| a stay beyond its last event | a marker's key | the key is revoked |
| a stay up to an `until` | the `off` | the next event comes earlier |
| a sighting, or a breach of limits | the version of the mission | a change applies from before its time |

A fact can be in memory, in the archive, in an outbox, or in a snapshot's open reports, and can be made again by a replica that lags.

## Options

| option | result |
|---|---|
| The fold sends a retraction | Not built. Another replica may resend the fact afterwards, and urgent facts overtake the retraction |
| The leader filters reports | Not built. It reaches neither the state nor the archive |
| Each fact says what it rests on, and the shard holds it against what it knows | Built |

`Hindsight` is that knowledge: the mission's history, and how far each agent has ever been sealed. `Fact.standing` applies it on
arrival and on recall, and `PlaceState.withdraw` to memory when the mission changes. Pages are never rewritten.

The new fields use codes that earlier releases never wrote, and a fact without them stands as it is. So old logs replay as they
did, and old pages need no migration.

Taking back must never make a Clear. It does not, because each case also takes back coverage: a revocation winds it back to the theft,
a change drops the coverage that went past it, and an `off` is cut only by the fact that says where the agent went.
