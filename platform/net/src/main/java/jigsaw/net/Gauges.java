package jigsaw.net;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.lang.management.MemoryUsage;
import java.util.function.LongSupplier;

/**
 * What a process has, and what it may have, of the things that each connection takes.
 *
 * @param mostFiles can be changed while the process runs
 * @param openFiles counts sockets too. It takes milliseconds where there are thousands
 * @param liveHeapBytes what the heap holds apart from garbage
 */
record Gauges(
    LongSupplier mostFiles,
    LongSupplier openFiles,
    long mostHeapBytes,
    LongSupplier liveHeapBytes,
    LongSupplier monotonicMs) {

  static Gauges ofProcess() {
    var system = (UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    return new Gauges(
        system::getMaxFileDescriptorCount,
        () -> countOpenFiles(system),
        Runtime.getRuntime().maxMemory(),
        Gauges::largestPoolBytes,
        () -> System.nanoTime() / 1_000_000);
  }

  private static long countOpenFiles(UnixOperatingSystemMXBean system) {
    try {
      return system.getOpenFileDescriptorCount();
    } catch (InternalError noneLeft) {
      // Counting opens a folder, and so needs a file itself.
      return system.getMaxFileDescriptorCount();
    }
  }

  /** When the heap is nearly full of live objects, nearly all of them are in its old generation. */
  private static long largestPoolBytes() {
    long largest = 0;
    for (MemoryPoolMXBean pool : ManagementFactory.getMemoryPoolMXBeans()) {
      MemoryUsage collected = pool.getCollectionUsage();
      if (pool.getType() == MemoryType.HEAP && collected != null) {
        largest = Math.max(largest, Math.min(collected.getUsed(), pool.getUsage().getUsed()));
      }
    }
    return largest;
  }
}
