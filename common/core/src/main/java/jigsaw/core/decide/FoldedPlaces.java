package jigsaw.core.decide;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.RangeSet;
import jigsaw.core.report.BorderNames;
import jigsaw.core.report.HotPlaces;
import jigsaw.core.rule.Rule;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.Mission;

/**
 * For which of a shard's places and windows each other region has folded its agents' events. A
 * guest's seal says nothing of the others, so there it blocks wherever its bound allows, and
 * wherever it has paid a {@link Visit}.
 */
final class FoldedPlaces {
  /** The guest could change these windows of a place, and its home does not speak for them. */
  record Owed(int agent, int squad, RangeSet windows) {}

  private final NavigableMap<String, Map<Long, RangeSet>> byRegion = new TreeMap<>();

  /** By {@link HotPlaces#key}, for the places that have been asked about. It only saves work. */
  private final Map<Long, List<Owed>> owed = new HashMap<>();

  private final List<Visit> visits = new ArrayList<>(0);
  private final Set<Intrusion> intrusions = new LinkedHashSet<>();
  private Rulebook rulebook;

  FoldedPlaces(Rulebook rulebook) {
    this.rulebook = rulebook;
  }

  void follow(Rulebook next) {
    rulebook = next;
    owed.clear();
  }

  Set<Long> placesOf(String region) {
    return byRegion.getOrDefault(region, Map.of()).keySet();
  }

  /** Returns whether that changes anything. */
  boolean set(String region, Map<Long, RangeSet> windows) {
    Map<Long, RangeSet> before =
        Objects.requireNonNullElse(byRegion.put(region, windows), Map.of());
    Stream.concat(before.keySet().stream(), windows.keySet().stream())
        .filter(place -> !Objects.equals(before.get(place), windows.get(place)))
        .forEach(owed::remove);
    return !before.equals(windows);
  }

  void add(Visit visit) {
    visits.stream()
        .filter(visit::isOfSame)
        .findAny()
        .ifPresentOrElse(
            held -> held.windows().addAll(visit.windows()),
            () -> visits.add(visit.during(visit.windows().copy())));
  }

  /** Not a copy. */
  Set<Intrusion> intrusions() {
    return intrusions;
  }

  /** As {@link #endVisitsFrom}. Returns whether any has ended. */
  boolean endIntrusionsFrom(String region) {
    return intrusions.removeIf(
        one ->
            one.home().equals(region)
                && rulebook.borderNames().agentOf(one.log()) != BorderNames.UNKNOWN);
  }

  /** Each with the windows that still wait for it. */
  List<Visit> awaitedVisits(Predicate<Visit> wanted) {
    return visits.isEmpty()
        ? List.of()
        : visits.stream()
            .filter(wanted)
            .map(this::awaited)
            .filter(visit -> !visit.windows().isEmpty())
            .toList();
  }

  /**
   * Call it once the region's latest word has come. Returns the places that its agents had visited.
   */
  List<Long> endVisitsFrom(String region) {
    List<Long> places =
        visits.stream().filter(visit -> visit.home().equals(region)).map(Visit::place).toList();
    visits.replaceAll(visit -> visit.home().equals(region) ? awaited(visit) : visit);
    visits.removeIf(visit -> visit.windows().isEmpty());
    return places;
  }

  private Visit awaited(Visit visit) {
    return agentOf(visit) == BorderNames.UNKNOWN
        ? visit
        : visit.during(visit.windows().minus(foldedBy(visit.home(), visit.place())));
  }

  int agentOf(Visit visit) {
    return rulebook.borderNames().agentOf(visit.log());
  }

  private RangeSet foldedBy(String region, long place) {
    return byRegion.getOrDefault(region, Map.of()).getOrDefault(place, new RangeSet());
  }

  /** One guest stands for all those of its squad that owe no more. */
  List<Owed> owedAt(Rule rule, int place) {
    Mission mission = rulebook.mission();
    return !mission.homes().isSlice() || mission.isForeign(rule.index(), place)
        ? List.of()
        : owed.computeIfAbsent(HotPlaces.key(rule.index(), place), _ -> findOwed(rule, place));
  }

  private List<Owed> findOwed(Rule rule, int place) {
    Mission mission = rulebook.mission();
    RangeSet inForce = rule.windowsOf(place);
    List<Owed> found = new ArrayList<>(0);
    for (int squad = 0; squad < rulebook.roster().squadCount(); squad++) {
      String name = rulebook.roster().squadName(squad);
      if (!mission.homes().isGuestSquad(name)) {
        continue;
      }
      RangeSet unfolded =
          inForce.minus(
              foldedBy(mission.homes().homeOfSquad(name), HotPlaces.key(rule.index(), place)));
      for (int agent : unfolded.isEmpty() ? List.<Integer>of() : rulebook.roster().members(squad)) {
        RangeSet windows = Bounds.windowsOf(rulebook, agent, rule, place).sharedWith(unfolded);
        if (!windows.isEmpty()) {
          found.add(new Owed(agent, squad, windows));
          unfolded.removeAll(windows);
        }
      }
    }
    return found;
  }

  void write(ByteWriter out) {
    out.list(visits, Visit::write).list(intrusions, Intrusion::write);
    out.list(
        byRegion.entrySet(),
        (entry, to) -> Import.writeWindows(entry.getValue(), to.text(entry.getKey())));
  }

  void restore(ByteReader in) {
    visits.addAll(in.list(Visit::read));
    intrusions.addAll(in.list(Intrusion::read));
    for (int left = in.count(); left > 0; left--) {
      byRegion.put(in.text(), Import.readWindows(in));
    }
    owed.clear();
  }
}
