# Excuses taken out of the checks

A model that had written none of these checks made them as strict as the contract. [Later ones](stricter-judge.md) closed more gaps.

## The judge

It now knows by when the monitor must have *heard* of each event (`Hearing`): exactly in the engine's runs, and else by promise 4.

| it allowed | it now demands |
|---|---|
| a crowd that rests on an `off`, however long ago the return came | that the return was unheard when the Violation was first shown, and is not among its events |
| any mark but the final one | that each mark's cause had arrived, that no mark is taken back, and that a contradiction comes within 5 s |
| a Clear beside late doubt | Unknown, if the window's seal holds that doubt, or it was heard of before the window's end |
| any contradicted Clear with events, in place of a `limits` Violation | a late record among those events |
| an excuse by any earlier anchor | none from before a jump whose seal was heard of, and none while a breach of area or kind is unsealed |
| a wait for any agent that cut an `off` short | that a marker or a later event shows it |
| no closeness, and any doubt, of an agent that ever broke a limit | closeness up to the breach, and doubt only for its own span, unless the breach is of its clock or an `off` |

`Flight.live` demands the order of time again, but for the one late picture or doubt that a test names.

## Missions that change

| `ChangedMissionCheck` allowed | it now demands |
|---|---|
| any Clear that was later contradicted | that timely events within the limits do not break it, that the log does, and that a record explains it |
| any mark, once any agent had a `limits` Violation | a cause for each agent that the mark names |
| the product's own word on who broke a limit | the oracle's. A `limits` Violation of an agent that kept them fails |
| a missed Violation at an added site, beside a collect with no fix | the Violation |
| under retention, any missed Violation with the cause `expired`, and any mark in place of a contradiction | that the events which are still stored prove nothing |
| no doubt after an agent's service, and none from late records | doubt for the lookback, and the mark |

These checks and the [new runs](../docs/internals/simulation.md#one-history-several-orders-of-arrival) found
[a false Clear](bugs/end-of-service-drops-blind.md), [needless marks](bugs/doubt-wider-than-the-orders.md), and two contradictions that were not explained
([one](bugs/late-record-takes-offenders-blame.md), [two](bugs/idle-leaver-contradiction-unexplained.md)).

## Checks that were eased after a failure, up to 0.4.0

| check | now |
|---|---|
| `ACKNOWLEDGED_SURVIVES` in a move | no waiver is left |
| `ACKNOWLEDGED_IS_DURABLE` excuses a marker that a base covers | the old check was wrong: promise 1 is of events, and the base's later marker is on two machines |
| `ChangeRun` waits a second for a retired agent | the old check was wrong: it gave no time at all, where promise 4 gives 5 s |
| a Clear that only a wiped spool breaks, beyond its limits | the old check was wrong: nothing can be contradicted by what never arrives |
| `ExpiryWatch` lets expiry cost the verdict of an added place, a lost agent or one that had left | no product can keep what it was ordered to delete before anything needed it. The rule above bounds the cost |
| `TrueMotion.showsByMs` | the old check was wrong: the contract lets a breach show in the window of its last piece's stamp |
| `RevocationRun` overrides a gate | strict again: a member that has noted the revocation must not wait (`RevokedGates`). The sabotage `gate-awaits-noted-node` shows it |
| the judge's `Lapses` | the old check was wrong: promise 4 is of pieces received. **Still loose** for a crowd that only a marker proves, since `--acks` has no markers |
| `bench`'s longer lead, and its timing from the last jam | **not made strict.** The 5 s check has the same cases, but no longer meets nodes that have just started |
| the black-box lookalike | strict again: a position with a `kind` must be Unknown |
| black-box `keys`, `prompt` and `progress` | the old checks were wrong: only an Ack promises storage, a revocation beside a fault is two machines, and a jammed agent in reach forbids a Clear |
| `SendingTest`'s paused replica | the old check was wrong for an agent alone, since a node may hold an Ack for a second. `LiveWaitTest` keeps the 1,400 ms with real nodes |
| `StolenNodeTest` | strict again: a robot follows a Moved from a port that a spare has taken over, on real processes |
| pinned seeds | they may not replay their bugs, so [each bug is staged](stricter-judge.md#seeds-that-stood-for-tests) too |
| `Shown` excuses an added place that an answer omits | right: only in an answer that says that it is unconfirmed |

Simulated time still stands still within a task, so no seed can fail through one long step.
