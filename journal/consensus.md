# Raft behind the start-up gate

## Problem

A verdict is shown once it is committed, and must then never change. A Raft member that restarts from an old or empty
disk breaks that: it votes as if it had never acknowledged anything. Members must also be replaceable, and a shard's
ledger lies outside its snapshot.

## Choices

- **Every start goes through the gate**, so the store need not tell a torn tail from damage. It keeps the valid prefix.
- **Runs are proved, not compared.** A process's incarnation is random, so "drop messages from older runs" has no order
  to go by. A run counts as the latest once it echoes a nonce drawn after the previous one was accepted.
- **The old member leaves before the new one joins.** The gate needs every voter, so a dead one blocks all restarts.
- **The wanted members go through the log.** Otherwise a wiped node, which knows only the first placement, could lead and
  move the group back.
- **Entries are applied outside MicroRaft's tasks**, which log exceptions and carry on. The same queue lets a member
  acknowledge and vote while it fetches its ledger.
- **The control group's result spreads from node to node.** Only committed configurations are passed on, so any copy is
  safe to take and no leader is needed.

The wrapper uses MicroRaft's internal `RaftNodeImpl` to read the log and to set a follower's next index. An upgrade needs
a reading of those classes and a wide sweep of seeds.

## Measured

| in simulation | result |
|---|---|
| 40,000 seeds, with 96,580 lost disks and 32,039 replacements | no invariant broken |
| 1,000 seeds with the gate overridden at every start | 112 change a committed entry |
| from a leader's crash to the next commit, 200 seeds | median 279 ms, worst 417 ms |

Three real processes over TLS on one machine committed 300 entries of 1 KB a second, with snapshots of 10 MB. The
machine had 32 cores and a load average of up to 49 from other work, so the tails say little. In the third 20 s, commits
took 1.6 ms at the median and 10 ms at p99, and the three processes used 0.65 cores together. Six pauses of the leader
left the others gaps of 281 to 402 ms.

## What failed

The first 5,000 seeds passed. Of the first 20,000, six failed, from three causes:

| fault | cause | fix |
|---|---|---|
| A read showed an older state | Read ids began at 0 in each run, and the leader's late answer to an earlier run went to the new one | ids start at random |
| A member waited at the gate for a node that was up | That node had restarted, dropped what was addressed to its old run, and had no reason to speak | it answers such messages |
| A follower was offered the same snapshot for ever | MicroRaft does not answer an offer below the follower's commit index | the wrapper answers |

One later seed left all three members without a complete ledger. The test's state machine had served on a fetched
ledger before syncing it; the contract of `restore` now says "synced". Reading that trace also showed that the gate could
swap a member's own entries for a peer's snapshot whose ledger nobody held yet. It now keeps those entries.

## Four voters

Keeping a working member until its replacement votes made four voters a normal state. MicroRaft 0.9 then commits with
two (`RaftState.logReplicationQuorumSize`), which overlaps an election among the same four, but not one among the three
before. With the leader cut off at that step and the group then split in halves, a committed entry changed in 59 of 100
seeds. Neither simulation had found it: the state lasts about 50 ms, and no fault aimed at it.

| option | why not, or why |
|---|---|
| Go through two voters | One failure then stops the group, which is the bug that four voters had fixed |
| Hold acknowledgements back until a third has come | Reads and the leader's own sync need the same care, all in the path of every commit |
| Override the quorum | The class is final |
| **Chosen:** a fifth voter that never answers | Three of five is three of the real four, for commits, reads, elections and stepping down alike |

The member checks after every step that MicroRaft's two quorums are equal, so an upgrade cannot bring this back unseen.
In 1,000 seeds with faults at each step of a change, 152 had a cut, 80 a split and 96 a lost disk among four voters, and
all passed.
