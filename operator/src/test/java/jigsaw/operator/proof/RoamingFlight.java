package jigsaw.operator.proof;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import jigsaw.check.Checker;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.DigestChain;
import jigsaw.core.log.Event;
import jigsaw.core.log.LateRecord;
import jigsaw.core.log.LogBase;
import jigsaw.core.log.Marker;
import jigsaw.core.log.RecoveredSpan;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Fix;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.Tolerance;
import jigsaw.core.verdict.Verdict;
import jigsaw.files.trace.LogLines;
import jigsaw.wire.keys.SigningKey;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.GeometryFactory;

/**
 * Signed logs of agents that fly to one place and far from it, and what {@code check} makes of the
 * whole logs. A rule of each type watches the place.
 */
final class RoamingFlight {
  static final int AGENTS = 3;
  static final int FIRST = SignedFlight.FIRST;

  private static final int SPEED_E7 = 4000;
  private static final int FURTHEST_E7 = 200_000;
  private static final List<String> KINDS = List.of("imagery", "plans");

  /** What may go wrong. Each includes those before it. */
  enum Faults {
    NONE,
    /** Lost fixes, silences, offs, and blinds that end before the next fix. */
    PASSING,
    /** Late records, and a {@code recovered} long after each blind. */
    MENDED_LATER
  }

  final Mission mission;
  final List<Verdict> truth = new ArrayList<>();
  private final List<NavigableMap<Long, RestlessFlight.Leg>> legs = new ArrayList<>();

  RoamingFlight(Random random, int windows, Faults faults) {
    this(random, windows, faults, UnaryOperator.identity());
  }

  RoamingFlight(Random random, int windows, Faults faults, UnaryOperator<Mission> restated) {
    mission = restated.apply(mission(windows, random.nextInt(4) > 0));
    List<Map.Entry<Integer, Event>> trace = new ArrayList<>();
    for (int agent = 0; agent < AGENTS; agent++) {
      List<Event> events = fly(random, faults);
      legs.add(sign(agent, events));
      for (Event event : events) {
        trace.add(Map.entry(agent, event));
      }
    }
    trace.sort(Comparator.comparingLong(line -> line.getValue().timeMs()));
    Checker checker = new Checker(mission, truth::add);
    trace.forEach(line -> checker.accept(line.getKey(), line.getValue()));
    checker.finish();
  }

  private List<Event> fly(Random random, Faults faults) {
    List<Event> events = new ArrayList<>();
    int lon = SignedFlight.LON;
    int lat = SignedFlight.OUTSIDE;
    int goal = lat;
    long blindMs = 0;
    for (long atMs = mission.startsMs() + 100; atMs < mission.endsMs(); atMs += 1000) {
      if (lat == goal && random.nextInt(3) == 0) {
        goal = random.nextInt(3) == 0 ? SignedFlight.INSIDE : 1 + random.nextInt(FURTHEST_E7);
      }
      lat += Math.clamp((long) goal - lat, -SPEED_E7, SPEED_E7);
      Event fix = Event.position(atMs, lat, lon);
      long pauseMs = 1000L * random.nextInt(1, 20);
      int draw = random.nextInt(faults == Faults.NONE ? 4 : 0, 200);
      switch (draw) {
        case 0 -> events.add(Event.position(atMs, 0, 0));
        case 1 -> events.add(Event.off(atMs, lat, lon, random.nextBoolean() ? atMs + pauseMs : 0));
        case 2 -> {
          events.add(Event.blind(atMs, lat, lon, atMs + pauseMs));
          blindMs = blindMs == 0 ? atMs : blindMs;
        }
        case 4, 5, 6, 7 -> {
          events.add(fix);
          if (faults == Faults.MENDED_LATER && blindMs > 0) {
            Event missed = Event.emit(blindMs + 1, SignedFlight.INSIDE, lon, 30);
            events.add(Objects.requireNonNull(LateRecord.holding(missed, fix)));
            events.add(new RecoveredSpan(blindMs, atMs, Concerns.ALL).at(fix));
            blindMs = 0;
          }
        }
        default ->
            events.add(
                switch (draw % 4) {
                  case 0 -> Event.emit(atMs, lat, lon, 40);
                  case 1 -> Event.collect(atMs, lat, lon, KINDS.get(random.nextInt(2)), "");
                  default -> fix;
                });
      }
      atMs += draw < 4 ? pauseMs : 0;
    }
    return events;
  }

  private NavigableMap<Long, RestlessFlight.Leg> sign(int agent, List<Event> events) {
    NavigableMap<Long, RestlessFlight.Leg> log = new TreeMap<>();
    DigestChain chain = new DigestChain(mission.windowMs());
    SigningKey key = SignedFlight.key(agent);
    int seq = 0;
    for (long window = FIRST; window <= mission.lastWindow(); window++) {
      List<Event> own = new ArrayList<>();
      for (; seq < events.size() && events.get(seq).timeMs() < mission.endOf(window); seq++) {
        own.add(events.get(seq).stamped(seq + 1L, events.get(seq).timeMs()));
      }
      own.forEach(chain::add);
      Marker account = new Marker(agent, window, seq, chain.close(), true, new byte[0]);
      log.put(window, new RestlessFlight.Leg(own, SignedFlight.signed(account, key)));
    }
    return log;
  }

  NavigableMap<Long, RestlessFlight.Leg> legs(int agent) {
    return legs.get(agent);
  }

  /** As {@link AbridgedLog.Parts}. */
  List<String> after(int agent, long afterWindow, long throughWindow) {
    List<String> lines = new ArrayList<>();
    for (RestlessFlight.Leg leg : legs(agent).tailMap(afterWindow).values()) {
      boolean isBase = lines.isEmpty() && afterWindow >= 0;
      lines.addAll(isBase ? List.of(LogLines.of(LogBase.bare(leg.marker()))) : leg.lines());
      if (leg.marker().window() >= throughWindow) {
        break;
      }
    }
    return lines;
  }

  private static Mission mission(int windows, boolean tolerant) {
    Mission exact =
        new Mission(
            "m",
            1,
            FIRST * 2000L,
            (FIRST + windows) * 2000L,
            2000,
            30,
            IntStream.range(0, AGENTS).mapToObj(RoamingFlight::row).toList(),
            List.of(),
            List.of(
                rule("occupancy", 0, 0, List.of()),
                rule("budget", 100, 10_000, List.of()),
                rule("collection", 0, 30_000, KINDS)));
    return tolerant ? exact.withTolerance(new Tolerance(250, 5, 3000)) : exact;
  }

  static RuleSpec rule(String type, long limit, long withinMs, List<String> kinds) {
    PlaceSpec place =
        new PlaceSpec(
            "place", new GeometryFactory().toGeometry(new Envelope(1, 10_000, 1, 10_000)), limit);
    return new RuleSpec(type, type, RuleSpec.Scope.REACH, List.of(place), withinMs, kinds);
  }

  private static AgentSpec row(int agent) {
    return new AgentSpec(
        "a" + agent,
        "squad" + agent / 2,
        "north",
        new Fix(FIRST * 2000L, SignedFlight.OUTSIDE, SignedFlight.LON),
        50,
        KINDS,
        20,
        AgentSpec.UNLIMITED,
        AgentSpec.NO_AREA,
        SignedFlight.key(agent).publicBase64());
  }
}
