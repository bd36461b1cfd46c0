# A parked robot that had left got a Violation

**Found by** an independent tester (a model), on real processes. **Fixed.**

## How it showed

The shard took the stay that an `off` promises as proved, and showed a breach at its instant.

| false Violations of 36, in 0.7.0 | `seconds` | `for` |
|---|---|---|
| exit 15 ms before the breach | 0 | 13 |
| the same at d3c0ccaa, which showed a used-up budget at its instant | 5 | 5 |
| at d3c0ccaa, exits 100 to 800 ms before, as a node is killed | 8 | 8 |

That looked like a race with the squad's report, and the first guess was to wait for the squad's word. But a robot that left 3 s early in a jam got its Violation too.
Until it signs again, [two histories look alike](../signed-clears.md#a-parked-agent-that-never-returns), and no wait tells them apart.

A second cause was in the agent. It took an exit within 500 ms of `until` for a punctual return on a wrong clock, and stamped it at `until`. That proved a stay which had not happened, for 8 of 8 robots.

## The fix

- A stay has a proved part and a promised part, as it had. Only the proved part is judged (`CellState.provedVisits`).
- A window that the promise would break is Unknown with the cause `parked` (`PromisedStays`). It is settled, so that later windows can be, but is held like one that a blind blocks.
  It is also reserved, so retention keeps the events that its Violation would name.
- When a promise is proved or ends, its held windows are weighed again (`SettledPromises`). That covers near misses too, which used to stay `too_close` for good.
- A promise ends with the fact of the next event, or when the agent's coverage is sealed beyond the `off`. It stays in memory until then, since the exit's fact says nothing of the windows after it.
- Such a window settles only once it is 2 s overdue. If the agent signs it before then, its breach pages once, as a Violation.
- A home always cuts proved stays by its own rows. If they cut the promise, that crosses as a near fact, and the coverage ends it.
- The agent logs `until` less twice the `clock` tolerance, as the line enters, and restamps no return.

## Options that lost

| option | why |
|---|---|
| A fixed grace, or waiting for the squad | Neither helps in a jam |
| The fold reports every promise as a near fact | Stored states, and the facts of nodes of 0.7.0, would have to be split as they arrive. The proved stay would also leave memory, and with it the count of a cell's occupants. Judging the proved part needs no new form of a fact |
| Cutting the promise at a border into parts with no proved instant | A stay without an instant can shrink to nothing, which every list of stays would have to allow for |
| Shortening `until` in `Recorder` | A trial gave false `limits` Violations |

## Cost

A breach that needs a parked robot pages as Unknown, 2 s after its window's end, until that robot signs again.
I had assumed that an agent which keeps running signs each window. A run on real processes showed that it skips them all up to `until` (`SpooledLog.nextWindow`), so such a robot waits too.
It could sign those for which its sources say that it has not moved. That was not built. The `until` alone must not be enough, or the marker would prove no more than the promise.
A robot that is off until exactly the mission's end owes the last window's marker.
Until an upgraded cluster is finalized, the cause is `too_close`, which pages only as a risk.

## Going back to 0.7.0

An independent tester (a model) gave a decider's saved state to release 0.7.0. Under `tolerance: none`, a window that only the promise broke, and that still waited for another agent, then settled as Clear.
Nothing marked it when the robot signed its stay. The state said that the window was judged and unbroken, and 0.7.0 has no near stays without a tolerance.
A first trial on real nodes missed this: there 0.7.0 judged the window again, probably since it replayed the shard's log from before any snapshot.

So until `finalize`, the unsettled windows on which a promise bears are saved as unjudged (`BreachFinder.write`), and 0.7.0 gives them its own answer.
With a tolerance they are saved as they are. There 0.7.0 calls them too close, whereas judging them again would give a Violation from the promise alone.

## Tests

`PromisedStayTest`, `BorderSchedulesTest`, `AbandonedOrderTest`, `ParkedBreachesTest`, `ReturnFromOffTest`, and `ParkedCases` of the black-box checker.
The oracle now proves nothing by a promise, and allows no near miss by one once the return has come.

The simulation (seed 58) found a hole in the first version. If the stay that begins with the return arrived before the fact that links it to the `off`, it proved the promise,
but only its own time was judged again. The promised windows were then neither broken nor in doubt.
