# Nine failing seeds: the order of arrival, needless marks and names

**Found by** sweeps of the simulation. Each failed again on its own commit, was traced by printing its logs, and passes there with the fix applied.
A fix may shift a seed's timing, so each fix of the product also has a test that fails without it: `NeedlessMarkTest` or `EdgesOfDoubtTest`.

| seed | cause | fix |
|---|---|---|
| `--arrivals` 20061030037, at 627d7fb4 | A retired agent flew on. Its close call made a window Unknown if it came first, and otherwise did nothing | It gives notice, as a late record does, and so marks the Clear |
| `--arrivals` 7061020067, at 627d7fb4 | A last fix 3 ms before the end of service was rounded past it. Only one of three users of near stays cut that off | `CellState` cuts it for all |
| `--retention` 9061010006, at 627d7fb4 | A new fold could not count a late emission's expired second again | The shard ignores that doubt once it has the record sealed: the fold that sealed it had counted it, or said so |
| `--upgrades` 20061030024, at 627d7fb4 | A budget names each agent's events from its first piece to its last. The last was a late record, 30 s on, with expired events between | Those are left out, unless a piece is among them |
| `--region-losses` 21007060043, 21007060123 and 21007060155, at f6de324d | Under `any`, a close call outlasts some of its pieces, and named them to its end | Each is named only while it counts |
| `--regions` 9507050166, and 21009100406, at f6de324d | The oracle was wrong. A late record was dated after its own stamp, so it is unreadable, and no `recovered` vouches for it | The oracle had learnt that in 9d429b59 |

The arrival check had an excuse for close calls of agents that have left. It is gone.

**Cost.** An agent that flies on after its service marks more Clears.

**Wrong guess.** 21009100406 had been put down to a `recovered` that fell 1 ms short.
