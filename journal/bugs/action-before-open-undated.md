# An action from just before its source was opened lost its time

**Found by** an independent tester (a model).

**How it showed.** `action_before_open_loses_its_time`: a picture, taken 50 ms before a new source was opened and before the agent's start, was Unknown and never a Violation.

**Cause.** Both clients withheld `clock_set` for any time before the opening, and the agent cannot date a new source's first lines without it.

**Fix.** They read the clock's lead as they are loaded, and vouch for any time since if it is unchanged. "Not moved" still needs a fix since the opening.

**Test.** `test_it_vouches_for_the_clock_since_the_program_began` in `robot-clients/tests/wire.py`.

**Cost.** None. An action from before the client was loaded is still doubt if its source is new and the agent began later.

**Options.** A second of grace would be a guess, and vouching for every past time brings back the misdated recovery. The kernel can show that this boot's clock was never set, but a robot with no hardware clock begins each boot at one time, so a line of an earlier boot looks just the same. No fix is possible for that remainder.

**The two histories.** In one the picture was taken at its stamp. In the other it was taken 20 s earlier, in an earlier boot whose clock was 20 s fast. The client and the agent begin after both, and read the same line, clocks and kernel.
Believing the stamp gives the second a false Clear, so doubt is the right answer to both.
