package jigsaw.swarm.generate.fleet;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** An agent of the fleet, with what has been planned for it. */
public final class PlannedAgent {
  /** The share of its max_speed that it never exceeds, which leaves room for noise in its fixes. */
  private static final double TOP_PACE = 0.9;

  public final int index;
  public final int squad;

  /** Its region on the roster. */
  public final int home;

  public final WorkArea area;
  public final boolean flies;
  public final List<Integer> kinds;
  public final long seed;

  /** The cells that it visits in routine work. No cell has more regulars than it may hold. */
  public final List<Cell> regularOf = new ArrayList<>();

  public final TreeMap<Long, Assignment> assignments = new TreeMap<>();

  /** In the order that they begin. */
  public final List<FieldFault> fieldFaults = new ArrayList<>();

  /** When its link is jammed, or must not be. */
  public final Bookings link = new Bookings();

  /** Until then it is off. */
  public long activeFromMs;

  PlannedAgent(
      int index, int squad, int home, WorkArea area, long activeFromMs, SplittableRandom random) {
    this.index = index;
    this.squad = squad;
    this.home = home;
    this.area = area;
    this.activeFromMs = activeFromMs;
    flies = index % 5 >= 2;
    int count = Site.KINDS.size();
    kinds = List.of(index % count, (index + 1 + random.nextInt(count - 1)) % count);
    seed = random.nextLong();
  }

  /** Whether it acts only once its agent has recorded the action. Two in three of a shift's do. */
  public boolean recordsFirst(Preset preset) {
    return preset == Preset.SHIFT && index % 3 != 0;
  }

  public double maxSpeedMps() {
    return flies ? 20 : 3;
  }

  public double sensorRangeM() {
    return flies ? 300 : 150;
  }

  /** The least time that it takes over this distance. */
  public long travelMs(double distanceM) {
    return (long) Math.ceil(1000 * distanceM / (TOP_PACE * maxSpeedMps()));
  }

  /** Where its last assignment before this time leaves it, or null if it has none. */
  public @Nullable Stop stopBefore(long timeMs) {
    Map.Entry<Long, Assignment> before = assignments.floorEntry(timeMs);
    return before == null ? null : before.getValue().stop();
  }

  /** Whether it can fit this in. It starts the mission wherever its first assignment needs it. */
  public boolean canRun(Assignment assignment) {
    Map.Entry<Long, Assignment> before = assignments.floorEntry(assignment.startMs());
    Map.Entry<Long, Assignment> after = assignments.higherEntry(assignment.startMs());
    return assignment.startMs() > activeFromMs
        && (before == null || leavesTime(before.getValue(), assignment))
        && (after == null || leavesTime(assignment, after.getValue()));
  }

  private boolean leavesTime(Assignment first, Assignment second) {
    return first.endMs() + travelMs(first.stop().wayM(second.stop())) < second.startMs();
  }
}
