# An action that was kept only as doubt was answered as recorded

- **Found by** `WholeAgentPropertyTest`, once an excuse was taken out of `LineSoftware`.
- **Showed.** Seeds 312 and 1209 broke CONFIRMED_IS_LOST. With cards, seed 1379 also misdated a recovered action.
- **Cause.** A line that loses its time got only a note, and one that waits for the cluster's time was answered before it was judged. An action from a clock that had since been set back was believed if it happened to look fresh.
- **Fix.** Such an action is refused, also when it comes again. `FirstLines` foresees that for a new source. Freshness no longer excuses a time that the other clock has had.
- **Test.** Those seeds. `PagedSpoolTest` has its input with no `clock_set` back (K162), and shows that a `blind` covers each picture of the mission that is not stored.
- **Cost.** After a crash and a clock that is set back, actions are doubt while the clock passes the crash's time again.
- **Options.** A known source's line that waits through a change of the clock is still answered before it is judged; only the cluster's time can tell.
