# Twelve regions for 0.8.0

[Scale](scale.md) left 60,000 agents in twelve regions with right verdicts, but late ones: a local p99 of 1.6 s, and Violations up to 117 s late after a take-over.
This page has the runs on the redesigned path.

## The questions for separate machines

One machine of 32 cores cannot answer these. It has no room for 36 nodes, its agents share their cores and disk with the nodes, and it cannot lose power.

1. Do the busiest region (15,000 agents) and its partner (4,100), each on three machines of four cores, keep every promise through a power loss and a take-over?
   Six nodes, four load machines and a reader answer that.
2. If so: do all twelve regions, for five minutes and with three new seeds, through a destroyed machine, a region that is cut off, and a destroyed region?
   That takes 36 nodes, twelve load machines, and two readers, so that one judges while the next run plays.
