package jigsaw.net;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalLong;
import java.util.UUID;

/** What Linux says of this boot. Other systems say nothing. */
public final class Kernel {
  private static final Path BOOT_ID = Path.of("/proc/sys/kernel/random/boot_id");

  /** The boot-time clock, in hundredths of a second. Unlike the monotonic one it counts sleeps. */
  private static final Path UPTIME = Path.of("/proc/uptime");

  private static final long MOST_READING_NANOS = 20_000_000;
  private static final int READINGS = 10;

  private Kernel() {}

  public static OptionalLong bootId() {
    try {
      return OptionalLong.of(
          UUID.fromString(Files.readString(BOOT_ID).strip()).getLeastSignificantBits());
    } catch (IOException | IllegalArgumentException _) {
      return OptionalLong.empty();
    }
  }

  /** How long the machine has been suspended in all. */
  public static OptionalLong sleptMs() {
    try {
      for (int i = 0; i < READINGS; i++) {
        long beforeNanos = System.nanoTime();
        String uptime = Files.readString(UPTIME);
        if (System.nanoTime() - beforeNanos <= MOST_READING_NANOS) {
          double seconds = Double.parseDouble(uptime.split(" ", 2)[0]);
          return OptionalLong.of(Math.round(seconds * 1000) - beforeNanos / 1_000_000);
        }
      }
      return OptionalLong.empty();
    } catch (IOException | NumberFormatException _) {
      return OptionalLong.empty();
    }
  }
}
