# Agents sent lost events again only after a restore of the control group (K2)

**Found by** an independent tester (a model), attacking the fix of K4.

**How it showed.** Of six nodes, the three of one site were restored while the control group ran on. Their agents' acknowledged events
stayed lost, though each spool had them, and their places stayed Unknown.

**Cause.** An agent asked what the cluster held only when the placement's version jumped, which takes a new history of the control group.
Two lost disks with no backup, or two old disks, were never noticed either.

**Fix.** It asks whenever a link opens or ends. Only a node that holds all that its peers hold answers, and a node cannot lose its disk without
ending its links. So the rule covers every way to lose events, and needs no new frame.

**Test.** `RedeliveryTest.soItDoesWhenTheSquadLosesItsDisksAndNoRestoreIsAnnounced`, seen to fail. `aLinkThatIsOnlyLostRepeatsNothingThatWasAcknowledged` holds the healthy case.

**Not chosen.** Raising the placement's version for every restored node misses the disks that were wiped or rolled back. A frame that names the
replicas' incarnations asks less often, but agents of 0.4.0 end a link at an unknown frame.

**Cost.** Two small frames, and one round between the replicas, for each link that opens or ends. A node of 0.4.0 ends the link at an Inquiry, so nodes must be upgraded first, as
the changelog already asks.
