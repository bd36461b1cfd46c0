package jigsaw.evidence.store.format;

import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.Checksums;
import jigsaw.core.log.LogKind;
import jigsaw.core.log.RangeSet;
import jigsaw.host.Disk;
import jigsaw.host.DiskFile;
import org.jspecify.annotations.Nullable;

/**
 * A file beside a wide index, with the ranges that it lists for each agent. A start reads that in
 * its place. The index stands in for one that is damaged or absent.
 */
public final class IndexRanges {
  private static final int FORMAT = 1;
  private static final int LEAST_GENERATIONS = 64;

  /** Takes an agent's entries of one log. */
  public interface Sink {
    void add(int agent, LogKind log, RangeSet entries);
  }

  private final Disk disk;
  private final Set<IndexFile> written = new HashSet<>();

  public IndexRanges(Disk disk) {
    this.disk = disk;
  }

  /** Gives what the index lists. Returns false, and gives nothing, if there is no file for it. */
  public static boolean read(Disk disk, IndexFile index, Sink sink) {
    ByteReader in = open(disk, index);
    for (int agent : in == null ? new int[0] : index.agents()) {
      for (LogKind log : LogKind.values()) {
        sink.add(agent, log, RangeSet.read(Objects.requireNonNull(in)));
      }
    }
    return in != null;
  }

  /** Leaves a file for each wide one of these indexes, and no other. It blocks. */
  public void follow(List<IndexFile> indexes) {
    List<IndexFile> wide = indexes.stream().filter(IndexRanges::isWide).toList();
    if (written.equals(new HashSet<>(wide))) {
      return;
    }
    List<FileName> wanted = wide.stream().map(IndexRanges::nameOf).toList();
    FileName.list(disk, FileName.RANGES).stream()
        .filter(name -> !wanted.contains(name))
        .forEach(name -> disk.delete(name.toString()));
    wide.stream()
        .filter(index -> !written.contains(index) && open(disk, index) == null)
        .forEach(this::write);
    written.clear();
    written.addAll(wide);
  }

  private void write(IndexFile index) {
    ByteWriter out = new ByteWriter().u8(FORMAT).int64(index.fingerprint());
    for (int agent : index.agents()) {
      HeldRanges listed = new HeldRanges();
      index.blocksOf(agent).forEach(listed::add);
      for (LogKind log : LogKind.values()) {
        listed.of(log).write(out);
      }
    }
    try (DiskFile file = disk.open(nameOf(index).toString())) {
      file.truncate(0);
      file.write(0, ByteBuffer.wrap(Checksums.seal(out, 0).toBytes()));
      file.sync();
    }
    disk.syncFolder();
  }

  private static @Nullable ByteReader open(Disk disk, IndexFile index) {
    if (!isWide(index)) {
      return null;
    }
    try (DiskFile file = disk.open(nameOf(index).toString())) {
      ByteReader in = DiskReads.sealed(file, 0, Math.toIntExact(file.size()));
      return in != null && in.u8() == FORMAT && in.int64() == index.fingerprint() ? in : null;
    }
  }

  private static boolean isWide(IndexFile index) {
    return index.lastGeneration() - index.firstGeneration() + 1 >= LEAST_GENERATIONS;
  }

  private static FileName nameOf(IndexFile index) {
    return new FileName(FileName.RANGES, index.firstGeneration(), index.lastGeneration());
  }
}
