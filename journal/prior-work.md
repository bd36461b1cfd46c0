# Prior work

These come from the survey that the project started with. None of the papers was opened again while building, so this
page records what we took from the survey's account of each, and the docs cite none of them.

| work | what we took | what it lacks for this job |
|---|---|---|
| Kekatos et al., arXiv:2607.23532 | Three tiers, and a verdict that pairs an answer with the state of its evidence | One gap anywhere makes every rule unknown, and there are no markers, windows or exits |
| LTL3 (Bauer, Leucker, Schallhart) | A verdict, once given, is final | "Always" is never confirmed, which is why we judge window by window |
| Out-of-order monitoring (Basin, Klaedtke, Zalinescu) | Unknown as a hole in what was received | No durability, and no scoping by place |
| THEMIS (El-Hokayem, Falcone); CALM | Partial state that converges needs no coordination | They assume that every message arrives |
| Bonakdarpour, Fraigniaud et al. | Monitors that can crash must exchange state, not verdicts | Theory only |
| MonPoly | A reference on complete traces: the swiss-sky expectations were checked with it | Two-valued; a missing exit gives it a false violation, hence "no stay crosses a gap" |
| MillWheel, Flink, punctuations | Progress marks that never go back | Skipping an idle source turns silence into "nothing happened" |
| BookKeeper | One writer for each log; a node that may have lost data says "unknown" | It has no rules |
| Space-time prisms | Last fix and top speed bound where an agent can have been | The bound grows by 12 km in ten minutes at 20 m/s |

With 2% of agents jammed at random, a squad of 40 is whole only 45% of the time. That figure is why completeness is
scoped by each agent's reach, and not by squad.
