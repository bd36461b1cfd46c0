package jigsaw.core.rule.occupancy;

import java.util.Arrays;
import java.util.List;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.geo.Locator;
import jigsaw.core.geo.Places;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventView;
import jigsaw.core.report.Columns;
import jigsaw.core.report.Fact;
import jigsaw.core.report.FoldSink;
import jigsaw.core.rule.PlaceState;
import jigsaw.core.rule.Reach;
import jigsaw.core.rule.Reducer;
import jigsaw.core.rule.Rule;
import jigsaw.core.rule.Urgency;
import jigsaw.core.rule.Watch;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RuleSpec;

/** Broken when a cell holds more agents at one instant than it may. */
public final class OccupancyRule extends Rule {
  private final Reach reach;

  public OccupancyRule(Mission mission, int index) {
    super(mission, index);
    reach = new Reach(mission);
  }

  /**
   * Whether the agent's geofence rules the cell out, as it does for reach, and these events keep to
   * it.
   */
  boolean isFencedOff(int cell, AgentSpec agent, List<EventView> events) {
    return agent.area() != AgentSpec.NO_AREA
        && spec().scope() == RuleSpec.Scope.REACH
        && reach.earliestMs(agent, null, this, cell, 0) == Reach.NEVER
        && events.stream()
            .filter(EventView::hasFix)
            .allMatch(
                fix ->
                    reach.area(agent.area()).distanceM(fix.latE7(), fix.lonE7())
                        <= mission().positionErrorM());
  }

  @Override
  public boolean concerns(AgentSpec agent) {
    return true;
  }

  @Override
  public boolean isHiddenBy(Concerns blind, AgentSpec agent) {
    return blind.position();
  }

  @Override
  public boolean countsPresence() {
    return true;
  }

  @Override
  public long lastAffectedMs(long pieceMs) {
    return pieceMs;
  }

  @Override
  public Watch newWatch(AgentSpec agent) {
    return new Watch() {
      private final Locator locator = new Locator(places());
      private int[] lastCells = Places.NONE;

      @Override
      public Urgency observe(Event event, boolean hot) {
        int[] cells = locator.holding(event);
        boolean moved = !Arrays.equals(cells, lastCells);
        if (moved) {
          lastCells = cells;
          return Urgency.NOW;
        }
        return cells.length == 0 ? Urgency.LATER : hot ? Urgency.NOW : Urgency.SOON;
      }
    };
  }

  @Override
  public Reducer newReducer(int squad, FoldSink sink) {
    return new StayReducer(this, sink);
  }

  @Override
  public PlaceState newPlaceState(int place) {
    return new TolerantCell(this, limit(place));
  }

  @Override
  public Fact readFact(int place, Columns columns, ByteReader in) {
    return new Presence(
        index(), place, columns.source.readIndex(in), in.list(from -> Stay.read(columns, from)));
  }
}
