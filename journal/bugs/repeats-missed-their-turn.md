# Repeats missed their turn

A live frame's part that repeats evidence on disk has a route of its own, which shares the replay stream with backlogs. If it found that stream full it waited, and only an entry of its own route woke it.
With none under way it waited until another repeat came, or until its agent gave the link up as stalled. A backlog could wait behind repeats in the same way. Both are likeliest after a restart.

An independent tester (a model) found it by reading, before any release had it. A finished entry now wakes both routes of its stream. `OldEvidenceTest` has the case.
