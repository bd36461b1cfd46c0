package jigsaw.mission.shard;

import jigsaw.core.spec.Mission;

/**
 * How much routine work the leader puts into an entry. A Violation may have to wait for one such
 * slice, and each slice costs a commit, so a slice takes about half as long as a commit. The amount
 * is written in the entry, so none of this is part of the log's format.
 */
final class Pace {
  private static final long LEAST_SLICE_NANOS = 700_000;
  private static final long MOST_SLICE_NANOS = 15_000_000;

  /** The start of a window is left to the Violations that carry on into it. */
  private static final long QUIET_MS = 100;

  private static final double COLD_UNIT_NANOS = 10_000;
  private static final double LEAST_UNIT_NANOS = 1000;

  /** With less, an entry's own cost would outweigh its work, and being behind would add to it. */
  private static final long LEAST_WORK_UNITS = 100;

  private double unitNanos = COLD_UNIT_NANOS;

  /** When routine work may begin in the window of that time. */
  static long resumesMs(Mission mission, long nowMs) {
    return mission.startOf(mission.windowOf(nowMs)) + QUIET_MS;
  }

  /** In the units of {@link Decider#doTasks}, given how long a commit takes. */
  long workUnits(long commitNanos) {
    long sliceNanos = Math.clamp(commitNanos / 2, LEAST_SLICE_NANOS, MOST_SLICE_NANOS);
    return Math.max(LEAST_WORK_UNITS, (long) ((double) sliceNanos / unitNanos));
  }

  /** Learns from a slice that used all its work. One that lost its core counts for little. */
  void measured(long workUnits, long nanos) {
    double latest =
        Math.clamp((double) nanos / (double) workUnits, LEAST_UNIT_NANOS, 2 * unitNanos);
    unitNanos += (latest - unitNanos) / 4;
  }
}
