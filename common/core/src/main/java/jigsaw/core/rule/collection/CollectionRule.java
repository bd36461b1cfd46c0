package jigsaw.core.rule.collection;

import java.util.Arrays;
import java.util.stream.IntStream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.geo.Places;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.EventType;
import jigsaw.core.log.EventView;
import jigsaw.core.report.Columns;
import jigsaw.core.report.Fact;
import jigsaw.core.report.FoldSink;
import jigsaw.core.rule.PlaceState;
import jigsaw.core.rule.Reducer;
import jigsaw.core.rule.Rule;
import jigsaw.core.rule.Urgency;
import jigsaw.core.rule.Watch;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Unicode;
import org.agrona.collections.Long2LongHashMap;

/** Broken when every kind has been collected for a site within the lookback. */
public final class CollectionRule extends Rule {
  static final long NEVER_SEEN = -1;

  private static final int REMEMBERED_LOOKBACKS = 8;

  /** A repeat sighting can wait only if the one before it outlasts the wait. */
  private static final long LAPSE_MARGIN_MS = 2000;

  /**
   * By site, since when its name has meant this very shape, in earlier versions of the rule too.
   */
  private final long[] knownFromMs;

  /** By site, since when there has been one of its name. */
  private final long[] namedFromMs;

  private final SiteNames names;

  public CollectionRule(Mission mission, int index) {
    super(mission, index);
    names = new SiteNames(mission, index);
    knownFromMs = spec().places().stream().mapToLong(names::shapedFromMs).toArray();
    namedFromMs = spec().places().stream().mapToLong(names::namedFromMs).toArray();
  }

  @Override
  public boolean concerns(AgentSpec agent) {
    for (String kind : agent.kinds()) {
      if (Unicode.contains(spec().kinds(), kind)) {
        return true;
      }
    }
    return false;
  }

  @Override
  public boolean isHiddenBy(Concerns blind, AgentSpec agent) {
    return agent.kinds().stream()
        .anyMatch(kind -> Unicode.contains(spec().kinds(), kind) && blind.collectionOf(kind));
  }

  @Override
  public double rangeM(AgentSpec agent) {
    return agent.sensorRangeM();
  }

  @Override
  public int[] placeNamedBy(EventView event) {
    return event.type() == EventType.COLLECT ? inForce(event.site(), event.timeMs()) : Places.NONE;
  }

  @Override
  public boolean needsFix(EventView event) {
    return kindOf(event) >= 0 && !names.isKnown(event.site(), event.timeMs());
  }

  @Override
  public int[] laterPlacesNeedingFix(EventView event) {
    if (kindOf(event) < 0 || isOnlyFor(placeNamedBy(event)) || needsFix(event)) {
      return Places.NONE;
    }
    return IntStream.range(0, knownFromMs.length)
        .filter(site -> knownFromMs[site] > event.timeMs() && countsIfNear(event, site))
        .toArray();
  }

  @Override
  public boolean thinsPieces() {
    return true;
  }

  /** Two sightings of a kind stand for a whole lookback, which would take long to read back. */
  @Override
  public long rememberedMs() {
    return REMEMBERED_LOOKBACKS * spec().withinMs();
  }

  @Override
  public long lastAffectedMs(long pieceMs) {
    return pieceMs + spec().withinMs();
  }

  @Override
  public Watch newWatch(AgentSpec agent) {
    Long2LongHashMap lastSeenMs = new Long2LongHashMap(NEVER_SEEN);
    return (event, _) -> {
      Urgency urgency = Urgency.LATER;
      int kind = kindOf(event);
      for (int site : kind < 0 ? Places.NONE : sitesOf(event, agent)) {
        long before = lastSeenMs.put(key(site, kind), event.timeMs());
        if (before == NEVER_SEEN || lastAffectedMs(before) < event.timeMs() + LAPSE_MARGIN_MS) {
          urgency = Urgency.NOW;
        }
      }
      return urgency;
    };
  }

  long key(int site, int kind) {
    return (long) site * spec().kinds().size() + kind;
  }

  /** Time is cut into lookbacks, in each of which two sightings of a kind stand for all. */
  long periodOf(long timeMs) {
    return timeMs / spec().withinMs();
  }

  @Override
  public Reducer newReducer(int squad, FoldSink sink) {
    return new SightingReducer(this, sink);
  }

  @Override
  public PlaceState newPlaceState(int place) {
    return mission().tolerance().isNone() ? new SiteState(this) : new TolerantSite(this);
  }

  @Override
  public Fact readFact(int place, Columns columns, ByteReader in) {
    return Sightings.read(this, place, columns, in);
  }

  int kindOf(EventView event) {
    return event.type() == EventType.COLLECT ? Unicode.indexOf(spec().kinds(), event.label()) : -1;
  }

  int[] sitesOf(EventView event, AgentSpec agent) {
    return sitesOf(event, agent.sensorRangeM());
  }

  int[] sitesOf(EventView event, double rangeM) {
    if (kindOf(event) < 0) {
      return Places.NONE;
    }
    int[] named = placeNamedBy(event);
    if (isOnlyFor(named)) {
      return named;
    }
    if (named.length == 0 && event.site().isEmpty()) {
      return places().near(event, rangeM);
    }
    // Only nearness ties a collect to a site that comes later, since only that was checked.
    IntStream near =
        Arrays.stream(places().near(event, rangeM)).filter(site -> countsIfNear(event, site));
    return IntStream.concat(Arrays.stream(named), near).distinct().toArray();
  }

  /** Whether a collect that names these counts for no other site, wherever it was made. */
  boolean isOnlyFor(int[] named) {
    return named.length > 0 && span(named[0]).open();
  }

  /** It does unless it names another site, which the rule knew when it first also knew this one. */
  private boolean countsIfNear(EventView event, int site) {
    return Unicode.same(spec().places().get(site).name(), event.site())
        || !names.isKnown(event.site(), Math.max(event.timeMs(), namedFromMs[site]));
  }

  private int[] inForce(String name, long timeMs) {
    int[] named = places().named(name);
    for (int site : named) {
      if (knownFromMs[site] <= timeMs && timeMs < span(site).toMs()) {
        return named.length == 1 ? named : new int[] {site};
      }
    }
    return Places.NONE;
  }
}
