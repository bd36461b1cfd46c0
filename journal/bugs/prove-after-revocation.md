# After a key was revoked, the agent's later verdicts could not be proved

**Found by** an independent tester (a model).

**How it showed.** `prove` exited 2 with "did not sign this marker".

**Cause.** A proof held every stored marker, and one that seals nothing rejects it.

**Fix.** `ProvableLog` folds the stored log as the cluster does, and keeps only the markers that seal it. `verify` stays strict.

**Test.** `ProverTest.markersThatSealNothingAreLeftOut`.

**Cost.** `prove` folds and checks each log once more.

**Options and wrong guesses.** Letting `verify` pass over bad markers would have let their side effects on the fold into a proof.
