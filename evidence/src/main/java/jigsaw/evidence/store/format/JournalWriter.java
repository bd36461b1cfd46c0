package jigsaw.evidence.store.format;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.random.RandomGenerator;
import jigsaw.host.Disk;
import jigsaw.host.DiskFile;
import org.jspecify.annotations.Nullable;

/**
 * Writes frames to the journal of their generation. Space is zeroed ahead and compacted journals
 * are reused, so a sync seldom has to change a file's size or extents.
 */
public final class JournalWriter {
  /** The commit that zeroes space waits for that too, and so do those after it. */
  private static final int MAX_GROWTH_BYTES = 128 << 10;

  private static final ByteBuffer ZEROS = ByteBuffer.allocateDirect(MAX_GROWTH_BYTES);

  private final Disk disk;
  private final RandomGenerator random;
  private final int growthBytes;
  private final Deque<FileName> finished = new ArrayDeque<>();
  private @Nullable Current current;
  private volatile long compactedThrough;

  public JournalWriter(Disk disk, RandomGenerator random, int generationBytes) {
    this.disk = disk;
    this.random = random;
    this.growthBytes = Math.min(MAX_GROWTH_BYTES, generationBytes / 4);
  }

  /** The frame is durable on return. */
  public void commit(long generation, JournalFrame frame) {
    Current journal = current;
    if (journal == null || journal.name.generation() != generation) {
      journal = begin(generation);
    }
    ByteBuffer bytes = frame.seal(journal.name.detail());
    long end = journal.end + bytes.remaining();
    // Frames this large would fill the zeroed space at once, and have all be written twice.
    boolean small = bytes.remaining() < MAX_GROWTH_BYTES / 2;
    journal.file.write(journal.end, bytes);
    if (end > journal.allocated && small) {
      journal.file.write(end, ZEROS.slice(0, growthBytes));
      journal.allocated = end + growthBytes;
    }
    journal.file.sync();
    journal.end = end;
  }

  /** Whether a commit of that size needs neither a new file nor new space. Not during a commit. */
  public boolean hasRoomFor(long generation, int bytes) {
    return current != null
        && current.name.generation() == generation
        && current.end + bytes <= current.allocated;
  }

  /** The journals through this generation are in segments, so their files may be reused. */
  public void release(long generation) {
    compactedThrough = generation;
  }

  public void close() {
    if (current != null) {
      current.file.close();
      finished.add(current.name);
      current = null;
    }
  }

  private Current begin(long generation) {
    close();
    FileName name =
        new FileName(FileName.JOURNAL, generation, random.nextLong(1, FileName.DETAIL_BOUND));
    if (!finished.isEmpty() && finished.getFirst().generation() <= compactedThrough) {
      disk.rename(finished.removeFirst().toString(), name.toString());
    }
    Current journal = new Current(name, disk.open(name.toString()));
    disk.syncFolder();
    current = journal;
    return journal;
  }

  private static final class Current {
    final FileName name;
    final DiskFile file;
    long allocated;
    long end;

    Current(FileName name, DiskFile file) {
      this.name = name;
      this.file = file;
      this.allocated = file.size();
    }
  }
}
