package jigsaw.operator.proof;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.core.log.DigestChain;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventBatch;
import jigsaw.core.log.LogBase;
import jigsaw.core.log.Marker;
import jigsaw.core.log.RangeSet;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Fix;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.verdict.EventRange;
import jigsaw.core.verdict.Evidence;
import jigsaw.core.verdict.Verdict;
import jigsaw.files.trace.LogLines;
import jigsaw.wire.keys.SigningKey;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.GeometryFactory;

/** Two agents' signed logs beside a cell that nobody may enter, and the truth about each window. */
final class SignedFlight {
  static final int AGENTS = 2;
  static final int FIRST = 100;
  static final int END = FIRST + 8;
  static final int INSIDE = 5000;
  static final int OUTSIDE = 30_000;
  static final int LON = 5000;

  static final Mission MISSION =
      new Mission(
          "m",
          1,
          FIRST * 2000L,
          Mission.NO_END,
          2000,
          30,
          IntStream.range(0, AGENTS).mapToObj(SignedFlight::row).toList(),
          List.of(),
          List.of(
              new RuleSpec(
                  "crowding",
                  "occupancy",
                  RuleSpec.Scope.REACH,
                  List.of(
                      new PlaceSpec(
                          "cell",
                          new GeometryFactory().toGeometry(new Envelope(1, 10_000, 1, 10_000)),
                          0)),
                  0,
                  List.of())));

  /** One agent's window: two fixes, of which the second is always outside. */
  record Leg(EventBatch events, Marker marker) {
    LogBase base(Event carried) {
      return new LogBase(
          marker,
          events.events().getLast().timeMs(),
          List.of(carried),
          new RangeSet(),
          new RangeSet());
    }

    LogBase trueBase() {
      return base(events.events().getLast());
    }
  }

  private final List<List<Leg>> legs = new ArrayList<>();

  SignedFlight(Random random) {
    this((_, _) -> random.nextInt(6) == 0);
  }

  interface Plan {
    boolean enters(int agent, int window);
  }

  SignedFlight(Plan plan) {
    this(plan, event -> event);
  }

  SignedFlight(Plan plan, UnaryOperator<Event> edit) {
    for (int agent = 0; agent < AGENTS; agent++) {
      DigestChain chain = new DigestChain(MISSION.windowMs());
      legs.add(new ArrayList<>());
      for (int window = FIRST; window < END; window++) {
        long seq = 2L * (window - FIRST);
        long startMs = MISSION.startOf(window);
        List<Event> events =
            Stream.of(
                    fix(seq + 1, startMs + 500, plan.enters(agent, window) ? INSIDE : OUTSIDE),
                    fix(seq + 2, startMs + 1500, OUTSIDE))
                .map(edit)
                .toList();
        events.forEach(chain::add);
        Marker account = new Marker(agent, window, seq + 2, chain.close(), true, new byte[0]);
        legs.getLast().add(new Leg(new EventBatch(agent, events), signed(account, key(agent))));
      }
    }
  }

  static Event fix(long seq, long timeMs, int latE7) {
    return Event.position(timeMs, latE7, LON).stamped(seq, timeMs);
  }

  static Marker signed(Marker account, SigningKey key) {
    return key.sign("m", "a" + account.agent(), account);
  }

  static SigningKey key(int number) {
    byte[] seed = new byte[SigningKey.SEED_BYTES];
    Arrays.fill(seed, (byte) number);
    return new SigningKey(seed);
  }

  Leg leg(int agent, long window) {
    return legs.get(agent).get((int) (window - FIRST));
  }

  /** The log's windows from that one on. */
  List<String> lines(int agent, int fromWindow) {
    List<String> lines = new ArrayList<>();
    for (int window = fromWindow; window < END; window++) {
      lines.add(LogLines.of(leg(agent, window).events));
      lines.add(LogLines.of(leg(agent, window).marker));
    }
    return lines;
  }

  Verdict truth(long window) {
    List<EventRange> inside =
        IntStream.range(0, AGENTS)
            .mapToObj(agent -> leg(agent, window).events)
            .filter(batch -> batch.first().latE7() == INSIDE)
            .map(batch -> new EventRange(batch.agent(), batch.firstSeq(), batch.lastSeq()))
            .toList();
    return inside.isEmpty()
        ? Verdict.clear(about(window), false)
        : Verdict.violation(about(window), Evidence.COMPLETE, inside, List.of());
  }

  static Verdict.Subject about(long window) {
    return new Verdict.Subject(0, 0, MISSION.startOf(window), MISSION.endOf(window));
  }

  private static AgentSpec row(int agent) {
    return new AgentSpec(
        "a" + agent,
        "squad",
        "north",
        new Fix(FIRST * 2000L, OUTSIDE, LON),
        1000,
        List.of(),
        0,
        AgentSpec.UNLIMITED,
        AgentSpec.NO_AREA,
        key(agent).publicBase64());
  }
}
