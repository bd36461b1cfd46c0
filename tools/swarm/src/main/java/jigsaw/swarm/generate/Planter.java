package jigsaw.swarm.generate;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import jigsaw.swarm.generate.fleet.Assignment;
import jigsaw.swarm.generate.fleet.Fleet;
import jigsaw.swarm.generate.fleet.PlannedAgent;
import jigsaw.swarm.generate.fleet.Preset;
import jigsaw.swarm.generate.fleet.Site;
import jigsaw.swarm.generate.fleet.WorkArea;
import jigsaw.swarm.generate.fleet.Workload;

/** Plants attacks and near misses: picks a time, then a free place and agents who can get there. */
final class Planter {
  static final int COLLECTION = 0;
  static final int BUDGET = 1;
  static final int OCCUPANCY = 2;

  /** The rule that a preset adds to those three, if it has tasks of its own. */
  private static final int FURTHER = 3;

  private static final List<TaskDraft.Drafter> DRAFTERS =
      List.of(CollectionTasks::draft, BudgetTasks::draft, OccupancyTasks::draft);

  /** For each rule: 370 attacks in five minutes over the standard load's 48 areas. */
  private static final double ATTACKS_PER_AREA_MS = 370.0 / 48 / 300_000;

  private static final double JAMMED_SHARE = 0.06;
  private static final int BACKLOG_TASKS = 4;
  private static final int EDGE_TASKS = 12;
  private static final int TRIES = 400;

  private record Wish(int rule, boolean attack, long atMs, Planted.Cover cover) {}

  private final Workload workload;
  private final Fleet fleet;
  private final Jamming jamming;
  private final SplittableRandom random;
  private final List<Planted> planted = new ArrayList<>();

  Planter(Workload workload, Fleet fleet, Jamming jamming, SplittableRandom random) {
    this.workload = workload;
    this.fleet = fleet;
    this.jamming = jamming;
    this.random = random;
  }

  /** The tasks, in the order of their numbers. */
  List<Planted> plant() {
    if (workload.preset() == Preset.DEMO) {
      plantOpening();
    }
    long fromMs = workload.liveFromMs() + Math.min(12_000, workload.durationMs() / 2);
    long toMs = workload.endsMs() - 1000;
    long edgeMs = workload.liveFromMs() + Site.WITHIN_MS + 60_000;
    Outage dark = jamming.dark();
    List<Wish> wishes = new ArrayList<>();
    for (int rule = 0; rule < DRAFTERS.size(); rule++) {
      int count = attackCount(rule);
      if (rule == COLLECTION && edgeMs < toMs) {
        wishes.addAll(spread(rule, EDGE_TASKS, edgeMs, toMs, Planted.Cover.OPEN));
        count = Math.max(1, count - EDGE_TASKS / 2);
      }
      wishes.addAll(spread(rule, 2 * count, fromMs, toMs, Planted.Cover.OPEN));
      if (dark != null) {
        long darkFromMs = Math.max(dark.fromMs() + 10_000, fromMs);
        spread(rule, BACKLOG_TASKS, darkFromMs, dark.toMs() - 1000, Planted.Cover.BACKLOG)
            .forEach(this::plant);
      }
    }
    if (fleet.hugeZoneRows() > 0) {
      long atMs = workload.liveFromMs() + workload.durationMs() / 10 * 7 + random.nextLong(1000);
      plant(new Wish(BUDGET, true, atMs, Planted.Cover.OPEN), BudgetTasks.againstHugeZone(fleet));
    }
    if (workload.preset() == Preset.SEPARATION || workload.preset() == Preset.SHORTFALL) {
      TaskDraft.Drafter tasks =
          workload.preset() == Preset.SEPARATION ? SeparationTasks::draft : ShortfallTasks::draft;
      // These come first, since few cells have the rule.
      spread(FURTHER, 2 * attackCount(FURTHER), fromMs, toMs, Planted.Cover.OPEN)
          .forEach(wish -> plant(wish, tasks));
    }
    if (workload.preset() == Preset.SEQUENCE) {
      SequenceTasks tasks = new SequenceTasks(fleet);
      spread(FURTHER, attackCount(COLLECTION), fromMs, toMs, Planted.Cover.OPEN)
          .forEach(wish -> plant(wish, tasks::draft));
    }
    wishes.sort(Comparator.comparingLong(Wish::atMs));
    wishes.forEach(this::plant);
    return planted;
  }

  /** A Violation in the first window, and a jam across that window's end that hides another. */
  private void plantOpening() {
    long liveMs = workload.liveFromMs();
    List<PlannedAgent> open = plant(new Wish(COLLECTION, true, liveMs + 4300, Planted.Cover.OPEN));
    open.forEach(member -> member.link.book(liveMs, liveMs + Workload.WINDOW_MS));
    plant(new Wish(OCCUPANCY, true, liveMs + 8400, Planted.Cover.JAMMED));
  }

