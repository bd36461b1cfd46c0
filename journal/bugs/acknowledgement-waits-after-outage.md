# One fault just after an outage held up an acknowledgement

**Found by** the sweeps' check `ACKNOWLEDGEMENT_IS_PROMPT`, in two of 350 seeds.

**How it showed.** All nodes serve again after a storm, and one is then paused (21000001044) or hears no peer (21000001101). An event waited 5.5 or 6.0 s.

**Cause,** from a trace of the first seed's links. The node had last told a lag of 2 s, so its agent suspected it only after 3.5 s. It had a good link to another 0.15 s later.
But an item counts as live, and is copied, for only 2 to 4 s. So it stayed on the old link until that had stalled for 5 s.

**Fix.** What a lagging node owes when it stops answering is copied for 2 s longer (`FrameRouter`).

**Test.** `FailoverTest.whatAReplicaOwesThatWasFarBehindAndThenStoppedGoesElsewhereAtOnce` and the first seed failed first. The second already passed, as its schedule had shifted, so its cause is only presumed.

**Cost.** Up to 2 s more of such a node's events go twice.

| option | why not |
|---|---|
| Keep all items live for longer | After a jam or a restart of all nodes, twice as much of the backlog would take the live lane |
| Shorter rests between calls (`Redialer`) | Tried. No rest was in the way, and the seeds passed only when their schedules shifted |
