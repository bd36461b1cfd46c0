package jigsaw.core.rule.collection;

import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.geo.Places;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.report.Columns;
import jigsaw.core.report.Fact;
import jigsaw.core.report.FoldSink;
import jigsaw.core.rule.Folder;
import jigsaw.core.rule.PlaceState;
import jigsaw.core.rule.Rule;
import jigsaw.core.rule.Urgency;
import jigsaw.core.rule.Watch;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;

/** Broken when every kind has been collected for a site within the lookback. */
public final class CollectionRule extends Rule {
  /** A repeat sighting can wait only if the one before it outlasts the wait. */
  private static final long LAPSE_MARGIN_MS = 2000;

  public CollectionRule(Mission mission, int index) {
    super(mission, index);
  }

  @Override
  public boolean concerns(AgentSpec agent) {
    return !Collections.disjoint(agent.kinds(), spec().kinds());
  }

  @Override
  public double rangeM(AgentSpec agent) {
    return agent.sensorRangeM();
  }

  @Override
  public int[] placeNamedBy(Event event) {
    return event.type() == EventType.COLLECT ? places().named(event.site()) : Places.NONE;
  }

  @Override
  public boolean needsFix(Event event) {
    return kindOf(event) >= 0 && placeNamedBy(event).length == 0;
  }

  @Override
  public long lastAffectedMs(long pieceMs) {
    return pieceMs + spec().withinMs();
  }

  @Override
  public Watch newWatch(AgentSpec agent) {
    Map<Long, Long> lastSeenMs = new HashMap<>();
    return (event, _) -> {
      Urgency urgency = Urgency.LATER;
      for (int site : sitesOf(event, agent)) {
        Long before = lastSeenMs.put((long) site << 32 | kindOf(event), event.timeMs());
        if (before == null || lastAffectedMs(before) < event.timeMs() + LAPSE_MARGIN_MS) {
          urgency = Urgency.NOW;
        }
      }
      return urgency;
    };
  }

  @Override
  public Folder newFolder(int squad, FoldSink sink) {
    return new SightingFolder(this, sink);
  }

  @Override
  public PlaceState newPlaceState(int place) {
    return new SiteState(this);
  }

  @Override
  public Fact readFact(int place, Columns columns, ByteReader in) {
    int kind = in.index(spec().kinds().size());
    Sighting first = Sighting.read(columns, in);
    Sighting last = in.bool() ? Sighting.read(columns, in) : first;
    return new Sightings(index(), place, kind, mission().windowOf(first.timeMs()), first, last);
  }

  int kindOf(Event event) {
    return event.type() == EventType.COLLECT ? spec().kinds().indexOf(event.label()) : -1;
  }

  int[] sitesOf(Event event, AgentSpec agent) {
    if (kindOf(event) < 0) {
      return Places.NONE;
    }
    int[] named = placeNamedBy(event);
    return named.length > 0 ? named : places().near(event, agent.sensorRangeM());
  }
}
