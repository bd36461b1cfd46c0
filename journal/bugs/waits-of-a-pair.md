# Two waits of a pair (K150)

**Found by** a second reader (a model) of [the design](../restart-beside-a-dead-node.md). Each had a test that was expected to fail, and neither test showed what it said. The product is unchanged.

## One of the pair is revoked

The test committed the revocation without `RevocationGuard`, through which every real order goes. The guard refuses it, and names the node to start and the override.

With `--accept-loss` the other two do wait for the override. [No fix is possible](revoked-partner-vouches.md): they cannot tell a stopped partner from one that runs on and vouches for an old disk.

`RevokedNodeTest` now takes both ways, and each must end with both nodes serving, the revocation in force, and evidence answered.

## The third is back while one of the pair is down

The test killed the third node in the cluster's first moment, before the replicas had reconciled, so its squads never were a pair. A trace showed that the absence never ended:
the control group needs the member that is down. With two seconds of life first, the same steps pass.
A death in that first moment is an open bug, with no fix tried: `andThoughTheThirdDiedInTheClustersFirstSecond` is expected to fail.

The wait remains where the control group is on other nodes. Call the pair X and Y. Y goes silent, Z comes back and gets its vote, since the squad would otherwise take no evidence. Z dies, and Y starts.
X sees the same if Y was only cut off from it, acknowledged events with Z, and has come back on an older disk. So Y must wait for Z before it calls a log whole. That takes two machines out at once, and promise 8 has the dead one stay down.
