package jigsaw.agent;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import java.util.function.LongSupplier;

/**
 * What the kernel says of this boot of the machine.
 *
 * @param id {@link #UNNAMED} if it cannot be told from any other
 * @param sleptMs how long it has been suspended in all, or {@link #UNTOLD}
 */
record Boot(long id, LongSupplier sleptMs) {
  static final long UNNAMED = 0;
  static final long UNTOLD = Long.MIN_VALUE;
  static final Boot UNKNOWN = new Boot(UNNAMED, () -> UNTOLD);

  private static final Path ID = Path.of("/proc/sys/kernel/random/boot_id");

  /** The boot-time clock, in hundredths of a second. Unlike the monotonic one it counts sleeps. */
  private static final Path UPTIME = Path.of("/proc/uptime");

  private static final long MOST_READING_NANOS = 20_000_000;
  private static final int READINGS = 10;

  /** Only Linux tells. */
  static Boot ofThisMachine() {
    try {
      long id = UUID.fromString(Files.readString(ID).strip()).getLeastSignificantBits();
      return new Boot(id, Boot::readSleptMs);
    } catch (IOException | IllegalArgumentException _) {
      return UNKNOWN;
    }
  }

  /** Whether two answers of {@link #sleptMs} show that the machine was awake between them. */
  static boolean stayedAwake(long firstMs, long secondMs) {
    return firstMs != UNTOLD
        && secondMs != UNTOLD
        && Math.abs(secondMs - firstMs) <= RobotClock.SLACK_MS;
  }

  private static long readSleptMs() {
    try {
      for (int i = 0; i < READINGS; i++) {
        long beforeNanos = System.nanoTime();
        String uptime = Files.readString(UPTIME);
        if (System.nanoTime() - beforeNanos <= MOST_READING_NANOS) {
          double seconds = Double.parseDouble(uptime.split(" ", 2)[0]);
          return Math.round(seconds * 1000) - beforeNanos / 1_000_000;
        }
      }
      return UNTOLD;
    } catch (IOException | NumberFormatException _) {
      return UNTOLD;
    }
  }
}
