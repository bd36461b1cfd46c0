# Standbys kept an agent out of a full node

`ShortOfFilesTest` failed once on a busy machine: 47 of 48 agents had a link, and the last got none in 60 s.

The new connections were the first suspect, and were not the cause. A node's own files had grown by about 30: 19 for more jars, and 9 for the loops that share handshakes.
That left the test's three nodes room for 64 to 100 links, and its fleet wants 96. Agents that came first took a standby each and kept it, so one that came late was refused for good.
Any fleet whose nodes are short of files or memory could meet this, in 0.7.0 too.

An independent tester (a model) reproduced it on real processes, with room for 38 links on each node, and one agent whose radio was down for the first 20 s. It never got back in.

| option | outcome |
|---|---|
| Raise the test's limit | No. The agent that is kept out is a real fault |
| Have the agent say in its Hello that it has no link | No. A full node refuses before the handshake, and older agents would not say so |
| **A node that refuses an agent closes links that have been silent for 10 s** | Built. An active link speaks at least every 7 s, and a settled standby every 20. An agent with no link calls several times as often as one that lacks a standby, so it gets the room |

In the same run the agent was then back about 30 s after its radio. A new standby is pinged every 7 s at first, so it takes about 25 s to be seen as unused.
Agents of 0.7.0 ping their standbys every 7 s, so theirs do not give way.
