# The waits that 0.4.0 left untraced

| report | result |
|---|---|
| Seed 1800100048 (K39) | The checker was wrong; see below |
| Seed 1701103691 (K44) | [Fixed](bugs/k44-stay-waits-for-no-marker.md) |
| 2.6 s after a cut that follows another (K41) | [A cause that fits is fixed](bugs/healed-node-stays-suspect.md) |

## Seed 1800100048

It was replayed on `1775937c`, with each replica's ranges printed. The Violation needed events 2 to 10 of one agent. Node 0 synced them at 3,077 ms.
Node 1's write failed on its full disk, and stopped it. Node 0's disk was emptied at 3,799 ms. So no node held the events, which were never acknowledged, until the agent's
jam ended at 10,700 ms. The Violation came 47 ms later.

`JournalTap` noted a frame before it was written, and counted it as synced at the node's next start. So it took the events for durable. It now notes only a write that has
returned, and with that one change the seed passes on `1775937c`.
