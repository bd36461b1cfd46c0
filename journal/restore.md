# A restore begins a new history

## The problem

`cluster restore` copied a disk back and left no sign. An independent tester (a model) showed four results on real processes: the time
since the backup was judged by the backup's roster, and gave a false Clear; a late node's higher revision undid committed orders; the folders'
`latest-placement.bin` outranked every later placement; and a revoked key worked again.

## Knowing that it happened

| option | why not, or why |
|---|---|
| The restore appends a marking entry to each Raft log | A survivor can hold another entry at the same term and index, which breaks log matching |
| The gate carries a flag with the best log | Exact, but it changes consensus for a case that the control group can see by itself |
| **A file in the restored data, which each node tells the control group's members of** | Chosen. The leader confirms nothing and takes no order until it has the members' word |

The log counts as whole if two members ran on. So one restored node beside two running ones raises no doubt. One restored node in a restart
of all three does, needlessly, and one order ends that.

## Outranking the lost history

A history number beside every revision and placement version would have changed the agents' protocol, the certificates' stamps, the Raft groups' goals and
three file formats. Instead the new history's first revision and placement version are the time in milliseconds. Every comparison that
exists then prefers it. Tokens' generations already worked so. The price is revisions of 13 digits in the audit log.

A mission's change number is the length of a list, and cannot jump. Evidence is stored by the agents' indexes, so two histories that each added
an agent would mix two logs. Two rules keep them apart. The new history starts only once every shard has passed its gate, and continues the latest
configuration that any running node knows, so survivors bring lost orders back. A node that comes later still, with a mission or placement that the new
history lacks, stops and says what to do.

## The doubt

Each shard keeps a fence, from the window of its backup, until `cluster resume`. Orders can then reach back, as they can to any undecided window.

The fence holds Violations back too. Publishing them was considered: the first one anywhere would end all reaching back, since a change cannot
apply before a decided window, and in a large fleet that takes seconds. A Violation by a limit that a lost order had raised would also be false, and final.

A restored shard's leader must not move its time on before it hears of the fence. So no leader decides until its node's configuration is
confirmed and the shard has reached that revision. This also covers a shard that alone was restored, or emptied, while the orders survived.

Expiry rests during the doubt, since a lost order may have made the retention longer.

## Revocations

Folders keep revoked keys in a file that only grows, and their list of nodes forgets nothing. A node whose folder knows more than the cluster orders it again, and
takes no agent until the keys are revoked. `cluster resume` does the same from the administrator's folder.

## Cursors

A cursor is a count of records for each shard. A restored shard gave the lost counts out again, so a reader waited until the ledger had grown to its cursor, and
missed all before. Putting a history or a time into the cursor would have changed every reader and three stored files, and still not have said where the histories
part. Instead the ledger appends a block with no records that takes up all positions to the time in microseconds. Every lost cursor lies within it.
