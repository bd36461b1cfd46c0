package jigsaw.core.change;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Permit;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.Tolerance;

/**
 * The permits that places have had. A change replaces a place and folds its lookback again, so the
 * new place must permit for that past just what was permitted at the time.
 */
public final class PermitHistory {
  private final Map<MissionItem, List<PlaceSpec>> versions;
  private final Map<MissionItem, MissionItem> formerNames;
  private final long changeMs;

  /** For a change that makes the rules those stated, from that time. */
  PermitHistory(Mission current, List<RuleSpec> stated, long changeMs) {
    this.changeMs = changeMs;
    versions = versionsIn(current.rules());
    formerNames = Renamings.between(StatedMission.latest(current).rules(), stated);
  }

  /** The place with its stated permits from the change on, and its real ones before. */
  PlaceSpec continued(RuleSpec rule, PlaceSpec stated) {
    List<Permit> permits = new ArrayList<>(during(stated, changeMs, Mission.NO_END));
    permits.addAll(inForceAt(pastOf(rule, stated), changeMs));
    long keptFromMs = changeMs - rule.withinMs() - 4 * Tolerance.MAX_CLOCK_MS;
    return stated.withPermits(
        stated.terms().withPermits(permits).permits().stream()
            .filter(permit -> permit.toMs() > keptFromMs)
            .toList());
  }

  /** Its earlier versions, oldest first. */
  private List<PlaceSpec> pastOf(RuleSpec rule, PlaceSpec stated) {
    MissionItem own = MissionItem.ofPlace(rule.name(), stated.name());
    return versions.getOrDefault(formerNames.getOrDefault(own, own), List.of());
  }

  /** Each version's permits for its own time, up to {@code endMs}. */
  private static List<Permit> inForceAt(List<PlaceSpec> versions, long endMs) {
    List<Permit> permits = new ArrayList<>();
    long untilMs = endMs;
    for (int i = versions.size() - 1; i >= 0; i--) {
      long fromMs = i == 0 ? 0 : Math.min(untilMs, versions.get(i).span().fromMs());
      permits.addAll(during(versions.get(i), fromMs, untilMs));
      untilMs = fromMs;
    }
    return permits;
  }

  /**
   * The stated rules, with the permits that their places have had in that mission and that its
   * exports no longer list. One that is stated again counts as it is stated.
   */
  public static List<RuleSpec> withForgotten(List<RuleSpec> stated, Mission ran) {
    Map<MissionItem, List<PlaceSpec>> versions = versionsThroughRenamings(ran.rules());
    return stated.stream()
        .map(
            rule ->
                rule.withEachPlace(
                    place ->
                        withForgotten(
                            place,
                            versions.getOrDefault(
                                MissionItem.ofPlace(rule.name(), place.name()), List.of(place)))))
        .toList();
  }

  private static PlaceSpec withForgotten(PlaceSpec stated, List<PlaceSpec> versions) {
    Map<String, List<Permit>> listed =
        Stream.of(stated, versions.getLast())
            .flatMap(place -> place.terms().permits().stream())
            .collect(Collectors.groupingBy(Permit::name));
    Stream<Permit> forgotten =
        inForceAt(versions, Mission.NO_END).stream()
            .filter(
                old ->
                    listed.getOrDefault(old.name(), List.of()).stream()
                        .noneMatch(one -> one.overlaps(old.fromMs(), old.toMs())));
    return stated.withPermits(Stream.concat(stated.terms().permits().stream(), forgotten).toList());
  }

  /** Whether a change alters who is permitted at one of the remaining places in those times. */
  public static boolean differs(Mission before, Mission after, long fromMs, long toMs) {
    Map<MissionItem, List<PlaceSpec>> earlier = versionsIn(StatedMission.rulesAt(before, fromMs));
    Set<String> changedSquads = new HashSet<>();
    IntStream.range(0, before.agents().size())
        .mapToObj(
            agent ->
                Stream.of(before, after)
                    .map(one -> one.agents().get(agent).squad())
                    .distinct()
                    .toList())
        .filter(squads -> squads.size() > 1)
        .forEach(changedSquads::addAll);
    return versionsIn(StatedMission.rulesAt(after, fromMs)).entrySet().stream()
        .anyMatch(
            place -> {
              List<Permit> has = during(place.getValue().getLast(), fromMs, toMs);
              List<Permit> had =
                  earlier.getOrDefault(place.getKey(), List.of()).stream()
                      .flatMap(old -> during(old, fromMs, toMs).stream())
                      .toList();
              return !has.equals(had)
                  || has.stream()
                      .anyMatch(permit -> changedSquads.stream().anyMatch(permit::names));
            });
  }

  static List<Permit> during(PlaceSpec place, long fromMs, long toMs) {
    return place.terms().permits().stream()
        .flatMap(one -> one.cutTo(fromMs, toMs).stream())
        .toList();
  }

  private static Map<MissionItem, List<PlaceSpec>> versionsIn(List<RuleSpec> rules) {
    Map<MissionItem, List<PlaceSpec>> versions = new HashMap<>();
    for (RuleSpec rule : rules) {
      for (PlaceSpec place : rule.places()) {
        versions
            .computeIfAbsent(MissionItem.ofPlace(rule.name(), place.name()), _ -> new ArrayList<>())
            .add(place);
      }
    }
    // One of the LostPlaces comes last in its rule, however old it is.
    versions
        .values()
        .forEach(all -> all.sort(Comparator.comparingLong(place -> place.span().fromMs())));
    return versions;
  }

  /** As {@link #versionsIn}, but a place's versions begin with those under its former names. */
  private static Map<MissionItem, List<PlaceSpec>> versionsThroughRenamings(List<RuleSpec> rules) {
    Map<Long, List<RuleSpec>> ended = new HashMap<>();
    Map<Long, List<RuleSpec>> begun = new TreeMap<>();
    for (RuleSpec rule : rules) {
      for (PlaceSpec place : rule.places()) {
        RuleSpec alone = rule.withPlaces(List.of(place));
        begun.computeIfAbsent(place.span().fromMs(), _ -> new ArrayList<>()).add(alone);
        ended.computeIfAbsent(place.span().toMs(), _ -> new ArrayList<>()).add(alone);
      }
    }
    Map<MissionItem, List<PlaceSpec>> versions = new HashMap<>();
    begun.forEach(
        (changeMs, added) -> {
          Renamings.between(ended.getOrDefault(changeMs, List.of()), added)
              .forEach(
                  (name, former) ->
                      versions.put(
                          name, new ArrayList<>(versions.getOrDefault(former, List.of()))));
          versionsIn(added)
              .forEach(
                  (name, next) ->
                      versions.computeIfAbsent(name, _ -> new ArrayList<>()).addAll(next));
        });
    return versions;
  }
}
