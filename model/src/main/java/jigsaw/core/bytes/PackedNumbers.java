package jigsaw.core.bytes;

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
    long bits = 0;
    int held = 0;
    for (int i = from; i < to; i++) {
      long excess = numbers[i] - least;
      bits |= excess << held;
      held += width;
      if (held >= Long.SIZE) {
        out.lowBytes(bits, Long.BYTES);
        held -= Long.SIZE;
        bits = excess >>> (width - held);
      }
    }
    out.lowBytes(bits, Math.ceilDiv(held, Byte.SIZE));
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
}
