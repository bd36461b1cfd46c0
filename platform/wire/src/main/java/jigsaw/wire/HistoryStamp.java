package jigsaw.wire;

import java.util.HexFormat;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.MalformedException;

/**
 * A cluster's word that it has reached one configuration. Agents and operators' folders keep the
 * latest and show it back, so a cluster that has gone back in time learns of it from them.
 *
 * @param history 0 until the first restore. Each raises it, and no revision or placement version of
 *     a history is below its number
 * @param second when the revision was made, unsigned. That tells it from another that a lost
 *     history gave the same number
 * @param seal only nodes can make it, so that no holder can claim a state that never was
 */
public record HistoryStamp(long history, long revision, int second, long seal) {
  public static final HistoryStamp NONE = new HistoryStamp(0, 0, 0, 0);

  public static int secondOf(long timeMs) {
    return (int) (timeMs / 1000);
  }

  /** When its revision was made, rounded down. */
  public long givenMs() {
    return Integer.toUnsignedLong(second) * 1000;
  }

  /**
   * A progress token says only that a shard had decided up to its second. It has no revision, so it
   * outranks no stamp of its history.
   */
  public boolean isProgressToken() {
    return revision == 0 && second != 0;
  }

  public boolean isAfter(HistoryStamp other) {
    return history != other.history ? history > other.history : revision > other.revision;
  }

  public HistoryStamp orLater(HistoryStamp other) {
    return other.isAfter(this) ? other : this;
  }

  public ByteWriter write(ByteWriter out) {
    return out.varint(history).varint(revision).int32(second).int64(seal);
  }

  public static HistoryStamp read(ByteReader in) {
    return new HistoryStamp(in.varint(), in.varint(), in.int32(), in.int64());
  }

  /** It is safe in a URL. */
  public String text() {
    return HexFormat.of().formatHex(write(new ByteWriter()).toBytes());
  }

  /**
   * Reads what {@link #text} wrote.
   *
   * @throws MalformedException if the text is no stamp
   */
  public static HistoryStamp parse(String text) {
    try {
      return read(new ByteReader(HexFormat.of().parseHex(text.strip())));
    } catch (IllegalArgumentException e) {
      throw new MalformedException("it is no stamp: " + e.getMessage());
    }
  }
}
