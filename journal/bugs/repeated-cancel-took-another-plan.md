# A repeated `mission cancel` withdrew another plan for the same time

**Found by** an independent tester (a model), in [an earlier fix](repeated-cancel-and-rotation.md). With the cancelled plan skipped, its cancellation took the only plan that had its time, and exited 0.

**Fix.** A plan has a digest of its items and new agents. The cancellation's entry and its printed command give it, and a plan with another is never meant.

**Test.** `RepeatedOrderTest.aPlansDigestOutlastsItsNumberAndIsNoOtherPlans`, written with the fix, and the tester's script.
