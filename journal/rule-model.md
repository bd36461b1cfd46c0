# One rule model

**The problem.** A type with a setting of its own needed edits in fourteen other files, and forgetting one of them
(`RuleChanges.sameTerms`) silently ignored changes to that setting. Three flags on `Rule` were type tests in disguise. `explain` had a
second copy of each rule, on JSON, which was twice found wrong.

**The choice.** `Rule` is one final class, made of a `Filter`, a `Summary` and a `Bound`, with an `Explanation`. A type supplies those.

| question | options | chosen, and why |
|---|---|---|
| What is a setting's value? | Bytes that the type encodes; text that the type parses; a value that knows its form | The last. Bytes would have each type write its own export and comparison. Text would pull the parsers of `files` into the core. The price is that a new *form* edits `SettingValue`, `Setting`, the reader and the writer |
| Where is it stored? | A new mission format; an optional tail | A tail. Fingerprints are digests of these bytes, so `within` and `kinds` keep their places, and a value at its fallback is not stored |
| Where do filters live? | In each type; in a package of their own | Their own. A budget of seconds is a total over the presence filter, and a sequence needs the collect filter |
| One general summary? | One state for all types; one for each kind of sum | One each. Their facts are stored by five releases, and each merges differently |
| Where does an explanation get its sum? | Its own loop; the shard's state | The state, fed with the events that the filter takes |

**What became of the flags.**

| flag | now |
|---|---|
| `thinsPieces` | `Summary.owedFromMs`, the time that its callers worked out from it |
| `raisesEventRequests` | `Summary.unnamedMs`, and for hints the place's `Outlook` |
| `countsPresence` | Two tests were needless. Others became `Filter.stampErrorMs`, `lastsThroughMs` and `isHiddenBy`. Six places still ask whether the filter reads positions: a position lasts and an action does not, whatever the type |

Three more were hidden in data: an empty list of kinds in `IncidentBook` and `RuleChanges`, and a lookback of 0 in `LimitsDecider`.

**What was built on it** is in [further forms of rule](rule-forms.md).

**Verdicts are unchanged.** `jigsaw check --json` printed the same bytes before and after for five generated traces (4.1 million
lines), each under three tolerances. 320 simulation seeds, with changes, arrivals, retention and none, gave the same counts of every
fault and outcome, including the same four failures.

**The fold is no slower.** `FoldBenchmark`, 3,000 agents, thread CPU for each event, with the machine's load near 40.

| | before | after |
|---|---|---|
| live, three pairs | 563, 587, 538 ns | 561, 577, 552 ns |
| replay, three pairs | 122, 135, 130 ns | 130, 133, 124 ns |

**A wrong lead.** Runs that took turns gave 298 to 571 ns before and 377 to 631 ns after, which looked like a loss. The neighbours' load
changed between runs. Each pair above shared one core at the same time, so both builds met the same load.
