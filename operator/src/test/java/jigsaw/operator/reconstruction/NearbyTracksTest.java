package jigsaw.operator.reconstruction;

import static jigsaw.core.sample.Field.START_MS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import jigsaw.api.feed.Focus;
import jigsaw.core.geo.Box;
import jigsaw.core.log.Event;
import jigsaw.core.log.RangeSet;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.sample.Field;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Tolerance;
import jigsaw.files.text.Json;
import jigsaw.files.text.Times;
import jigsaw.shard.answer.Situation;
import org.junit.jupiter.api.Test;
import org.locationtech.jts.algorithm.Orientation;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Geometry;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Logs around the origin, in the period from second 100 to second 160. */
class NearbyTracksTest {
  private static final long FROM_MS = START_MS + 100_000;
  private static final long TO_MS = START_MS + 160_000;

  private final Map<String, List<Event>> logs = new LinkedHashMap<>();
  private final Map<String, Integer> eventsRead = new HashMap<>();
  private Focus focus = Focus.ALL;
  private JsonNode further = Json.MAPPER.readTree("");
  private int logsInTime = Integer.MAX_VALUE;

  @Test
  void findsWhoeverCameNearOrIsNamedAndReadsLittleOfTheRest() {
    fly("arrives", 0, 200, second -> 2000 - 10 * second);
    fly("too-late", 0, 200, second -> 2200 - 10 * second);
    fly("far", 0, 200, _ -> 5000);
    fly("named", 0, 200, _ -> 9000);

    assertThat(told(read())).containsExactly("track named 100-160", "track arrives 100-160");
    assertThat(eventsRead).containsEntry("far", 101);
  }

  @Test
  void theLineBreaksWhereTheLogDoesNotSayWhereTheAgentWas() {
    fly("a", 90, 110, _ -> 0);
    fly("a", 120, 125, _ -> 0);
    log("a", Event.position(START_MS + 126_000, 0, 0));
    fly("a", 127, 130, _ -> 0);
    log("a", Event.blind(START_MS + 130_000, Field.lat(0), Field.lon(0), START_MS + 140_000));
    fly("a", 140, 150, _ -> 0);
    fly("a", 900, 901, _ -> 0);

    assertThat(told(read()))
        .containsExactly(
            "track a 100-110",
            "track a 120-125",
            "track a 127-130",
            "track a 140-150",
            "no_fix a 110-120",
            "no_fix a 125-127",
            "blind a 130-140",
            "no_fix a 150-900");
  }

  @Test
  void anAgentThatIsOffStaysWhereItIsWithNoDoubt() {
    for (String name : List.of("parked", "returns")) {
      log(name, Event.off(START_MS, Field.lat(0), Field.lon(0), START_MS + 500_000));
    }
    fly("returns", 500, 501, _ -> 0);

    assertThat(told(read())).containsExactly("track parked 100-160", "track returns 100-160");
    assertThat(read().at("/features/0/geometry/type").asString()).isEqualTo("Point");
  }

  @Test
  void findsEachActionAndEachStayThatCountedInTheBrokenTime() {
    for (int second = 100; second < 160; second++) {
      int eastM = second % 20 < 10 ? 0 : 300;
      fly("bystander", second, second, _ -> eastM);
      if (second % 5 == 0) {
        log("bystander", Event.emit(START_MS + 1000L * second, Field.lat(0), Field.lon(eastM), 1));
      }
    }

    assertThat(secondsOfPieces("radio")).containsExactly("105", "120", "125");
    assertThat(secondsOfPieces("crowding")).containsExactly("102", "120");
  }

  private List<String> secondsOfPieces(String rule) {
    further = FurtherPieces.request(rule, "near", RangeSet.of(FROM_MS + 2000, FROM_MS + 39_000));
    return told(read()).stream()
        .filter(line -> line.startsWith("piece"))
        .map(line -> line.replaceAll(".*-", ""))
        .toList();
  }

  @Test
  void saysWhatItLacks() {
    List.of("expired", "gap", "away", "last").forEach(name -> fly(name, 0, 200, _ -> 0));
    logsInTime = 3;

    ObjectNode part = read();

    assertThat(told(part))
        .containsExactly("track expired 130-160", "track gap 100-109", "track gap 130-160");
    assertThat(omitted(part))
        .containsExactly("cut last", "unavailable away", "expired expired", "awaited gap");
  }

