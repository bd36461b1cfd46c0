package jigsaw.judge.sample;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.StringJoiner;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.log.Height;
import jigsaw.core.sample.Field;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Fix;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RangeLimit;
import jigsaw.judge.oracle.OracleServingPeriod;
import jigsaw.judge.oracle.OracleShape;
import jigsaw.judge.oracle.Trace;
import org.jspecify.annotations.Nullable;

/** One agent's random log. It favours shared instants, window edges and the edges of places. */
public final class RandomLog {
  private static final long[] STEPS_MS = {0, 1, 249, 250, 500, 500, 1000, 1000, 2500};

  private final Mission mission;
  private final int agent;
  private final AgentSpec spec;
  private final Random random;
  private final boolean honest;
  private final boolean flaky;
  private final Map<Long, Long> emittedByWindow = new HashMap<>();
  private @Nullable RangeLimit rangeLimit;
  private long resumedMs;
  private long nowMs;
  private long latestMs;
  private double eastM;
  private double northM;

  /** Not a number if the mission has no use for heights. */
  private double heightM = Double.NaN;

  private long heightMs;

  private RandomLog(Mission mission, int agent, Random random, boolean honest) {
    this.mission = mission;
    this.agent = agent;
    this.spec = mission.agents().get(agent);
    rangeLimit = spec.rangeLimit();
    this.random = random;
    this.honest = honest;
    flaky = random.nextInt(4) == 0;
    nowMs = mission.startsMs();
    if (RandomTerms.areIn(mission)) {
      heightM = Math.min(spec.maxHeightM(), random.nextInt(40));
      heightMs = nowMs;
    }
    Fix start = spec.start();
    eastM = start == null ? 20 : Field.eastM(start.lonE7());
    northM = start == null ? 20 : Field.northM(start.latE7());
  }

  public static Trace trace(Mission mission, Random random, boolean allHonest) {
    return trace(mission, random, allHonest, 1);
  }

  /** Every agent's log, with events {@code pace} times as close together as usual. */
  public static Trace trace(Mission mission, Random random, boolean allHonest, int pace) {
    Trace trace = new Trace(mission);
    for (int agent = 0; agent < mission.agents().size(); agent++) {
      RandomLog log = new RandomLog(mission, agent, random, allHonest || random.nextBoolean());
      for (log.move(pace); log.nowMs < mission.endsMs(); log.move(pace)) {
        Event event = log.next();
        if (event != null) {
          trace.add(agent, log.raised(log.detailed(event)));
        }
      }
    }
    return trace;
  }

  private void move(int pace) {
    long nextMs = nowMs + STEPS_MS[random.nextInt(STEPS_MS.length)] / pace;
    if (random.nextInt(3) == 0) {
      nextMs = Math.max(nowMs, nextMs - nextMs % 1000 - random.nextInt(2));
    }
    double metres =
        cheats()
            ? random.nextInt(120)
            : 0.999 * spec.maxSpeedMps() * (double) (nextMs - nowMs) / 1000;
    double toEastM = (random.nextInt(5) == 0 ? 130 : 25) + random.nextGaussian() * 20 - eastM;
    double toNorthM = 20 + random.nextGaussian() * 20 - northM;
    double share = metres / Math.hypot(toEastM, toNorthM);
    eastM += share * toEastM;
    northM += share * toNorthM;
    if (spec.area() != AgentSpec.NO_AREA && honest) {
      eastM = Math.min(eastM, RandomMission.FENCE_M);
    }
    if (rangeLimit != null && honest) {
      double outEastM = eastM - Field.eastM(rangeLimit.baseLonE7());
      double outNorthM = northM - Field.northM(rangeLimit.baseLatE7());
      double beyond =
          1 - rangeLimit.rangeM() / Math.max(rangeLimit.rangeM(), Math.hypot(outEastM, outNorthM));
      eastM -= beyond * outEastM;
      northM -= beyond * outNorthM;
    }
    latestMs = Math.max(latestMs, nowMs);
    // The monitor keeps only a few windows of state behind the markers, so clocks go back no
    // further.
    long backMs = Math.max(mission.startsMs(), latestMs - random.nextLong(2 * mission.windowMs()));
    nowMs = cheats() ? backMs : nextMs;
  }

  /** A robot that is stood down is carried about, and is often silent. */
  private @Nullable Event next() {
    OracleServingPeriod servingPeriod = OracleServingPeriod.at(mission, agent, nowMs);
    if (servingPeriod == null) {
      eastM = random.nextInt(160);
      Event event = random.nextBoolean() ? null : act();
      boolean acts =
          event != null && (event.type() == EventType.EMIT || event.type() == EventType.COLLECT);
      return acts && (honest || random.nextInt(3) > 0) ? null : event;
    }
    if (servingPeriod.fromMs() > resumedMs) {
      resumedMs = servingPeriod.fromMs();
      rangeLimit = servingPeriod.rangeLimit(spec.rangeLimit());
      double[] place = RandomMission.placeAtStartOf(servingPeriod, random);
      eastM = place[0];
      northM = place[1];
    }
    return act();
  }

