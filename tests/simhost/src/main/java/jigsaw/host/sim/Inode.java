package jigsaw.host.sim;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A file: what the process reads, and what a power loss would leave. */
final class Inode {
  private static final int SECTOR_BYTES = 512;
  private static final int TRUNCATE = -1;

  /** A write, of zeros if {@code bytes} is null; or a truncation at {@code offset}. */
  private record Change(long offset, int length, byte @Nullable [] bytes) {
    void applyTo(SparseBytes pages) {
      if (length == TRUNCATE) {
        pages.truncate(offset);
      } else {
        pages.write(offset, bytes, 0, length);
      }
    }
  }

  private final World world;
  private final SparseBytes durable;
  private final Unsynced<Change> unsynced;
  private SparseBytes content;

  Inode(World world, SparseBytes initial) {
    this.world = world;
    durable = initial.copy();
    content = initial.copy();
    unsynced = new Unsynced<>(world, change -> change.applyTo(durable));
  }

  SparseBytes content() {
    return content;
  }

  Unsynced<?> unsynced() {
    return unsynced;
  }

  void write(long offset, ByteBuffer source) {
    int length = source.remaining();
    byte[] bytes = SparseBytes.allZero(source) ? null : new byte[length];
    if (bytes != null) {
      source.get(bytes);
    }
    source.position(source.limit());
    change(new Change(offset, length, bytes));
  }

  void truncate(long size) {
    if (size < content.size()) {
      change(new Change(size, TRUNCATE, null));
    }
  }

  void flipBit(long offset, int bit) {
    unsynced.settle(world.stepMicros());
    content.flipBit(offset, bit);
    durable.flipBit(offset, bit);
  }

  void losePower(RandomGenerator random) {
    unsynced.losePower(random, change -> tear(change, random));
    content = durable.copy();
  }

  void loseProcess() {
    List<Change> made = unsynced.interrupt();
    content = durable.copy();
    made.forEach(change -> change.applyTo(content));
  }

  private void change(Change change) {
    change.applyTo(content);
    unsynced.add(change);
  }

  /** Stores a prefix of the write, or some of its sectors. */
  private void tear(Change change, RandomGenerator random) {
    if (change.length <= 0) {
      return;
    }
    if (change.bytes == null || random.nextBoolean()) {
      durable.write(change.offset, change.bytes, 0, random.nextInt(change.length));
      return;
    }
    for (int from = 0; from < change.length; ) {
      int inSector = (int) ((change.offset + from) % SECTOR_BYTES);
      int length = Math.min(SECTOR_BYTES - inSector, change.length - from);
      if (random.nextBoolean()) {
        durable.write(change.offset + from, change.bytes, from, length);
      }
      from += length;
    }
  }
}
