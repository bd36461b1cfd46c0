# Bugs found by bad input

An exception on a loop halts its node, and one in a shard halts all three members. So we asked what an agent with its
real key can make a node throw or hoard. The first seven were suspected from reading the code, and then shown by a test
that failed before the fix.

| input | what happened | fix |
|---|---|---|
| A batch that starts at the highest number, 2^56, and runs past it | Only the first number was checked. The part that was new was stored under a number that the journal's reader refuses, so the node could not restart. Peers dropped each datagram that held it | The last number is checked |
| A marker whose last number is 2^63 - 1 | `missing` overflowed to a negative `first` | Markers have the same bound as events |
| Every second number, 2,000 times | Each verdict that the agent blocked had 2,001 `missing` entries. The limit was 16,384, for every place and window | Coverage names 31 gaps, and the rest as one |
| A clock that steps back to before `starts`, in the middle of a batch | An emit from before the mission made a false budget Violation. At the head of a batch it was skipped, so the result hung on batching. The step back was never checked | Rules get only the runs that count, and the step is a `clock` breach |
| A clock that flips between two windows, 20,000 times | One digest was kept for each flip: a checkpoint of 1.3 MB | At most 64 beyond one for each unsealed window |
| Crossing a cell's edge again and again in one instant | The shard kept every stay (56 KB for that run). All were also one fact, which could outgrow a report | A stay within a held one is dropped, unless it may still go on. A fact covers stays that begin within 1,024 numbers |
| An event of another type that is named `emit` | It was stored, and `evidence` would print it as an emit that no rule had counted | Refused as malformed |
| `1e99999999999` in an event's other fields | `NumberFormatException` in the writer of that agent's `evidence`. Found by the fuzzer | Printed as text |

The parser fuzzer found four more. Each needs damage behind a right checksum, and is now refused as malformed: a spool
chunk whose count ran the heap out, a checkpoint with no sealed boundary or with an impossible time, and a shard's snapshot that names an agent
outside the roster.

Changed from reading alone:

- `status` named a wrong digest only if the agent blocked some place. It is now one of the agent's problems.
- Each contradiction repeated all earlier ones of the same breach, so the feed grew with their square. A record now names
  its own, and queries join them.
- Each action without a fix made the shard work out the agent's reach once for every place. It now does so once, and
  passes over the places outside it.

## The spool's last block

A bad last block was dropped as torn. If it had been synced and sent, and was damaged later, its numbers were used again,
and an honest agent got a `limits` Violation for two accounts.

A second sync for each block would settle it, but lies on the path of urgent events. Instead the agent writes a stamp
after each synced block, without a sync, and the next block overwrites it. A bad block before a stamp is damage. The doubt
now needs the stamp to be lost as well, and the cluster still answers that with a conflict.

## Not fixed

A flood of valid events is [bounded by a quota](flooding.md). See
[security](../docs/cluster/security.md).
