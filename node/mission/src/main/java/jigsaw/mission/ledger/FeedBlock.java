package jigsaw.mission.ledger;

import java.util.List;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.verdict.Verdict;

/**
 * Consecutive records of a shard's feed, packed as on disk and on the wire, and the shard's time
 * when it decided them.
 */
public record FeedBlock(long firstPosition, long decidedMs, int count, byte[] payload) {
  /** The first byte of the payload: this kind of block, in its first version. */
  private static final int FORMAT = 0x11;

  public static FeedBlock of(long firstPosition, long decidedMs, RecordCodec records) {
    ByteWriter out = new ByteWriter().u8(FORMAT).varint(firstPosition).varint(decidedMs);
    records.writeTo(out);
    return new FeedBlock(firstPosition, decidedMs, records.count(), out.toBytes());
  }

  static boolean isOne(byte[] payload) {
    return payload[0] == FORMAT;
  }

  public static FeedBlock parse(byte[] payload) {
    ByteReader in = new ByteReader(payload);
    in.version(FORMAT, "a block of the feed");
    return new FeedBlock(in.varint(), in.varint(), in.count(), payload);
  }

  public long endPosition() {
    return firstPosition + count;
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
    return in;
  }
}
