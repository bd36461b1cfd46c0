# A verdict between two thefts could not be proved

**Found by** an independent tester (a model), in 2 of 2 runs.

**How it showed.** An agent's key was revoked, it flew on with a second, and that was revoked later. A window between the thefts stayed `clear` and `complete`,
but `prove` exited 2: "only a revoked key has sealed it since" the first theft.

**Cause.** A fold knows only whether a marker's key is revoked, and then trusts it until the agent's earliest theft. The verifier folds the logs anew, when both keys are revoked.

**Fix.** The verifier trusts each marker, and any `off` that it seals, until the theft of the key that signed it (`SquadFold.trustEachKeyUntil`).

**Test.** `TwoTheftsTest`, seen to fail. The tester's script passes on three real nodes.

**Cost.** `verify` checks a revoked key's signatures once more.

**Not chosen.** To add a later marker of the third key to the proof. A drone that has been taken signs none.
