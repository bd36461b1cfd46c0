package jigsaw.store;

import java.nio.ByteBuffer;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.EventBatch;
import jigsaw.core.log.Marker;

/**
 * The records of one group commit: the journal's salt, a length, a version, the records and a
 * checksum. Every frame stands alone, so recovery takes each sound one wherever it lies. The salt
 * is random and agents never see it, so neither a reused file's old frames nor bytes inside an
 * event can pass for a frame.
 */
public final class JournalFrame {
  private static final int FORMAT = 1;
  private static final int HEAD_BYTES = Long.BYTES + Integer.BYTES;
  private static final int MARKER = 1;
  private static final int SUPERSEDES = 2;
  private static final int FLAG_BITS = 2;

  private final ByteWriter out = new ByteWriter(4096);

  /** Takes a journal's records. One that supersedes replaces what is held under its numbers. */
  public interface Records {
    void add(EventBatch batch, boolean supersedes);

    void add(Marker marker, boolean supersedes);
  }

  JournalFrame() {
    clear();
  }

  void clear() {
    out.clear();
    out.int64(0).int32(0).u8(FORMAT);
  }

  /** Returns the bytes added. */
  int add(EventBatch batch, boolean supersedes) {
    int before = out.size();
    batch.write(out.varint((long) batch.agent() << FLAG_BITS | (supersedes ? SUPERSEDES : 0)));
    return out.size() - before;
  }

  /** Returns the bytes added. */
  int add(Marker marker, boolean supersedes) {
    int before = out.size();
    long flags = MARKER | (supersedes ? SUPERSEDES : 0);
    marker.write(out.varint((long) marker.agent() << FLAG_BITS | flags));
    return out.size() - before;
  }

  int recordBytes() {
    return out.size() - HEAD_BYTES - 1;
  }

  /** Completes the frame. Nothing may be added until it is cleared. */
  ByteBuffer seal(long salt) {
    ByteBuffer.wrap(out.array()).putLong(salt).putInt(out.size() + Checksums.BYTES);
    Checksums.seal(out, 0);
    return ByteBuffer.wrap(out.array(), 0, out.size());
  }

  /**
   * Reads the records of every sound frame.
   *
   * @return the bytes that had to be skipped to reach a later frame
   */
  public static long replay(byte[] journal, long salt, Records into) {
    ByteBuffer view = ByteBuffer.wrap(journal);
    long skippedBytes = 0;
    int soundEnd = 0;
    int at = 0;
    while (at + HEAD_BYTES < journal.length) {
      int length = view.getLong(at) == salt ? view.getInt(at + Long.BYTES) : 0;
      ByteReader in = length > HEAD_BYTES ? Checksums.open(journal, at, length) : null;
      if (in == null) {
        at++;
        continue;
      }
      in.raw(HEAD_BYTES);
      in.version(FORMAT, "the journal");
      while (in.remaining() > 0) {
        replayRecord(in, into);
      }
      skippedBytes += at - soundEnd;
      at += length;
      soundEnd = at;
    }
    return skippedBytes;
  }

  private static void replayRecord(ByteReader in, Records into) {
    int head = in.index();
    boolean supersedes = (head & SUPERSEDES) != 0;
    if ((head & MARKER) != 0) {
      into.add(Marker.read(head >> FLAG_BITS, in), supersedes);
    } else {
      into.add(EventBatch.read(head >> FLAG_BITS, in), supersedes);
    }
  }
}
