package jigsaw.node.roles;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.RecordFrames;
import jigsaw.evidence.query.TierStatus;
import jigsaw.host.Disk;
import jigsaw.host.Loop;

/**
 * Tells a node that its data has been emptied or replaced by an older copy, which looks like any
 * other. While it runs, the node raises a count in its data, and then the same count in its witness
 * folder, which lies outside the data. A power cut leaves the data's count level or ahead, so one
 * that is behind shows a loss. It is kept behind until the node has refilled from its peers.
 */
final class DataAge {
  /** It is left out of mirrors, where a count would only be traffic. */
  static final String FOLDER = "age";

  private static final String FILE = "age";

  /** A copy of the data that is younger than this may pass for the data itself. */
  private static final long TICK_MICROS = 5_000_000;

  private final Disk data;
  private final Disk witness;
  private final boolean wentBack;
  private long count;

  DataAge(Disk data, Disk witness) {
    this.data = data;
    this.witness = witness;
    long own = read(data);
    long witnessed = read(witness);
    wentBack = own < witnessed;
    count = Math.max(own, witnessed);
  }

  /** Whether the node started with data that lacks some of what it once had. */
  boolean wentBack() {
    return wentBack;
  }

  /** Counts from now on, or if the data went back, from when it has been refilled. */
  void start(Loop worker, Supplier<CompletableFuture<Boolean>> isRefilled) {
    if (!wentBack) {
      worker.execute(() -> tick(worker));
      return;
    }
    var _ =
        isRefilled
            .get()
            .thenAcceptAsync(
                refilled -> {
                  if (refilled) {
                    tick(worker);
                  } else {
                    worker.schedule(TICK_MICROS / 25, () -> start(worker, isRefilled));
                  }
                },
                worker);
  }

  private void tick(Loop worker) {
    if (hasRoom(data) && hasRoom(witness)) {
      count++;
      byte[] file = RecordFrames.append(new ByteWriter(), out -> out.varint(count)).toBytes();
      data.replace(FILE, file);
      witness.replace(FILE, file);
    }
    worker.schedule(TICK_MICROS, () -> tick(worker));
  }

  /** A write that fails stops the node, and a full disk must not. */
  private static boolean hasRoom(Disk disk) {
    return disk.freeBytes() > TierStatus.RESERVE_BYTES / 4;
  }

  /** A damaged count is 0, which in the data is the cautious reading. */
  private static long read(Disk disk) {
    return RecordFrames.readAll(disk.readAll(FILE)).stream()
        .findFirst()
        .map(ByteReader::varint)
        .orElse(0L);
  }
}
