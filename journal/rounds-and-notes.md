# Rounds, notes and pages: from checked frames to two copies

At the standard load, 0.7.0 spent 0.46 cores on syncs, peer messages and storing, and made 1,240 syncs a second. After all nodes restarted, a Violation
waited up to 5 s for stored events to be confirmed again. A soak's heap grew for 21 minutes.

All runs here had two cores for each node, on a virtual machine whose other cores and one disk were busy. Counts and CPU are worth more than their times.

## The wrong guess

We expected the cost to be in handling each frame, and meant to have standbys keep blocks whole. A profile at 4,000 agents said otherwise:

| thousandths of a core | |
|---|---|
| writes and syncs, with the hand-offs to the worker | 130 |
| peer messages: sending, receiving and waking | 150 |
| storing and settling every frame, on all three replicas | 50 |
| summaries of durable ranges | 15 |

Frames already travelled as records in blocks, with reused views. **The cost follows the number of syncs and messages.** A sync takes 100 µs of CPU
however it is made: 106 with `fdatasync`, 102 with `O_DIRECT`, 100 with `O_DSYNC` as well. So blocks kept their bytes, and 0.7.0 needs no translation.

## What changed, and what each gained

| change | by itself |
|---|---|
| **One partner syncs a round at once, and the other with its own round.** Before, both waited for their next tick | Nothing. It lets a round be 100 ms within the 250 ms bound, since a frame is durable just after its round and not one round later. Routine syncs then fall from 240 a second to 120, by count |
| **One slow sync no longer sends commits to the worker.** It takes an average of 4 ms, or one of 15 | On the busy disk the worker's sleeps fell from 2,150 a second to 200, and its CPU from 83 to 11. The loops took the syncs over |
| **A calm stripe sends its summaries up to five times more slowly** | Four fifths of 15 thousandths and of 3 MB of garbage a second, by count |
| **Urgent batches pass the rounds before them,** and a partner folds a block in slices | Not timed. A round is 3 to 10 ms of folding, and a replay's block 3 ms |
| **zstd for mirrors** | Not timed in a cluster. On a journal it packs 144 MB/s against Deflate's 35, at the same ratio. LZ4 does 381, but would send 15% more between regions |

## Confirming again

| option | outcome |
|---|---|
| Exchange digests of ranges | Not built. It saves only the network: each replica must still read and unpack every range, on a cold JVM |
| Write checkpoints more often | They are the fold's, and should get rarer |
| **Note durable ranges in the journal** | Chosen. A note is about 7 bytes and goes with the next commit. A restart confirms the last round or two, in place of 5 to 10 s |

What is left goes newest first, on the live stream. A repeat is compared as bytes.

A note could outlive its account in two ways. The numbers may be lost and stored again, so a later record clears the note. Or the frame that superseded
an account may be damaged, so an agent with two accounts gets no notes, and damage drops those before it. A journal that is in a segment is not read, so each note names its whole range.

We first let the loop read the segment that recovery had just written, as it does after a compaction. `OldEvidenceTest` showed that such a journal can be old, and that was taken out.

A note says only that two machines once synced the batch, as a checkpoint does. A repeat is still acknowledged only on a fresh answer, so a peer that has since lost its disk is not counted.

## zstd needs a fallback

Its native library is unpacked into the temporary folder. An independent tester (a model) gave one region's nodes a folder that could not be written, and all three halted at their first step.
In an upgrade that would have come just after the finalize, with no way back. Now the keeper says whether it takes zstd, and Deflate stays for the hosts that cannot.

## The heap

A generation was one array that doubled. Each read kept a view of every batch of its agent, and each view kept the array of its day. The last generation stayed too.
Now batches lie on reused pages, a block keeps 4 bytes for each, and of the last generation only its ranges stay.
With 4,000 agents, in the fifth generation, a node had 64 MB of byte arrays in all, and `EncodedBatch` was not among its 19 largest classes. No soak of an hour was run.

## What stands in the way

| at the standard load | count a second | cores (estimated) |
|---|---|---|
| urgent frames: two syncs and three messages each | 130 | 0.07 |
| rounds: two syncs and three messages each | 60 | 0.03 |
| other heartbeats | 120 | 0.01 |
| frames stored and settled | 42,000 | 0.06 |
| **total,** against a floor of 0.07 | | **0.17** |

- An urgent frame cannot do with fewer than two syncs. Its third message, the answer, could wait for a heartbeat. That would save 0.01 cores, and delay the agent's acknowledgement by up to 50 ms.
- **Compaction took 30 thousandths at 4,000 agents when warm, or 100 ns for each event and copy, and was not made cheaper.** It makes less garbage, but over half of it is parsing rows and packing bits, with no single cause.
  Packing once and shipping the segment would save two thirds, but the replicas' generations hold different batches.
