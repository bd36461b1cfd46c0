package jigsaw.shard.commit;

import jigsaw.host.Loop;
import jigsaw.shard.ledger.Ledger;
import jigsaw.shard.ledger.LedgerRepair;

/**
 * A member's archive, the thread that may wait for its disk, and how long that has kept archive
 * reads waiting. It outlasts a term, as a read that hangs does.
 */
public record ArchiveReader(Ledger ledger, LedgerRepair repair, Loop worker, DiskDelay delay) {
  public ArchiveReader(Ledger ledger, LedgerRepair repair, Loop worker) {
    this(ledger, repair, worker, new DiskDelay(worker::monotonicNanos));
  }
}
