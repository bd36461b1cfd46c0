package jigsaw.swarm.generate;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Hours;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Period;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.PlaceTerms;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.SettingValue;
import jigsaw.core.spec.Settings;
import jigsaw.swarm.generate.fleet.Assignment;
import jigsaw.swarm.generate.fleet.Cell;
import jigsaw.swarm.generate.fleet.Fleet;
import jigsaw.swarm.generate.fleet.WorkArea;
import org.jspecify.annotations.Nullable;

/**
 * A drone visits a cell that it may enter only while a ground robot is inside. In the near miss
 * {@code escorted} one is there throughout. In the attack {@code unescorted} it has just left.
 */
final class ShortfallTasks {
  /** Every tenth cell and zone has a rule. */
  private static final int PLACES_FOR_EACH = 10;

  private static final long MARGIN_MS = 45_000;
  private static final long VISIT_MS = 2000;
  private static final long ESCORT_MS = 24_000;
  private static final long PATROL_MS = 2000;

  private ShortfallTasks() {}

  static @Nullable TaskDraft draft(WorkArea area, TaskDraft.Order order, SplittableRandom random) {
    Cell cell = area.cells.get(random.nextInt(area.cells.size()));
    long atMs = order.atMs();
    long leavesMs = order.attack() ? atMs - 6000 : atMs + ESCORT_MS / 2;
    long entersMs = leavesMs - (order.attack() ? VISIT_MS : ESCORT_MS);
    if (cell.index() % PLACES_FOR_EACH != 0
        || entersMs < order.earliestMs()
        || !cell.bookings().isFree(atMs - MARGIN_MS, atMs + MARGIN_MS)) {
      return null;
    }
    return new TaskDraft(
        cell.index() / PLACES_FOR_EACH,
        order.attack() ? "unescorted" : "escorted",
        List.of(
            member -> member.flies ? null : Assignment.visit(member, cell, entersMs, leavesMs),
            member -> member.flies ? Assignment.visit(member, cell, atMs, atMs + VISIT_MS) : null),
        () -> cell.bookings().book(atMs - MARGIN_MS, atMs + MARGIN_MS));
  }

  /**
   * Adds the rule of the tasks, and two budgets. One wants a ground robot's time in a task's cell
   * just then, and its tasks are added to {@code planted}. The other wants some emission in a zone
   * all the time, and routine traffic decides it.
   */
  static Mission addRules(Mission mission, Fleet fleet, List<Planted> planted) {
    List<AgentSpec> agents = new ArrayList<>(mission.agents());
    fleet.members.forEach(
        one ->
            agents.set(
                one.index, agents.get(one.index).withTags(List.of(one.flies ? "drone" : "guard"))));
    SettingValue guards = new SettingValue.Kinds(List.of("guard"));
    List<PlaceSpec> cells = someOf(mission.rules().get(Planter.OCCUPANCY));
    List<RuleSpec> rules = new ArrayList<>(mission.rules());
    int escort = rules.size();
    rules.add(
        rule("escort", "occupancy", cells, 0)
            .with(Settings.AGENTS, guards)
            .with(Settings.WHEN, new SettingValue.Kinds(List.of("drone"))));
    rules.add(rule("beacon", "budget", someOf(mission.rules().get(Planter.BUDGET)), 10_000));

    Map<Integer, PlaceSpec> patrolled = new LinkedHashMap<>();
    for (Planted task : List.copyOf(planted)) {
      if (task.rule() == escort && !patrolled.containsKey(task.place())) {
        long endMs = task.atMs() / 1000 * 1000 + 1000;
        Hours hours = new Hours(List.of(new Period(endMs - PATROL_MS, endMs, null)));
        planted.add(
            new Planted(
                rules.size(),
                patrolled.size(),
                task.attack(),
                task.variant(),
                task.cover(),
                task.atMs(),
                task.agents()));
        patrolled.put(
            task.place(),
            cells.get(task.place()).withTerms(new PlaceTerms(List.of(), hours, List.of())));
      }
    }
    if (!patrolled.isEmpty()) {
      rules.add(
          rule("patrol", "budget", List.copyOf(patrolled.values()), PATROL_MS)
              .with(Settings.AGENTS, guards)
              .with("sum", new SettingValue.Word("seconds")));
    }
    return mission.withAgents(agents).withRules(rules);
  }

  private static List<PlaceSpec> someOf(RuleSpec rule) {
    return IntStream.range(0, rule.places().size())
        .filter(place -> place % PLACES_FOR_EACH == 0)
        .mapToObj(place -> rule.places().get(place).withLimit(1))
        .toList();
  }

  private static RuleSpec rule(String name, String type, List<PlaceSpec> places, long withinMs) {
    return new RuleSpec(
        name, type + RuleSpec.SHORTFALL, RuleSpec.Scope.REACH, places, withinMs, List.of());
  }
}
