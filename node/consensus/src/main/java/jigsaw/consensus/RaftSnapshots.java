package jigsaw.consensus;

import io.microraft.model.log.SnapshotEntry;
import java.util.function.Consumer;
import jigsaw.host.Loop;

/** Stores a member's snapshots: its own on a worker while commits go on, the leader's at once. */
final class RaftSnapshots {
  private final HistoryStore store;
  private final Loop loop;
  private final Loop worker;
  private volatile long latestIndex;
  private volatile boolean stopped;

  RaftSnapshots(HistoryStore store, Loop loop, Loop worker) {
    this.store = store;
    this.loop = loop;
    this.worker = worker;
    latestIndex = store.snapshotIndex();
  }

  boolean isNew(SnapshotEntry entry) {
    return entry.getIndex() > latestIndex;
  }

  /** Durable on return, because the member is about to tell the leader so. */
  void storeInstalled(SnapshotEntry entry) {
    latestIndex = entry.getIndex();
    store.install(RaftSnapshot.of(entry));
    deleteOlder();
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
    loop.execute(
        () -> {
          if (!stopped) {
            store.compactTo(snapshot);
            deleteOlder();
          }
        });
  }

  private void deleteOlder() {
    long storedIndex = store.snapshotIndex();
    worker.execute(() -> store.deleteSnapshotsBefore(storedIndex));
  }
}
