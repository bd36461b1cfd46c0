package jigsaw.evidence.store;

import java.nio.ByteBuffer;
import jigsaw.core.log.EntryRanges;
import jigsaw.core.log.LogKind;
import jigsaw.core.probe.RareBranch;
import jigsaw.evidence.store.format.ByAgent;
import jigsaw.evidence.store.format.DiskReads;
import jigsaw.evidence.store.format.EncodedBatch;
import jigsaw.evidence.store.format.FileName;
import jigsaw.evidence.store.format.IndexFile;
import jigsaw.evidence.store.format.JournalFrame;
import jigsaw.host.Disk;
import jigsaw.host.DiskFile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads a store's folder at start. */
final class Recovery {
  private static final Logger LOG = LoggerFactory.getLogger(Recovery.class);
  private static final int READ_BYTES = 256 << 10;

  final Compactor compactor;

  /** What the journals say was synced on two machines. */
  ByAgent<EntryRanges> durable = new ByAgent<>(EntryRanges::none);

  /**
   * Turns every journal into a segment. A journal that reads back may lie only in the page cache,
   * even after a sync if an earlier one failed, so its content is written anew before it counts.
   */
  Recovery(Disk disk, long nowMs) {
    compactor = new Compactor(disk);
    for (FileName journal : FileName.list(disk, FileName.JOURNAL)) {
      if (journal.generation() > compactor.lastGeneration()) {
        Generation generation = new Generation(journal.generation(), nowMs);
        long skippedBytes =
            JournalFrame.replay(read(disk, journal), journal.detail(), into(generation));
        if (skippedBytes > 0) {
          RareBranch.JOURNAL_IS_DAMAGED.reached();
          LOG.warn("{} has {} damaged bytes; what follows them is kept", journal, skippedBytes);
          // A note may speak of an account that was in the damaged part.
          durable = new ByAgent<>(EntryRanges::none);
        }
        compactor.compact(generation, nowMs);
        compactor.discard(compactor.merge());
      }
      disk.delete(journal.toString());
    }
    disk.syncFolder();
    for (IndexFile index : compactor.indexes()) {
      if (!index.isReadable()) {
        RareBranch.INDEX_IS_DAMAGED.reached();
        LOG.warn("{} is damaged; its evidence must come from other replicas", index.name());
      }
    }
  }

  private JournalFrame.Records into(Generation generation) {
    return new JournalFrame.Records() {
      @Override
      public void add(EncodedBatch batch, boolean supersedes) {
        generation.add(batch, supersedes, false);
        // An earlier note was of an earlier account, which has been lost or replaced.
        durable.get(batch.agent()).of(batch.log()).remove(batch.first(), batch.last());
      }

      @Override
      public void durable(int agent, LogKind log, long first, long last) {
        durable.get(agent).of(log).add(first, last);
      }
    };
  }

  private static byte[] read(Disk disk, FileName journal) {
    try (DiskFile file = disk.open(journal.toString())) {
      byte[] bytes = new byte[Math.toIntExact(file.size())];
      for (int at = 0; at < bytes.length; at += READ_BYTES) {
        int length = Math.min(READ_BYTES, bytes.length - at);
        if (!DiskReads.fill(file, at, ByteBuffer.wrap(bytes, at, length))) {
          LOG.warn("{} cannot be read at byte {}", journal, at);
        }
      }
      return bytes;
    }
  }
}
