# Five regional seeds

**Found by** the simulation, at 1340c9ca. Of 450 seeds of `--regions` from 22007100000, four failed. Of 300 of `--region-orders` from 22007200000, one did.

| seed | showed as | wrong | now |
|---|---|---|---|
| 22007200115 | a false Violation | the product | fixed |
| 22007100306 | a Violation 998 ms late, where 850 are allowed with no fault | the product | fixed, and undone |
| 22007100222 | an Unknown names an agent too many | the oracle | corrected |
| 22007100286 | an agent too few | the oracle | corrected |
| 22007100446 | an early Clear | the oracle | corrected |

The last three pass on that commit with the corrected oracle. None was run on real processes, and the sweeps were not run again.

## An abandoned row still judges some stays

An order was to tag a robot as a drone from 12 s. The neighbour prepared for that, and a cut interrupted the order. A second try gave the tag from 14 s. Until 20.4 s the neighbour's copy still had it from 12 s.
The robot's stay from 12.9 s crossed whole, and so an added zone seemed to have held a drone for 3 s by 15.9 s.

This is what c72a2832 left of [an earlier fix](abandoned-row-judged-guests-stays.md): a stay crosses whole if time that counts follows, so that an early return can find the `off` that it cuts short.
`AbandonedOrderTest.aPermitThatEndsInTheCutHoldsUntilThen` stages it with a permit. Two of five permitted windows read Violation.

| tried | that test | why it was not kept |
|---|---|---|
| Always cut at home, as before c72a2832 | passes | It brings back that commit's false Violation, which needs no fault |
| Only an `off` crosses whole. Of any other stay, the counted parts and the last instant do | passes | By reading, an `off` or that instant still makes a false crowd. The borders' tests were not run on it |

A whole fix needs a message that ends a promise and proves no presence, or a copy that says which of its rows are only prepared. Both change a format.
It came with [the change that a promise proves no stay](parked-robot-left-just-in-time.md): the coverage is that message, and the home always cuts. That also ended the wait of the next section.

## A budget of seconds waited for the second's end

A parked robot's promise counts only once it has happened. `LookbackCell.promisedBreachMs` tried the first instant of the broken second, and otherwise waited for its last. The budget was used up 125 ms in.
A search for that instant made the seed pass, but [made false Violations likelier](parked-robot-left-just-in-time.md), and was undone. The promised 5 s are not at risk. The seed still fails.

The oracle dates such a breach by the start of its second, up to 999 ms before it has happened. That was left, so another seed may fail with no bug behind it.

## The oracle knew no action from just before the start

A collect was stamped 510 ms before the mission, under a clock tolerance of 1.5 s. It may have happened in the mission, and since 33e773fb the product rightly names it as too close.
`Leeways` left it out. It now counts both where a monitor must doubt and where it may (`OracleTest`). It still leaves out such an action in a late record.

## The oracle sealed nothing after the end

In both seeds a `recovered` is stamped at the mission's end, and covers the blind within the windows in question. Since 0256d741 the agent marks a window for it, and the doubt is rightly lifted.
`Afterwards` now counts it once that marker and all events before it have come (`OracleTest`). So a Clear before then is still early, and an Unknown that stays after it is now a fault.
It still takes no fix from after the end to narrow a doubt.
