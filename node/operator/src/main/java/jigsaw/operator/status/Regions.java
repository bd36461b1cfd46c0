package jigsaw.operator.status;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import jigsaw.core.log.RangeSet;
import jigsaw.core.region.PlacesInBounds;
import jigsaw.core.region.RosterRegion;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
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

  /**
   * By rule. While a region has unbounded agents and no place of its own it holds all that are in
   * force, so that it is never Clear on its agents' limits alone.
   */
  private List<BitSet> placesOf(String region) {
    List<BitSet> places = PlacesInBounds.byAnyRow(mission, row -> row.region().equals(region));
    RosterRegion own = new RosterRegion(region);
    RangeSet placeless = timesWithUnboundedAgent(region);
    for (int rule = 0; rule < places.size(); rule++) {
      List<PlaceSpec> specs = mission.rules().get(rule).places();
      for (int place = 0; place < specs.size(); place++) {
        if (owners.hasOwned(own, rule, place)) {
          PlaceSpec spec = specs.get(place);
          places.get(rule).set(place);
          placeless.remove(owners.ownedSinceMs(own, spec), spec.span().toMs() - 1);
        }
      }
    }
    for (int rule = 0; rule < places.size(); rule++) {
      List<PlaceSpec> specs = mission.rules().get(rule).places();
      for (int place = 0; place < specs.size(); place++) {
        Span span = specs.get(place).span();
        if (placeless.intersects(span.fromMs(), span.toMs() - 1)) {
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
