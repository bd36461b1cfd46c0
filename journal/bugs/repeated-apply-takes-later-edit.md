# The printed repeat of `mission apply` dated a later edit back

**Found by** an independent tester (a model), who tried the fixes to repeated orders.

**How it showed.** Two orders came from one export, edited twice. Repeating the first applied the second's limit from the first's time, and a Violation read Clear.

**Cause.** The printed command named only the files' path.

**Fix.** It also has their digest, as `--same-as`. Other files are refused, and the message says to undo the later edits.

**Test.** `RepeatCommandTest.anOptionThatTheOrderAddsComesOnce` covers the printed option. The refusal has only the tester's script.

**Cost.** The operator must bring the files back by hand.

**Options and wrong guesses.** A copy of each order's files in the cluster's folder would grow by a whole mission for each small edit, and would lack the `mission.seen` of its day.
