# Holders of old addresses never found the cluster again

**Found by.** An independent tester (a model).

**How it showed.** `nodes/old_disk_refuses_its_partner`, `clients/relay_forgets_new_nodes` and `takeover/agents_miss_stand_ins_after_lost_add`.

**Cause.** A node refused any index beyond its list. A relay kept what it learnt in memory. An agent kept the first address of an index, which a stand-in takes if the order that added it was lost.

**Fix.** A node's hello gives its address to those that joined before it. Until its configuration is confirmed, a node believes a certified caller of an unknown name about that caller alone, and its gates ask whoever calls. A relay asks for the nodes every 30 s, and stores them. A dialer takes the latest address.

**Test.** `TlsPeersTest.aNodeWithAnOldList...`, `NodeDirectoryTest` and `AgentLinkTest.aStandInTakesTheIndex...`.

**Cost.** A disk from before a node was added cannot know that it was revoked, and hears it until the placement says so.

**Options and wrong guesses.** The hello first listed all nodes, but a first frame has 2 KiB, and one node could then mislead about the others. Storing what a caller says would let one stolen key spoil a folder for good.

## One that is out of touch while all its nodes are replaced

Found by a reading of the code. Two such cases had somebody to ask, and are fixed.

- The agent's relay knew the new nodes, but passed it only to the one that it named. It now passes it to any that answers (`NodeDirectoryTest`).
- A hand-back leaves a silent agent with only its partner's nodes, and a drain of those did not count it. `StrandedAgents` now counts other regions' agents before a region's last first node goes.
  It also counted guests, which never link there, so no drain ended after `add-region` (`drain_waits_for_other_regions_agents`, by an independent tester, a model).

What is left has no fix: all those machines are dead or revoked, and nothing takes their names or addresses. Whatever the agent then does, it hears just what it would in a jam, and wherever the cluster has gone.

| option | why not |
|---|---|
| Nodes call the agent | It has no port that they can reach, and its address changes |
| A broadcast, or a search of nearby addresses | It ends at the first router, or calls on strangers |
| A fixed place to meet | A host name is one, and works today |
| An agent tells its relay an address | Anybody could then make the relay call any machine |
