# Further forms of rule

[Rules by example](../docs/reference/rules.md) says what they mean. These were the choices.

| question | chosen | rejected, and why |
|---|---|---|
| Where do permits, hours and layers live? | In the place's terms. A permit's order replaces the place, so fences, regions and proofs needed nothing new. The price: the place is Unknown while its lookback is read again | Changing the place where it stands. Totals and stays that were folded cannot be taken back for one agent |
| Who cuts a stay by hours and permits? | The shard. Squads report it whole | The squad. An early return from an `off` could then no longer shorten what was promised |
| What of a tag or a squad that changes? | Totals and stays of such places state their version, and a change takes them back | Leaving them: a total never falls, so one that counted an agent wrongly would stand |
| Where is a height stored? | Among the event's own fields | A new encoding. It would be smaller, but digests and signatures cover those bytes |
| `for` and `sum: seconds` | One state, `LookbackCell`, with a measure for each | Seconds as squads' totals. A total cannot fall when an `off` ends early |
| Geozones that go by daylight | Refused by name | Computing sunrise. The national file has none to check it against |
| Where does a backtest run? | On the caller's machine, by the same folds and decider, one whole log after another | On the nodes. It would compete with live verdicts |

## Checks

- On two regions of three processes, the preset `rules` with 1,200 agents gave 62,377 windows, with Violations of all twelve rules. `check` on the
  trace and `mission backtest` on the stored logs gave the same answer and evidence for each.
- With none of these forms, `FoldBenchmark` took a median of 533 ns before and 510 ns after for a live event, and 151 and 161 ns for a replayed
  one. That is three pairs, each on one shared core, and single passes differ by more.
- The simulation's `DoubtReasons` took only `occupancy` for presence. It now takes `sum: seconds` too, since the oracle holds an agent that has not
  joined, or has left, to be anywhere. `ReportTap` and `ReportOrder` ask the rule's filter for amounts. The oracle does not.

## Shortfalls were not built

`at_least` and `when` are refused as unknown keys. All of the decider assumes that more evidence can only add to a breach:

- A Violation is found as facts arrive. A shortfall can be found only as its window settles, which needs its facts recalled from the archive.
- Doubt is dropped where it cannot add up to a breach, and a revoked key only takes stays away.
- A Violation's proof holds only its own events. A shortfall's needs every relevant log and a node's word, as a Clear's does.
- Every reader takes `contradicted` to mean a Clear.

The least change seems to be a lower `Bound`, judged in `Settlement.conclude` from two measures: what is certain, and what is possible.
