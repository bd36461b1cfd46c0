package jigsaw.shard.state;

/**
 * How much routine work the leader puts into an entry. A Violation may have to wait for one such
 * slice, so slices are short, and many share a commit. They grow only where commits are so slow
 * that too many would be in flight, and never with the length of a queue. The amount is written in
 * the entry.
 */
public final class Pace {
  private static final long LEAST_SLICE_NANOS = 400_000;

  /** Half of those that may be in flight. */
  private static final int SLICES_PER_COMMIT = 64;

  private static final long MOST_SLICE_NANOS = 15_000_000;

  private static final double COLD_UNIT_NANOS = 10_000;
  private static final double LEAST_UNIT_NANOS = 400;

  /** With less, an entry's own cost would outweigh its work, and being behind would add to it. */
  private static final long LEAST_WORK_UNITS = 200;

  private static final long LEAST_ITEMS = 64;

  /**
   * A doubt visits every place in its agent's reach, so it may cost nothing or milliseconds. An
   * entry of many would hold the loop for so long that the others elect a new leader.
   */
  private static final int MOST_DOUBTS = 128;

  private static final double COLD_DOUBT_NANOS = 1_000_000;

  private double doubtNanos = COLD_DOUBT_NANOS;
  private double unitNanos = COLD_UNIT_NANOS;
  private double itemNanos = COLD_UNIT_NANOS;
  private long announcingNanos;
  private long usualCommitNanos;

  /** How long this member has ever spent on routine work that gave Unknowns. */
  public long announcingNanos() {
    return announcingNanos;
  }

  public void announced(long nanos) {
    announcingNanos += nanos;
  }

  public long leastUnits() {
    return unitsIn(LEAST_SLICE_NANOS);
  }

  /** Learns from an entry's commit. One that was held up for long counts for little. */
  public void committed(long nanos) {
    usualCommitNanos += (Math.min(nanos, 12 * MOST_SLICE_NANOS) - usualCommitNanos) / 16;
  }

  /**
   * In the units of {@code Decider.doTasks}. The quickest commit says how far apart the members
   * are. The usual one also tells of a slow disk or a starved thread.
   */
  public long units(long quickestCommitNanos) {
    return unitsIn(sliceNanos(quickestCommitNanos));
  }

  /** How many facts and seals take as long as {@link #units}. */
  public long items(long quickestCommitNanos) {
    return Math.max(LEAST_ITEMS, itemsIn(sliceNanos(quickestCommitNanos)));
  }

  /** How many facts and seals it decides in that time. */
  public long itemsIn(long nanos) {
    return (long) ((double) nanos / itemNanos);
  }

  /** Learns from an entry's input, unless that is so little that the entry's own cost hides it. */
  public void measuredInput(long items, long nanos) {
    if (items >= LEAST_ITEMS) {
      // A backlog is over in a few slices, so this must rise faster than the tasks' measure does.
      double latest = Math.clamp((double) nanos / (double) items, LEAST_UNIT_NANOS, 4 * itemNanos);
      itemNanos += (latest - itemNanos) / 2;
    }
  }

  private long sliceNanos(long quickestCommitNanos) {
    long sliceNanos = Math.max(quickestCommitNanos, usualCommitNanos) / SLICES_PER_COMMIT;
    return Math.clamp(sliceNanos, LEAST_SLICE_NANOS, MOST_SLICE_NANOS);
  }

  private long unitsIn(long sliceNanos) {
    return Math.max(LEAST_WORK_UNITS, (long) ((double) sliceNanos / unitNanos));
  }

  /** An entry takes no more reports once it has this many doubts. */
  public long doubts(long quickestCommitNanos) {
    return Math.clamp(
        (long) ((double) Math.max(MOST_SLICE_NANOS, quickestCommitNanos) / doubtNanos),
        1,
        MOST_DOUBTS);
  }

  public void measuredDoubts(int doubts, long nanos) {
    doubtNanos += ((double) nanos / doubts - doubtNanos) / 2;
  }

  /** Learns from a slice that used all its work. One that lost its core counts for little. */
  public void measured(long workUnits, long nanos) {
    double latest =
        Math.clamp((double) nanos / (double) workUnits, LEAST_UNIT_NANOS, 2 * unitNanos);
    unitNanos += (latest - unitNanos) / 4;
  }
}
