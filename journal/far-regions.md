# What a far region costs

The aim: with regions of one size, a node's heap, sockets and idle CPU grow at most 1.5 times from 1 to 100 times the fleet.

Two regions ran as six real nodes, each region with 6,000 silent agents and the first compiler only. The other regions were absent, and their
slices were put on the shelves beforehand. No zone spanned them. Each row is one run, on three cores of an overloaded machine.

| mission | live heap of three nodes, MB | sockets | cores a node | shelf, MB |
|---|---|---|---|---|
| 12,000 agents, 2 regions | 82, 111, 118 | 119 to 137 | 0.33 | |
| 600,000 agents, 100 regions, before | 93, 101, 123 | | 0.42 | 211 |
| the same, after | 87, 115, 119 | 89 to 112 | 0.34 | 35 |

The baseline is twice the fleet, since one region has no border. **Absent regions hold no sockets,** so this does not show what 98 live ones cost.

A far site now takes 8 bytes (`FarSiteList`), the shelf's copies leave far sites out, and beyond 15 regions each is asked for news less often.
A node that serves the whole fleet's feed or map still holds every slice, so its heap's ceiling grows with the regions.

## Orders

At 600,000 agents, `cluster init` took 99 s and wrote 1.6 GB. These commands were for one region, and shared the nodes' three cores.

| command | seconds | its own CPU, seconds |
|---|---|---|
| `mission export` | 12 | 5.8 |
| `agent retire`, twice | 8, 14 | 4.3, 5.1 |
| `mission apply` of one row | 32 | 14 |

**The target of 1 s is missed,** and an order for all 100 regions was not run. `mission apply` took 83 and 89 s while it read every slice,
first to rewrite Prometheus's targets, and then because the files named an agent that had since retired.
[Where the time goes](scale.md#where-an-orders-time-goes-at-600000-agents) has later figures.

## For 0.8.0

The same rig, with the default compilers and one robot, on nine cores of a busy machine. Each row is one run.

| times the fleet | live heap of three nodes, MB | sockets | cores a node | robot, MB | `agent retire`, s | `mission apply`, s |
|---|---|---|---|---|---|---|
| 2 | 78, 103, 127 | 123 to 139 | 0.18 | 156 | 2.5 to 3.2 | 5.4 |
| 10 | 78, 96, 94 | 132 to 140 | 0.27 | 203 | 3.2 to 3.6 | 7.2 |
| 100 | 95, 124, 98 | 127 to 130 | 0.44 | 185 | 2.6 to 3.4 | 11.1 |
| 100, restarted on the same data, with the change below | 123, 134, 150 | 129 to 133 | 0.66 | 202 | 2.3 to 3.1 | 8.6 |

Heap, sockets and the robot stay within 1.5 times. **Idle CPU does not.** In the last run half of it was the thread that dials the absent regions' nodes, every 20 to 100 ms. Live regions would not cost that, but were not measured.

An order for one region no longer fetches its mission just to learn the nodes; it asks for the placement's version. That had been 46% of the samples in `agent retire`, yet the gain in time is within the noise.
The command takes 3 s of CPU at twice the fleet too, so **the target of 1 s is missed at every size** on this machine. An order for all regions was not run.
