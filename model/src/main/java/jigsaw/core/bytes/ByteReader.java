package jigsaw.core.bytes;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/**
 * Reads what {@link ByteWriter} wrote. Any bytes either parse or throw {@link MalformedException},
 * and a stated count never allocates more than the input could fill.
 */
public final class ByteReader {
  private final byte[] bytes;
  private final int end;
  private int position;

  public ByteReader(byte[] bytes) {
    this(bytes, 0, bytes.length);
  }

  public ByteReader(byte[] bytes, int offset, int length) {
    this.bytes = bytes;
    this.position = offset;
    this.end = offset + length;
  }

  public int u8() {
    if (position >= end) {
      throw new MalformedException("the input ends early, at byte " + position);
    }
    return bytes[position++] & 0xFF;
  }

  /** Takes the next byte only if it is that one, and says whether it was. */
  public boolean skipIfNext(int expected) {
    boolean found = position < end && (bytes[position] & 0xFF) == expected;
    position += found ? 1 : 0;
    return found;
  }

  public boolean bool() {
    return u8() != 0;
  }

  public long varint() {
    int at = position;
    // Most numbers take one byte or two, in no order that a branch could predict.
    if (end - at >= 2 && (bytes[at] & bytes[at + 1]) >= 0) {
      int low = bytes[at];
      int more = low >> 31;
      position = at + 1 - more;
      return (low & 0x7F) | (bytes[at + 1] << 7 & more);
    }
    return longVarint();
  }

  private long longVarint() {
    long value = 0;
    for (int shift = 0; shift < 64; shift += 7) {
      int next = u8();
      value |= (long) (next & 0x7F) << shift;
      if (next < 0x80) {
        return value;
      }
    }
    throw new MalformedException("a number runs past ten bytes, at byte " + position);
  }

  public long signed() {
    long zigzag = varint();
    return (zigzag >>> 1) ^ -(zigzag & 1);
  }

  /** A varint in {@code [0, bound)}. */
  public int index(int bound) {
    long value = varint();
    if (value < 0 || value >= bound) {
      throw new MalformedException(value + " is not below " + bound + ", at byte " + position);
    }
    return (int) value;
  }

  /** A varint that fits a non-negative int. */
  public int index() {
    return index(Integer.MAX_VALUE);
  }

  /** The number of items that follow, each of at least one byte. */
  public int count() {
    int count = index();
    require(count);
    return count;
  }

  public int int32() {
    return u8() << 24 | u8() << 16 | u8() << 8 | u8();
  }

  public long int64() {
    return (long) int32() << 32 | (int32() & 0xFFFFFFFFL);
  }

  public double float64() {
    return Double.longBitsToDouble(int64());
  }

  public <E extends Enum<E>> E choice(E[] values) {
    return values[index(values.length)];
  }

  public byte[] raw(int length) {
    require(length);
    position += length;
    return Arrays.copyOfRange(bytes, position - length, position);
  }

  public byte[] blob() {
    return raw(count());
  }

  public void skip(int length) {
    require(length);
    position += length;
  }

  /** Passes over a blob or a text. */
  public void skipBlob() {
    int length = count();
    position += length;
  }

  public String text() {
    int length = count();
    position += length;
    return length == 0 ? "" : new String(bytes, position - length, length, StandardCharsets.UTF_8);
  }

  public <T> List<T> list(Function<ByteReader, T> readItem) {
    int count = count();
    List<T> items = new ArrayList<>(count);
    for (int i = 0; i < count; i++) {
      items.add(readItem.apply(this));
    }
    return items;
  }

  /** Reads a format's version byte, and refuses any but the given one. */
  public void version(int expected, String format) {
    int found = u8();
    if (found != expected) {
      throw new MalformedException(format + " has version " + found + ", not " + expected);
    }
  }

  /** Reads the version of a format whose earlier versions, from 1, can still be read. */
  public int versionUpTo(int latest, String format) {
    int found = u8();
    if (found < 1 || found > latest) {
      throw new MalformedException(format + " has version " + found + ", not 1 to " + latest);
    }
    return found;
  }

  /** A copy of what has been read from an earlier {@link #position} on. */
  public byte[] readSince(int start) {
    return Arrays.copyOfRange(bytes, start, position);
  }

  /** The live array, in which {@link #position} counts. */
  public byte[] array() {
    return bytes;
  }

  public int position() {
    return position;
  }

  public int remaining() {
    return end - position;
  }

  private void require(int length) {
    if (length < 0 || length > remaining()) {
      throw new MalformedException(length + " items do not fit the input, at byte " + position);
    }
  }
}
