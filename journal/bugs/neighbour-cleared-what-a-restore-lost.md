# A neighbour's Clear stood for a Violation that a restore had lost

**Found by** a reading of the code.

**How it showed.** East is cut off, and shows its stood-down robot's Violation at a western place. West excuses the robot and says Clear. East is restored, so no proof ever comes to mark that Clear.
A take-over after a cut of more than a window did the same, and so did two lost disks.

**Cause.** An owner heard of take-overs only, and only for windows that it had yet to decide.

**Fix.** Each letter of a border shard names the times that it has lost (`HomeHistory`), so the news cannot come after the coverage. The owner commits them, and until when it had the whole export.
Undecided windows wait for excused guests. Clears from one window before the last word until the loss are put in question, where such a guest could reach.

**Test.** `ExcusedAgentsTest`. It also holds that the time between the backup and the cut stays Clear.

**Cost.** It waits for `cluster finalize`. Those marks are for good, even if the robot later proves honest. A lane whose guests are all idle now carries one step a window.

| option | why not |
|---|---|
| Put the restore in the atlas | Two lost disks change no configuration, and coverage can overtake the atlas |
| Say no Clear during a cut | Every cut would cost what only a loss does |
| Mark the whole lost time | A day-old backup would mark a day, of which the owner had heard all |
