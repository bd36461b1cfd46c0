# A new rule got the past permits of a different rule on the same ground

**Found by** an independent tester (a model): `new_rule_inherits_dropped_rules_permit`. The fix for renamed sites had caused it.

**How it showed.** A permit for noise excused herbicide, for the new rule's whole lookback.

**Cause.** Any dropped place with the same type of rule and outline counted as the former name.

**Fix.** Across rules, their settings must be equal too.

**Test.** `PermitHistoryTest.aRenamedRuleKeepsItsPastAndAnotherOnTheSameGroundGetsNone`, which failed first.

**Found in the fix** by another independent tester (a model). Equal settings alone were too strict: a rule that was renamed and given another `within` lost its permitted past (`renamed_and_edited_rule_loses_permit`). A permit of the same name now also shows that it is the same place.
