# The documented recovery left out an action that a later one had overtaken

- **Found by** a reading of the code.
- **Showed.** An expected failure in `robot-clients/tests/wire.py`.
- **Cause.** A recovery began at the latest action that was kept.
- **Fix.** Both clients remember the last 256 actions that came with the program's own `t`. A recovery begins before them, and they are not recorded again.
- **Test.** `test_a_recovery_adds_just_the_actions_that_others_have_overtaken`.
- **Cost.** Two new kinds of record in the client's file, which 0.6.0 passes over. A program whose log has other times than it gave to `record` now doubles up to 256 actions, where it doubled one.
- **Options.** An action with no `t` cannot be known again, so a recovery still begins after it. A first version went by `t` alone, and dropped another kind's picture of that millisecond (`recovery_drops_other_action_of_same_time`).
