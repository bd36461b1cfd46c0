# Upgrading one node at a time

## The problem

Every release needed all nodes stopped. About sixty encoders each have a version byte, and a reader refuses one that it does not know. Some take that for damage, and drop the file.

## Options

None of the others was built, so there are no numbers for them.

| option | why not, or what it costs |
|---|---|
| Each link agrees on its versions | A Raft entry or a snapshot is read later, by nodes that were not on the link, and by this node after it has gone back |
| A level for each format in the configuration | Many combinations that nobody tests |
| Pass one level to every encoder | Hundreds of signatures change, for a value that is the same in the whole process |
| **One level, held by the process** | Chosen. It is global state, which the simulation must rebind for each machine |
| Mark the data only once the order has committed | A node could go back between the survey and the commit. `finalize-unmarked.patch` is that design |
| Guard formats by golden bytes | They cover only the values that the fixture has. Reading the writes from bytecode covers every branch, but flags some refactorings too |

## What the runs showed

The later release is `tests/upgrade/next-release.patch`. All runs shared a machine whose load was 100 to 190 on 32 cores.

| run | result |
|---|---|
| Black box, `rolling`, 400 agents on 3 cores | Every check held. The worst Violation took 950 ms. Members began to adopt 31 times |
| The same at the standard load, on 11 cores | Every promise held, and the worst Violation took 1,601 ms. But `run` failed: the last fault, an emptied disk after finalizing, began 10 s after the load had ended |
| Regional black box, `upgrade`, two regions | The first run finalized only one region; see below. In the second, with a cut afterwards, every check held |
| `sweep --upgrades 1`, 460 seeds | One failed; see below. It passes now |
| `sweep --region-upgrades 1`, 76 seeds | All passed |
| Release 0.5.0 on data that this one had opened | It refuses, and quotes the mark. It also advises emptying the folder, which cannot be changed now |

## Wrong guesses

- That two marks always stop an old program. Seed 9000001154 lost a whole disk just as its node was taken back. The invariant now allows that start, and instead demands that the node is never confirmed, which `Control` now ensures.
- That the simulation covered the order on regions. It gives it to each region itself. On real processes it reached only one, since an unrelated change had stopped the routing of all orders.
