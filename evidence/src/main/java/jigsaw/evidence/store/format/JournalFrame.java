package jigsaw.evidence.store.format;

import java.nio.ByteBuffer;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.Checksums;
import jigsaw.core.bytes.FormatChange;
import jigsaw.core.log.EventBatch;
import jigsaw.core.log.LogKind;
import jigsaw.core.log.Marker;

/**
 * The records of one group commit: the journal's salt, a length, a version, the records and a
 * checksum. Every frame stands alone, so recovery takes each sound one wherever it lies. The salt
 * is random and agents never see it, so neither a reused file's old frames nor bytes inside an
 * event can pass for a frame.
 */
public final class JournalFrame {
  /** Version 1 has no lengths in its records, and its flags beside the agent. */
  private static final int FORMAT = 2;

  /** The same, with notes of what is durable among the records. */
  private static final int WITH_NOTES = 3;

  /** A record begins with 0, or with 1 if it supersedes. A note begins with this plus its log. */
  private static final int NOTE = 2;

  private static final LogKind[] LOGS = LogKind.values();
  private static final int HEAD_BYTES = Long.BYTES + Integer.BYTES;
  private static final int V1_MARKER = 1;
  private static final int V1_SUPERSEDES = 2;
  private static final int V1_FLAG_BITS = 2;

  private final ByteWriter out = new ByteWriter(4096);

  /** Takes a journal's records. One that supersedes replaces what is held under its numbers. */
  public interface Records {
    void add(EncodedBatch batch, boolean supersedes);

    /** What was held under these numbers at this point was synced on two machines. */
    default void durable(int agent, LogKind log, long first, long last) {}
  }

  public JournalFrame() {
    clear();
  }

  public void clear() {
    out.clear();
    out.int64(0).int32(0).u8(FORMAT);
  }

  public void add(EncodedBatch batch, boolean supersedes) {
    batch.writeRecord(out.bool(supersedes));
  }

  public void noteDurable(int agent, LogKind log, long first, long last) {
    if (FormatChange.JOURNALED_DURABILITY.isInUse()) {
      out.u8(NOTE + log.ordinal()).varint(agent).varint(first).varint(last - first);
      out.array()[HEAD_BYTES] = WITH_NOTES;
    }
  }

  public int recordBytes() {
    return out.size() - HEAD_BYTES - 1;
  }

  public int sealedBytes() {
    return out.size() + Checksums.BYTES;
  }

  /** Completes the frame. Nothing may be added until it is cleared. */
  ByteBuffer seal(long salt) {
    ByteBuffer.wrap(out.array()).putLong(salt).putInt(sealedBytes());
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
    EncodedBatch batch = new EncodedBatch();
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
      int version = in.versionUpTo(WITH_NOTES, "the journal");
      while (in.remaining() > 0) {
        if (version == 1) {
          replayVersionOne(in, into);
        } else {
          replayRecord(in, batch, into);
        }
      }
      skippedBytes += at - soundEnd;
      at += length;
      soundEnd = at;
    }
    return skippedBytes;
  }

  private static void replayRecord(ByteReader in, EncodedBatch view, Records into) {
    int kind = in.index(NOTE + LOGS.length);
    if (kind < NOTE) {
      into.add(view.readRecord(in.array(), in), kind == 1);
    } else {
      int agent = in.index();
      long first = in.varint();
      into.durable(agent, LOGS[kind - NOTE], first, first + in.varint());
    }
  }

  private static void replayVersionOne(ByteReader in, Records into) {
    int head = in.index();
    int agent = head >> V1_FLAG_BITS;
    into.add(
        (head & V1_MARKER) != 0
            ? EncodedBatch.of(Marker.read(agent, in))
            : EncodedBatch.of(EventBatch.read(agent, in)),
        (head & V1_SUPERSEDES) != 0);
  }
}
