package jigsaw.control.orders;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import jigsaw.api.configuration.Plan;
import jigsaw.control.admin.Outcome;
import jigsaw.core.change.MissionEdit;
import jigsaw.core.change.MissionItem;
import jigsaw.core.change.MissionItems;
import jigsaw.core.change.StatedMission;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Permit;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.text.Unicode;

/** Takes the permits that an order ends at their last place out of the plans that are waiting. */
public final class EndedPermits {
  private EndedPermits() {}

  /**
   * For a change that applies from that time, to a mission that was {@code before}.
   *
   * @param revision that of its order. The author of a later plan knew of it
   * @param kept the permits that another region still has then, and which so have not ended
   */
  static Outcome leftOutOfPlans(
      Mission before, Outcome outcome, long fromMs, long revision, Set<String> kept) {
    if (outcome.next().plans().isEmpty()) {
      return outcome;
    }
    Set<String> ended = between(before, outcome.next().mission(), fromMs);
    ended.removeAll(kept);
    return leftOut(outcome, plan -> plan.id() < revision ? ended : Set.of());
  }

  /** The same outcome, in which each plan lacks the permits that have ended for it. */
  static Outcome leftOut(Outcome outcome, Function<Plan, Set<String>> ended) {
    List<String> changes = new ArrayList<>(outcome.changes());
    List<Plan> plans = new ArrayList<>();
    for (Plan plan : outcome.next().plans()) {
      Mission values = plan.edit().values();
      SortedSet<String> dropped = new TreeSet<>(namesAt(placesOf(values), plan.fromMs()));
      dropped.retainAll(ended.apply(plan));
      dropped.forEach(
          name -> changes.add("~ plan %d: without permit %s".formatted(plan.id(), name)));
      MissionEdit edit = new MissionEdit(plan.edit().items(), without(dropped, values));
      // Left in the base, it would pass for one that the plan ends.
      Optional<Mission> base = plan.base().map(found -> without(dropped, found));
      plans.add(
          dropped.isEmpty()
              ? plan
              : new Plan(plan.id(), plan.fromMs(), edit, plan.joining(), base, plan.keptPermits()));
    }
    return new Outcome(outcome.next().withPlans(plans.stream()), changes);
  }

  /** To remove a place is not to end its permits elsewhere. */
  public static Set<String> between(Mission before, Mission after, long fromMs) {
    Mission left = StatedMission.latest(after);
    Mission had = StatedMission.latest(before);
    List<MissionItem> remaining = List.copyOf(MissionItems.of(left).items());
    Mission kept = MissionItems.of(had).only(remaining).toMission(had);
    Set<String> ended = new TreeSet<>(namesAt(placesOf(kept), fromMs));
    ended.removeAll(namesAt(placesOf(left), fromMs));
    return ended;
  }

  /** How the mission spells that name, if it has such a permit from that time on. */
  static Set<String> namedAs(String name, Mission mission, long fromMs) {
    return namesAt(placesOf(mission), fromMs).stream()
        .filter(one -> Unicode.same(one, name))
        .collect(Collectors.toSet());
  }

  public static Stream<PlaceSpec> placesOf(Mission mission) {
    return mission.rules().stream().flatMap(rule -> rule.places().stream());
  }

  private static Set<String> namesAt(Stream<PlaceSpec> places, long fromMs) {
    return places
        .flatMap(place -> place.terms().permits().stream())
        .filter(permit -> permit.toMs() > fromMs)
        .map(Permit::name)
        .collect(Collectors.toSet());
  }

  static Mission without(Set<String> names, Mission values) {
    return values.withRules(
        values.rules().stream()
            .map(rule -> rule.withEachPlace(place -> without(names, place)))
            .toList());
  }

  private static PlaceSpec without(Set<String> names, PlaceSpec place) {
    return place.withPermits(
        place.terms().permits().stream().filter(one -> !names.contains(one.name())).toList());
  }
}
