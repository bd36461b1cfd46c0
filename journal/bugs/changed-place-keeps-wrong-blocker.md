# After a place had ended, a squad that returned stayed `blocked` while another was away

**Found by** an independent tester (a model). A reading of the code added the mission's end.

**How it showed.** Two squads were jammed, and a cell's limit was changed. The incident and the alert of the squad that returned stayed open.

**Cause.** Incidents follow the feed, and the feed named blockers only as a window fell due. A changed or removed place has no further window, nor has any
place of a mission that is over. So an agent that was then added for the past blocked with no incident, too.

**Fix.** Such a place repeats its last record when its blockers have changed (`OpenWindows`). After the mission's end it looks once seals have paused for 2 s (`AnnounceTimer`).
Ending the wait in each node's own book would have given different incidents on different nodes.

A second tester found that the list's digest missed the roster's first agent, and that a place which had ended under 0.4.0 was never looked at. Both are fixed.

**Test.** `EndedPlaceTest`, seen to fail. The tester's script passes.

**Cost.** One record for each such change, and about 15 bytes in a snapshot for each place that has been Unknown.
