package jigsaw.net;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The machine's oscillator, uncorrected: Linux's {@code CLOCK_MONOTONIC_RAW}. A time daemon slews
 * the clock behind {@link System#nanoTime} there. On other systems this is that clock.
 */
public final class RawClock {
  private static final int CLOCK_REALTIME = 0;
  private static final int CLOCK_MONOTONIC_RAW = 4;
  private static final int CLOCK_BOOTTIME = 7;
  private static final int READINGS = 50;
  private static final long QUICK_NANOS = 20_000;
  private static final @Nullable MethodHandle CLOCK_GETTIME = link();

  /** A gateway reads this clock for every message, and allocating took longer than reading. */
  private static final ThreadLocal<MemorySegment> TIMESPEC =
      ThreadLocal.withInitial(() -> Arena.ofAuto().allocate(ValueLayout.JAVA_LONG, 2));

  private RawClock() {}

  /** From the boot, less any sleep. */
  public static long nowMs() {
    return Math.floorDiv(
        CLOCK_GETTIME == null ? System.nanoTime() : nanos(CLOCK_MONOTONIC_RAW), 1_000_000);
  }

  /**
   * The system clock less the time since the boot. Linux keeps that exactly constant through slews
   * and sleeps, so it shows any setting, and even one that another has undone to the millisecond.
   * Other systems give 0.
   */
  public static long settingMicros() {
    long leadNanos = 0;
    long quickestNanos = Long.MAX_VALUE;
    for (int i = 0; CLOCK_GETTIME != null && i < READINGS && quickestNanos > QUICK_NANOS; i++) {
      long beforeNanos = nanos(CLOCK_BOOTTIME);
      long systemNanos = nanos(CLOCK_REALTIME);
      long tookNanos = nanos(CLOCK_BOOTTIME) - beforeNanos;
      if (tookNanos < quickestNanos) {
        quickestNanos = tookNanos;
        leadNanos = systemNanos - beforeNanos - tookNanos / 2;
      }
    }
    return leadNanos / 1000;
  }

  private static long nanos(int clock) {
    try {
      MemorySegment time = TIMESPEC.get();
      if ((int) Objects.requireNonNull(CLOCK_GETTIME).invokeExact(clock, time) != 0) {
        throw new UnsupportedOperationException("clock_gettime has failed");
      }
      return time.getAtIndex(ValueLayout.JAVA_LONG, 0) * 1_000_000_000
          + time.getAtIndex(ValueLayout.JAVA_LONG, 1);
    } catch (Throwable e) {
      throw new IllegalStateException("the kernel does not give the clock " + clock, e);
    }
  }

  /** A {@code timespec} is two longs only where an address is one. */
  @SuppressWarnings("restricted")
  private static @Nullable MethodHandle link() {
    if (!System.getProperty("os.name", "").equals("Linux")
        || ValueLayout.ADDRESS.byteSize() != Long.BYTES) {
      return null;
    }
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow("clock_gettime"),
        FunctionDescriptor.of(ValueLayout.JAVA_INT, ValueLayout.JAVA_INT, ValueLayout.ADDRESS));
  }
}
