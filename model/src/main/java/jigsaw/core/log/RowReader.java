package jigsaw.core.log;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import jigsaw.core.bytes.ByteReader;

/**
 * Steps through events in {@link EventCodec} form, and checks only that their bytes are there.
 * Every event passes here several times in a cluster, so a usual one is read from one word.
 */
final class RowReader {
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long HIGH_BITS = 0x8080808080808080L;
  private static final byte[] NO_BYTES = {};

  /** A word, and a value of two bytes. */
  private static final int READ_AHEAD_BYTES = Long.BYTES + 2;

  byte[] bytes = NO_BYTES;
  int head;
  long timeMs;
  int latE7;
  int lonE7;
  long value;

  /** Where the bytes begin that do not depend on the event before. */
  int valueStart;

  int textStart;

  /** Where the next event begins. */
  int position;

  /** Whether its numbers are written as {@link EventCodec#write} would. */
  boolean shortestNumbers;

  private int end;

  /** Stands before the rows that {@code in} has next. The first is relative to that event. */
  RowReader open(ByteReader in, EventView previous) {
    bytes = in.array();
    position = in.position();
    end = position + in.remaining();
    timeMs = previous.timeMs();
    latE7 = previous.latE7();
    lonE7 = previous.lonE7();
    return this;
  }

  /** The next event's first byte, or 0 if there is none. */
  int nextHead() {
    return position < end ? bytes[position] & 0xFF : 0;
  }

  /** Moves to the next event, or throws {@code MalformedException}. */
  void next() {
    byte[] from = bytes;
    int start = position;
    if (start > from.length - READ_AHEAD_BYTES) {
      nextByBytes();
      return;
    }
    long word = (long) WORDS.get(from, start);
    // The last byte of each number has no high bit.
    long timeStops = ~word & (HIGH_BITS << Byte.SIZE);
    long latStops = timeStops & (timeStops - 1);
    long lonStops = latStops & (latStops - 1);
    int latAt = (Long.numberOfTrailingZeros(timeStops) + 1) >> 3;
    int lonAt = (Long.numberOfTrailingZeros(latStops) + 1) >> 3;
    int length = (Long.numberOfTrailingZeros(lonStops) + 1) >> 3;

    // No branch could predict which events have a value, or which values take two bytes.
    int hasValue = -((int) word & EventCodec.HAS_VALUE) >> 31;
    int low = from[start + length] & hasValue;
    int high = from[start + length + 1] & (low >> 31);
    int valueEnd = start + length - hasValue - (low >> 31);
    if (lonStops == 0 || high < 0 || valueEnd > end) {
      nextByBytes();
      return;
    }

    long digits = joinDigits(word) & ((1L << (7 * length)) - 1);
    long later = (digits & ((1L << (7 * latAt)) - 1)) >>> 7;
    long north = (digits & ((1L << (7 * lonAt)) - 1)) >>> (7 * latAt);
    long east = digits >>> (7 * lonAt);
    long lat = latE7 + unzigzag(north);
    long lon = lonE7 + unzigzag(east);
    long amount = (low & 0x7F) | (high << 7);
    // A number is padded if its last byte is zero and is not its first. No value is zero.
    long zeroStops = ~((word & ~HIGH_BITS) + ~HIGH_BITS) & timeStops & (lonStops ^ (lonStops - 1));
    long padded = zeroStops & (word << Byte.SIZE);
    long needless = (((amount - 1) & hasValue) | ((high - 1) & low)) >>> 63;

    head = (int) word & 0xFF;
    timeMs += unzigzag(later);
    latE7 = (int) lat;
    lonE7 = (int) lon;
    value = amount;
    valueStart = start + length;
    textStart = valueEnd;
    position = valueEnd;
    shortestNumbers = (padded | needless | (lat ^ (int) lat) | (lon ^ (int) lon)) == 0;
    if ((word & EventCodec.HAS_TEXT) != 0) {
      skipTexts();
    }
  }

  /** The low seven bits of each byte, side by side. */
  private static long joinDigits(long word) {
    long pairs = (word & 0x007F007F007F007FL) | ((word & 0x7F007F007F007F00L) >>> 1);
    long fours = (pairs & 0x00003FFF00003FFFL) | ((pairs & 0x3FFF00003FFF0000L) >>> 2);
    return (fours & 0xFFFFFFFL) | (fours >>> 32 << 28);
  }

  private static long unzigzag(long number) {
    return (number >>> 1) ^ -(number & 1);
  }

  private void nextByBytes() {
    int start = position;
    ByteReader in = new ByteReader(bytes, start, end - start);
    head = in.u8();
    long later = in.signed();
    long north = in.signed();
    long east = in.signed();
    valueStart = in.position();
    value = (head & EventCodec.HAS_VALUE) != 0 ? in.varint() : 0;
    textStart = position = in.position();

    long lat = latE7 + north;
    long lon = lonE7 + east;
    timeMs += later;
    latE7 = (int) lat;
    lonE7 = (int) lon;
    int shortest = 1 + signedSize(later) + signedSize(north) + signedSize(east);
    shortest += value == 0 ? 0 : size(value);
    shortestNumbers = textStart - start == shortest && lat == latE7 && lon == lonE7;
    if ((head & EventCodec.HAS_TEXT) != 0) {
      skipTexts();
    }
  }

  private void skipTexts() {
    int at = position;
    for (int left = 3; left > 0; left--) {
      if (at < end && bytes[at] >= 0 && bytes[at] < end - at) {
        at += 1 + bytes[at];
      } else {
        ByteReader in = new ByteReader(bytes, at, end - at);
        in.skipBlob();
        at = in.position();
      }
    }
    position = at;
  }

  private static int signedSize(long number) {
    return size((number << 1) ^ (number >> 63));
  }

  private static int size(long varint) {
    return (Long.SIZE + 6 - Long.numberOfLeadingZeros(varint | 1)) / 7;
  }
}
