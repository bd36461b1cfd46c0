# The documented recovery left out an action that a later one had overtaken

- **Found by** a reading of the code.
- **Showed.** An expected failure in `robot-clients/tests/wire.py`.
- **Cause.** A recovery began at the latest action that was kept.
- **Fix.** Both clients remember the last 256 actions that came with the program's own `t`. `recover` takes the program's whole log, and records the others of that time.
- **Test.** `test_a_recovery_adds_just_the_actions_that_others_have_overtaken`.
- **Cost.** Two new kinds of record in the client's file, which 0.6.0 passes over.
- **Options.** An action with no `t` cannot be known again, so a recovery still begins after it. At first `record` itself left out the repeats, and so [dropped twins](recovery-dropped-twin.md).
