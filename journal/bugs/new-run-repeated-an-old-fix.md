# A restarted program vouched for the fix of its last run

**Found by** an independent tester (a model).

**How it showed.** `suspects/idle_after_crash_vouches_for_old_fix`. A clean stop did the same.

**Cause.** `alive` means "not moved", and the manual says to send it while there is nothing to report. A source that records first skips no number, so nothing told the agent of the new run.

**Fix.** An `alive` may say `"still":false`. Both clients say it until their run has given a fix. A recovered action's place is no such fix.

**Test.** `a_new_run_repeats_no_fix_of_the_last` in the conformance test, on all three clients.

**Cost.** A program must give a fix after each start.

**Options.** The agent cannot tell a new run from a new connection. Demanding a fix on each would lose a parked robot whenever its agent restarts.
