# A Clear between two thefts cannot be proved (open)

**Found by** an independent tester (a model), in 2 of 2 runs.

**How it shows.** An agent's key is revoked, it flies on with a second, and that is revoked later. A window between the thefts stays `clear` and `complete`,
but `prove` exits 2: "only a revoked key has sealed it since" the first theft. With `key rotate` as the first order it is proved.

**Cause.** Not traced. The marks went by the log's earliest revocation until that was fixed, and the prover may still do so.

**Test.** `tests/known/readers/no_proof_between_thefts.py` is expected to fail.
