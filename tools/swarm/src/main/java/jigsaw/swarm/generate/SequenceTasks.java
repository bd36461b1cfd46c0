package jigsaw.swarm.generate;

import java.util.ArrayList;
import java.util.HashMap;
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
  private static final int STEPS = 3;
  private static final long WITHIN_MS = 8000;
  private static final double SIDE_M = 20;

  /**
   * All sites of every second area have the rule, since a collect that named a site without it
   * would count for each place in its range.
   */
  private final Map<Site, Integer> placeOf = new HashMap<>();

  private final List<PlaceSpec> places = new ArrayList<>();

  SequenceTasks(Fleet fleet) {
    for (int i = 0; i < fleet.areas.size(); i += 2) {
      WorkArea area = fleet.areas.get(i);
      for (Site site : area.sites) {
        double westM = site.stop.x() - SIDE_M / 2;
        double southM = site.stop.y() - Site.SETBACK_M - SIDE_M / 2;
        placeOf.put(site, places.size());
        places.add(new PlaceSpec(site.name, MissionMaker.square(area, westM, southM, SIDE_M), 0));
      }
    }
  }

  @Nullable TaskDraft draft(WorkArea area, TaskDraft.Order order, SplittableRandom random) {
    Site site = area.sites.get(random.nextInt(CollectionTasks.ROUTINE_SITES, area.sites.size()));
    Integer place = placeOf.get(site);
    if (site.taken || place == null) {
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
    return new TaskDraft(place, variant, roles, () -> site.taken = true);
  }

  Mission addRule(Mission mission) {
    List<Step> steps =
        Site.KINDS.stream()
            .limit(STEPS)
            .map(kind -> new Step("collect", List.of(), Map.of(Step.KIND, kind)))
            .toList();
    RuleSpec rule =
        new RuleSpec("in-turn", "sequence", RuleSpec.Scope.REACH, places, WITHIN_MS, List.of())
            .with(Settings.STEPS, new SettingValue.Steps(steps));
    return mission.withRules(Stream.concat(mission.rules().stream(), Stream.of(rule)).toList());
  }
}
