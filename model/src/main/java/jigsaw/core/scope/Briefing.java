package jigsaw.core.scope;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import jigsaw.core.geo.Box;
import jigsaw.core.geo.Shape;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Homes;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.MissionHistory;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.ServicePeriod;
import org.locationtech.jts.geom.Envelope;

/**
 * What one robot is told of its mission: its own roster rows and areas, the rules, and the places
 * in its range. It uses places only to tell which events are urgent, so one that it lacks costs at
 * most a second's delay. A robot with no range or area is told of every place of its own region.
 */
public final class Briefing {
  /** The bound of a roster row that held until that time. */
  private record Row(AgentBound bound, Box box, boolean bounded, long untilMs) {}

  private final Mission whole;
  private final Mission alone;
  private final List<Row> rows = new ArrayList<>();

  public Briefing(Mission whole, int agent) {
    this.whole = whole;
    alone = rosterOf(whole, agent);
    int own = alone.agents().size() - 1;
    List<Shape> areas = alone.areas().stream().map(area -> new Shape(area.shape())).toList();
    alone.rosterHistory(own).rows().forEach(row -> add(row.spec(), row.untilMs(), areas));
  }

  /** The robot's log is the last of its roster, after those that bore its name before. */
  public Mission mission() {
    return alone.withRules(placesOf(whole, this::reaches).rules());
  }

  /** The same with no rules. */
  Mission roster() {
    return alone;
  }

  /** By a row that holds while the place does, or later. */
  boolean reaches(int rule, int place) {
    long fromMs = whole.rules().get(rule).places().get(place).span().fromMs();
    return rows.stream().anyMatch(row -> row.untilMs > fromMs && touches(row, rule, place));
  }

  /** By the row that held just before that time. */
  boolean reachedBefore(long timeMs, int rule, int place) {
    Row row = rows.stream().filter(each -> each.untilMs >= timeMs).findFirst().orElseThrow();
    return touches(row, rule, place);
  }

  /** The mission's terms and rules with only those places, and no roster. */
  static Mission placesOf(Mission whole, MissionParts.PlaceTest test) {
    Mission unmanned =
        whole.withContent(List.of(), List.of(), whole.rules(), changesOf(whole, Map.of()));
    return MissionParts.only(unmanned.withHomes(Homes.NONE), _ -> false, test);
  }

  /** It takes no longer in a larger fleet. */
  private static Mission rosterOf(Mission whole, int agent) {
    List<AgentSpec> logs = new ArrayList<>();
    Map<Integer, ServicePeriod> services = new HashMap<>();
    for (int log = agent, at = whole.logNumber(agent) - 1; at >= 0; at--) {
      logs.addFirst(whole.agents().get(log));
      services.put(at, whole.service(log).following(at - 1));
      log = whole.service(log).earlierLog();
    }
    Mission own = whole.withContent(logs, whole.areas(), List.of(), changesOf(whole, services));
    return MissionParts.only(own.withHomes(Homes.NONE), _ -> true, (_, _) -> false);
  }

  /** A robot needs only the number of the changes, and so many zeros compress to nothing. */
  private static MissionHistory changesOf(Mission whole, Map<Integer, ServicePeriod> services) {
    return new MissionHistory(Collections.nCopies(whole.changeNumber(), 0L), services, Map.of());
  }

  private void add(AgentSpec row, long untilMs, List<Shape> areas) {
    AgentBound bound = AgentBound.of(row, alone, areas);
    rows.add(new Row(bound, bound.box(), row.isBounded(), untilMs));
  }

  private boolean touches(Row row, int rule, int place) {
    if (!row.bounded) {
      return !whole.isForeign(rule, place);
    }
    RuleSpec spec = whole.rules().get(rule);
    PlaceSpec at = spec.places().get(place);
    Envelope around = at.shape().getEnvelopeInternal();
    return row.box.intersects(
            new Box(around.getMinY(), around.getMaxY(), around.getMinX(), around.getMaxX()))
        && row.bound.touches(spec, new Shape(at.shape()));
  }
}
