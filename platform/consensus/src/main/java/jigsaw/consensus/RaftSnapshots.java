package jigsaw.consensus;

import io.microraft.model.log.SnapshotEntry;
import java.util.function.Consumer;
import jigsaw.consensus.log.RaftSnapshot;
import jigsaw.host.Loop;

/** Stores a member's snapshots: its own on a worker while commits go on, the leader's at once. */
final class RaftSnapshots {
  /** Members snapshot at the same index. If they compact in turn, two always sync at full speed. */
  private static final long STAGGER_MICROS = 100_000;

  private final long staggerMicros;
  private final HistoryStore store;
  private final Loop loop;
  private final Loop worker;
  private volatile long latestIndex;
  private volatile boolean stopped;

  RaftSnapshots(HistoryStore store, Loop loop, Loop worker, int self) {
    this.store = store;
    this.loop = loop;
    this.worker = worker;
    staggerMicros = self % 3 * STAGGER_MICROS;
    latestIndex = store.snapshotIndex();
  }

  boolean isNew(SnapshotEntry entry) {
    return entry.getIndex() > latestIndex;
  }

  /** Durable on return, because the member is about to tell the leader so. */
  void storeInstalled(SnapshotEntry entry) {
    latestIndex = entry.getIndex();
    store.install(RaftSnapshot.of(entry));
    deleteBefore(entry.getIndex());
  }

  /** The log keeps its entries until the ledger is synced and the snapshot is written. */
  void storeOwn(SnapshotEntry entry, Consumer<Runnable> syncLedger) {
    latestIndex = entry.getIndex();
    RaftSnapshot snapshot = RaftSnapshot.of(entry);
    syncLedger.accept(() -> worker.execute(() -> write(snapshot)));
  }

  void stop() {
    stopped = true;
  }

  private void write(RaftSnapshot snapshot) {
    if (stopped || snapshot.index() < latestIndex) {
      return;
    }
    store.writeSnapshot(snapshot);
    loop.schedule(
        staggerMicros,
        () -> {
          if (!stopped) {
            store.compactTo(snapshot, () -> deleteBefore(snapshot.index()));
          }
        });
  }

  private void deleteBefore(long storedIndex) {
    worker.execute(() -> store.deleteSnapshotsBefore(storedIndex));
  }
}
