# Two changes that do not wait for `cluster finalize`

**A guest's copy in neither squad** (`GuestCopies`). Only the control group's leader works it out, and the log holds the resulting mission. Two slices with such a row were read with the classes of 0.6.0 and with ours.
Both wrote the same bytes back, and gave the same squads, home and counted times. No cluster of both releases was run for it.

**An impossible height is none** (`Height`). By a reading of the code, no replicated log's state depends on it: shards see only reports. Squad replicas fold apart, and those of the two releases can report otherwise of such a fix.
Until the last is upgraded, the first report can therefore still give 0.6.0's Clear. A gate would only keep that false Clear for longer, and would not end the difference, as each node is finalized at its own moment.
The reading did find that [a repeated fix was no longer known as one](bugs/heights-that-were-none.md).
