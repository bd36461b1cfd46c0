package jigsaw.core.bytes;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * A column of numbers in groups of 64. A group is its least number, a width, and by how much each
 * number exceeds the least in that many bits.
 */
public final class PackedNumbers {
  private static final int GROUP = 64;

  /** A wider group is written whole, as the bits in hand would not fit a long. */
  private static final int MOST_BITS = 56;

  private PackedNumbers() {}

  /** Writes the numbers at the indexes from {@code from} up to {@code to}. */
  public static void write(long[] numbers, int from, int to, ByteWriter out) {
    for (int start = from; start < to; start += GROUP) {
      writeGroup(numbers, start, Math.min(to, start + GROUP), out);
    }
  }

  public static void read(long[] numbers, int from, int to, ByteReader in) {
    for (int start = from; start < to; start += GROUP) {
      readGroup(numbers, start, Math.min(to, start + GROUP), in);
    }
  }

  private static void writeGroup(long[] numbers, int from, int to, ByteWriter out) {
    long least = Long.MAX_VALUE;
    long most = Long.MIN_VALUE;
    for (int i = from; i < to; i++) {
      least = Math.min(least, numbers[i]);
      most = Math.max(most, numbers[i]);
    }
    int width = Long.SIZE - Long.numberOfLeadingZeros(most - least);
    out.signed(least).u8(width);
    if (width > MOST_BITS) {
      Arrays.stream(numbers, from, to).forEach(out::int64);
      return;
    }
    // Always a whole long, which the next overwrites in part, so that no branch depends on the
    // data.
    ByteBuffer bytes = ByteBuffer.allocate(bytesOf(to - from, width) + Long.BYTES);
    bytes.order(ByteOrder.LITTLE_ENDIAN);
    long bits = 0;
    for (int i = from, bit = 0; i < to; i++, bit += width) {
      bits |= (numbers[i] - least) << (bit & 7);
      bytes.putLong(bit >> 3, bits);
      bits >>>= ((bit & 7) + width) & ~7;
    }
    out.raw(bytes.array(), 0, bytesOf(to - from, width));
  }

  private static void readGroup(long[] numbers, int from, int to, ByteReader in) {
    long least = in.signed();
    int width = in.index(Long.SIZE + 1);
    long bits = 0;
    int held = 0;
    for (int i = from; i < to; i++) {
      if (width > MOST_BITS) {
        numbers[i] = in.int64();
        continue;
      }
      for (; held < width; held += Byte.SIZE) {
        bits |= (long) in.u8() << held;
      }
      numbers[i] = least + (bits & ((1L << width) - 1));
      bits >>>= width;
      held -= width;
    }
  }

  private static int bytesOf(int count, int width) {
    return Math.ceilDiv(count * width, Byte.SIZE);
  }
}
