package jigsaw.swarm.generate;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import jigsaw.core.log.Event;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Fix;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.Tolerance;
import jigsaw.files.trace.TraceLine;
import jigsaw.files.trace.TraceSource;
import org.jspecify.annotations.Nullable;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryFactory;

/**
 * A few seconds in which all that is rare in a real mission happens many times. Agents circle at
 * random over a grid of places, whose windows and lookbacks are short and whose limits are tight.
 */
public final class RehearsalTrace implements TraceSource {
  private static final GeometryFactory SHAPES = new GeometryFactory();
  private static final List<String> KINDS = List.of("first", "second", "third");

  private static final int AGENTS = 400;
  private static final int SQUADS = 10;
  private static final int PERIOD_MS = 50;
  private static final long WINDOW_MS = 2000;

  /** A square is 111 m across, and on average holds one agent. */
  private static final int SQUARE_E7 = 10_000;

  private static final int SQUARES_ACROSS = 20;
  private static final int ORIGIN_E7 = 10_000_000;
  private static final double RADIUS_E7 = 1.2 * SQUARE_E7;
  private static final double RADIANS_PER_MS = 0.0002;

  /** The first squad is jammed from the start, and then has a backlog. */
  private static final long BACKLOG_MS = 30_000;

  private final SplittableRandom random = new SplittableRandom(1);
  private final double[] eastE7 = random.doubles(AGENTS, 0, SQUARES_ACROSS * SQUARE_E7).toArray();
  private final double[] northE7 = random.doubles(AGENTS, 0, SQUARES_ACROSS * SQUARE_E7).toArray();
  private final Queue<TraceLine> due = new ArrayDeque<>();
  private final long startsMs;
  private final long liveFromMs;
  private final long endsMs;
  private long nowMs;

  public RehearsalTrace(long liveFromMs, long endsMs) {
    this.liveFromMs = liveFromMs;
    this.endsMs = endsMs;
    startsMs = liveFromMs - BACKLOG_MS;
    nowMs = startsMs;
    due.add(TraceLine.LinkChange.of(startsMs, TraceLine.Effect.JAM, squad(0)));
    for (int agent = AGENTS / SQUADS; agent < AGENTS; agent++) {
      Fix at = fix(agent, liveFromMs);
      due.add(
          new TraceLine.Recorded(agent, Event.off(startsMs, at.latE7(), at.lonE7(), liveFromMs)));
    }
  }

  /** The mission, without keys. */
  public Mission mission() {
    RuleSpec.Scope reach = RuleSpec.Scope.REACH;
    List<PlaceSpec> sites = places("site", 2, 0, RehearsalTrace::site);
    List<PlaceSpec> zones = places("zone", 8, 200, square -> box(square, 2));
    List<PlaceSpec> cells = places("cell", 2, 2, square -> box(square, 0.8));
    return new Mission(
            "rehearsal",
            1,
            startsMs,
            endsMs,
            WINDOW_MS,
            30,
            IntStream.range(0, AGENTS).mapToObj(this::agent).toList(),
            List.of(),
            List.of(
                new RuleSpec("sites", "collection", reach, sites, WINDOW_MS, KINDS),
                new RuleSpec("zones", "budget", reach, zones, 3000, List.of()),
                new RuleSpec("cells", "occupancy", reach, cells, 0, List.of())))
        .withTolerance(Tolerance.DEFAULT);
  }

  @Override
  public @Nullable TraceLine next() {
    for (; due.isEmpty() && nowMs < endsMs; nowMs++) {
      int working = nowMs < liveFromMs ? AGENTS / SQUADS : AGENTS;
      for (int agent = (int) (nowMs % PERIOD_MS); agent < working; agent += PERIOD_MS) {
        due.add(new TraceLine.Recorded(agent, event(agent)));
      }
      if (nowMs > liveFromMs && (nowMs - liveFromMs) % 1000 == 0) {
        changeLinks((int) (nowMs - liveFromMs) / 1000);
      }
    }
    return due.poll();
  }

  /** The squads take turns: one is jammed for long enough to block, and one loses its links. */
  private void changeLinks(int second) {
    if (second % 3 == 0) {
      int turn = second / 3;
      due.add(TraceLine.LinkChange.of(nowMs, TraceLine.Effect.UP, squad(turn - 1)));
      due.add(TraceLine.LinkChange.of(nowMs, TraceLine.Effect.JAM, squad(turn)));
    } else {
      due.add(TraceLine.LinkChange.of(nowMs, TraceLine.Effect.RESET, squad(second + SQUADS / 2)));
    }
  }

  private Event event(int agent) {
    Fix at = fix(agent, nowMs);
    int dice = random.nextInt(100);
    if (dice < 5) {
      return Event.emit(nowMs, at.latE7(), at.lonE7(), random.nextInt(1, 20));
    }
    if (dice < 7) {
      String site = "site-" + (indexAt(at.latE7()) * SQUARES_ACROSS + indexAt(at.lonE7())) / 2;
      return Event.collect(
          nowMs, at.latE7(), at.lonE7(), KINDS.get(random.nextInt(KINDS.size())), site);
    }
    return Event.position(nowMs, at.latE7(), at.lonE7());
  }

  private Fix fix(int agent, long timeMs) {
    double angle = agent + (timeMs - liveFromMs) * RADIANS_PER_MS;
    return new Fix(
        timeMs,
        ORIGIN_E7 + (int) (northE7[agent] + RADIUS_E7 * Math.sin(angle)),
        ORIGIN_E7 + (int) (eastE7[agent] + RADIUS_E7 * Math.cos(angle)));
  }

  private AgentSpec agent(int agent) {
    int squad = agent / (AGENTS / SQUADS);
    Fix at = fix(agent, squad == 0 ? startsMs : liveFromMs);
    return new AgentSpec(
        "agent-" + agent,
        "squad-" + squad,
        "region",
        new Fix(startsMs, at.latE7(), at.lonE7()),
        30,
        KINDS,
        500,
        1000,
        AgentSpec.NO_AREA,
        "");
  }

  private static List<Integer> squad(int turn) {
    int first = turn % SQUADS * (AGENTS / SQUADS);
    return IntStream.range(first, first + AGENTS / SQUADS).boxed().toList();
  }

  private static List<PlaceSpec> places(
      String name, int squaresApart, long limit, IntFunction<Geometry> shapeAt) {
    return IntStream.range(0, SQUARES_ACROSS * SQUARES_ACROSS / squaresApart)
        .mapToObj(i -> new PlaceSpec(name + "-" + i, shapeAt.apply(i * squaresApart), limit))
        .toList();
  }

  private static Geometry site(int square) {
    return square % 8 == 0 ? box(square, 0.3) : SHAPES.createPoint(corner(square));
  }

  private static Geometry box(int square, double squaresAcross) {
    Coordinate corner = corner(square);
    double side = squaresAcross * SQUARE_E7;
    return SHAPES.toGeometry(new Envelope(corner.x, corner.x + side, corner.y, corner.y + side));
  }

  private static Coordinate corner(int square) {
    int row = square / SQUARES_ACROSS;
    return new Coordinate(
        ORIGIN_E7 + square % SQUARES_ACROSS * SQUARE_E7, ORIGIN_E7 + row * SQUARE_E7);
  }

  private static int indexAt(int e7) {
    return Math.clamp((e7 - ORIGIN_E7) / SQUARE_E7, 0, SQUARES_ACROSS - 1);
  }
}
