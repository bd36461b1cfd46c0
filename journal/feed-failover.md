# Following the feed through a failure

## Problem

A Violation should reach the operator within 25 ms, and within a second while a node fails. A paused or cut-off node
closes no connection, so a reader learns of it only by a timeout.

## Options

| | wait when its node falls silent | cost |
|---|---|---|
| one node, and reconnect on silence | the timeout, then a TLS handshake | a short timeout needs frequent heartbeats |
| three nodes at once, dropping repeats by cursor | none | each record is sent three times |

The feed is a few hundred records a second at the standard load, so the second was built; the two were not timed against
each other. It also takes each record from whichever node has it first. The client prints the latest cursor over all nodes,
since one node's own cursor may lag in another shard and would repeat records on resuming.

Queries cannot be merged like that, because two nodes cut their runs of windows at different moments. `verdicts` holds an
answer in a temporary file until its end line arrives.

## What failed

With two of three nodes killed, `status` reported the whole cluster unreachable: the survivor took longer to give up on its
shard than a silent request may last. It now sends blank lines while it works.
