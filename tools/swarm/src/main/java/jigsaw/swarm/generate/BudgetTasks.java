package jigsaw.swarm.generate;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import jigsaw.swarm.generate.fleet.Assignment;
import jigsaw.swarm.generate.fleet.Bookings;
import jigsaw.swarm.generate.fleet.Fleet;
import jigsaw.swarm.generate.fleet.Stop;
import jigsaw.swarm.generate.fleet.WorkArea;
import jigsaw.swarm.generate.fleet.Workload;
import jigsaw.swarm.generate.fleet.Zone;
import org.jspecify.annotations.Nullable;

/**
 * Several agents emit equal shares in a zone. {@link Budgets} later sizes the shares.
 *
 * <p>{@code few-large} has 3 agents and 3 emissions, and {@code many-small} has 8 and 16, within 6
 * s. Their near misses are sized to stay under the budget. In the near miss {@code too-slow}, the
 * first share has just left the lookback.
 */
final class BudgetTasks {
  /** Shares that would break the budget, had the first not just left the lookback. */
  static final String TOO_SLOW = "too-slow";

  private static final int FEW_AGENTS = 3;
  private static final int MANY_AGENTS = 8;

  private BudgetTasks() {}

  static @Nullable TaskDraft draft(WorkArea area, TaskDraft.Order order, SplittableRandom random) {
    return draftIn(area.zones.get(random.nextInt(area.zones.size())), order, random);
  }

  /** Drafts tasks against the huge zone, on ground that no other zone covers. */
  static TaskDraft.Drafter againstHugeZone(Fleet fleet) {
    return (area, order, random) -> {
      int column = random.nextInt(Zone.BLOCKS_ACROSS);
      int row = random.nextInt(Zone.BLOCKS_ACROSS);
      boolean open =
          fleet.isInHugeZone(area)
              && !fleet.busiestAreas.contains(area)
              && area.zones.stream()
                  .noneMatch(zone -> zone.column() == column && zone.row() == row);
      return open
          ? draftIn(new Zone(fleet.hugeZoneIndex(), column, row, new Bookings()), order, random)
          : null;
    };
  }

  private static @Nullable TaskDraft draftIn(
      Zone zone, TaskDraft.Order order, SplittableRandom random) {
    long atMs = order.atMs();
    // The variant follows from the time, so that retries do not favour the easier ones.
    boolean many = atMs % 2 == 0;
    long expiredMs = Math.floorDiv(atMs, 1000) * 1000 + 999 - Zone.WITHIN_MS;
    boolean slow = !order.attack() && atMs % 20 == 1 && expiredMs > order.earliestMs();
    long spanMs = random.nextLong(1500, 6000);
    long firstMs = slow ? expiredMs : atMs - spanMs;
    // An attack's Violation lasts to the end of a window, and the next task needs a clean one.
    long freeMs = atMs + Zone.WITHIN_MS + 1000 + (order.attack() ? Workload.WINDOW_MS : 0);
    if (!zone.bookings().isFree(firstMs, freeMs)) {
      return null;
    }
    int agents = many ? MANY_AGENTS : FEW_AGENTS;
    long[] timesMs =
        random.longs(many ? 2L * agents : agents, atMs - spanMs, atMs).sorted().toArray();
    timesMs[0] = firstMs;
    timesMs[timesMs.length - 1] = atMs;
    List<TaskDraft.Role> roles = new ArrayList<>();
    for (int role = 0; role < agents; role++) {
      List<Assignment.Piece> pieces = new ArrayList<>();
      for (int i = role; i < timesMs.length; i += agents) {
        pieces.add(new Assignment.Emit(timesMs[i], order.task()));
      }
      Stop anywhere = Stop.random(random);
      roles.add(
          member -> {
            Stop from =
                Objects.requireNonNullElse(member.stopBefore(pieces.getFirst().timeMs()), anywhere);
            return Assignment.at(zone.nearestTo(from), pieces);
          });
    }
    String variant = many ? "many-small" : "few-large";
    return new TaskDraft(
        zone.index(),
        slow ? TOO_SLOW : variant,
        roles,
        () -> zone.bookings().book(firstMs, freeMs));
  }
}
