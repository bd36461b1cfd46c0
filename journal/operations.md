# Changing nodes and keys

## Draining is a planned death

The control leader already replaced silent nodes, one safe step at a time. A drained node is put on the same list, so
there is one way for work to move, and the simulation's checks of it cover both. The price is that a squad has two
filled copies until its newcomer has caught up, where a fourth, learning replica would have kept three.

## A backup is an old disk

Nodes recover from any earlier state of their own data, so restoring needs no import path. The price is a stopped node
for the length of the copy.

What failed: the first restore on a cluster whose three first nodes had all been replaced hung. An emptied node knew only
the nodes that existed when it was added, and refused the others' connections. The latest placement is now kept outside
`data/`, as renewed tokens are.

## Keys are not part of the mission

A mission change fences every shard; a key change decides nothing, so it lives beside the mission in the configuration.
A key is limited twice: until when it opens links, and up to which window it signs. A proof's fingerprint covers the key
history, or a forger could add a key of their own.

## Evidence does not expire

Deleting old segments is easy, and would be unsafe. A replica that lost its disk, and a place that a change adds, fold
each log from stored events; a proof needs a log from number 1; and a segment mixes events that a Violation names with
all others. Expiry first needs checkpoints that pass between replicas, and a copy of the named events.
