# A wire client's event with two actions counted as one

**Found by** a reading of the code.

**How it showed.** A stored `collect` with an amount left its zone Clear, and an `emit` with a kind its site.

**Cause.** Only traces and the agent library checked for a second action.

**Fix.** The fold raises the doubt `unknown_action` for the second one, also within a late record.

**Test.** `LookalikeTest.raisesDoubtForTheRulesThatItCouldChange` and `LateRecordTest.aRecordOfTwoActionsIsDoubtForTheSecond`, seen to fail.

**Cost.** The fold reads three lengths of each collect, and searches its other fields.
