# No recovery lifted a camera's blind from a budget of collects

**Found by** two independent testers (models), with `verdicts/recovered_leaves_picture_budget_unknown` and `clients/recovered_leaves_picture_budget`.

**Cause.** A doubt has those of the rule's concerns that the blind includes. `collect:imagery` does not include `collect`, so none was left. The fallback was "everything", which includes the position and is never recovered.

**Fix.** Under such a rule a blind is split by kind: those that it names, or else those that its agent carries. The fallback is what the rule reads, which also mends a blind of `collect emit` under a rule on a robot's own action.

**Test.** `EdgesOfDoubtTest.aBudgetOfCollectsIsRecoveredKindByKind`. **Cost.** None.

**Options.** Narrowing what the rule reads by its `where` would miss a budget of all kinds. Under `scope: fleet` the roster excuses nothing, so a blind of all collects needs a recovery of all.
