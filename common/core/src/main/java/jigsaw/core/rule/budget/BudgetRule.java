package jigsaw.core.rule.budget;

import jigsaw.core.bytes.ByteReader;
import jigsaw.core.geo.Locator;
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

/** Broken when the emissions in a zone within the lookback reach its budget. */
public final class BudgetRule extends Rule {
  /** An emission of this share of a budget is urgent by itself. */
  static final int LARGE_SHARE_DIVISOR = 500;

  public BudgetRule(Mission mission, int index) {
    super(mission, index);
  }

  @Override
  public boolean concerns(AgentSpec agent) {
    return agent.maxEmit() > 0;
  }

  @Override
  public boolean isHiddenBy(Concerns blind, AgentSpec agent) {
    return blind.emissions() && concerns(agent);
  }

  @Override
  public boolean raisesEventRequests() {
    return true;
  }

  @Override
  public boolean needsFix(EventView event) {
    return emits(event);
  }

  @Override
  public long lastAffectedMs(long pieceMs) {
    return pieceMs / 1000 * 1000 + spec().withinMs() - 1;
  }

  @Override
  public Watch newWatch(AgentSpec agent) {
    Locator locator = new Locator(places());
    return (event, hot) -> {
      int[] zones = emits(event) ? locator.holding(event) : Places.NONE;
      if (zones.length == 0) {
        return Urgency.LATER;
      }
      return hot || isLarge(event, zones) ? Urgency.NOW : Urgency.SOON;
    };
  }

  @Override
  public Reducer newReducer(int squad, FoldSink sink) {
    return new EmissionReducer(this, squad, sink);
  }

  @Override
  public PlaceState newPlaceState(int place) {
    return mission().tolerance().isNone()
        ? new ZoneState(this, place)
        : new TolerantZone(this, place);
  }

  @Override
  public Fact readFact(int place, Columns columns, ByteReader in) {
    int squad = columns.source.readIndex(in);
    long second = columns.second.read(in);
    return readTotal(place, squad, second, in.varint(), in);
  }

  @Override
  public Fact readNearFact(int place, Columns columns, ByteReader in) {
    int source = columns.source.readIndex(in);
    long second = columns.second.read(in);
    long flagged = in.varint();
    return flagged == Emitter.NO_TOTAL
        ? Emitter.readRest(index(), place, source, second, columns, in)
        : readTotal(place, source, second, flagged, in);
  }

  private Fact readTotal(int place, int squad, long second, long flagged, ByteReader in) {
    long total = flagged >>> 1;
    return new SquadTotal(
        index(),
        place,
        squad,
        second,
        total,
        (flagged & 1) == 0 ? 0 : Math.clamp(in.varint(), 0, total));
  }

  boolean isLarge(EventView emit, int[] zones) {
    for (int zone : zones) {
      if (isLarge(emit, zone)) {
        return true;
      }
    }
    return false;
  }

  boolean isLarge(EventView emit, int zone) {
    return emit.value() >= limit(zone) / LARGE_SHARE_DIVISOR;
  }

  long lookbackSeconds() {
    return spec().withinMs() / 1000;
  }

  int[] zonesOf(EventView event) {
    return emits(event) ? places().holding(event) : Places.NONE;
  }

  /** The zones that the emit is inside only if its fix is off. */
  int[] zonesBeside(EventView event) {
    return emits(event) && !mission().tolerance().isNone()
        ? places().beside(event, mission().tolerance().outerFixM())
        : Places.NONE;
  }

  static boolean emits(EventView event) {
    return event.type() == EventType.EMIT && event.value() > 0;
  }
}
