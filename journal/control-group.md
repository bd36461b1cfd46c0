# The control group: revocations and the cost of an order

## A stolen key

**Problem.** After `key revoke`, a node with an emptied disk started from the first key ring and stored the thief's
markers. Five windows after the theft were Clear, and on no list. Reading the path showed three more ways to the same
end, with no disk lost:

- a marker taken before the revocation, for a window that another agent kept open until after the list was made;
- a thief's `off` for an hour, which excuses every window of that hour;
- a node that is cut off stores a marker alone, and repair spreads it later. Peers do not check signatures.

| option | why not, or why |
|---|---|
| Only wait for the control group at a start | Closes the first way alone |
| A lease on the key ring | Evidence would stop whenever the control group does |
| Peers refuse the stolen key's markers | One that two stale nodes have acknowledged could never reach the third, which would never reconcile |
| A change of the mission dated at the theft | Every squad would fold its whole history again, since the change reaches into the past |
| **Chosen:** store and fold every marker, but report no seal that rests on a revoked key | Replication is untouched, and nothing is folded again |

A revocation is an edition of the mission, because coverage already names its replica's edition. Each shard takes it up
at one entry of its log, and from there cuts that agent's older coverage back to the theft. Replicas check the
signatures of that one agent's markers as they fold them. A marker by the new key restores all, since its digest covers
the whole log. The command lists Clears only through a node that knows the revision, and a shard answers such a node only
once it has the same edition, so the list is complete.

The price: the agent's place at the theft is not kept, so it blocks everywhere until it has its new key or is declared
lost.

Nodes also wait for confirmation, or a thief's events would still enter the log. A peer's word is not enough: a replica
that has forgotten a squad's epoch could then confirm the old one with a stale peer. So with one of three nodes down, a
second that restarts now takes no evidence, where it used to. Its shard waited in that case already.

**A wrong guess.** A sabotage without the confirmation was expected to fail the simulation, and passed 150 seeds. Replicas
drop each other's messages across editions, so one emptied node hears no peer and admits nobody. It takes two, which
`StolenKeyTest` stages. A sabotage that trusts every stored marker passed 150 seeds too, until the run jammed a second
robot so that sealed windows stayed open. It then failed at seed 7.

## A revoked node

The gate waited for every member, and a revoked one never answers. Now its group removes it at once, spare or no spare,
and an honest one runs for half a second more to hand over its lead. A member that restarts before then goes on without
it. That is safe with a sound disk. An empty disk still waits for an operator, because the revoked node may hold the only
copy of a commit. An old disk cannot be told from a sound one; with the revoked node's that is two lost disks.

## An order's cost

Each entry, each message and each node's copy held the whole configuration. The twelfth rotation of 6,000 keys, or any
change of a mission with 60,000 agents, passed 4 MiB and was refused.

| option | why not, or why |
|---|---|
| A larger limit | Every order still costs the whole, which only grows |
| Orders in the log, worked out on replay | Every later release would have to work them out to the same bytes |
| A binary difference of the encodings | Encodes everything for each order, and depends on the encoder's version |
| **Chosen:** the difference of lists and maps | One form for entries, snapshots, nodes' copies and messages |

| three processes, the `tenfold` roster | added to a node's copy |
|---|---|
| lose one agent | 6.5 kB, most of it the squads' placement |
| revoke one key | 6.7 kB |
| each of twelve rotations of 6,000 keys | 389 kB, the first and the last alike |

An emptied node then served 2.9 s after its start. In simulation, 9,000 orders with nine rotations of all 60,000 keys
committed, and emptied nodes caught up.

**What failed.** The first version compared all keys for every order, as members alternate between configurations from
their log and from their peers, which share no objects. The 9,000 orders had not ended after ten minutes; they take under
two now. Deltas also need their exact base, where whole configurations healed any fork. After a restore from backups of
different moments, a node can be ahead of the log or have a revision number that was given out again. So a base is named
by its audit entry too, and a leader commits what its log lacks.

Lists and maps are still copied in memory when they change, and a new edition is still compiled whole.

## The gate's three holes

Each let a member with a lost or old disk pass on the word of too few others.

| hole | how it was found | fix |
|---|---|---|
| A revoked member was skipped by any disk that had a log | by reading; `RevokedMemberTest` then changed a committed entry | The log notes the last exchange with that node. Only a disk with the note skips it |
| A removal counted before it had committed | while designing the first fix, and by a seed | The log notes what is committed. The removed member is awaited until then |
| All former members had missed or forgotten a move | by a seed; `FormerMembersTest` | Unless a majority runs, the nodes to which the group may have moved are asked too |

For the first, always waiting would have needed the override whenever a survivor restarts just after a theft. The note has its own
price: a member that was down during the revocation cannot tell its sound disk from an old one. Of 70 simulated revocations with a
fault at every step, 9 needed the override. For the third, trusting any one running member was rejected, since a former member that
never heard of its removal runs on. Always asking every node would let one long-dead node hold up each restart of the cluster.

**A wrong test.** `onceItIsRemovedEvenAnEmptyDiskDoesNotWait` emptied the disk before the removal, and passed only through the second hole.

## Agents that know only revoked nodes

Such an agent can only call the addresses that it has. A spare certificate in the revoked node's name would have served old agents
too, but not a successor on the same port, as agents send no server name. Accepting any node of the cluster would let in a revoked
one whose name the agent never learnt. So a certificate names a placement in which its node served, and an agent accepts a stranger
only if that is later than all it knows. `revoke-survivor` and `revoke-learner` then held, in one run each.

`cluster revoke` leaves the read-only token alone. Replaced at once, it would be typed into a Prometheus that still scrapes the thief.

## The checker's guards

A guard closed its link after a Pong. A node answers a Ping at once, and drops a marker whose link has closed while its signature
was checked. Of 20 markers sent that way 9 were not stored; of 20 whose Ack was awaited, none was missing.
