# A replacement put two of three copies on one host

**Found by** an independent tester (a model).

**How it showed.** A spare that shared n2's host took over from n1. That host's crash alone then stopped all verdicts, and an
acknowledgement could rest on one machine.

**Cause.** Other hosts were only preferred. Rebalancing had the rule, and replacement did not.

**Fix.** Both go by `NodeLoads.maySucceed`. A drain for which no node qualifies is refused, and says to add one on another host.

**Test.** `PlacementControllerTest.aSpareOnASurvivorsHostTakesNoSecondCopyThere`, seen to fail.

**Cost.** A dead node is not replaced by such a spare, so its squads keep two copies on two hosts.

The first version replaced no revoked node on a cluster of one host, since a revoked node has no host in the placement. `LastCopyTest` caught
that, and the rule now takes its last address.
