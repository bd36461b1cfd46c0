package jigsaw.swarm.generate;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.SettingValue;
import jigsaw.core.spec.Settings;
import jigsaw.swarm.generate.fleet.Assignment;
import jigsaw.swarm.generate.fleet.Cell;
import jigsaw.swarm.generate.fleet.Fleet;
import jigsaw.swarm.generate.fleet.WorkArea;
import org.jspecify.annotations.Nullable;

/**
 * One agent goes into a cell, and a second steps in at the gate when the first is furthest from it.
 * In the attack {@code too-near} the first is then 8 m inside, and in the near miss {@code apart}
 * 30 m. The cell's rule demands 15 m.
 */
final class SeparationTasks {
  /** Every tenth cell has the rule. */
  private static final int CELLS_FOR_EACH = 10;

  private static final double AT_LEAST_M = 15;
  private static final double FROM_THE_CRANE_M = 30;
  private static final long MARGIN_MS = 45_000;

  /** The work areas with a crane hold one agent in so many. */
  private static final int AGENTS_FOR_EACH = 6;

  private SeparationTasks() {}

  static @Nullable TaskDraft draft(WorkArea area, TaskDraft.Order order, SplittableRandom random) {
    Cell cell = area.cells.get(random.nextInt(area.cells.size()));
    long atMs = order.atMs();
    if (cell.index() % CELLS_FOR_EACH != 0
        || !cell.bookings().isFree(atMs - MARGIN_MS, atMs + MARGIN_MS)) {
      return null;
    }
    double depthM = order.attack() ? 8 : Cell.SIDE_M / 4;
    TaskDraft.Role first =
        member -> {
          // A visit goes in for its first half, at half the agent's top speed.
          long halfMs = (long) Math.ceil(2000 * depthM / member.maxSpeedMps());
          return Assignment.visit(member, cell, atMs - halfMs, atMs + halfMs);
        };
    long leaveMs = atMs + random.nextLong(100, 200);
    return new TaskDraft(
        cell.index() / CELLS_FOR_EACH,
        order.attack() ? "too-near" : "apart",
        List.of(first, member -> Assignment.visit(member, cell, atMs, leaveMs)),
        () -> cell.bookings().book(atMs - MARGIN_MS, atMs + MARGIN_MS));
  }

  /**
   * Adds the rule of the tasks, and one that keeps all others off one robot in each of some whole
   * work areas. Nothing is planted there, and routine traffic often breaks it.
   */
  static Mission addRules(Mission mission, Fleet fleet) {
    List<PlaceSpec> all = mission.rules().get(Planter.OCCUPANCY).places();
    List<PlaceSpec> cells =
        IntStream.range(0, all.size())
            .filter(cell -> cell % CELLS_FOR_EACH == 0)
            .mapToObj(cell -> all.get(cell).withLimit(0))
            .toList();
    List<AgentSpec> agents = new ArrayList<>(mission.agents());
    agents.replaceAll(agent -> agent.withTags(List.of("mobile")));
    List<PlaceSpec> yards = new ArrayList<>();
    int inside = 0;
    for (WorkArea area : fleet.areas) {
      if (inside * AGENTS_FOR_EACH < agents.size()) {
        inside += area.members.size();
        yards.add(new PlaceSpec("yard-" + (yards.size() + 1), MissionMaker.outlineOf(area), 0));
        int crane =
            area.members.stream().filter(member -> !member.flies).findFirst().orElseThrow().index;
        agents.set(crane, agents.get(crane).withTags(List.of("crane")));
      }
    }
    List<RuleSpec> rules = new ArrayList<>(mission.rules());
    rules.add(rule("apart", cells, AT_LEAST_M));
    rules.add(
        rule("off-the-crane", yards, FROM_THE_CRANE_M)
            .with(Settings.BETWEEN, new SettingValue.Kinds(List.of("mobile", "crane"))));
    return mission.withAgents(agents).withRules(rules);
  }

  private static RuleSpec rule(String name, List<PlaceSpec> places, double metres) {
    return new RuleSpec(name, "separation", RuleSpec.Scope.REACH, places, 0, List.of())
        .with("at_least", new SettingValue.Metres(metres));
  }
}
