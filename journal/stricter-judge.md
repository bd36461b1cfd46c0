# Gaps that were closed in the judge

A model that had written none of the product's fixes closed these. `JudgeTest` has a case for each of the first five, and all but the fourth were seen
to pass wrongly before.

| it allowed | it now demands |
|---|---|
| under `tolerance: none`, a Clear beside a late fix that may have crowded the cell | the doubt. A late record that its window's seal holds forbids the Clear, and a later one marks it |
| a Clear beside an agent whose unsealed fix is beyond its reach | that it blocks everywhere, once that fix must have been heard of |
| a Clear on an `off`, after the early return was heard of | a marker, or a later `off` |
| a `too_close` mark, if any agent had any late record | a late piece for that place and window, or an offender among the agents that are close |
| a contradiction laid to any breach of an agent in the proof, or to any late record in its ranges | a breach no later than one of that agent's pieces, or a late record that the proof needs |
| in a mission that changes, a contradiction explained by any `blind` of an agent that had left | that the proof needs it |
| doubt of an agent that has left, for any time | that it ends with the lookback |

## What the seeds showed

- `--changes 1`, seed 1000000336: two blinds that a shard had joined outlived their agent's service. `JoinedDoubtTest` holds the fix.
- `--arrivals 1`, seed 1000000313: an offender's fixes made a Clear too close, and a late record two seconds earlier had it judged again. The mark
  was true, so an offender excuses one.
- `--retention 1`, seed 1077000052: a silence that began after the service, of an agent that worked on. That doubt is true, and is allowed.
- `--restores 1`, seed 77000020: a breach of speed took the blame for a late emission 20 s before it. It passes since [that fix](bugs/later-breach-takes-blame.md).

## Seeds that stood for tests

Each test was seen to fail with its fix taken out.

| bug | staged by | note |
|---|---|---|
| [12](bugs-found-by-simulation.md) | `SquadCoverageTest` | |
| 5 and 13 | `FoundBugsTest`, `AddedPlacesTest` | The test of 5 **could not fail** since nodes keep to the median of their clocks. The node now restarts alone |
| retention seed 700200912 | `ExpiryRaceTest` | It asserts that an order met a round that was reading |

## Still loose

- On real processes no deadline binds a Violation whose piece a jam held back, or may have caught (K76). After an outage, a crowd that only a marker proves
  gets a jam's allowance (K75). The judge would need the time of each acknowledgement, and `--acks` has none for markers. The simulation knows when each piece
  is durable, and gives it 5 s.
- `bench` lets nodes rehearse before the load (K76). A shorter `--lead` gives the old test, and a node that restarts in a fault run is still cold.

## Second readings of limits with no fix

| limit | reading |
|---|---|
| other content for an expired number (K6) | **It [has a fix](bugs/k06-expired-number-takes-other-content.md).** No hash of each event is needed: a marker's digest covers the whole log. The node can hold the acknowledgement until the link has sent a marker that matches |
| a revoked node can pose (K31) | Holds. The caller has nothing that differs. What the thief acknowledged is sent again when the agent next reaches a good node, as far as it keeps it |
| an idle agent of 0.4.0 after an unheard retirement | Holds. Its repeat is a bare position, and excusing every repeated position would also excuse a robot that reports on. In range it does stop at its end of service |

## The steps for real machines (K66)

They were run on `8a731f79` from the archive, with three loopback addresses for the hosts: `cluster init`, each node from a copy of its folder by the unit's command
and umask, the four monitoring routes, a robot with only its own files before and after `key rotate`, and a restart after SIGTERM (status 143) and SIGKILL.
No systemd ran, so the unit itself is still untested.
