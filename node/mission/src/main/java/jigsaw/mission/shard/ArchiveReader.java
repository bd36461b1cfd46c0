package jigsaw.mission.shard;

import jigsaw.host.Loop;
import jigsaw.mission.ledger.Ledger;
import jigsaw.mission.ledger.LedgerRepair;

/**
 * A member's archive, the thread that may wait for its disk, and how long that has kept recalls
 * waiting. It outlasts a term, as a read that hangs does.
 */
record ArchiveReader(Ledger ledger, LedgerRepair repair, Loop worker, DiskDelay delay) {
  ArchiveReader(Ledger ledger, LedgerRepair repair, Loop worker) {
    this(ledger, repair, worker, new DiskDelay(worker::monotonicNanos));
  }
}
