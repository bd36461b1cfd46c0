package jigsaw.node;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.Optional;
import jigsaw.net.ResourceGuard;
import jigsaw.node.http.status.ProcessFigures;
import jigsaw.regions.mirror.TakeOverRoom;
import jigsaw.schema.image.MachineRoom;
import org.jspecify.annotations.Nullable;

/**
 * Measures what this process uses, a minute at a time. It takes the process to have the machine, or
 * its container's share, to itself.
 */
final class ProcessMeter implements TakeOverRoom.Meter {
  private static final long PERIOD_NANOS = 60_000_000_000L;

  private final UnixOperatingSystemMXBean system =
      (UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
  private long sinceNanos = System.nanoTime();

  /** It is negative in the first period, which is mostly the compiler's work and is left out. */
  private long cpuThenNanos = -1;

  private TakeOverRoom.@Nullable Reading latest;

  @Override
  public synchronized Optional<TakeOverRoom.Reading> latest() {
    long passedNanos = System.nanoTime() - sinceNanos;
    if (passedNanos >= PERIOD_NANOS) {
      long cpuNanos = system.getProcessCpuTime();
      if (cpuThenNanos >= 0) {
        latest = read((cpuNanos - cpuThenNanos) / (passedNanos / 1000));
      }
      cpuThenNanos = cpuNanos;
      sinceNanos += passedNanos;
    }
    return Optional.ofNullable(latest);
  }

  private TakeOverRoom.Reading read(long millicores) {
    long memoryMib = ProcessFigures.peakMemoryBytes() >> 20;
    long files = ResourceGuard.ofProcess().openFiles();
    return new TakeOverRoom.Reading(
        room(millicores, memoryMib, files),
        room(
            1000L * system.getAvailableProcessors() - millicores,
            (system.getTotalMemorySize() >> 20) - memoryMib,
            system.getMaxFileDescriptorCount() - files));
  }

  private static MachineRoom room(long millicores, long memoryMib, long files) {
    return MachineRoom.newBuilder()
        .setMillicores(Math.clamp(millicores, 0, Integer.MAX_VALUE))
        .setMemoryMib(Math.clamp(memoryMib, 0, Integer.MAX_VALUE))
        .setFiles(Math.clamp(files, 0, Integer.MAX_VALUE))
        .build();
  }
}
