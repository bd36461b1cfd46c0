package jigsaw.shard.commit;

import jigsaw.host.Loop;
import jigsaw.shard.ledger.Ledger;

/**
 * A member's archive, the thread that may wait for its disk, and how long that has kept archive
 * reads waiting. It outlasts a term, as a read that hangs does.
 */
public record ArchiveReader(Ledger ledger, Runnable scrub, Loop worker, DiskDelay delay) {
  /** {@code scrub} has the ledger repaired. It is run on the Raft loop. */
  public ArchiveReader(Ledger ledger, Runnable scrub, Loop worker) {
    this(ledger, scrub, worker, new DiskDelay(worker::monotonicNanos));
  }
}
