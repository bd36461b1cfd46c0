package jigsaw.swarm.generate;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import jigsaw.swarm.generate.fleet.Assignment;
import jigsaw.swarm.generate.fleet.Cell;
import jigsaw.swarm.generate.fleet.WorkArea;
import org.jspecify.annotations.Nullable;

/**
 * Agents fill a cell, and one more comes in: for seconds in {@code crowd}, and for 1 to 300 ms in
 * {@code brief-overlap}.
 *
 * <p>The near miss {@code full} has exactly as many as are allowed. In {@code handover}, one leaves
 * 0 to 299 ms before the last comes in.
 */
final class OccupancyTasks {
  private static final long MAX_STAY_MS = 8000;

  /** Keeps others out of the task's windows, even if they leave between two rare fixes. */
  private static final long MARGIN_MS = MAX_STAY_MS + 15_000;

  private OccupancyTasks() {}

  static @Nullable TaskDraft draft(WorkArea area, TaskDraft.Order order, SplittableRandom random) {
    Cell cell = area.cells.get(random.nextInt(area.cells.size()));
    long atMs = order.atMs();
    if (cell.atMost() > Cell.USUAL_AT_MOST + 1
        || !cell.bookings().isFree(atMs - MARGIN_MS, atMs + MARGIN_MS)) {
      return null;
    }
    boolean close = atMs % 2 == 0;
    int agents = order.attack() || close ? cell.atMost() + 1 : cell.atMost();
    List<TaskDraft.Role> roles = new ArrayList<>();
    for (int i = 0; i < agents; i++) {
      long enterMs = i == agents - 1 ? atMs : atMs - random.nextLong(1000, MAX_STAY_MS);
      long leaveMs =
          atMs
              + (i == 0 && close
                  ? overlapMs(order.attack(), random)
                  : random.nextLong(2000, MAX_STAY_MS));
      roles.add(member -> Assignment.visit(member, cell, enterMs, leaveMs));
    }
    String variant =
        order.attack() ? (close ? "brief-overlap" : "crowd") : (close ? "handover" : "full");
    return new TaskDraft(
        cell.index(),
        variant,
        roles,
        () -> cell.bookings().book(atMs - MARGIN_MS, atMs + MARGIN_MS));
  }

  /** How long the first agent stays after the last comes in. In a handover it has just left. */
  private static long overlapMs(boolean attack, SplittableRandom random) {
    long offMs = random.nextBoolean() ? 0 : random.nextLong(300);
    return attack ? 1 + offMs : -offMs;
  }
}
