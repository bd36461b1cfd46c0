package jigsaw.mission.ledger;

import java.util.List;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.verdict.Verdict;

/** Consecutive records of a shard's feed, packed as they are on disk and on the wire. */
public record FeedBlock(long firstPosition, int count, byte[] payload) {
  /** The first byte of the payload: this kind of block, in its first version. */
  private static final int FORMAT = 0x11;

  static FeedBlock of(long firstPosition, RecordCodec records) {
    ByteWriter out = new ByteWriter().u8(FORMAT).varint(firstPosition);
    records.writeTo(out);
    return new FeedBlock(firstPosition, records.count(), out.toBytes());
  }

  static boolean isOne(byte[] payload) {
    return payload[0] == FORMAT;
  }

  public static FeedBlock parse(byte[] payload) {
    ByteReader in = new ByteReader(payload);
    in.version(FORMAT, "a block of the feed");
    return new FeedBlock(in.varint(), in.count(), payload);
  }

  public long endPosition() {
    return firstPosition + count;
  }

  public List<Verdict> records() {
    ByteReader in = new ByteReader(payload, 1, payload.length - 1);
    in.varint();
    return RecordCodec.read(in);
  }
}
