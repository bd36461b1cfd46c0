package jigsaw.robot;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import jigsaw.agent.SimAgent;
import jigsaw.core.geo.Geo;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.SettingValue;
import jigsaw.core.spec.Settings;
import jigsaw.core.spec.Tolerance;
import jigsaw.host.sim.World;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryFactory;

/**
 * What a robot really does, as it drives to and fro on a line from west to east. Any one action
 * near the middle of that line breaks a rule, and so does being there.
 */
final class RobotTruth {
  static final long WINDOW_MS = 5000;
  static final long STARTS_MS = World.START_MS + WINDOW_MS;
  static final double LENGTH_M = 200;
  static final double MIDDLE_M = LENGTH_M / 2;

  /** The sensor's range from the site, and half the width of the zone and the cell. */
  static final double NEAR_M = 50;

  static final String IMAGERY = "imagery";
  static final String RADIO = "radio";
  static final String EMIT = "emit";

  /** What breaks each rule, in the mission's order. The crowding rule comes last. */
  static final List<String> DEEDS = List.of(IMAGERY, RADIO, EMIT);

  private static final int LAT_E7 = 500_000_000;
  private static final int LON_E7 = 100_000_000;
  private static final double E7_PER_M =
      10_000 / Geo.distanceM(LAT_E7, LON_E7, LAT_E7, LON_E7 + 10_000);
  private static final double SPEED_MPS = 10;

  /** One collect or emission. Its latitude is a few centimetres off the line, and tells which. */
  static final class Action {
    final String deed;
    final Event event;

    /** Its source vouched for its time without it, and then lost it, so no agent can know of it. */
    boolean hidden;

    /** Its source vouches for its time before it reports it. */
    boolean late;

    /** It was answered as recorded and synced. */
    boolean confirmed;

    private Action(String deed, Event event) {
      this.deed = deed;
      this.event = event;
    }

    @Override
    public String toString() {
      return "%s %d at %d".formatted(deed, idOf(event), event.timeMs() - World.START_MS);
    }
  }

  /** A recording, which counts from its order and makes its first frame later. */
  static final class Film {
    final long orderedMs;
    final long rollsMs;
    long endsMs = Long.MAX_VALUE;

    Film(long orderedMs, long rollsMs) {
      this.orderedMs = orderedMs;
      this.rollsMs = rollsMs;
    }
  }

  final List<Action> actions = new ArrayList<>();
  final List<Film> films = new ArrayList<>();
  private final NavigableMap<Long, Double> trackM = new TreeMap<>(Map.of(World.START_MS, 0.0));
  private double goalM;

  static Mission mission(List<String> kinds) {
    GeometryFactory shapes = new GeometryFactory();
    Geometry middle =
        shapes.toGeometry(
            new Envelope(
                lonE7(MIDDLE_M - NEAR_M), lonE7(MIDDLE_M + NEAR_M), LAT_E7 - 9000, LAT_E7 + 9000));
    List<PlaceSpec> site =
        List.of(
            new PlaceSpec("site", shapes.createPoint(new Coordinate(lonE7(MIDDLE_M), LAT_E7)), 0));
    List<PlaceSpec> zone = List.of(new PlaceSpec("zone", middle, 1));
    List<PlaceSpec> cell = List.of(new PlaceSpec("cell", middle, 0));
    RuleSpec.Scope reach = RuleSpec.Scope.REACH;
    List<String> collected = kinds.stream().filter(kind -> !kind.equals(EMIT)).toList();
    long maxEmit = kinds.contains(EMIT) ? 1000 : 0;
    AgentSpec robot =
        new AgentSpec(
            "robot", "s", "r", null, 12, collected, NEAR_M, maxEmit, -1, SimAgent.PUBLIC_KEY);
    return new Mission(
            "trial",
            1,
            STARTS_MS,
            Mission.NO_END,
            WINDOW_MS,
            30,
            List.of(robot),
            List.of(),
            List.of(
                new RuleSpec("pictures", "collection", reach, site, WINDOW_MS, List.of(IMAGERY)),
                new RuleSpec("listening", "collection", reach, site, WINDOW_MS, List.of(RADIO)),
                new RuleSpec("quiet", "budget", reach, zone, WINDOW_MS, List.of()),
                new RuleSpec("crowding", "occupancy", reach, cell, 0, List.of())))
        .withTolerance(Tolerance.DEFAULT);
  }

  /** The mission with a last rule, which forbids spraying in the zone. No source reports that. */
  static Mission withSprayRule(Mission mission) {
    List<RuleSpec> rules = new ArrayList<>(mission.rules());
    List<PlaceSpec> zone = rules.get(DEEDS.indexOf(EMIT)).places();
    rules.add(
        new RuleSpec("herbicide", "budget", RuleSpec.Scope.REACH, zone, WINDOW_MS, List.of())
            .with(Settings.OF, new SettingValue.Word("spray")));
    return mission.withRules(rules);
  }

  /** The number of the action that a collect or an emit tells of, from 1, or 0 for a film. */
  static int idOf(Event event) {
    return event.latE7() - LAT_E7;
  }

  static String deedOf(Event event) {
    return event.type() == EventType.EMIT ? EMIT : event.label();
  }

  static double eastM(Event event) {
    return (event.lonE7() - LON_E7) / E7_PER_M;
  }

  static Event fix(long timeMs, double eastM) {
    return Event.position(timeMs, LAT_E7, lonE7(eastM));
  }

  void headFor(double eastM) {
    goalM = eastM;
  }

  void halt() {
    goalM = trackM.lastEntry().getValue();
  }

  void advanceTo(long timeMs) {
    double fromM = trackM.lastEntry().getValue();
    double mostM = SPEED_MPS * (timeMs - trackM.lastKey()) / 1000;
    trackM.put(timeMs, Math.clamp(goalM, fromM - mostM, fromM + mostM));
  }

  double eastM(long timeMs) {
    return Objects.requireNonNullElse(trackM.floorEntry(timeMs), trackM.firstEntry()).getValue();
  }

  /** Where it is now. */
  Event place() {
    return fix(trackM.lastKey(), trackM.lastEntry().getValue());
  }

  Action act(String deed) {
    Event at = place();
    int latE7 = LAT_E7 + actions.size() + 1;
    actions.add(
        new Action(
            deed,
            deed.equals(EMIT)
                ? Event.emit(at.timeMs(), latE7, at.lonE7(), 1)
                : Event.collect(at.timeMs(), latE7, at.lonE7(), deed, "")));
    return actions.getLast();
  }

  private static int lonE7(double eastM) {
    return LON_E7 + (int) Math.round(eastM * E7_PER_M);
  }
}
