# One refusal by a node of 0.4.0 ended an agent's redelivery until it restarted

**Found by** an independent tester (a model).

**Cause.** Such a node ends the link at an Inquiry, so the agent stopped asking, for good.

**Fix.** It stops for a minute.

**Test.** `RedeliveryTest.anOldNodesRefusalDoesNotEndItForGood`, seen to fail.

**Cost.** An old node ends one more link for each link that opens after that minute.
