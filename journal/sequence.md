# Sequences: a mark for each step and second

A collection needs only the first and last sighting of each kind in a lookback. A sequence needs more, since a step in the middle must lie between
its neighbours. But the rule goes by whole seconds, so it is enough to know in which seconds each step was taken.

| option | why not |
|---|---|
| first and last sighting of each step | a trial before the design missed 104 of 2,364 broken windows |
| bare marks, and an event request for the proof | a round trip before each Violation, to save a few bytes in each mark |
| **marks that name their events** | chosen. The last mark to arrive proves the Violation at once, and a squad keeps no state |

A mark keeps the earliest four and the latest four events of its second. One would do for a Violation. The others are for the Clear: a clock can move an
early event into the second before, and a late one into the next, and no event may take two steps. With one event in a mark, a rule of two like steps
would be too close to call at every single event, or would miss a pair that shares a second.

The shard goes back from each last step, and takes the latest earlier second of each step before it. That leaves most room, so it needs no search. For a close call
it tries the latest four events at each step, since the better ones may be in use already.

To the rest of the system a sequence looks like a budget whose lookback is a second longer. Its pieces are actions, which count where their agent is.
A `collect` also counts wherever a collection rule would count it.

A blind's doubt is lifted word by word, as sources vouch for their actions. Until now a rule read one type of action. With two, a blind that said "every
action" by the built-in names would have kept only its word for `emit`, and a source that vouched for emissions would have lifted the doubt about uploads too.
`AgentDoubts` now works out each word on its own.

## What an independent tester (a model) found

**A photograph from outside the fence was no step,** though it named the yard, and so the yard stayed Clear.

| option | why not |
|---|---|
| count it exactly as a collection rule does | a name then counts from any distance and breaks `limits`, and each region must know the names of all others' places. That bookkeeping is in a dozen classes. An unnamed collect would also count for every small zone in range |
| **count it for the named place too, if that is within `sensor_range`** | chosen. It is pure geometry, so only the reach and a region's copies grow by that range |

That choice was wrong. It left two false Clears: a photograph with no name from just outside, and one that named the yard from beyond its agent's stated range.
So the first option replaced it. The bookkeeping turned out to hang on one test, `RuleSpec.hasSites`, and both filters now extend `SiteFilter`.
The price is that a collect which names a site of another rule counts for each of the sequence's places in range, as it would for a second collection rule.

**A robot of 0.7.0 was told of one own type only.** Its markers vouch for every action, and it records doubt only for the types that it knows, so a second type that nothing reported gave a Clear.
Doubting all markers with no list would have left such a robot Unknown for good, and its source could not even have named the type. So it is told of one budget for each type.
The further ones follow the real rules, since hints go by a rule's number. A robot keeps the places of each number, so these have only one that ends at once, which says since when the type counts.
A robot that joins gets the same, unless it says that it speaks the present protocol.

**Steps that share a second were too close even under `tolerance: none`.** That setting judges the log as it is, and the squads rely on that: they announce no late record that is certain.
A late step could therefore make a close call and leave its Clear unmarked. Under no tolerance the seconds must now rise.
