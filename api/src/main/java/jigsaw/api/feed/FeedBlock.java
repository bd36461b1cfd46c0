package jigsaw.api.feed;

import java.util.List;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.verdict.Verdict;

/**
 * Consecutive records of a shard's feed, packed as on disk and on the wire, and the shard's time
 * when it decided them.
 *
 * @param endPosition beyond its records only in a {@link #skip}
 */
public record FeedBlock(long firstPosition, long endPosition, long decidedMs, byte[] payload) {
  /** The first byte of the payload: this kind of block, in its first version. */
  private static final int FORMAT = 0x11;

  private static final int SKIP_FORMAT = 0x12;

  public static FeedBlock of(long firstPosition, long decidedMs, RecordCodec records) {
    ByteWriter out = new ByteWriter().u8(FORMAT).varint(firstPosition).varint(decidedMs);
    records.writeTo(out);
    return new FeedBlock(firstPosition, firstPosition + records.count(), decidedMs, out.toBytes());
  }

  public static FeedBlock of(long firstPosition, long decidedMs, byte[] records) {
    return parse(
        new ByteWriter(records.length + 24)
            .u8(FORMAT)
            .varint(firstPosition)
            .varint(decidedMs)
            .raw(records)
            .toBytes());
  }

  /** It has no records, and takes up the positions that a lost ledger may have given out. */
  public static FeedBlock skip(long firstPosition, long endPosition, long decidedMs) {
    ByteWriter out = new ByteWriter().u8(SKIP_FORMAT).varint(firstPosition).varint(decidedMs);
    new RecordCodec().writeTo(out.varint(endPosition));
    return new FeedBlock(firstPosition, endPosition, decidedMs, out.toBytes());
  }

  public static boolean isOne(byte[] payload) {
    return payload[0] == FORMAT || payload[0] == SKIP_FORMAT;
  }

  public static FeedBlock parse(byte[] payload) {
    ByteReader in = new ByteReader(payload);
    boolean skip = payload.length > 0 && payload[0] == SKIP_FORMAT;
    in.version(skip ? SKIP_FORMAT : FORMAT, "a block of the feed");
    long firstPosition = in.varint();
    long decidedMs = in.varint();
    return new FeedBlock(
        firstPosition, skip ? in.varint() : firstPosition + in.count(), decidedMs, payload);
  }

  public int count() {
    return payload[0] == SKIP_FORMAT ? 0 : (int) (endPosition - firstPosition);
  }

  /** The position before its records. */
  public long recordsPosition() {
    return endPosition - count();
  }

  public List<Verdict> records() {
    return RecordCodec.read(atRecords());
  }

  /** Writes what {@link RecordCodec#read} reads. */
  public void writeRecords(ByteWriter out) {
    ByteReader in = atRecords();
    out.raw(payload, in.position(), in.remaining());
  }

  private ByteReader atRecords() {
    ByteReader in = new ByteReader(payload, 1, payload.length - 1);
    in.varint();
    in.varint();
    if (payload[0] == SKIP_FORMAT) {
      in.varint();
    }
    return in;
  }
}
