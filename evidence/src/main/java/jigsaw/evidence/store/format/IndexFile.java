package jigsaw.evidence.store.format;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.Checksums;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.log.LogKind;
import jigsaw.core.log.RangeSet;
import jigsaw.host.Disk;
import jigsaw.host.DiskFile;
import org.jspecify.annotations.Nullable;

/** The immutable index of a run of generations, ordered by agent. Any thread may read it. */
public final class IndexFile {
  private static final int PIECE_BYTES = 1 << 20;
  private static final List<StoredBlock> UNREADABLE = List.of(StoredBlock.HOLE);

  private final FileName name;
  private final DiskFile file;
  private final @Nullable IndexDirectory directory;

  /**
   * For each agent and log, its lowest number and one more than its highest; both 0 until needed.
   */
  private long @Nullable [] extents;

  public IndexFile(Disk disk, FileName name) {
    this.name = name;
    this.file = disk.open(name.toString());
    this.directory = IndexDirectory.read(file);
  }

  /** Writes an index, which appears whole or not at all and is durable on return. */
  public static IndexFile write(
      Disk disk, long first, long last, int[] agents, IntFunction<List<StoredBlock>> blocksOf) {
    FileName name = new FileName(FileName.INDEX, first, last);
    String draft = name + FileName.DRAFT_SUFFIX;
    try (DiskFile file = disk.open(draft)) {
      int[] offsets = new int[agents.length + 1];
      offsets[0] = IndexDirectory.leadingBytes(agents.length);
      long maxTimeMs = 0;
      ByteWriter piece = new ByteWriter();
      for (int i = 0; i < agents.length; i++) {
        List<StoredBlock> blocks = blocksOf.apply(agents[i]);
        for (StoredBlock block : blocks) {
          maxTimeMs = Math.max(maxTimeMs, block.maxTimeMs());
        }
        int start = piece.size();
        Checksums.seal(piece.varint(agents[i]).list(blocks, StoredBlock::write), start);
        offsets[i + 1] = Math.addExact(offsets[i], piece.size() - start);
        if (piece.size() >= PIECE_BYTES || i == agents.length - 1) {
          int size = piece.size();
          file.write(offsets[i + 1] - size, ByteBuffer.wrap(piece.array(), 0, size));
          file.sync();
          piece.clear();
        }
      }
      new IndexDirectory(agents, offsets, maxTimeMs).write(file);
      file.sync();
    }
    disk.rename(draft, name.toString());
    disk.syncFolder();
    return new IndexFile(disk, name);
  }

  /** The agent's blocks, oldest first, with a hole in place of any that cannot be listed. */
  public List<StoredBlock> blocksOf(int agent) {
    if (directory == null) {
      return UNREADABLE;
    }
    int slot = Arrays.binarySearch(directory.agents(), agent);
    if (slot < 0) {
      return List.of();
    }
    int start = directory.offsets()[slot];
    ByteReader in = DiskReads.sealed(file, start, directory.offsets()[slot + 1] - start);
    try {
      return in != null && in.varint() == agent ? in.list(StoredBlock::read) : UNREADABLE;
    } catch (MalformedException e) {
      return UNREADABLE;
    }
  }

  /** False if it lists none of those entries. Only the first call for an agent reads the file. */
  public synchronized boolean mayList(int agent, LogKind log, RangeSet entries) {
    int slot = Arrays.binarySearch(agents(), agent);
    if (slot < 0) {
      return false;
    }
    int perAgent = 2 * LogKind.values().length;
    long[] known = extents == null ? new long[perAgent * agents().length] : extents;
    extents = known;
    int at = perAgent * slot + 2 * log.ordinal();
    if (known[at] == 0 && known[at + 1] == 0) {
      known[at] = Long.MAX_VALUE;
      for (StoredBlock block : blocksOf(agent)) {
        if (block.log() == log && !block.isHole()) {
          known[at] = Math.min(known[at], block.first());
          known[at + 1] = Math.max(known[at + 1], block.last() + 1);
        }
      }
    }
    return known[at] < known[at + 1] && entries.intersects(known[at], known[at + 1] - 1);
  }

  /** Writes, in this one's place, an index that lists nothing of those generations or agents. */
  public IndexFile without(Disk disk, RangeSet generations, Set<Integer> erased) {
    IntFunction<List<StoredBlock>> left =
        agent ->
            blocksOf(agent).stream()
                .filter(block -> !generations.contains(block.generation()))
                .toList();
    int[] agents =
        Arrays.stream(agents())
            .filter(agent -> !erased.contains(agent) && !left.apply(agent).isEmpty())
            .toArray();
    return write(disk, firstGeneration(), lastGeneration(), agents, left);
  }

  /** It tells an index from one that has been written {@link #without} some of its entries. */
  long fingerprint() {
    return directory == null ? 0 : file.size() << 32 ^ Arrays.hashCode(directory.offsets());
  }

  public boolean isReadable() {
    return directory != null;
  }

  /** In ascending order. Do not change the array. */
  public int[] agents() {
    return directory == null ? new int[0] : directory.agents();
  }

  public long maxTimeMs() {
    return directory == null ? 0 : directory.maxTimeMs();
  }

  public long firstGeneration() {
    return name.generation();
  }

  public long lastGeneration() {
    return name.detail();
  }

  public String name() {
    return name.toString();
  }

  public void close() {
    file.close();
  }
}