  @Test
  void neitherReadsNorNamesAnAgentOutsideTheFocus() {
    List.of("own", "expired", "away", "named").forEach(name -> fly(name, 0, 200, _ -> 0));
    focus = (_, agent) -> agent == 0;

    assertThat(read().path("omitted")).isEmpty();
    assertThat(eventsRead).containsOnlyKeys("own");
  }

  @Test
  void keepsTheNearestAgentsAndThinsTheirFixes() {
    for (int i = NearbyTracks.MOST_AGENTS; i > 0; i--) {
      int eastM = i;
      fly("a" + i, 100, 101, _ -> eastM);
    }
    for (long timeMs = FROM_MS; timeMs <= TO_MS; timeMs += 10) {
      log("named", Event.position(timeMs, Field.lat(0), Field.lon(400)));
    }

    ObjectNode part = read();

    assertThat(part.path("features")).hasSize(NearbyTracks.MOST_AGENTS);
    assertThat(part.at("/features/0/properties/times")).hasSize(601);
    assertThat(omitted(part)).containsExactly("cut a100");
  }

  @Test
  void noLineCrossesTheAntimeridian() {
    for (int i = 0; i < 4; i++) {
      log("named", Event.position(FROM_MS + 1000L * i, 1, i < 2 ? 1_799_999_990 : -1_799_999_990));
    }

    assertThat(told(read())).containsExactly("track named 100-101", "track named 102-103");
  }

  @Test
  void outlinesRunAnticlockwiseAndHolesClockwise() {
    for (Geometry shape : List.of(Field.frame(0, 0, 40), Field.frame(0, 0, 40).reverse())) {
      assertThat(TimedFeatures.outlineOf(shape).path("coordinates").valueStream())
          .map(
              ring ->
                  Orientation.isCCW(
                      ring.valueStream()
                          .map(at -> new Coordinate(at.path(0).asDouble(), at.path(1).asDouble()))
                          .toArray(Coordinate[]::new)))
          .containsExactly(true, false);
    }
  }

  private void fly(String agent, int first, int last, IntUnaryOperator eastM) {
    for (int second = first; second <= last; second++) {
      log(
          agent,
          Event.position(
              START_MS + 1000L * second, Field.lat(0), Field.lon(eastM.applyAsInt(second))));
    }
  }

  private void log(String agent, Event event) {
    List<Event> log = logs.computeIfAbsent(agent, _ -> new ArrayList<>());
    log.add(event.stamped(log.size() + 1, event.timeMs()));
  }

  /** The names "away", "expired" and "gap" say what is wrong with those agents' logs. */
  private ObjectNode read() {
    Mission mission =
        Field.mission(
                logs.keySet().stream().map(name -> Field.agent(name, 0)).toArray(AgentSpec[]::new))
            .withTolerance(Tolerance.DEFAULT);
    PeriodReader reader =
        (agent, _, _, sink) -> {
          String name = mission.agents().get(agent).name();
          if (name.equals("away")) {
            return false;
          } else if (name.equals("expired")) {
            sink.expired(1, 130);
          }
          for (Event event : logs.getOrDefault(name, List.of())) {
            if (event.seq() <= 130
                && (name.equals("expired") || (name.equals("gap") && event.seq() > 110))) {
              continue;
            }
            eventsRead.merge(name, 1, Integer::sum);
            if (!sink.accept(event)) {
              break;
            }
          }
          return true;
        };
    Surroundings around =
        new Surroundings(
            FROM_MS, TO_MS, Box.around(Field.lat(0), Field.lon(0), 0), List.of("named"));
    return new NearbyTracks(
            mission,
            around,
            new Situation(List.of(), List.of()),
            new FurtherPieces(new Rulebook(mission), further))
        .read(focus, reader, () -> logsInTime-- > 0);
  }

  private static List<String> told(ObjectNode part) {
    return part.findValues("properties").stream()
        .map(
            said ->
                "%s %s %s-%s"
                    .formatted(
                        said.path(said.has("cause") ? "cause" : "feature").asString(),
                        said.path("agent").asString(),
                        (Times.parse(said.path("from").asString()) - START_MS) / 1000,
                        (Times.parse(said.path("to").asString()) - START_MS) / 1000))
        .toList();
  }

  private static List<String> omitted(ObjectNode part) {
    return part.path("omitted")
        .valueStream()
        .map(one -> one.path("why").asString() + one.path("text").asString().replaceAll(".*:", ""))
        .toList();
  }
}
