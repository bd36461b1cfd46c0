# The timed runs for 0.8.0

Every run on the quiet 32-core AMD EPYC virtual machine, in order, failed ones too. All had consoles. Unless a row says otherwise, there were three nodes of four cores, and the judge passed the run.
"Host" is the share of the cores that the machine's host took away. Waits are in ms, for the worst rule. [Where the time goes](where-the-time-goes.md) cuts some of them into phases.

| commit | load, seed | host, % | p99 | median | worst after the fault | cores | note |
|---|---|---|---|---|---|---|---|
| `fbeed015` | standard, 60 s, kill, 8122 | 5.1 | 135 | 8.4 | 78 | 3.65 | The 135 ms is a batch that a jam caught |
| | standard, 150 s, kill, 7201 | 3.8 | 48 | 7.2 | 399 | 2.97 | |
| | standard, 70 s, profiled, 7201 | 16.1 | 183 | 19.6 | | 4.16 | |
| | 15,000 agents, 90 s, kill, 7710 | 0.9 | 14,283 | 10.5 | 11,887 | 5.60 | **Failed:** 81 late, after the node's return |
| | 15,000 agents, 50 s, profiled, 7710 | 0.1 | 283 | 8.5 | | 5.68 | |
