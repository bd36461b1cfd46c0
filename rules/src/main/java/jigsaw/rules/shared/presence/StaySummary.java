package jigsaw.rules.shared.presence;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.geo.Locator;
import jigsaw.core.geo.Places;
import jigsaw.core.log.DecodedRun;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventView;
import jigsaw.core.report.Columns;
import jigsaw.core.report.Fact;
import jigsaw.core.report.FoldSink;
import jigsaw.core.report.LaterOrders;
import jigsaw.core.report.Near;
import jigsaw.core.rule.BatchLeeway;
import jigsaw.core.rule.PlaceState;
import jigsaw.core.rule.Reach;
import jigsaw.core.rule.Reducer;
import jigsaw.core.rule.Rule;
import jigsaw.core.rule.Summary;
import jigsaw.core.rule.Urgency;
import jigsaw.core.rule.Watch;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RuleSpec;
import org.jspecify.annotations.Nullable;

/**
 * Finds each agent's stays in a rule's places.
 *
 * @param measure how they are weighed, or null to count the different agents that share an instant
 */
public record StaySummary(Rule rule, Reach reach, @Nullable StayMeasure measure)
    implements Summary {
  /** A hint needs about this long to reach the agents and bring their latest stays back. */
  static final long NOTICE_MS = 3000;

  public static StaySummary atAnInstant(Rule rule) {
    return new StaySummary(rule, new Reach(rule.mission()), null);
  }

  public static StaySummary over(Rule rule, StayMeasure measure) {
    return new StaySummary(rule, new Reach(rule.mission()), measure);
  }

  /**
   * Whether the agent's geofence or range rules the cell out, as it does for reach, and these
   * events keep to it.
   */
  public static boolean isFencedOff(
      Rule rule, Reach reach, int cell, AgentSpec agent, List<EventView> events) {
    return agent.isBounded()
        && rule.spec().scope() == RuleSpec.Scope.REACH
        && reach.earliestMs(agent, null, rule, cell, 0) == Reach.NEVER
        && events.stream()
            .filter(EventView::hasFix)
            .noneMatch(
                fix ->
                    reach.isOutside(agent.area(), fix.latE7(), fix.lonE7())
                        || reach.isOutside(agent.rangeLimit(), fix.latE7(), fix.lonE7()));
  }

  /** Near stays cover the logged ones. */
  @Override
  public List<Near> movedByUpTo(Fact fact, long byMs) {
    return fact instanceof Near(Presence possible)
        ? List.of(new Near(possible.stretchedBy(byMs)))
        : List.of();
  }

  @Override
  public long lastAffectedMs(long pieceMs) {
    return pieceMs + rule.withinMs();
  }

  /** Under a new roster row an agent may count where it did not. */
  @Override
  public long owedFromMs(long changeMs) {
    return rule.narrowing().narrowsAny() ? changeMs : Mission.NO_END;
  }

  @Override
  public Watch newWatch(int agent) {
    return new Watch() {
      private final Locator locator = new Locator(rule.places());
      private int[] lastCells = Places.NONE;

      @Override
      public Urgency observe(Event event, boolean hot) {
        int[] cells = locator.holding(event);
        if (cells.length > 0 && rule.narrowing().narrowsAny()) {
          cells = rule.filter().placesOf(agent, event);
        }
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
  public BatchLeeway newLeeway(int agent) {
    return new StayLeeway(rule);
  }

  /** A squad shares no state about cells, so all the work is its agents' tracks'. */
  @Override
  public Reducer newReducer(int squad, FoldSink sink) {
    boolean unsure =
        rule.mission().tolerance().isNone()
            && rule.narrowing().layeredPlaces().findAny().isPresent();
    return agent ->
        rule.concerns(rule.mission().rosterHistory(agent).loosestSince(0))
            ? new StayTrack(this, agent, sink, unsure)
            : (_, _, _) -> {};
  }

  @Override
  public PlaceState newPlaceState(int place) {
    return measure == null ? new TolerantCell(rule, place) : new LookbackCell(rule, place, measure);
  }

  @Override
  public Fact readFact(int place, Columns columns, ByteReader in) {
    return new Presence(
        rule.index(),
        place,
        columns.source.readIndex(in),
        in.list(from -> Stay.read(columns, from)),
        rule.narrowing().narrows(place) ? LaterOrders.readVersion(in) : LaterOrders.NOT_STATED);
  }

  /** The events in their order in the log. */
  public static List<EventView> pathOf(
      @Nullable EventView before, @Nullable DecodedRun run, @Nullable EventView after) {
    List<EventView> path = new ArrayList<>(run == null ? 2 : run.size() + 2);
    if (before != null) {
      path.add(before);
    }
    for (int i = 0; run != null && i < run.size(); i++) {
      path.add(run.get(i));
    }
    if (after != null) {
      path.add(after);
    }
    return path;
  }
}
