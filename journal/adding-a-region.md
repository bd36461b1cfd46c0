# Adding a region to a running cluster

[How it works](../docs/internals/regions.md#adding-a-region).

## The problem

A region is a whole cluster with its own numbering. Evidence, ledgers, cursors and open state all name agents and places by index, and promise 4 leaves 5 s for any change of hands.

## Options

Only the last was built. The others lost on paper.

| option | why not |
|---|---|
| End each place, and add it again in a region with a true slice | Old verdicts stay behind, and so do the windows that a jammed agent holds open for days. Every reader would need a home for each time |
| Rewrite the data in a new numbering | A second writer for every stored format |
| Start the new nodes from whole images while the old ones serve, then hand the rest over | Both decide the same windows for a while, so no cursor holds in both |
| The same, but stop first | Agents and verdicts wait for a whole node's recovery, and every region's evidence is copied |
| Split inside the old processes, and hand back | It needs more ports and twice the heap, on the machines that have run out of room |
| **Move the squads as usual, and copy only the Raft groups, at a halt** | Chosen. Agents of any release follow, and acknowledgements never stop |

A halt was chosen over a fenced window. A fence holds back later windows, but earlier ones go on settling, so the copies would differ.

## Invariants

1. **One owner.** The split commits only as the revision after a halt, and the new region starts only on seeing it.
2. **One past.** Every image then holds the halt and nothing after it but skipped positions. A cut counts only if the control group confirms, after it was read, that no later revision exists.
3. **Nothing crosses unnamed.** From the halt, a new node takes no verdict and no acknowledgement from an old one (`OwnSide`), and no node follows a configuration that it is not in.
4. **Facts are in both, or exported.** All that the shard had at the halt is on both sides. A guest's seal counts again only once its new home says that it has folded the place.
5. **The ground only divides.** The new region's posts were the old one's, and both keep all copies. So no third region needs to prepare, and one that is cut off hears later.
6. **No place is left out.** A node that has not heard of a split takes both sides as away.

## What it gives up

- No slice shrinks. Each region's shard goes on holding every place and hearing every squad that the old nodes had, so only the squad tier's work is divided.
- Only nodes with one shard can be split, since only shard 0 exports.
- A restore of a backup from before the split would give the places two owners, and is refused.

## Measured

One run each of `jigsaw bench` at 20 events a second for each agent. The generator and all nodes shared 11 cores of a busy machine.

| agents | halt | new shard leads, after the split | late Violations | worst |
|---|---|---|---|---|
| 1,200, two splits | 0.2 to 0.3 s | 3.2 s | 0 | 4.2 s |
| 6,000 | 0.6 s | 3.7 s | 309 | 32.6 s |

In the second, the generator itself ran up to 13.9 s late, and Violations took 7 to 10 s already while squads moved to the cold nodes. The longest stall has not been traced. On three cores a new region needs 10 to 20 s.

## Wrong guesses

- **That the new nodes could be ordinary spares.** After a power cut just behind the split, the old members' gate waited for them as possible successors, for good. They are now shut out of the old groups from the start.
  The images then carried that note, and the new members shut out each other.
- **That only the mission tier had to be deaf.** On real processes a new node heard of the split a second late. Its stripes took the old shard's acknowledgements meanwhile, and then had to fold everything again.
- **That a member starts in no time.** In the simulation the pause is some 300 ms. On a node with half a core, the first replay of the log took 9.4 s, and the fifth 1.4 s. So each new node replays its image a few times before the halt (`TrialStart`).
- **That a region's name stands for all that its nodes hold.** With inherited slices, a token that was confined to one region would have seen all.
- **That a place which a slice holds is one that it shares.** Every order about any place then needed both sides. Holding a place no longer shares it, so an inherited slice shows no Violation beyond its agents' bounds.
- **That the simulation covered orders.** It does not go through the HTTP endpoints, which told regions by the class of their administration. For a while no order was passed on, and only a slow test would have shown it.
