package jigsaw.judge.sample;

import static jigsaw.core.sample.Field.START_MS;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import jigsaw.core.sample.Field;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Fix;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.MissionHistory;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RangeLimit;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.ServicePeriod;
import jigsaw.core.spec.StandDown;
import jigsaw.core.spec.StandDowns;
import jigsaw.core.spec.Tolerance;
import jigsaw.judge.oracle.OracleServingPeriod;
import org.locationtech.jts.geom.Geometry;

/** Small, crowded missions with all three rule types, in which most things can go either way. */
public final class RandomMission {
  public static final double ERROR_M = 4;
  public static final List<String> KINDS = List.of("a", "b", "c");

  /** Every area is the part of the field to the west of this. */
  public static final double FENCE_M = 45;

  private RandomMission() {}

  public static Mission of(Random random) {
    return of(random, Long.MAX_VALUE);
  }

  /** A mission that lasts no longer than this, or else three windows. */
  public static Mission of(Random random, long longestMs) {
    long windowMs = 1000L * random.nextInt(1, 4);
    long startsMs = START_MS + (random.nextInt(4) == 0 ? 500 : 0);
    long endsMs =
        START_MS + windowMs * Math.max(3, Math.min(longestMs / windowMs, random.nextInt(3, 10)));
    List<AgentSpec> agents = new ArrayList<>();
    for (int i = random.nextInt(2, 7); i > 0; i--) {
      agents.add(agent("agent-" + agents.size(), startsMs, random));
    }
    List<PlaceSpec> sites =
        List.of(
            new PlaceSpec("site-0", Field.point(20, 20), 0),
            new PlaceSpec("site-1", Field.triangle(45, 10, 10), 0),
            new PlaceSpec("site-2", Field.point(130, 20), 0));
    List<RuleSpec> rules =
        List.of(
            new RuleSpec(
                "jigsaw",
                "collection",
                scope(random),
                sites,
                windowMs + 1000L * random.nextInt(6),
                KINDS.subList(0, random.nextInt(1, 4))),
            new RuleSpec(
                "radio",
                "budget",
                scope(random),
                regions(random, 10, 80),
                1000L * random.nextInt(1, 7),
                List.of()),
            new RuleSpec(
                "crowding", "occupancy", scope(random), regions(random, 0, 3), 0, List.of()));
    PlaceSpec area = new PlaceSpec("west", Field.square(FENCE_M - 2000, -1000, 2000), 0);
    return new Mission(
        "random", 1, startsMs, endsMs, windowMs, ERROR_M, agents, List.of(area), rules);
  }

  /** Small enough for these missions to have Clears, with clock errors beyond a window too. */
  public static Tolerance tolerance(Random random) {
    return new Tolerance(
        List.of(0L, 100L, 250L, 250L, 1000L, 1500L).get(random.nextInt(6)),
        List.of(0.0, 1.0, 2.0, 5.0).get(random.nextInt(4)),
        List.of(400L, 1000L, 3000L, 3000L).get(random.nextInt(4)));
  }

  /**
   * The same with a range for most agents that have a base, some of which end short of the places.
   */
  public static Mission ranged(Mission mission, Random random) {
    return mission.withAgents(
        mission.agents().stream()
            .map(
                agent ->
                    agent.start() == null || random.nextInt(4) == 0
                        ? agent
                        : agent.withRangeLimit(
                            new RangeLimit(
                                agent.start().latE7(),
                                agent.start().lonE7(),
                                random.nextInt(1, 50))))
            .toList());
  }

  /** The same with most agents stored, stood down or resumed, some more than once. */
  public static Mission stoodDown(Mission mission, Random random) {
    Map<Integer, ServicePeriod> services = new HashMap<>();
    long windows = mission.lastWindow() - mission.firstWindow() + 1;
    for (int agent = 0; agent < mission.agents().size(); agent++) {
      List<StandDown> all = new ArrayList<>();
      boolean fenced = mission.agents().get(agent).area() != AgentSpec.NO_AREA;
      for (long from = random.nextLong(windows + 1); from < windows; ) {
        long until = from + 1 + random.nextLong(windows / 2 + 1);
        long fromMs =
            from == 0 && random.nextBoolean() ? 0 : mission.startOf(mission.firstWindow() + from);
        long untilMs = mission.startOf(mission.firstWindow() + until);
        Fix base =
            new Fix(
                untilMs,
                Field.lat(5 * random.nextInt(9)),
                Field.lon(5 * random.nextInt(fenced ? 5 : 30)),
                10 * random.nextInt(3));
        all.add(
            until >= windows
                ? StandDown.from(fromMs)
                : new StandDown(fromMs, untilMs, random.nextInt(8) == 0 ? null : base));
        from = until + 1 + random.nextLong(windows);
      }
      services.put(agent, ServicePeriod.WHOLE.with(new StandDowns(List.copyOf(all))));
    }
    return mission.withContent(
        mission.agents(),
        mission.areas(),
        mission.rules(),
        new MissionHistory(List.of(), Map.copyOf(services), Map.of()));
  }

  /** Where a robot has been carried to by the serving period's start, in metres east and north. */
  public static double[] placeAtStartOf(OracleServingPeriod servingPeriod, Random random) {
    Fix base = servingPeriod.base();
    if (base == null) {
      return new double[] {random.nextInt(40), random.nextInt(40)};
    }
    double angle = random.nextDouble(2 * Math.PI);
    double offM = 0.99 * base.radiusM();
    return new double[] {
      Field.eastM(base.lonE7()) + offM * Math.cos(angle),
      Field.northM(base.latE7()) + offM * Math.sin(angle)
    };
  }

  private static AgentSpec agent(String name, long startsMs, Random random) {
    boolean fenced = random.nextInt(4) == 0;
    Fix start =
        new Fix(
            startsMs,
            Field.lat(5 * random.nextInt(9)),
            Field.lon(5 * random.nextInt(fenced ? 9 : 16)));
    return new AgentSpec(
        name,
        "squad-" + random.nextInt(3),
        "region",
        random.nextInt(8) == 0 ? null : start,
        List.of(0.0, 2.0, 8.0, 20.0).get(random.nextInt(4)),
        KINDS.stream().filter(kind -> random.nextInt(3) > 0).toList(),
        random.nextInt(5, 40),
        List.of(0L, 15L, 40L, AgentSpec.UNLIMITED).get(random.nextInt(4)),
        fenced ? 0 : AgentSpec.NO_AREA,
        "");
  }

  private static List<PlaceSpec> regions(Random random, int leastLimit, int mostLimit) {
    List<Geometry> shapes =
        List.of(
            Field.frame(0, 0, 40),
            Field.square(40, 0, 30),
            Field.triangle(10, 10, 40),
            Field.square(120, 0, 40));
    return IntStream.range(0, shapes.size())
        .mapToObj(
            i -> new PlaceSpec("place-" + i, shapes.get(i), random.nextInt(leastLimit, mostLimit)))
        .toList();
  }

  private static RuleSpec.Scope scope(Random random) {
    return random.nextInt(8) == 0 ? RuleSpec.Scope.FLEET : RuleSpec.Scope.REACH;
  }
}
