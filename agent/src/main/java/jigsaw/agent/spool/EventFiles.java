package jigsaw.agent.spool;

import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.log.Event;
import jigsaw.core.log.RangeSet;
import jigsaw.host.Disk;
import jigsaw.host.DiskFile;

/** One copy of a log's events that have left memory. All calls block, and come from one thread. */
final class EventFiles {
  /** Three days at twenty events a second. */
  private static final long DELIVERED_BYTES = 64 << 20;

  /** The oldest file is deleted whole. */
  private static final int FILE_BYTES = 2 << 20;

  private static final int MOST_BLOCK_BYTES = 128 << 10;

  private final Disk disk;
  private final String prefix;
  private final long mostBytes;
  private final NavigableMap<Long, Long> sizes = new TreeMap<>();

  /** The numbers in each file that has been read and not written since. */
  private final Map<Long, RangeSet> contents = new HashMap<>();

  /** The file that this run appends to. An earlier run's may end in a torn block. */
  private long current;

  /**
   * All events. Those that are acknowledged are kept for a cluster that is restored from a backup.
   */
  static EventFiles delivered(Disk disk) {
    return new EventFiles(disk, "delivered-", DELIVERED_BYTES);
  }

  /** A second copy of those that the cluster lacks. */
  static EventFiles backlog(Disk disk) {
    return new EventFiles(disk, "backlog-", 0);
  }

  private EventFiles(Disk disk, String prefix, long mostBytes) {
    this.prefix = prefix;
    this.disk = disk;
    this.mostBytes = mostBytes;
    for (String name : disk.list()) {
      if (name.matches(prefix + "\\d{1,18}")) {
        try (DiskFile file = disk.open(name)) {
          sizes.put(Long.parseLong(name.substring(prefix.length())), file.size());
        }
      }
    }
    current = sizes.isEmpty() ? 1 : sizes.lastKey() + 1;
  }

  boolean hasRoomFor(int copies, List<Chunk> chunks) {
    long bytes = copies * chunks.stream().mapToLong(chunk -> chunk.bytes().length).sum();
    return bytes == 0 || disk.freeBytes() - bytes >= DiskRoom.NEEDED_BYTES;
  }

  /** Returns whether they are durable. A disk error, or too little room, stops nothing else. */
  boolean add(List<Chunk> chunks) {
    if (!hasRoomFor(1, chunks)) {
      return false;
    }
    try {
      ByteWriter block = new ByteWriter();
      for (int i = 0; i < chunks.size(); i++) {
        chunks.get(i).write(block);
        if (i == chunks.size() - 1 || block.size() >= MOST_BLOCK_BYTES) {
          append(Blocks.frame(block.toBytes()));
          block.clear();
        }
      }
      return true;
    } catch (UncheckedIOException _) {
      current++;
      return false;
    }
  }

  /**
   * Deletes the oldest spare copies, until they take at most half of the room that they could.
   * Returns their events.
   */
  RangeSet prune(RangeSet needed) {
    return prune(needed, Long.MAX_VALUE, 0);
  }

  /** The same, but copies of events after that number may take so many bytes, if that is more. */
  RangeSet prune(RangeSet needed, long confirmedSeq, long unconfirmedBytes) {
    RangeSet deleted = new RangeSet();
    long keptBytes = sizes.values().stream().mapToLong(size -> size).sum();
    long freeBytes = disk.freeBytes() - DiskRoom.NEEDED_BYTES;
    if (keptBytes <= Math.min(mostBytes, freeBytes)) {
      return deleted;
    }
    List<Long> spare =
        sizes.keySet().stream()
            .filter(file -> numbersIn(file).sharedWith(needed).isEmpty())
            .toList();
    long spareBytes = spare.stream().mapToLong(file -> sizes.getOrDefault(file, 0L)).sum();
    long halfOfDiskBytes = (freeBytes + spareBytes) / 2;
    for (long file : spare) {
      boolean confirmed = numbersIn(file).max() <= confirmedSeq;
      long allowedBytes = confirmed ? mostBytes : Math.max(mostBytes, unconfirmedBytes);
      if (spareBytes > Math.min(allowedBytes, halfOfDiskBytes)) {
        deleted.addAll(numbersIn(file));
        spareBytes -= delete(file);
      }
    }
    return deleted;
  }

  void forEach(Consumer<Event> reader) {
    sizes.keySet().forEach(file -> read(file).forEach(chunk -> chunk.events().forEach(reader)));
  }

  /** They are those of another log. */
  void clear() {
    List.copyOf(sizes.keySet()).forEach(this::delete);
  }

  /** The lowest chunks that have any of those events, of about that many bytes. */
  List<Chunk> find(RangeSet wanted, long aboutBytes) {
    long firstSeq = Long.MAX_VALUE;
    long firstFile = 0;
    for (long file : sizes.descendingKeySet()) {
      long seq = numbersIn(file).sharedWith(wanted).nextPresent(0);
      firstFile = seq < firstSeq ? file : firstFile;
      firstSeq = Math.min(firstSeq, seq);
      if (firstSeq == wanted.nextPresent(0)) {
        break;
      }
    }
    List<Chunk> found = new ArrayList<>();
    long bytes = 0;
    for (Chunk chunk : firstFile == 0 ? List.<Chunk>of() : read(firstFile)) {
      if (bytes < aboutBytes && wanted.intersects(chunk.firstSeq(), chunk.lastSeq())) {
        found.add(chunk);
        bytes += chunk.bytes().length;
      }
    }
    // A file that has been damaged since it was last read may not be the only one with them.
    return found.isEmpty() && firstFile != 0 ? find(wanted, aboutBytes) : found;
  }

  private RangeSet numbersIn(long file) {
    if (!contents.containsKey(file)) {
      var _ = read(file);
    }
    return Objects.requireNonNull(contents.get(file));
  }

  /** Returns its size. */
  private long delete(long file) {
    contents.remove(file);
    try {
      if (disk.has(prefix + file)) {
        disk.delete(prefix + file);
      }
    } catch (UncheckedIOException _) {
      // It only takes room.
    }
    return Objects.requireNonNull(sizes.remove(file));
  }

  private void append(ByteBuffer block) {
    // Writing on in a file that somebody has deleted would leave a hole before the block.
    if (sizes.containsKey(current)
        && (sizes.get(current) >= FILE_BYTES || !disk.has(prefix + current))) {
      current++;
    }
    long offset = sizes.getOrDefault(current, 0L);
    sizes.put(current, offset + block.remaining());
    contents.remove(current);
    try (DiskFile file = disk.open(prefix + current)) {
      file.write(offset, block);
      file.sync();
    }
    if (offset == 0) {
      disk.syncFolder();
    }
  }

  private List<Chunk> read(long file) {
    List<Chunk> chunks = new ArrayList<>();
    try {
      byte[] bytes = disk.readAll(prefix + file);
      for (ByteReader in : Blocks.salvage(bytes == null ? new byte[0] : bytes)) {
        while (in.remaining() > 0) {
          chunks.add(Chunk.read(in));
        }
      }
    } catch (UncheckedIOException | MalformedException _) {
      // Its events are reported as gone.
    }
    chunks.sort(Comparator.comparingLong(Chunk::firstSeq));
    RangeSet numbers = new RangeSet();
    chunks.forEach(chunk -> numbers.add(chunk.firstSeq(), chunk.lastSeq()));
    contents.put(file, numbers);
    return chunks;
  }
}
