# The waits that 0.4.0 left untraced

| report | result |
|---|---|
| Seed 1800100048 (K39) | The checker was wrong; see below |
| Seed 1701103691 (K44) | [Fixed](bugs/k44-stay-waits-for-no-marker.md) |
| 2.6 s after a cut that follows another (K41) | [A cause that fits is fixed](bugs/healed-node-stays-suspect.md) |
| Overload starves a squad (K47) | Not seen in one run of the case that failed; see below |
| Late Violations after all nodes restart (K42) | Still so. Promise 4 assumes one faulty machine, and the README names the limit. Its cause is [the backlog's work](bugs/k42-late-after-all-restart.md) |
| Stalls around orders and moves (K50) | A failure in `JOINT` held acknowledgements for up to 5 s, which is [fixed](bugs/batch-waits-for-its-first-partner.md). The 2.6 s of one drain are **not traced**: they have no logs, and the standard load was not run again. In 90 simulated drains under six robots, 60 of them of the leader and half with syncs of up to 40 ms, no Violation waited over 405 ms. Fenced windows wait only while the control group has lost two members |

## Seed 1800100048

It was replayed on `1775937c`, with each replica's ranges printed. The Violation needed events 2 to 10 of one agent. Node 0 synced them at 3,077 ms.
Node 1's write failed on its full disk, and stopped it. Node 0's disk was emptied at 3,799 ms. So no node held the events, which were never acknowledged, until the agent's
jam ended at 10,700 ms. The Violation came 47 ms later.

`JournalTap` noted a frame before it was written, and counted it as synced at the node's next start. So it took the events for durable. It now notes only a write that has
returned, and with that one change the seed passes on `1775937c`.

## Overload, and a restart of all

Each is one run on four cores of a machine whose other cores were busy. The generator was a limit in both.

    ./jigsaw bench --overload --quick --agents 2000 --rate 1000 --duration 30s --node-cpus 0-1/0-1/0-1 --swarm-cpus 2-3
    ./jigsaw bench --quick --agents 1500 --duration 60s --fault kill:all@20s+5s --node-cpus 0/1/2 --swarm-cpus 3

The judge passed both. In the first, 17% of the events were acknowledged by the end, and 9.6% of the worst squad's. A squad waited at most 7.05 s for an acknowledgement.
In the second, the worst live wait was 24 s, which includes the outage. The late wait of 32 s was there again, and is still not traced. The double power loss with 30% of each
core taken was not run: it needs about 20 cores. Simulated work takes no time, so the restart's test counts work, and the overload has none.
