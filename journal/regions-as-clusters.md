# A region is a whole cluster

## The problem

[The protocol](regions-protocol.md) has registrars, grants, numbers of three parts, a root group and records that flow back from owners. Its [review](regions-protocol-review.md) lists
eight places where the code did not fit it. Above all, every agent and place is an index into one mission, in about 60,000 lines.

## Options

None but the chosen one was built, so these are arguments and not measurements.

| option | for | against |
|---|---|---|
| One numbering, with a block of indexes for each region | No translation at borders | Arrays by index make every node pay for the whole fleet. A cut-off region must still give out numbers, and one version number cannot cover changes on both sides |
| Numbers of three parts everywhere | As the protocol says | Every stored format, and every hot loop, changes |
| **Each region is a cluster with its own mission, a slice of the whole. Regions speak by name** | Starts, orders, pages and restores are local by construction. A cluster of three nodes is the same code | Translation at borders. The whole view must be merged. A squad cannot move by its number |

## What that spares

| in the protocol | as built |
|---|---|
| Registrars and grants | Rows of the slice. A *guest* is a foreign agent whose bound touches the region's places or ground. An unheard guest blocks by the ordinary rules of reach, so a missing export gives Unknown |
| A root Raft group | None. Every region holds the atlas, and a shared term changes by an order in which all take part. Those orders needed every region anyway, and a root of five could not restart beside an absent region |
| Owners send their records back | A view asks the owner, and adds the asked region's own proofs. The contract allows `unavailable` for the rest |
| A mirror that follows each Raft log | A continuous copy of the data, and a take-over is a restore of it |

Agents with no `range` or `area` are accepted. They are guests everywhere, so such a fleet pays for all places, and its orders need all regions. Refusing them would have refused
most rosters that exist.

## What a node pays

The busiest node's sending in ten simulated seconds, with regions of three nodes that share no place, and silent agents. `FlatCostTest` holds the last two columns within 1.5 times.

| nodes | 3 | 30 | 300 |
|---|---|---|---|
| messages | 2,495 | 3,153 | 3,174 |
| bytes | 62,043 | 97,253 | 103,103 |
| nodes that it sends to, itself included | 3 | 5 | 5 |
| bytes of its mission and atlas | 821 | 1,722 | 11,659 |

The atlas grows with the number of regions. A zone that spans all regions is not in this count.

## Schedules that break a naive version

Each test fails if the defence is taken out.

| schedule | defence | test |
|---|---|---|
| One of two that committed dies, and the other's old disk joins the third | No restarted disk is trusted | `GateTest.aNodeWithAnOldDiskDoesNotVote` |
| A region that is only cut off is taken over | It stops and hands over | `TakeOverTest.aRegionThatWasOnlyCutOff...` |
| The mirror has coverage without its facts | An image is a state that the data had | `ImageTest.anImageIsAlways...` |
| A budget rises while a cut-off region proves the old one broken | Its copy ends beforehand | `BorderOrdersTest.aRegionThatMissesTheOutcome...` |
| The owner clears by a bound that a robot breaks | The piece contradicts the Clear | `BorderSchedulesTest.aClearThatRestedOnABound...` |
| A cut-off region widens an agent's reach | That needs the neighbour | `BorderOrdersTest.aRegionThatIsCutOffTakes...` |
| An order is given in a cut, and the site burns | A take-over raises a restore's doubt | `TakeOverTest.ordersThatWereMirrored...` |
