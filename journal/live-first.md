# Live first: what enters a shard, and in what order

## The problem

In 0.7.0 urgency was a flag on one ordered stream, and each shortcut turned itself off under a long queue. After a take-over with a starved shard, 293 of 595 Violations were late, by up to 38 s.
The report window filled, standbys took over and resent the backlog, the leader searched a list for each fact, and slices grew to a quarter of the queue. Four point fixes had not cured that.
[The manual](../docs/internals/backlogs.md) describes what was built.

## Choices

| question | options | why |
|---|---|---|
| Who sets the credit | the stripe, by its own delay, in 0.7.0's bytes; **the leader** | Only the leader knows its rate and how many stripes want a share |
| What it follows | the time to a commit; **the rate at which slices take a standing line** | On a starved or distant shard every commit is slow, so the first would shrink the credit to nothing while the leader stood idle |
| How urgent facts are confirmed | their own acknowledgements; **by the next report's** | It costs no message, and a lost fact still comes with its batch |
| Whether the stream repeats them | only if unconfirmed; **always** | A snapshot names positions in the stream. A fact that was confirmed beside it would be at no position, and could be lost with a restored shard |
| When coverage leaves | when the outbox is empty, as before; **at the end of its own batch** | On credit the outbox is never empty: it grows until merging brings the rate down to the shard's. No Clear would ever come |
| A place with many uncommitted facts | not weighed, as before; **weighed by its latest 256** | The cost stays bounded, and the shortcut stays on |
| Judging | strictly first; **seven eighths of a slice** | With short windows and many places a round of judging may never end |

## What the first version taught

The design alone changed nothing: 221 of 579 were late, against 209 of 595 before. A trace of the leader, one line a second, showed why. It had 0.05 to 0.06 of a core.

| in one second | first version | cause | after the second |
|---|---|---|---|
| urgent messages | up to 3,700 | one for each urgent frame; all were resent at each detour, and a slow leader drew a detour every 500 ms | 10 to 80 |
| numbered messages | up to 2,200 | each timeout resent 16 KiB of tiny reports and probes that the leader already held | 10 to 50 |
| items in the leader's line | up to 78,000 | each slice took one report, whose acknowledgement gave room for more urgent facts; exports were sent again from the start | up to 15,000 |
| changes of leader in the run | 3 | all that | 0 |

**Wrong guess: that facts were the cost.** A message costs the leader as much as dozens of facts, so credit in facts bounded little. `SendPacer` came of that.
**Wrong guess: that a quarter of each slice was a harmless share for Clears and Unknowns.** After a take-over one unit of them cost 15 to 50 µs, against 5 for a fact, and they waited for coverage that was at the end of the same backlog.

`BacklogTest` then found three more faults, none of which the real runs had singled out.

- Slices were sized by the cost of tasks, so costly facts filled one for seconds. The input is now timed too.
- Credit doubled while the leader's line kept running empty, before the facts' cost was known, and 13,700 of 14,000 facts entered at once. It now grows only by what is committed.
- A backlog of urgent facts in the present window stood ahead of a live one for 3 s. Ranking by window is not enough there, so half of the room is kept for the last second.

## Results

`BacklogTest` charges 200 µs for each unit of the leader's work. A unit is about one fact.

| backlog | most work ahead of an urgent piece: 1,400 facts; 14,000 | work for each fact |
|---|---|---|
| routine | 369; 607 | 1.75; 1.74 |
| urgent | 859; 724 | 3.58; 1.85 |

The smaller backlog barely fills one credit, which is why the first figure still rises.

On real processes, every thread that decides shared one core with three busy loops for 40 s after a take-over. Each figure is one run, on nine cores of a busy machine.

| agents, events a second for each | late before; worst, s | after |
|---|---|---|
| 1,500, 20 | 51 of 256; 19.3 | 18 of 256; 8.5 |
| 3,000, 10 | 209 of 595; 27.0 | 212 of 507; 33.1, with another seed |

The first row's second run was before slices shared a sync. **So the target of no late Violation is missed, and at 3,000 agents nothing was gained.** Two things stand in the way, and the runs do not separate them.

