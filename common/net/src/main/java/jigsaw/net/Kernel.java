package jigsaw.net;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** What Linux says of this boot. Other systems say nothing. */
public final class Kernel {
  private static final Path BOOT_ID = Path.of("/proc/sys/kernel/random/boot_id");

  /** The boot-time clock, in hundredths of a second. Unlike the monotonic one it counts sleeps. */
  private static final Path UPTIME = Path.of("/proc/uptime");

  private static final Path HARDWARE_CLOCK = Path.of("/sys/class/rtc/rtc0/since_epoch");

  /** One of these names the hypervisor, if there is one. Only x86 has it among its flags. */
  private static final List<String> MAKERS =
      List.of(
          "/proc/cpuinfo",
          "/sys/hypervisor/type",
          "/sys/class/dmi/id/sys_vendor",
          "/sys/class/dmi/id/product_name",
          "/proc/device-tree/compatible");

  private static final Pattern HYPERVISOR =
      Pattern.compile("\\b(hypervisor|xen|QEMU|KVM|VMware|Parallels|Virtual\\w*|dummy-virt)\\b");

  /** Of the fields after its name in a process's {@code stat}, its start in hundredths. */
  private static final int START_FIELD = 19;

  private static final long SAME_MS = 100;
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
        long uptimeMs = uptimeMs();
        if (System.nanoTime() - beforeNanos <= MOST_READING_NANOS) {
          return OptionalLong.of(uptimeMs - beforeNanos / 1_000_000);
        }
      }
      return OptionalLong.empty();
    } catch (IOException | NumberFormatException _) {
      return OptionalLong.empty();
    }
  }

  public static boolean isVirtual() {
    return MAKERS.stream().map(Path::of).anyMatch(Kernel::namesHypervisor);
  }

  /** How far the hardware clock, which has whole seconds, is ahead of the time since the boot. */
  public static OptionalLong hardwareLeadMs() {
    try {
      long seconds = Long.parseLong(Files.readString(HARDWARE_CLOCK).strip());
      return OptionalLong.of(seconds * 1000 - uptimeMs());
    } catch (IOException | NumberFormatException _) {
      return OptionalLong.empty();
    }
  }

  /**
   * A time since which the system clock has not been set. The kernel has a process's start by the
   * uptime, and dates a folder of {@code /proc} by the system clock when that is first looked at.
   * The first process mounts {@code /proc} as it starts. If the clock was set after that, this
   * process's own folder still serves, since the launcher looks at it at once.
   */
  public static OptionalLong clockUnsetSinceMs() {
    OptionalLong sinceBoot = unsetSinceStartOf(Path.of("/proc/1"), Path.of("/proc"));
    Path own = Path.of("/proc/self");
    return sinceBoot.isPresent() ? sinceBoot : unsetSinceStartOf(own, own);
  }

  /** The folder's time, if by the clock as it is now set the process started just then. */
  private static OptionalLong unsetSinceStartOf(Path process, Path folder) {
    try {
      long datedMs = Files.getLastModifiedTime(folder).toMillis();
      String stat = Files.readString(process.resolve("stat"));
      String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
      long startedMs = 10 * Long.parseLong(fields[START_FIELD]);
      for (int i = 0; i < READINGS; i++) {
        long bootMs = System.currentTimeMillis() - uptimeMs();
        if (Math.abs(bootMs + startedMs - datedMs) <= SAME_MS) {
          return OptionalLong.of(datedMs);
        }
      }
      return OptionalLong.empty();
    } catch (IOException | NumberFormatException | IndexOutOfBoundsException _) {
      return OptionalLong.empty();
    }
  }

  private static long uptimeMs() throws IOException {
    return Math.round(Double.parseDouble(Files.readString(UPTIME).split(" ", 2)[0]) * 1000);
  }

  private static boolean namesHypervisor(Path file) {
    try (Stream<String> lines = Files.lines(file, StandardCharsets.ISO_8859_1)) {
      return lines.takeWhile(line -> !line.isEmpty()).anyMatch(HYPERVISOR.asPredicate());
    } catch (IOException | UncheckedIOException _) {
      return false;
    }
  }
}
