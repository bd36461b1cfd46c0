# A Clear of 0.3.0 could not be proved after the upgrade

**Found by** an independent tester (a model).

**How it showed.** A site's Violation ended 400 ms before a window. Release 0.3.0 called that window Clear, which is final. Later
releases call it too close, so `prove` exited 2.

**Cause.** The verifier asked today's engine for exactly the stored answer.

**Fix.** If the logs are whole and break no rule, but are too close to call, the [node's signature](../signed-clears.md) decides.
`verify` says so. The proof that 0.3.0 wrote is refused like every unsigned Clear, and can now be made again.

**Test.** `ProverTest.aClearThatIsTooCloseForThisReleaseRestsOnTheNodeAndSaysSo`.

**Cost.** A node that is not revoked could pass a close call off as a Clear, with that sentence in the output.
