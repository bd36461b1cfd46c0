# Holders of old addresses never found the cluster again

**Found by.** An independent tester (a model).

**How it showed.** `nodes/old_disk_refuses_its_partner`, `clients/relay_forgets_new_nodes` and `takeover/agents_miss_stand_ins_after_lost_add`.

**Cause.** A node refused any index beyond its list. A relay kept what it learnt in memory. An agent kept the first address of an index, which a stand-in takes if the order that added it was lost.

**Fix.** A node's hello gives its address to those that joined before it. Until its configuration is confirmed, a node believes a certified caller of an unknown name about that caller alone, and its gates ask whoever calls. A relay asks for the nodes every 30 s, and stores them. A dialer takes the latest address.

**Test.** `TlsPeersTest.aNodeWithAnOldList...`, `NodeDirectoryTest` and `AgentLinkTest.aStandInTakesTheIndex...`.

**Cost.** A disk from before a node was added cannot know that it was revoked, and hears it until the placement says so.

**Options and wrong guesses.** The hello first listed all nodes, but a first frame has 2 KiB, and one node could then mislead about the others. Storing what a caller says would let one stolen key spoil a folder for good.

**Still open.** An agent or relay that hears nothing while all its nodes are replaced has nobody to ask, and nobody calls it. No address book helps there. A new node on a former host answers at the former ports.