  /** The event with both heights, one or none. */
  private Event raised(Event event) {
    if (Double.isNaN(heightM)) {
      return event;
    }
    double mostM =
        Math.floor(spec.maxSpeedMps() * (double) Math.max(0, event.timeMs() - heightMs) / 1000);
    double goalM = Math.min(spec.maxHeightM(), 5 * random.nextInt(10));
    heightM = cheats() ? random.nextInt(60) : heightM + Math.clamp(goalM - heightM, -mostM, mostM);
    heightMs = Math.max(event.timeMs(), nowMs);
    int given = random.nextInt(flaky ? 4 : 24);
    boolean isInAVan = honest && OracleServingPeriod.at(mission, agent, event.timeMs()) == null;
    return event.at(
        new Height(
            given < 2 ? Double.NaN : isInAVan ? 0 : heightM,
            given % 2 == 0 && given < 4 ? Double.NaN : heightM + RandomTerms.GROUND_M));
  }

  /** Half of all emissions become sprays, and some of either lack a field. */
  private Event detailed(Event event) {
    if (event.type() != EventType.EMIT || !RandomTerms.asksAboutFields(mission)) {
      return event;
    }
    StringJoiner fields = new StringJoiner(",", "{", "}").setEmptyValue("");
    if (random.nextInt(12) > 0) {
      boolean high = random.nextInt(4) > 0;
      String other = event.value() % 3 == 0 ? "High " : "low";
      fields.add("\"band\":\"" + (high ? "high" : other) + "\"");
    }
    if (random.nextInt(24) > 0) {
      fields.add("\"ml\":" + random.nextInt(40));
    }
    boolean sprays = !mission.ownActions().isEmpty() && random.nextBoolean();
    return new Event(
        0,
        event.timeMs(),
        sprays ? EventType.OTHER : EventType.EMIT,
        event.latE7(),
        event.lonE7(),
        sprays ? 0 : event.value(),
        sprays ? "spray" : "",
        "",
        fields.toString());
  }

  private Event act() {
    int lat = Field.lat(snapped(northM));
    int lon = Field.lon(snapped(eastM));
    boolean fix = !flaky || random.nextInt(6) > 0;
    Event at = Event.position(nowMs, fix ? lat : 0, fix ? lon : 0);
    int choice = random.nextInt(24);
    if (choice < 7) {
      return collect(at, lat, lon);
    }
    if (choice < 14) {
      long room = spec.maxEmit() - emittedByWindow.getOrDefault(mission.windowOf(nowMs), 0L);
      long amount = cheats() ? 90 : Math.clamp(room, 0, random.nextInt(20));
      emittedByWindow.merge(mission.windowOf(nowMs), amount, Long::sum);
      return Event.emit(nowMs, at.latE7(), at.lonE7(), amount);
    }
    long untilMs = nowMs + 500L * random.nextInt(12);
    if (choice == 14) {
      nowMs =
          honest || random.nextBoolean()
              ? Math.min(untilMs, OracleServingPeriod.endOf(mission, agent, nowMs))
              : nowMs;
      return Event.off(at.timeMs(), at.latE7(), at.lonE7(), untilMs);
    }
    return choice == 15 && flaky ? Event.blind(nowMs, at.latE7(), at.lonE7(), untilMs) : at;
  }

  private Event collect(Event at, int lat, int lon) {
    String kind = RandomMission.KINDS.get(random.nextInt(3));
    PlaceSpec site = mission.rules().getFirst().places().get(random.nextInt(3));
    boolean inRange = new OracleShape(site.shape()).within(spec.sensorRangeM() - 1, lat, lon);
    if (!spec.kinds().contains(kind) && !cheats()) {
      return at;
    }
    String named =
        (inRange && random.nextBoolean()) || cheats()
            ? site.name()
            : random.nextBoolean() ? "" : anotherName(lat, lon);
    return Event.collect(nowMs, at.latE7(), at.lonE7(), kind, named);
  }

  /** No site has it, but a place of a sequence rule may. */
  private String anotherName(int lat, int lon) {
    List<String> names =
        mission.rules().stream()
            .filter(rule -> !rule.steps().isEmpty())
            .flatMap(rule -> rule.places().stream())
            .filter(
                place ->
                    new OracleShape(place.shape()).within(spec.sensorRangeM() - 1, lat, lon)
                        || cheats())
            .map(PlaceSpec::name)
            .filter(
                name ->
                    mission.rules().getFirst().places().stream()
                        .noneMatch(site -> site.name().equals(name)))
            .toList();
    return names.isEmpty() ? "elsewhere" : names.get(random.nextInt(names.size()));
  }

  /** Moves a coordinate onto the grid of the places' edges, within the position error. */
  private static double snapped(double metres) {
    double onGrid = 5 * Math.rint(metres / 5);
    return Math.abs(onGrid - metres) < RandomMission.ERROR_M / 3 ? onGrid : metres;
  }

  private boolean cheats() {
    return !honest && random.nextInt(25) == 0;
  }
}
