package jigsaw.operator.status;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import jigsaw.core.log.RangeSet;
import jigsaw.core.region.RosterRegion;
import jigsaw.core.scope.PlacesInBounds;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.ServicePeriod;
import jigsaw.core.spec.Span;
import jigsaw.core.verdict.EventRange;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import jigsaw.operator.region.Owners;

/**
 * What concerns a reader who asks about a region: the places that have ever been its own, and those
 * that its agents' areas or ranges have ever touched. So no order takes a place's past away. It
 * errs wide, and so gives no rights. {@link Owners} does.
 */
public final class Regions {

  private final Mission mission;
  private final Owners owners;
  private final Map<String, List<BitSet>> held = new ConcurrentHashMap<>();
  private final Map<String, RangeSet> placeless = new ConcurrentHashMap<>();

  /** By region and rule, and then by place, when the rows that touch it came into force. */
  private final Map<Map.Entry<String, Integer>, Map<Integer, List<Long>>> touchedSince =
      new ConcurrentHashMap<>();

  public Regions(Mission mission) {
    this.mission = mission;
    owners = new Owners(mission);
  }

  /** Whether a verdict is the region's concern, by its place or by an agent that it names. */
  boolean concerns(String region, Verdict verdict) {
    return holds(region, verdict.subject())
        || (verdict.rule() != Verdict.LIMITS
            && IntStream.concat(
                    verdict.events().stream().mapToInt(EventRange::agent),
                    verdict.missing().stream().mapToInt(Missing::agent))
                .anyMatch(agent -> holds(region, agent)));
  }

  /** The parts of an agent's windows in which it was in one of these regions. */
  public List<Verdict.Subject> whileIn(List<String> regions, Verdict.Subject about) {
    RangeSet times = new RangeSet();
    for (long atMs = about.fromMs(); atMs < about.toMs(); ) {
      ServicePeriod.Row row = mission.rosterHistory(about.place()).rowAt(atMs);
      if (regions.contains(row.spec().region())) {
        times.add(atMs, Math.min(row.untilMs(), about.toMs()) - 1);
      }
      atMs = row.untilMs();
    }
    return IntStream.range(0, times.rangeCount())
        .mapToObj(
            i ->
                new Verdict.Subject(about.rule(), about.place(), times.first(i), times.last(i) + 1))
        .toList();
  }

  boolean holds(String region, int agent) {
    return region.isEmpty() || mission.agents().get(agent).region().equals(region);
  }

  /** The empty name stands for the whole mission. */
  boolean holds(String region, Verdict.Subject about) {
    return holds(region, about.rule(), about.place());
  }

  /** For limits, the place is an agent. */
  public boolean holds(String region, int rule, int place) {
    if (rule == Verdict.LIMITS) {
      return holds(region, place);
    }
    return region.isEmpty() || held.computeIfAbsent(region, this::placesOf).get(rule).get(place);
  }

  /** When a place that the region {@link #holds} became its concern. It errs late. */
  public long heldSinceMs(String region, int rule, int place) {
    RuleSpec spec = mission.rules().get(rule);
    RosterRegion own = new RosterRegion(region);
    PlaceSpec at = spec.places().get(place);
    long ownedMs =
        owners.hasOwned(own, rule, place) ? owners.ownedSinceMs(own, at) : Mission.NO_END;
    if (ownedMs <= at.span().fromMs()) {
      return ownedMs;
    }
    long sinceMs =
        touchedSince
            .computeIfAbsent(
                Map.entry(region, rule),
                _ -> PlacesInBounds.keysByPlace(mission, spec, rowsByStart(region)))
            .getOrDefault(place, List.of())
            .stream()
            .reduce(
                Math.min(ownedMs, placelessTimes(region).nextPresent(at.span().fromMs())),
                Math::min);
    return sinceMs < Mission.NO_END ? sinceMs : lastDepartureMs();
  }

  /** A region that got a place because a nearer agent left has had it since then at the latest. */
  private long lastDepartureMs() {
    return IntStream.range(0, mission.agents().size())
        .mapToObj(mission::rosterHistory)
        .mapToLong(rows -> rows.service().leaves() ? rows.service().leavesMs() : rows.amendedMs())
        .max()
        .orElse(0);
  }

  /** The region's roster rows, by when they came into force. */
  private Map<Long, List<AgentSpec>> rowsByStart(String region) {
    Map<Long, List<AgentSpec>> rows = new HashMap<>();
    for (int agent = 0; agent < mission.agents().size(); agent++) {
      long fromMs = mission.joinsMs(agent);
      for (ServicePeriod.Row row : mission.rosterHistory(agent).rows()) {
        if (row.spec().region().equals(region)) {
          rows.computeIfAbsent(fromMs, _ -> new ArrayList<>()).add(row.spec());
        }
        fromMs = row.untilMs();
      }
    }
    return rows;
  }

  /** When the region had an unbounded agent, and no place of its own. */
  private RangeSet placelessTimes(String region) {
    return placeless.computeIfAbsent(region, this::findPlacelessTimes);
  }

  private RangeSet findPlacelessTimes(String region) {
    RosterRegion own = new RosterRegion(region);
    RangeSet times = timesWithUnboundedAgent(region);
    for (int rule = 0; rule < mission.rules().size(); rule++) {
      List<PlaceSpec> specs = mission.rules().get(rule).places();
      for (int place = 0; place < specs.size() && !times.isEmpty(); place++) {
        if (owners.hasOwned(own, rule, place)) {
          PlaceSpec spec = specs.get(place);
          times.remove(owners.ownedSinceMs(own, spec), spec.span().toMs() - 1);
        }
      }
    }
    return times;
  }

  /**
   * By rule. While a region has unbounded agents and no place of its own it holds all that are in
   * force, so that it is never Clear on its agents' limits alone.
   */
  private List<BitSet> placesOf(String region) {
    List<BitSet> places = PlacesInBounds.byAnyRow(mission, row -> row.region().equals(region));
    RosterRegion own = new RosterRegion(region);
    RangeSet holdsAll = placelessTimes(region);
    for (int rule = 0; rule < places.size(); rule++) {
      List<PlaceSpec> specs = mission.rules().get(rule).places();
      for (int place = 0; place < specs.size(); place++) {
        Span span = specs.get(place).span();
        if (owners.hasOwned(own, rule, place)
            || holdsAll.intersects(span.fromMs(), span.toMs() - 1)) {
          places.get(rule).set(place);
        }
      }
    }
    return places;
  }

  private RangeSet timesWithUnboundedAgent(String region) {
    RangeSet times = new RangeSet();
    for (int agent = 0; agent < mission.agents().size(); agent++) {
      long fromMs = mission.joinsMs(agent);
      for (ServicePeriod.Row row : mission.rosterHistory(agent).rows()) {
        if (row.spec().region().equals(region) && !row.spec().isBounded()) {
          times.add(fromMs, row.untilMs() - 1);
        }
        fromMs = row.untilMs();
      }
    }
    return times;
  }
}
