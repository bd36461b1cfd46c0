package jigsaw.net;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Asks Linux to give a thread short time slices. From Linux 6.12 on, such a thread can take a core
 * as soon as it wakes. It would otherwise wait for up to 4 ms behind a compiler, a compaction or a
 * signature check, however low their priority. Its share of the core stays the same, so nothing
 * starves, and no privilege is needed. Other systems ignore the request.
 */
public final class TimeSlices {
  static final long SHORT_NANOS = 200_000;

  // The layout of the first version of struct sched_attr.
  private static final long ATTRIBUTES_BYTES = 48;
  private static final int POLICY_OFFSET = 4;
  private static final int FLAGS_OFFSET = 8;
  private static final int RUNTIME_OFFSET = 24;

  private static final int SCHED_OTHER = 0;
  private static final long SCHED_FLAG_RESET_ON_FORK = 1;

  /** The numbers of {@code sched_setattr} and {@code sched_getattr}, which glibc did not wrap. */
  private record Calls(long set, long get) {}

  private static final @Nullable Calls CALLS =
      System.getProperty("os.name", "").equals("Linux")
          ? Map.of("amd64", new Calls(314, 315), "aarch64", new Calls(274, 275))
              .get(System.getProperty("os.arch", ""))
          : null;

  private static final @Nullable MethodHandle SYSCALL = CALLS == null ? null : link();

  private TimeSlices() {}

  /**
   * For the calling thread alone, which must not be a virtual one. It keeps its priority. One that
   * its user has put under another policy is left as it is.
   */
  public static void shorten() {
    if (CALLS == null || SYSCALL == null) {
      return;
    }
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
      if ((long) SYSCALL.invokeExact(CALLS.get, 0L, attributes, ATTRIBUTES_BYTES, 0L) == 0
          && attributes.get(JAVA_INT, POLICY_OFFSET) == SCHED_OTHER) {
        attributes.set(JAVA_LONG, FLAGS_OFFSET, SCHED_FLAG_RESET_ON_FORK);
        attributes.set(JAVA_LONG, RUNTIME_OFFSET, SHORT_NANOS);
        // A refusal only leaves the waits as they were.
        long _ = (long) SYSCALL.invokeExact(CALLS.set, 0L, attributes, 0L, 0L);
      }
    } catch (Throwable e) {
      throw new IllegalStateException("the kernel cannot be called", e);
    }
  }

  @SuppressWarnings("restricted")
  private static MethodHandle link() {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow("syscall"),
        FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG, JAVA_LONG),
        Linker.Option.firstVariadicArg(1));
  }
}
