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
