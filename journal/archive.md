# Old state goes to the ledger

## The problem

Two faults pulled in opposite directions. With one agent dark, a shard forgot nothing, and 2,000 busy sites ran nodes out
of memory in hour 14. With none dark it forgot too much: a late piece marked the Clear that it broke only if the squad
announced it, the Clear was among the last 64 runs, and the other events were still stored. Five ways round that were
reproduced. Seed 7200224 of 0.2.0 was a sixth, a retired agent's long stay with retention on.

## Options

| option | why not, or why |
|---|---|
| Drop state always, and have squads retell it ([as 0.2.0 did](late-pieces.md) for rare pieces) | A dark week's spool would have squads read a week of evidence, 72 billion events at the standard load. Every trigger is a guess at which facts are new, and each guess had had a hole. It also needs the old answer of each window, without a bound |
| Page state to a local cache file | Snapshots would have to carry it |
| Read the ledger while applying an entry | A slow disk stalls Raft, and a damaged one stops the member |
| Rewrite a page when a late fact comes | Each backlog would write each page again, and could store nothing before reading |
| **Append pages to the ledger, and recall them through the log** | The ledger is already the same on all members, repaired, and backed up |

Only the last was built. Facts merge in any order and any number of times, so a late fact is simply one more page, and a
recall merges all that overlap. No trigger is left: whatever changes an old window has it judged again.

The price is disk. `check` on 300 agents of the standard load for 400 s archived 115 KB for 2.75 million events, without
sites, whose pages are half an hour long. That is about 0.4 GB a day beside 80 GB of evidence. It never expires, and the
check of the ledger at a start reads it. The first design rejected this cost without measuring it.

## The dark week

Three node processes on four cores of an overloaded machine. One agent's picture sighted 2,000 sites in each of 60,480
back-dated windows, with a lookback of six hours. It also emitted in a zone and stayed in a cell. Two agents were jammed
throughout, and delivered their spools at the end. The mission had no tolerance.

| after day | 1 | 2 | 3 | 4 | 5 | 6 | 7 | the spools |
|---|---|---|---|---|---|---|---|---|
| one node's live heap, MB | 40 | 43 | 45 | 46 | 50 | 50 | 49 | 76 |
| its ledger, MB | 3 | 5 | 8 | 11 | 13 | 17 | 19 | 20 |

Between two class histograms, on days 4 and 5, only byte arrays grew; there were 42,000 sightings in both. The spools' rise was
byte arrays too, and who held them was not traced. Every window ended complete, and the 128,838 broken ones were exactly those
that the trace was made to break.

## What the archive does not cover

- **A squad's total is a maximum, not an increment.** A late emission needs the rest of its squad's second. Squads kept
  totals for every dark or lost agent, without a bound, and a refilled replica had none (seed 7200902). Now a dropped second
  is counted again from stored events, and the agent's markers wait for that. Totals by agent would need no recount, but
  multiply report bytes by the squad's size.
- **If that second has expired**, nobody can tell. The Clear gets evidence `lost`. So does one of an earlier release.
  Those releases kept the answers of only 64 runs, and marking the rest blindly would have turned Violations into Clears. So a
  recall of such windows reads their answers from the ledger.
- **Open Violations stay in memory**, since queries need them at once. Adjacent old runs are joined.
- **Retention must know the stays that cross the edge of what it keeps.** These stay in memory, and are recalled when an
  edge moves into the archive. Seed 9201392 was a stay across a lost agent's windows whose cell had been removed.

## What went wrong

- The first run on real processes had 321 events acknowledged after 68 s, and its shard kept losing its leader. One
  picture in range of 2,000 sites made a fact for each site and window. Thinned sightings no longer counted as known, so each
  replica's copy went through the log and into a page again. Two sightings now stand for a whole lookback from the squad
  on, and late facts are thinned before they are saved. The same trace then had 16,670 acknowledged after 70 s.
- The verifier of proofs folds from bases, and would have waited for a recount that nobody ran. Reading found that; no test did.
- With no agent awaited, a removed zone's horizon overflowed and would have stopped every member of its shard. Seed
  2000000176 found it.
- Each marker of a parked agent repeats its whole stay, which would have recalled all of it in every window.
- A dark agent's verdicts differed from timely ones under a tolerance in 7 of 30 seeds. They did so with paging off too: a
  timely Clear does not wait for the next window's fixes.
- The simulation's missions are too short to page open windows. Built with pages of two windows and one window held, 300
  seeds passed, and 300 with retention. It did not catch a skipped recount in the hundred or so seeds that it was given, so
  `LateEvidenceTest` holds that.

## A long budget that stays broken

Each broken window asked for its whole lookback, and the squad read all of it. Whole hours and minutes are now added up
once, in the squad and in the shard. `check` with a lookback of seven days and an emission every 2 s, on a busy machine:

| days of trace | 1 | 2 | 4 | 8 | 16 |
|---|---|---|---|---|---|
| 0.2.0 | stopped at 40 s | | | | |
| now, s | 3.3 | 4.0 | 5.5 | 7.8 | 13.7 |
