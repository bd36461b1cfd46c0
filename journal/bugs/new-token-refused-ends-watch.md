# One cut-off node ended a `watch` that had the new token

**Found by** an independent tester (a model).

**How it showed.** `watch` exited 2 after `key renew-tokens`.

**Cause.** Any reader's refusal ended the subscription.

**Fix.** A refusal of the token is final only from most readers, or from a node that had accepted it.

**Test.** `ClusterClientTest.theFeedOutlastsOneNodeThatDoesNotKnowItsToken`.

**Cost.** With a wrong token and two nodes down it waits, and says why.
