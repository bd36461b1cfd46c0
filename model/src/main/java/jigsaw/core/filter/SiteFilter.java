package jigsaw.core.filter;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import jigsaw.core.geo.Places;
import jigsaw.core.log.EventType;
import jigsaw.core.log.EventView;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.Span;
import jigsaw.core.text.Unicode;

/**
 * Says for which places a collect counts: the one that it names or, if it names none that the rule
 * knows, each within its agent's sensor range. A subclass says which collects are pieces.
 */
public abstract class SiteFilter extends Filter {
  private final List<PlaceSpec> sites;
  private final Span[] spans;
  private final SiteNames names;

  /**
   * By site, since when its name has meant this very shape, in earlier versions of the rule too.
   */
  private final long[] knownFromMs;

  /** By site, since when there has been one of its name. */
  private final long[] namedFromMs;

  protected SiteFilter(Mission mission, int rule, Places places) {
    super(mission, places);
    RuleSpec spec = mission.rules().get(rule);
    sites = spec.places();
    spans = sites.stream().map(PlaceSpec::span).toArray(Span[]::new);
    names = new SiteNames(mission, rule);
    knownFromMs = sites.stream().mapToLong(names::shapedFromMs).toArray();
    namedFromMs = sites.stream().mapToLong(names::namedFromMs).toArray();
  }

  @Override
  public int[] placesOf(int agent, EventView event) {
    return takes(event) ? sitesOf(agent, event, 0) : Places.NONE;
  }

  /** The places for which a collect counts, if its fix may be off by so much. */
  protected final int[] sitesOf(int agent, EventView collect, double errorM) {
    int[] named = placeNamedBy(collect);
    return isOnlyFor(named)
        ? named
        : namedOrNear(named, collect, sensorRangeM(agent, collect) + errorM);
  }

  /** Whether a collect counts for the site if that is within its agent's sensor range. */
  protected final boolean countsInRange(EventView collect, int site) {
    return !isOnlyFor(placeNamedBy(collect)) && countsIfNear(collect, site);
  }

  @Override
  public int[] placesBeside(int agent, EventView event, int[] shown) {
    int[] named = placeNamedBy(event);
    if (isOnlyFor(named) || mission.tolerance().isNone() || !takes(event)) {
      return Places.NONE;
    }
    int[] sorted = shown.clone();
    Arrays.sort(sorted);
    int[] possible = sitesOf(agent, event, mission.tolerance().outerFixM());
    int[] beside = new int[possible.length];
    int count = 0;
    for (int site : possible) {
      if (Arrays.binarySearch(sorted, site) < 0) {
        beside[count++] = site;
      }
    }
    return count == 0 ? Places.NONE : Arrays.copyOf(beside, count);
  }

  @Override
  public int[] placeNamedBy(EventView event) {
    return event.type() == EventType.COLLECT ? inForce(event.site(), event.timeMs()) : Places.NONE;
  }

  @Override
  public boolean namesUnknownPlace(EventView event) {
    return !event.site().isEmpty() && placeNamedBy(event).length == 0;
  }

  @Override
  public boolean namesAwaitedPlace(EventView event) {
    return names.isAwaited(event.site(), event.timeMs());
  }

  @Override
  public boolean namesFarPlace(EventView event) {
    return names.isFar(event.site(), event.timeMs());
  }

  @Override
  public boolean needsFix(EventView event) {
    return takes(event) && !names.isKnown(event.site(), event.timeMs());
  }

  @Override
  public int[] laterPlacesNeedingFix(EventView event) {
    if (!takes(event) || isOnlyFor(placeNamedBy(event)) || needsFix(event)) {
      return Places.NONE;
    }
    return IntStream.range(0, knownFromMs.length)
        .filter(site -> knownFromMs[site] > event.timeMs() && countsIfNear(event, site))
        .toArray();
  }

  private double sensorRangeM(int agent, EventView event) {
    return mission.rosterHistory(agent).at(event.timeMs()).sensorRangeM();
  }

  private int[] namedOrNear(int[] named, EventView event, double rangeM) {
    if (named.length == 0 && event.site().isEmpty()) {
      return places.near(event, rangeM);
    }
    // Only nearness ties a collect to a site that comes later, since only that was checked.
    IntStream near =
        Arrays.stream(places.near(event, rangeM)).filter(site -> countsIfNear(event, site));
    return IntStream.concat(Arrays.stream(named), near).distinct().toArray();
  }

  /** Whether a collect that names these counts for no other site, wherever it was made. */
  private boolean isOnlyFor(int[] named) {
    return named.length > 0 && spans[named[named.length - 1]].open();
  }

  /** It does unless it names another site, which the rule knew when it first also knew this one. */
  private boolean countsIfNear(EventView event, int site) {
    if (namesAwaitedPlace(event)) {
      return false;
    }
    return Unicode.same(sites.get(site).name(), event.site())
        || !(event.timeMs() < namedFromMs[site]
            ? names.isKnownAfterOrder(event.site(), namedFromMs[site])
            : names.isKnown(event.site(), event.timeMs()));
  }

  /** More than one if the site has since ended and begun again as it was, in another shard. */
  private int[] inForce(String name, long timeMs) {
    int[] named = places.named(name);
    return named.length == 0 || (named.length == 1 && isMeantAt(named[0], timeMs))
        ? named
        : Arrays.stream(named).filter(site -> isMeantAt(site, timeMs)).toArray();
  }

  private boolean isMeantAt(int site, long timeMs) {
    return knownFromMs[site] <= timeMs && timeMs < spans[site].toMs();
  }
}
