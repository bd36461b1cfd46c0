# Shortfalls: a breach that missing evidence can undo

Every other rule is monotone. More evidence can only break it, so a place's facts prove a Violation by themselves. With `at_least` a jammed guard looks like an absent one.
A trial before the design, which judged such rules without waiting, gave false Violations in 67 of 300 traces.

## Where the Violation is found

| option | why not |
|---|---|
| judge a window only as it settles | one jammed guard would hide a cell that lacks two, and a visitor with no guard in reach would wait for the window's end |
| give blockers to the place's state as facts | facts only grow and go to the archive, while a blocker comes and goes |
| **ask the state again, with the blockers and gaps as arguments** | chosen. `Shortfalls` stands in for the breach finder, and all else that settles windows is shared |

The danger is a window that settles without having been tried with what it then lacks, since it would come out Clear. So each decision tries every window that it may settle, and `Settlement` refuses a Clear for one that certain facts do not keep.
Such windows are weighed anew for each record, as those of a parked agent are, and are read back from the archive before they settle.

## What is certain

A Clear needs presence that no history within the tolerance takes away. The logged stays are too much and the near stays far too much.

| option | why not |
|---|---|
| report when an agent may have been outside, and subtract that | a stretch that nobody reported would count as certain, so a slip would give a Clear |
| **report when it must have been inside, and intersect that with the log** | chosen. A slip gives Unknown, and the log's own stays bring revoked keys, stand-downs and promises with them |

A budget of actions needs no new fact. Its filter lets through only the actions that are well inside, and passes the rest as near ones.

The price of the second option is at a border, where the owner cannot shorten a stay for the lag between two regions' times. The squad allows one more `clock` beforehand.
A known lag beyond that is doubt. A lag that a link's delay hides is not allowed for beyond `clock`, nor for a budget beyond the rest of the second.

## Readings of the contract

- Pieces count only in the hours, and nothing is demanded outside them. Taken together, a patrol would be broken in the first second of every night. So only a lookback that lies wholly in the hours is demanded.
- A piece that is only within the tolerance of a place counts towards the number for a Violation. A guard who steps 2 m out is too close to call.
- A parked guard's promise is not certain. Its windows are `too_close` until it signs, and not `parked`, whose page says that the rule is broken if the robot stayed.
- A Violation is marked as soon as its facts no longer prove it, even if the late piece is itself uncertain.

## What the tests found

- The locator's margin keeps other places away, and says nothing of how deep a fix is inside. Both quick paths took it for depth, and a guard on the very edge gave a Clear. The oracle's bounds allowed that. The test against true motion found it in one seed of 150.
- A saved state listed every unmet window as still to be judged, for the sake of release 0.7.0. A restored decider then gave its records in another order.

## The wait

A shortfall waits for the markers of all who are in reach, and agents spread those after a window's end. With 3,000 agents and a kill, the median wait was 721 ms and the worst 840, beside 741 for half of a window's Clears.
Only a hint that asks those agents for their markers at once could shorten it. That is not built.
