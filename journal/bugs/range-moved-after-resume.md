# A roster claimed to move a range that a resume had set

**Found by** an independent tester (a model): `orders/moved_range_is_ignored_after_resume`.

**How it showed.** The order printed the new base, and the robot got false `range` Violations there.

**Cause.** A range is measured from the last resume, whatever the row says.

**Fix.** `mission apply` refuses such a move, and names the stand-down and resume that make it. A row may still follow a resume into its circle.

**Test.** `OrdersOfOneAgentTest.aRosterDoesNotClaimToMoveARangeThatGoesByAResume`, which failed first.

**Options.** Letting the later of the two win would change the meaning of stored missions, on which old verdicts, proofs and running agents rest. The manual also says that a row's position does not change. The refusal cannot be in `RosterChanges`: a plan that 0.6.0 stored would then fail at its time, and stop all verdicts.
