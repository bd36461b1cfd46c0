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

## After 0.6.0

| it allowed | it now demands | seen to catch |
|---|---|---|
| a Clear beside a stray that has any stand-down | that it blocks while the stint in which it strayed counts | the case in `JudgeTest` |
| no close call of an agent that has left, under `for` or `sum: seconds` | one from its stay up to the time when it left | no fault was put in |
| any wait for an acknowledgement, in plain and regional sweeps | 5 s from the first sending, while the robot works and one node at most is faulty | `pause-acknowledgements` |
| any wait after a jam, in `bench` | 5 s from the acknowledgement of that agent's backlog | the case in `JudgeTest` |
| 60 s after `resume` for all of a lost region's verdicts, in the black box | 10 s for evidence that comes after it | no fault was put in |
| any ids for `limits` incidents | the same on every node, but for ids that lead to another | no fault was put in |

A limit of 2 s for acknowledgements failed eight of the first 46 seeds, with waits of up to 4.2 s. An agent rests for up to 4.8 s between calls
after a long outage, which fits, but we did not trace them. So an acknowledgement has 5 s.

## Both waits together (K164)

Plain, regional and growing seeds are now judged a second time, with each piece's wait counted from when its robot began to offer it (`FinalCheck.judgeWholeWaits`). Seeds with orders are not.
Of 200 plain and 80 regional seeds from 22,000,000,000, none failed by that. Two failed older checks: 22000000083, which `StagedSeedsTest` stages, and
22000000005, where a budget's Violation took 961 ms with no fault. That one is not traced.
With replication stopped for 3 s, and each record shown 3 s late, the second judgement failed five of eight seeds, and the first four.

## Pinned seeds (K165)

Three bugs of the product had only a pinned seed. With their fixes taken out, **all three seeds still passed**.

| seed | staged by | with the fix taken out |
|---|---|---|
| 9000002249; 21000000158 with retention | `StagedSeedsTest` | Both fail |
| 1000000010 with changes | `LostAgentsClockTest` | The old short cut does not change this answer either. The test does tell two `clock` tolerances apart |

By the journal, the other pinned seeds' bugs have staged tests, or were faults of a check.

## Pages against verdicts

`RouteCheck` gives each region's feed to the code that groups incidents and decides on alerts, for a route of each region and one for all. It works out what is owed from the records alone.
It replays the feeds after the run, so that no seed's schedule moves. Hence it covers neither which node sends, nor lent routes, nor a split. It demands no page about a risk.
It catches the sabotages `unknown-ends-breach` and `page-only-named-agents` within two seeds.

The regional black box does the same for breaches on real nodes (`pages.py`), and with `--alertmanager` at a real one. In one run through three restarts, three pauses, a cut and a mistaken take-over, 8,271 cases held.
Its cores were starved, so only the restarts and one pause came under load, and 56 waits were too long. It has no fault for `add-region`, a hand-back or a restore.

## Still loose

- After an outage, a crowd that only a marker proves gets a jam's allowance (K75), since `--acks` has no markers.
- A pinned seed draws another schedule whenever the system changes, so only the staged tests above hold those bugs.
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
