# An `off` proved a breach before it had happened

Found by an independent tester (a model), with `verdicts/loitering_proved_before_it_happens`. A parked robot left after 23 s, and broke `for: 38s`.
`sum: seconds`, the start of hours and a permit's end shared the cause.

**Cause.** A window was judged ahead on the promised stay, and shown as it began, however late in it the breach lay.

**Fix.** A place says when a breach that rests on an `off` will have happened (`promisedBreachMs`). Its window stays unjudged until then, and the decider asks to be woken at that time.
The time is worked out from the stays, so nothing new is stored.

**Test.** `PromisedStayTest`, for all four forms, with a robot that leaves and one that stays.

**Cost.** A place that waits is weighed again at each of its decisions. A robot whose early start is still unheard at the breach's instant gets the Violation, on its own word.

| option that lost | why |
|---|---|
| Judge promises only at the window's end | With long windows a true Violation would come after more than 5 s |
| Prove it ahead and only hide the record | Queries, adoption and snapshots would each have to know of hidden proofs |

**Later.** [A promise now proves no stay at all](parked-robot-left-just-in-time.md), so this wait is gone.
