# Letting evidence expire

At the standard load a node's disk grows by about 80 GB a day. Deleting old segments is easy and was unsafe: a replica
with a lost disk, a replacement, and a place that a change adds all fold each log from stored events; a proof needed a
log from number 1; and a segment mixes the events that a Violation names with all others.

## What a replica starts from

| option | why not, or why |
|---|---|
| Pass checkpoints between replicas | A checkpoint is the present. A shard that has lost reports, and a new place, need to fold from the oldest evidence, so old checkpoints would have to be kept, in every fold format and mission version that there has been |
| A second fold that trails the first | Folding is the largest single cost of a node, and this doubles it |
| **A base made of evidence**: a marker, and a few landmark events | It depends on no fold format and no mission version, and the verifier can use the same one |

Only the third was built. Its price is that a resumed speed check has forgotten fixes before the last one. That can only
miss a breach of under `position_error`, and reach grows from fixes that it does have.

## Safety does not rest on the policy

What the shards need is worked out in several places and could be wrong. So a fold that skips events raises a doubt over
all of them, with the cause `expired`. When the policy is right every such window is settled and the doubt does nothing.
The same doubt gives the answer for an added place, and for a shard that was restored from an older backup.

## Smaller choices

- **Expired numbers count as held.** Summaries stay one range, and repair, reconciling and duplicates needed no new case.
  A replica never confirms an offer of expired numbers, since it cannot compare them.
- **The latest base wins, whole.** Merging the kept ranges of two bases could promise events that no disk has. Each base is
  safe by itself, so any total order will do.
- **The cutter hashes again what it expires.** A log that is sealed through a window may still hold a wrong marker for that
  window, and a base on it would block every replica that started there.
- **Kept events stay in the store**, so they are repaired, scrubbed and served like any others. An archive of its own would
  have needed all three again.
- **The horizon is the shard's oldest state, not its oldest Unknown.** While state is kept, a late piece can open an
  inquiry, and one that no replica can answer would block its place for good.
- **The default is for ever.** Nobody expects an upgrade to delete evidence.

## Measured

On a busy 32-core machine. Reading and hashing what expires costs 0.23 to 0.26 µs an event, in process on the simulated
disk, and one replica of three does it.

The week, on the node that lived through it. Each day adds about 170,000 events and 12,000 markers.

| after day | 3 | 4 | 5, with a 24 h rule | 6 | 7 |
|---|---|---|---|---|---|
| segments, MB | 1.32 | 1.31 | 2.38 | 1.52 | 1.52 |
| all data, MB | 6.2 | 6.2 | 7.6 | 6.8 | 7.0 |
| live heap, MB | 29.5 | 31.1 | 36.5 | 33.5 | 34.1 |

Most of those segments is what the lost agent keeps. Heap dumps of a later run grew from 29.5 to 32.1 MB between the third
and the last, and by 0.4 MB on the last day. That day's growth was buffers that are reused or bounded: unsent datagrams, entries
since the last snapshot, and Jetty's header caches. Before it, zones' totals also grew by 0.5 MB.

The standard load ran for 110 s with evidence kept for 16 s and lookbacks cut to 20 s, unjudged. Of 13,652,350 acknowledged
events, 5,146,586 were then expired and 8,505,764 stored. Nothing went before the run's last ten seconds, probably because
its jams are far longer than that setting. With rounds a second apart, one node's upkeep threads, which also write segments,
took 33 CPU-seconds. Realistic settings run one every ten minutes, and were not measured.

## What the simulation found

| seed, with `--retention 1` at the time | finding |
|---|---|
| 1306 | After all three replicas had started from a base, an imported spool reached a budget. Each answered the inquiry from memory, which lacked the skipped events, and the window stayed Unknown. They now read the kept events |
| 1045, 1379 | A Violation in an added cell named a stay whose start had expired before the cell existed. Nothing can prevent that; `explain` reports it, and the check allows only this case |

At first the doubt also covered every window that waits for a lost agent's spool, so one refilled disk spoilt a later import
in 28 of 100 seeds. It now spares those whose facts the shard already has, which leaves budgets in the lost agent's squad:
73 of 400.

Of four sabotages the simulation catches three within three seeds: expiring named events, ignoring what places need, and
withholding bases. It missed a fold that skips without its doubt in 150 seeds, so squad's `ExpiryTest` and the week's added
rule hold that.

A back-dated emission beside [an old disk's totals](bugs/old-disk-totals.md) seemed to leave a race open, and does not.

## After 0.3.0

### A breach that builds up for longer than the retention

A mast with a top speed of 0 can break it against a fix of any age. The Violation then named an expired fix, and a replica that
started from a base missed it.

| option | why not, or why |
|---|---|
| Keep every fix that no later one implies | For a mast with noise that is all of them |
| Keep what the active fold remembers | Folds thin their fixes at different moments, so another replica could name another |
| Have folds forget fixes behind the base | It hides true breaches, and a breach can be on its way while the base is made |
| **Keep the outermost fix on each of 256 bearings, and name only those** | They depend on the log alone, so folds and the cutter agree without talking |

Only the last was built. With 32 bearings, as in a fold's thinning, a breach could fall 0.5% short of every kept fix, and the oracle
owes a Violation from 0.01%. A mast with 0.5 m of noise kept under 100 of 600 fixes, and new records get rarer as the log grows.
Two cases can still name an expired fix: a breach within 0.01% of its limit, and one under a top speed that was raised since. The
Violation is then true, and `explain` lists the fix as expired.

The cutter used to read only two windows past a base, because the setting and the shards' needs were one number. They are now apart,
or a drone near its top speed would have kept a window in many rounds. The first try also stopped reading where a stay in a cell
began, which kept the fix before every stay; `LateEvidenceTest` caught that.

### The bytes of a squad that has left

| option | why not, or why |
|---|---|
| Append the others' evidence again, as for a segment that is mostly dead | All of it goes through the journal, and counts as newly arrived |
| Leave holes in a sparse file | An agent's blocks are about a page of the file system, so a roster that interleaves squads would free little |
| Write new segments and a new index | They must change in one step, and readers on the loop hold the old offsets |
| **A segment that lists which of its offsets it still has** | One rename. Indexes, readers with the file open, and ages are untouched |

Only the last was built.

### Starts and the archive

The archive cannot expire while a late piece of any age must mark the Clear that it breaks. It is a 200th of the evidence, so only the
start was changed: it reads the ledger's last 16 MiB and what came since the last hourly check. Trusting the member's own snapshot
would have needed no note, but a snapshot may be a peer's whose file was still being fetched.
