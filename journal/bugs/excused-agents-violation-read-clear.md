# After lost history, an excused agent's Violation read Clear (K102, K111)

**Found** by independent testers (models): `suspects/known_snapshots_take_back_violation`, `known_override_takes_back_violation`, `stored_robots_violation_reads_clear`, `two_lost_disks_turn_violation_clear`
and `handover/parked_robots_violation_reads_clear`.

**Cause.** Windows are decided again from the logs, and an agent in service blocks until it has sent its log again. One that is stood down or off owes nothing, so nobody waited for the log that held the breach.
Three kinds of loss also went unnoticed unless they cost an order.

**Fix.** One rule (`LostHistory`): in a window from before a loss, no agent is excused until it has sealed that time. Such a window settles as Unknown, like one that awaits an ended stint, so later ones go on.
A shard commits the time of a loss with the skip of its feed's positions. It now does so also after an override, when most of its members start empty, and when an agent shows it a *pulse* for a time in which it believes that it was away.
A pulse is a shard's committed time, sealed like a stamp. One that comes after the shard has gone on raises a restore's doubt, which marks the Clears.

**What a second tester found.** A restore of all regions still excused guests (`restore_excuses_neighbours_robot`), so a shard's own loss now counts for them too. A backup from before the finalizing noted no loss (`early_backup_excuses_stored_robot`); finalizing before `resume` now does.
A backtest knew only of take-overs (`backtest_clears_lost_history`), and now takes the lost times from the cluster's records.

**Test.** `ExcusedAgentsTest`. It also holds that a power cut, with or without one lost disk, costs no Clear.

**Cost.** It waits for `cluster finalize`. A stored robot with no bound holds all of a lost time Unknown until it is switched on, and a parked one until its `off` ends. That goes for an override, or two lost disks, that in fact lost nothing.
Each stripe sends 16 agents a pulse a second. A robot that breaks its limits of reach, and is never heard again, can still leave a Clear beyond that reach.

**Options and wrong guesses.**

| idea | why not |
|---|---|
| Treat every absence of a whole shard as a loss | It needs no witness, but each power cut would leave Unknowns until every stored robot is switched on |
| Mark those Clears | A mark is for good, pages, and is weaker than the Violation that the robot can bring back |
| Doubt the whole lookback | Sites would be Unknown for six hours after each restore, in windows that nobody was shown before |
| Put the time in the stored stamp | Each robot would sync a file every second |
| Believe an agent that says that its acknowledged events are gone | Squads acknowledge while a shard is away, and a stolen key could say it |
| Ask only whether the agent is off now | Our first try. Its return ends the off before its log is whole, and the review then found nothing missing |
| Name the agent in Violations too | Seed 21007060029 of `--region-losses` had shown one as complete |
| Let an agent that stops for good during an off rest on that off | Seeds 21007060002 and 21007060026 of `--restores` stayed Unknown. It now signs its last window, as one that had heard of a change already did |
