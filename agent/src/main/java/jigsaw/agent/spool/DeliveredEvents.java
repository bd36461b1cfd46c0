package jigsaw.agent.spool;

import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.log.RangeSet;
import jigsaw.host.Disk;
import jigsaw.host.DiskFile;

/**
 * A log's latest acknowledged events, in files {@code delivered-N}, for a cluster that is restored
 * from a backup. They are a spare copy: a disk error loses some, and stops nothing. All calls
 * block, and come from one thread.
 */
final class DeliveredEvents {
  private static final String PREFIX = "delivered-";

  /** The oldest file is deleted whole, so each has this part of the room. */
  private static final int FILES = 32;

  private static final int MOST_BLOCK_BYTES = 128 << 10;

  private final Disk disk;
  private final long mostBytes;
  private final NavigableMap<Long, Long> sizes = new TreeMap<>();

  /** The numbers in each file that has been read and not written since. */
  private final Map<Long, RangeSet> contents = new HashMap<>();

  /** The file that this run appends to. An earlier run's may end in a torn block. */
  private long current;

  DeliveredEvents(Disk disk, long mostBytes) {
    this.disk = disk;
    this.mostBytes = mostBytes;
    for (String name : disk.list()) {
      if (name.matches(PREFIX + "\\d{1,18}")) {
        try (DiskFile file = disk.open(name)) {
          sizes.put(Long.parseLong(name.substring(PREFIX.length())), file.size());
        }
      }
    }
    current = sizes.isEmpty() ? 1 : sizes.lastKey() + 1;
  }

  /** Durable on return. */
  void add(List<Chunk> chunks) {
    try {
      ByteWriter block = new ByteWriter();
      for (int i = 0; i < chunks.size(); i++) {
        chunks.get(i).write(block);
        if (i == chunks.size() - 1 || block.size() >= Math.min(MOST_BLOCK_BYTES, fileBytes())) {
          append(Blocks.frame(block.toBytes()));
          block.clear();
        }
      }
    } catch (UncheckedIOException _) {
      current++;
    }
  }

  /** The oldest chunks that have any of those events, of about that many bytes. */
  List<Chunk> find(RangeSet wanted, long aboutBytes) {
    List<Chunk> found = new ArrayList<>();
    long bytes = 0;
    for (long file : sizes.keySet()) {
      RangeSet known = contents.get(file);
      if (known != null && known.sharedWith(wanted).isEmpty()) {
        continue;
      }
      for (Chunk chunk : read(file)) {
        if (bytes < aboutBytes && wanted.intersects(chunk.firstSeq(), chunk.lastSeq())) {
          found.add(chunk);
          bytes += chunk.bytes().length;
        }
      }
      if (bytes >= aboutBytes) {
        break;
      }
    }
    return found;
  }

  private long keptBytes() {
    return sizes.values().stream().mapToLong(size -> size).sum();
  }

  private long fileBytes() {
    return mostBytes / FILES;
  }

  private void append(ByteBuffer block) {
    if (sizes.getOrDefault(current, 0L) >= fileBytes()) {
      current++;
    }
    long offset = sizes.getOrDefault(current, 0L);
    sizes.put(current, offset + block.remaining());
    contents.remove(current);
    // They take at most half of the room that the spool could use.
    long spareBytes = disk.freeBytes() - DiskRoom.NEEDED_BYTES;
    long roomBytes = Math.min(mostBytes, (spareBytes + keptBytes()) / 2);
    while (keptBytes() > roomBytes
        && (sizes.size() > 1 || roomBytes < mostBytes)
        && !sizes.isEmpty()) {
      long oldest = sizes.pollFirstEntry().getKey();
      contents.remove(oldest);
      if (disk.list().contains(PREFIX + oldest)) {
        disk.delete(PREFIX + oldest);
      }
    }
    if (sizes.isEmpty()) {
      return;
    }
    try (DiskFile file = disk.open(PREFIX + current)) {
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
      byte[] bytes = disk.readAll(PREFIX + file);
      for (ByteReader in : Blocks.read(PREFIX + file, bytes == null ? new byte[0] : bytes)) {
        while (in.remaining() > 0) {
          chunks.add(Chunk.read(in));
        }
      }
    } catch (UncheckedIOException | MalformedException _) {
      // Its events are reported as gone.
    }
    RangeSet numbers = new RangeSet();
    chunks.forEach(chunk -> numbers.add(chunk.firstSeq(), chunk.lastSeq()));
    contents.put(file, numbers);
    return chunks;
  }
}
