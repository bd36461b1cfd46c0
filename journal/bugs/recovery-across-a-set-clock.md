# A recovery misdated an action, and lifted its doubt, after the clock was set

**Found by** an independent tester (a model).

**How it showed.** `clients/recovery_misdates_after_clock_set`. The Java library had it too.

**Cause.** A program's own log has times by the old clock, and they were read by the new one.

**Fix.** When a source's clock moves against the cluster's by over the tolerance, its open doubts can no longer be recovered, and a late action in them becomes doubt. The clients give no `clock_set` for a time before their run.

**Test.** `CrashedSourceTest`, with and without numbers. A reboot with a right clock still recovers. `WholeAgentPropertyTest` now also plays a program that crashes and recovers by the manual. It failed 24 of 1,200 seeds on the first fix: the agent had never seen the old clock, the action itself showed the new one, or a clock that was set back put the action in the future until a later crash. So the suspect times are kept by the robot's clock.

**Cost.** Such a crash stays in doubt until a record is imported.

**Options.** Correcting by the stored lead is a guess: nothing says whether an action came before the setting. A check in the client cannot see across a reboot. The agent can, since it knows both clocks' errors.
