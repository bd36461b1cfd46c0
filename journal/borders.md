# What crosses a border

**The problem.** Separate clusters give false Clears where their robots meet. The owner of a place must hear all that guests did there before it counts their seals,
through cuts of days, elections, restores and orders that the two sides hear at different times. [The manual](../docs/internals/borders.md) has the result.

## Options

They were weighed on paper. Only the chosen ones were built, so there are no figures for the others.

| question | chosen | lost, and why |
|---|---|---|
| What is kept | An untrimmed log in the archive. It costs about as much disk again as the proxies' own pages | A queue for each reader, trimmed by its mirror: a restored owner would need a second path that sends whole states. A coalescing outbox: it grows through a cut |
| Coverage | The present entries, sent with the log's end | Logging it: three days of 500 agents are 13 million entries, of which 500 matter. Outlines: they speak of the future and of agents that they do not name, so each order would need a rule of its own |
| Who exports | Shard 0, which has all proxies | Every shard: an owner keeps one sealed number for each agent, and one shard's seal would overtake another's facts |
| A history | Each leader's spell | The restore's number: a rollback that nobody has noticed yet has none |
| An unknown name | Skip it, and go back when an order brings it | Wait for it: one lost order, or one stray, would stop the border for good |
| A stray | Doubt at the places and windows where it was | Blocking every place that its region lacks: one wild fix would end a neighbour's Clears for ever. Fetching the place and folding again gives the Violation too, and has [replaced it](bugs/stray-gets-no-violation.md) |
| Regions' times | Move guests' pieces as near facts, once the times provably differ | A bound that grows during a cut: at 50 ppm it is 13 s after three days, also between clocks that agree. Plain doubt: six hours of a site for each piece |

## Wrong guesses

- That merging is all an owner must do. Its own orders take back sightings after their window, guests' too, and only its own squads report again. `Imports` keeps them.
- That the first second which reaches a budget will do for the proof. It may need a guest that is then cut off. The regional simulation found that.
- That adopting a proof changes nothing else. It can end the event request for which settling waited, and the zone then never settled. `BorderPropertyTest` found that in 5 of 2,400 seeds.
- That an event leaves one notice. A stray's collect that also named an unknown site left two with one key, and the one with the position was lost. That was a false Clear in 1 of 900 seeds.

## Not built

- A slice never drops a row or a place, since every stored record refers to them by number.
