package jigsaw.simulation;

import java.util.Map;
import java.util.TreeMap;
import jigsaw.host.sim.World;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Ends the run after the step that breaks an invariant, and counts what the run has reached. */
final class InvariantChecker {
  private static final Logger LOG = LoggerFactory.getLogger(InvariantChecker.class);

  private final World world;
  private final Map<String, Long> counts = new TreeMap<>();
  private @Nullable BrokenInvariant first;

  InvariantChecker(World world) {
    this.world = world;
    world.checkAlways(this::throwIfBroken);
  }

  /** It does not throw, because the caller may be inside a task of the system. */
  @SuppressWarnings("AnnotateFormatMethod")
  void broken(Invariant invariant, String format, @Nullable Object... arguments) {
    broken(invariant, format.formatted(arguments), (Throwable) null);
  }

  void broken(Invariant invariant, String what, @Nullable Throwable cause) {
    if (first == null) {
      first = new BrokenInvariant(invariant, world.nowMicros() / 1000, what, cause);
    }
  }

  void throwIfBroken() {
    if (first != null) {
      throw first;
    }
  }

  /** Counts something that happened, and tells of it in a verbose run. */
  void note(String kind, Object detail) {
    counts.merge(kind, 1L, Long::sum);
    LOG.info("{} ms: {} {}", world.nowMicros() / 1000.0, kind, detail);
  }

  Map<String, Long> counts() {
    return counts;
  }
}
