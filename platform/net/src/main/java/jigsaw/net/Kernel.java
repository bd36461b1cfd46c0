package jigsaw.net;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryIteratorException;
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

  /** A time since which the system clock has not been set, if {@link ProcessStarts} shows one. */
  public static OptionalLong clockUnsetSinceMs() {
    try {
      // A pause between the two clocks' readings can only make the boot seem earlier.
      long bootMs = Long.MIN_VALUE;
      for (int i = 0; i < READINGS; i++) {
        bootMs = Math.max(bootMs, System.currentTimeMillis() - uptimeMs());
      }
      return ProcessStarts.clockUnsetSinceMs(ProcessStarts.read(bootMs));
    } catch (IOException | DirectoryIteratorException | NumberFormatException _) {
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
