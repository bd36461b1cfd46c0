package jigsaw.host.sim;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.MalformedException;

/**
 * Feeds a parser seeded mutations of sound input. Each must parse or throw {@link
 * MalformedException}, within a cap on memory and on CPU time. {@code -Dmutations=N} runs longer.
 */
public final class ParserFuzzer {
  private static final long MOST_BYTES = 8 << 20;
  private static final long MOST_CPU_NANOS = 2_000_000_000;
  private static final long[] EXTREMES = {
    0, -1, 1L << 24, Integer.MAX_VALUE - 1, 1L << 31, Long.MAX_VALUE, Long.MIN_VALUE
  };
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  private ParserFuzzer() {}

  /** The samples must parse as they are, and some of their mutations must be refused. */
  public static void fuzz(List<byte[]> samples, Consumer<byte[]> parser) {
    samples.forEach(parser);
    RandomGenerator random = new SplittableRandom(Long.getLong("firstSeed", 0));
    int refused = 0;
    for (int left = Integer.getInteger("mutations", 3000); left > 0; left--) {
      byte[] input = samples.get(random.nextInt(samples.size()));
      for (int changes = random.nextInt(1, 4); changes > 0; changes--) {
        input = mutated(input, random);
      }
      refused += parses(input, parser) ? 0 : 1;
    }
    if (refused == 0) {
      throw new AssertionError("the parser refused nothing");
    }
  }

  private static boolean parses(byte[] input, Consumer<byte[]> parser) {
    long bytesBefore = THREADS.getCurrentThreadAllocatedBytes();
    long nanosBefore = THREADS.getCurrentThreadCpuTime();
    boolean parsed = true;
    try {
      parser.accept(input);
    } catch (MalformedException e) {
      parsed = false;
    } catch (RuntimeException | OutOfMemoryError e) {
      throw new AssertionError("the parser failed on " + HexFormat.of().formatHex(input), e);
    }
    long bytes = THREADS.getCurrentThreadAllocatedBytes() - bytesBefore;
    long nanos = THREADS.getCurrentThreadCpuTime() - nanosBefore;
    if (bytes > MOST_BYTES || nanos > MOST_CPU_NANOS) {
      throw new AssertionError(
          "%d bytes and %d ns went on %s".formatted(bytes, nanos, HexFormat.of().formatHex(input)));
    }
    return parsed;
  }

  /** Replaces a stretch of the input with a byte, an extreme number, another stretch or nothing. */
  private static byte[] mutated(byte[] input, RandomGenerator random) {
    int from = random.nextInt(input.length + 1);
    int to = Math.min(input.length, from + 1);
    ByteWriter out = new ByteWriter().raw(input, 0, from);
    switch (random.nextInt(6)) {
      case 0 -> out.u8(random.nextInt(256));
      case 1 -> out.u8(random.nextInt(8));
      case 2 -> out.varint(EXTREMES[random.nextInt(EXTREMES.length)]);
      case 3 -> {
        out.int32((int) EXTREMES[random.nextInt(EXTREMES.length)]);
        to = Math.min(input.length, from + Integer.BYTES);
      }
      case 4 -> to = random.nextInt(input.length + 1);
      default -> to = random.nextBoolean() ? to : input.length;
    }
    return out.raw(input, to, input.length - to).toBytes();
  }
}