- **The leader had 0.05 to 0.06 of a core,** with which it took about 3,500 items a second. The live load alone is about 2,500, and a budget's Violation needs every total of its lookback, which no order can bring sooner.
  Its profile is flat: tasks 23%, deciding input 18%, reading exports 10%, reading reports 7%. Showing the backlog's Violations within 5 s would take a fact at a third of that cost, or less.
- **The generator had two cores,** and was itself 6 to 18 s late at p99 while the fleet called in again.

The last run had no election. Standbys still took squads at one moment, for reports that "take far longer". The cause was not traced.

## A second look: what the starved shard was sent

Stamps of every fact in one run (3,000 agents; 45 of 384 late, by up to 8.6 s) showed that order mattered more than the cost of a fact.

| one late Violation, at a site | s into the run |
|---|---|
| the region is resumed, and the last sighting is durable | 41.3 |
| it leaves its stripe | 48.0 |
| the leader has it, and shows the Violation | 48.0 |

It waited in the outbox. From 42 to 48 s the leaders read about 6,000 facts a second, most of them totals of the last four seconds, of which only some 450 a second were distinct.
A total is sent again whenever it rises. Every total that an urgent batch touched went on the urgent channel, which could take half of the shard, and live facts took three quarters of the rest. So the backlog got an eighth.

| change | what it did |
|---|---|
| Pieces and minor totals wait apart, and share each report. Live totals get a quarter | Tested in `ReportStreamTest` |
| Of a backlog's urgent batch, only the pieces go ahead | The same |
| The leader reads and weighs a burst of reports in steps, and not while an urgent entry awaits its commit | In `BacklogTest`'s routine backlog, the most work ahead of an urgent piece fell from 403-944 units to 280-546, over four and six seeds |
| `SendPacer`'s gap is an eighth of the shard's slowness, and no longer half | Over ten seeds, that figure's worst fell from 844 to 606, and for an urgent backlog from 1,150 to 857 |

**What failed.** One debt for all passing facts (four items for each that had passed) kept a sighting waiting for eight seconds behind the totals' debt.
Letting the pacer save up gaps changed nothing, since a hot cell's messages are not rare.

**Wrong guesses.** `EventRequester.update` (under 2% of the starved leader) and `MovedFacts.forHiddenLag` (2 to 3%) are not what makes it late. Finding which guests can reach each place (`FoldedPlaces.findOwed`) was a tenth. It now passes over squads whose bounds are far away.

**A busy machine cannot judge this.** The generator had two cores of it, and fell far behind as the fleet called in again. Two runs of intermediate builds had 90 and 258 late Violations for that reason.
So the last column counts only the time after the last named piece was durable, or after the resumption if that is later.

| seed | late, and the worst in s | the generator's lateness, p99, s | worst after that piece, s |
|---|---|---|---|
| 11001, before | 45 of 384; 8.6 | 4.4 | at least 7.5 |
| 11031 | 55 of 365; 13.5 | 12.7 | 3.4 |
| 11032 | 41 of 391; 10.0 | 8.9 | 5.3 |
| 11032 again | 108 of 410; 21.1 | 11.9 | 9.3, at a zone that the regions share |
| 11033 | 73 of 390; 15.8 | 11.7 | 4.5 |

**So the target is still missed as the script counts it,** and no run has shown what a generator with enough cores would give. The shard's own part seems to have fallen, but the seeds and the machine's load differ.
The leader's state thread takes a third of what the starved node gets. Putting its work off would help here, but on a node that is simply busy it is a fiftieth of the load, so that was not built.

The first run of 11032 also failed the judge with `FEED_GAP`: 72,407 final verdicts were not in the reader's feed. Its files were not kept, and the second run did not repeat it.
An independent tester (a model) ran that seed again, and read the stored feed from its start with and without the later fix in `Ledger.feedFrom`, which reads a bundle's base once for a page.
Without it, the reader still lacked 90,786 of 113,541 decided windows after 32 s, from the mission's start on. With it, the reader was at the end after 9 s.
So the likely cause is the benchmark's late reader, which has 30 s, and not a loss. The benchmark now says when a reader has not reached the end.

## Not built

- Credit in items between regions. An exporter only paces itself, and sends a backlog's live facts twice.
- A cheaper calm path. An urgent fact is now merged twice, and every routine fact is still weighed.
- One model of who is slow or dead.
