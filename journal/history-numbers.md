# Every history has a number

[Restores](restore.md) were known only from marks on the nodes' disks. Agents inferred one from a placement version of 2^40 or more.

## The number

| option | outcome |
|---|---|
| A count of restores | A restore from a backup older than the last restore gives the same count out again |
| A random id | Nobody could tell which of two is the later |
| **The time in milliseconds, and above all that any caller has shown** | Chosen. Stored histories already began at that revision, so nothing is migrated, and agents of 0.5.0 go on inferring rightly |

The configuration lists the histories that it continues. A cursor from one of them keeps its positions. One from any other begins again: nothing says where the two parted.
Refusing it would leave an unattended reader stopped. Carrying the parting position in the cursor fails at the third restore.

## Who can tell of a loss

A revision alone is not enough, since a cluster that has gone back gives it out again. So a stamp also has a digest of that revision's order, and is looked up in the audit log.

A stamp that is believed stops all verdicts. An agent with a stolen key must not be able to do that, so stamps are sealed. A node's signature would need its certificate in each Hello, about
600 bytes. We use 8 bytes of an HMAC under the admin token's digest, which all nodes have and no agent or reader, and which `cluster revoke` replaces. If the lost orders include a renewal of the tokens,
the stamps are void, but then no operator's token works either.

Notes and moves get no stamp. Each stamp costs every robot a synced write.

## What we got wrong

We expected that refusing the agent's markers until the doubt is raised would prevent every Clear. The test showed one: a place that no agent can reach needs no marker, and was decided before
the first agent called. So after a restart of all members of the control group, shards wait 3 s, and then for the leader's word again. Evidence flows meanwhile.

A fixed 3 s was added in full to every Violation that waited for such a restart, so the wait now ends once 16 calls of agents have shown nothing lost. Small fleets still wait it out.

## A rollback that lost no order, and the Clears before anybody tells

A cluster that went back gave the feed's positions out again, so a reader skipped records. Now a shard skips positions whenever all of it has been away: after a restart of all members,
or when its time leaps by 10 s, as a snapshot of running machines makes it. A position within such a stretch was never given out in this history. Its reader gets all that follows the stretch, and so misses nothing.

A stamp now carries its order's second in place of a digest. That is a moment of the lost history. The shard went back in the first absence that ended after it, and
marks every Clear from that absence's start. That includes those which a blocked place gets later, since a lost order cannot be given again for a window that any place has decided.

| option | why not |
|---|---|
| A digest of the last record in the cursor | Two histories often end in the same record and differ before it |
| A revision for each restart of all, named in the cursor | It tells runs apart, but a snapshot lies within a run |
| Mark all Clears since the last order | One honest restart months ago would cost months |
| Raise the doubt at every restart of all | Each power cut would then need an operator before any Violation is shown |

**What no default can remove.** Until somebody shows a later stamp, every byte on the machines is as after an honest power cut at the snapshot's moment, after which verdicts must go on.
So those Clears are shown unmarked for that long, and for good if nobody ever does.

**A cursor raises no doubt.** At first one within a stretch did, for an hour after the absence. That was wrong: cursors are not sealed, since clients merge them, so after an honest outage any viewer
could [make one up](bugs/made-up-cursor-halts-verdicts.md). A rollback that lost no order is noticed by [sealed pulses](bugs/excused-agents-violation-read-clear.md), which agents hold.
