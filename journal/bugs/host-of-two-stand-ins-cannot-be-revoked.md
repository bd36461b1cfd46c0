# A stolen host of two stand-ins could not be revoked

**Found by** an independent tester (a model), who tried the fixes to stand-ins. No release had it.

**How it showed.** `cluster revoke` exited 2 even with `--accept-loss`, and the old admin token went on working.

**Cause.** The command first revokes the host's stand-ins, and their region refuses the second, which would leave it one copy.

**Fix.** `--accept-loss` goes on past that refusal, and names the stand-in that is left. That one still serves until the first is replaced, which is a known issue.

**Test.** Only the tester's script.
