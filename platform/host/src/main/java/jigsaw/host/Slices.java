package jigsaw.host;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.BooleanSupplier;

/**
 * Runs work that no Violation waits for, on a loop that Violations cross. However many jobs there
 * are, the loop is held for one short slice at a time, and then left to its sockets for as long
 * again.
 */
public final class Slices {
  private static final long SLICE_NANOS = 250_000;
  private static final long GAP_MICROS = 250;

  /** The simulation's clock stands still during a task. */
  private static final int SLICE_STEPS = 256;

  private final Loop loop;
  private final Deque<BooleanSupplier> jobs = new ArrayDeque<>();

  public Slices(Loop loop) {
    this.loop = loop;
  }

  /**
   * Repeats the step for as long as it returns true. Jobs take turns; callers bound their number.
   */
  public void repeat(BooleanSupplier step) {
    jobs.add(step);
    if (jobs.size() == 1) {
      // A timer and not a task: a loop may run all its tasks before it next reads a socket.
      loop.schedule(1, this::runSlice);
    }
  }

  private void runSlice() {
    BooleanSupplier step = jobs.getFirst();
    long startNanos = loop.monotonicNanos();
    boolean more = step.getAsBoolean();
    for (int i = 1;
        more && i < SLICE_STEPS && loop.monotonicNanos() - startNanos < SLICE_NANOS;
        i++) {
      more = step.getAsBoolean();
    }
    jobs.removeFirst();
    if (more) {
      jobs.add(step);
    }
    if (!jobs.isEmpty()) {
      loop.schedule(GAP_MICROS, this::runSlice);
    }
  }
}