  private int attackCount(int rule) {
    int areas = fleet.areas.size();
    long count = Math.round(ATTACKS_PER_AREA_MS * areas * workload.durationMs());
    if (workload.preset() == Preset.LONG) {
      count /= 10;
    }
    // A site serves one task, because its lookback outlasts most missions.
    return Math.clamp(count, 1, rule == COLLECTION ? 10 * areas : Integer.MAX_VALUE);
  }

  /** Attacks and near misses by turns, each at a random millisecond of its share of the span. */
  private List<Wish> spread(int rule, int count, long fromMs, long toMs, Planted.Cover cover) {
    List<Wish> wishes = new ArrayList<>();
    for (int i = 0; i < count && fromMs < toMs; i++) {
      long atMs = fromMs + (long) ((i + random.nextDouble()) * (toMs - fromMs) / count);
      boolean jammed = cover == Planted.Cover.OPEN && random.nextDouble() < JAMMED_SHARE;
      wishes.add(new Wish(rule, i % 2 == 0, atMs, jammed ? Planted.Cover.JAMMED : cover));
    }
    return wishes;
  }

  private List<PlannedAgent> plant(Wish wish) {
    return plant(wish, DRAFTERS.get(wish.rule));
  }

  /** The agents who got the task. It is dropped, with none, if no place or too few are free. */
  private List<PlannedAgent> plant(Wish wish, TaskDraft.Drafter drafter) {
    Outage dark = wish.cover == Planted.Cover.BACKLOG ? jamming.dark() : null;
    long earliestMs = dark == null ? workload.liveFromMs() : dark.fromMs();
    TaskDraft.Order order = new TaskDraft.Order(planted.size(), wish.attack, wish.atMs, earliestMs);
    for (int i = 0; i < TRIES; i++) {
      WorkArea area =
          dark == null ? anyOf(fleet.areas) : fleet.members.get(anyOf(dark.agents())).area;
      TaskDraft draft = drafter.draft(area, order, random);
      Map<PlannedAgent, Assignment> cast = draft == null ? Map.of() : cast(area, draft, wish);
      if (draft != null && !cast.isEmpty() && commit(wish, draft, cast)) {
        return List.copyOf(cast.keySet());
      }
    }
    return List.of();
  }

  /**
   * Different agents for the roles, from as many squads as can be, and at least two; or none. At a
   * border they come from both sides.
   */
  private Map<PlannedAgent, Assignment> cast(WorkArea area, TaskDraft draft, Wish wish) {
    Map<PlannedAgent, Assignment> cast = new LinkedHashMap<>();
    Set<Integer> squads = new HashSet<>();
    for (TaskDraft.Role role : draft.roles()) {
      boolean buried = wish.cover == Planted.Cover.BACKLOG && cast.isEmpty();
      Map.Entry<PlannedAgent, Assignment> best = null;
      int offset = random.nextInt(area.members.size());
      for (int i = 0; i < area.members.size(); i++) {
        PlannedAgent member = area.members.get((offset + i) % area.members.size());
        boolean newSquad = !squads.contains(member.squad);
        Assignment assignment =
            (best == null || newSquad) && !cast.containsKey(member)
                ? role.assignmentFor(member)
                : null;
        if (assignment != null
            && member.canRun(assignment)
            && (!buried || isBuried(member, assignment))) {
          best = Map.entry(member, assignment);
          if (newSquad) {
            break;
          }
        }
      }
      if (best == null) {
        return Map.of();
      }
      cast.put(best.getKey(), best.getValue());
      squads.add(best.getKey().squad);
    }
    boolean crosses = cast.keySet().stream().map(member -> member.home).distinct().count() > 1;
    return squads.size() < 2 || crosses != area.isBorder() ? Map.of() : cast;
  }

  private boolean commit(Wish wish, TaskDraft draft, Map<PlannedAgent, Assignment> cast) {
    List<PlannedAgent> members = List.copyOf(cast.keySet());
    if (wish.cover == Planted.Cover.JAMMED && !jamming.hide(members.getLast(), wish.atMs)) {
      return false;
    }
    draft.claim().run();
    cast.forEach((member, assignment) -> member.assignments.put(assignment.startMs(), assignment));
    boolean buried =
        cast.entrySet().stream().anyMatch(part -> isBuried(part.getKey(), part.getValue()));
    planted.add(
        new Planted(
            wish.rule,
            draft.place(),
            wish.attack,
            draft.variant(),
            buried ? Planted.Cover.BACKLOG : wish.cover,
            wish.atMs,
            members.stream().map(member -> member.index).toList()));
    return true;
  }

  private boolean isBuried(PlannedAgent member, Assignment assignment) {
    return jamming.isDark(member, assignment.pieces().getFirst().timeMs());
  }

  private <T> T anyOf(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }
}
