# A recovery lifted the doubt about a line that was damaged

- **Found by** an independent tester (a model).
- **Showed.** One bad byte in a client's file, two crashes and a recovery: the picture was gone, and its site Clear.
- **Cause.** The list of kept actions outlived the line itself.
- **Fix.** After damage before the file's end, both clients begin a recovery only beyond their latest action.
- **Test.** `test_a_recovery_leaves_the_doubt_about_a_damaged_line` in `robot-clients/tests/wire.py`.
- **Cost.** That doubt stays, until an import or a `recovered` with an earlier start lifts it. Sending the action again could double it, as the agent may have had it.
