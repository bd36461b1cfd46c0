package jigsaw.swarm.generate;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.SettingValue;
import jigsaw.core.spec.Settings;
import jigsaw.core.spec.Step;
import jigsaw.swarm.generate.fleet.Assignment;
import jigsaw.swarm.generate.fleet.Fleet;
import jigsaw.swarm.generate.fleet.Site;
import jigsaw.swarm.generate.fleet.WorkArea;
import org.jspecify.annotations.Nullable;

/**
 * Three agents each collect one kind at a site's stop. In the attack {@code in-order} they do so as
 * the rule's steps say. In the near miss {@code out-of-order} the first two have changed places,
 * and in {@code too-slow} the first comes 2 s too early.
 */
final class SequenceTasks {
  /** Every second site has the rule. */
  private static final int SITES_FOR_EACH = 2;

  private static final int STEPS = 3;
  private static final long WITHIN_MS = 8000;
  private static final double SIDE_M = 20;

  /** No work for another site is done this near to a task's. */
  private static final double ALONE_M = 120;

  private SequenceTasks() {}

  static @Nullable TaskDraft draft(WorkArea area, TaskDraft.Order order, SplittableRandom random) {
    Site site = area.sites.get(random.nextInt(CollectionTasks.ROUTINE_SITES, area.sites.size()));
    boolean alone =
        area.sites.stream()
            .allMatch(other -> other.index == site.index || other.stop.wayM(site.stop) > ALONE_M);
    if (site.taken || site.index % SITES_FOR_EACH != 0 || !alone) {
      return null;
    }
    boolean slow = !order.attack() && random.nextBoolean();
    boolean swapped = !order.attack() && !slow;
    long[] beforeMs = {
      slow ? WITHIN_MS + 2000 : random.nextLong(5000, WITHIN_MS - 1000),
      random.nextLong(1000, 3000),
      0
    };
    if (order.atMs() - beforeMs[0] < order.earliestMs()) {
      return null;
    }
    List<TaskDraft.Role> roles = new ArrayList<>();
    for (int i = 0; i < STEPS; i++) {
      int kind = swapped && i < 2 ? 1 - i : i;
      Assignment assignment =
          Assignment.at(
              site.stop, List.of(new Assignment.Collect(order.atMs() - beforeMs[i], kind, site)));
      roles.add(member -> member.kinds.contains(kind) ? assignment : null);
    }
    String variant = slow ? "too-slow" : swapped ? "out-of-order" : "in-order";
    return new TaskDraft(site.index / SITES_FOR_EACH, variant, roles, () -> site.taken = true);
  }

  static Mission addRule(Mission mission, Fleet fleet) {
    List<PlaceSpec> stops = new ArrayList<>();
    for (WorkArea area : fleet.areas) {
      for (Site site : area.sites) {
        if (site.index % SITES_FOR_EACH == 0) {
          stops.add(
              new PlaceSpec(
                  "stop-" + (site.index + 1),
                  MissionMaker.square(
                      area, site.stop.x() - SIDE_M / 2, site.stop.y() - SIDE_M / 2, SIDE_M),
                  0));
        }
      }
    }
    List<Step> steps =
        Site.KINDS.stream()
            .limit(STEPS)
            .map(kind -> new Step("collect", List.of(), Map.of(Step.KIND, kind)))
            .toList();
    RuleSpec rule =
        new RuleSpec("in-turn", "sequence", RuleSpec.Scope.REACH, stops, WITHIN_MS, List.of())
            .with(Settings.STEPS, new SettingValue.Steps(steps));
    return mission.withRules(Stream.concat(mission.rules().stream(), Stream.of(rule)).toList());
  }
}
