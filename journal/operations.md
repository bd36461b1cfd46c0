# Changing nodes and keys

## Draining is a planned death

The control leader already replaced silent nodes, one safe step at a time. A drained node is put on the same list, so
there is one way for work to move, and the simulation's checks of it cover both. The price is that a squad has two
filled copies until its newcomer has caught up, where a fourth, learning replica would have kept three.

## A backup is an old disk

Nodes recover from any earlier state of their own data, so restoring needs no import path. A backup must then be a state
that the disk really had. Only the last of these was built:

| option | verdict |
|---|---|
| Stop the node and copy | The first release did. It costs the redundancy, and cannot be asked for over the API |
| Copy the live files in a safe order | Every new file in any module would have to keep that order true |
| Copy on write, at the host's disk | Chosen. It knows no format. Writes wait while the files are listed, and save old pages until those are sent |

What failed: the first restore on a cluster whose three first nodes had all been replaced hung. An emptied node knew only
the nodes that existed when it was added, and refused the others' connections. The latest placement is now kept outside
`data/`, as renewed tokens are.

## Revoking a name, not a serial number

A list of revoked serial numbers would have to reach every TLS stack and outlive an emptied disk. The placement already
does both, and names are never reused, so a revoked node simply loses its address there. The price is that a node whose key
has leaked is replaced, not renewed.

## Agents pull a briefing

Most of a mission is its roster, which no agent needs of the others. So an agent asks only for what has changed in the
places and its own row, a page at a time. Pushing would break agents of the first protocol, which close a link on an
unknown frame; a Moved, which they know, announces the change instead.

Letting the end change exposed a trap: a spool's marker record left its window to be worked out at replay, from the
mission's end. Under an `off` past the old end, a replay would have signed a later window than the one that had ended.
The record now names its window.

## Keys are not part of the mission

A mission change fences every shard; a key change decides nothing, so it lives beside the mission in the configuration.
A key is limited twice: until when it opens links, and up to which window it signs. A proof's fingerprint covers the key
history, or a forger could add a key of their own.
