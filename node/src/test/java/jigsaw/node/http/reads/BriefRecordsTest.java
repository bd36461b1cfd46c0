package jigsaw.node.http.reads;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.IntStream;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.verdict.Evidence;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import jigsaw.files.text.Json;
import jigsaw.files.verdict.VerdictJson;
import org.junit.jupiter.api.Test;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.GeometryFactory;
import org.locationtech.jts.geom.Point;
import tools.jackson.databind.JsonNode;

class BriefRecordsTest {
  private static final Point SITE = new GeometryFactory().createPoint(new Coordinate(1, 1));
  private static final Mission MISSION =
      new Mission(
          "m",
          1,
          0,
          Mission.NO_END,
          10_000,
          30,
          IntStream.range(0, 5)
              .mapToObj(
                  i ->
                      new AgentSpec(
                          "d" + i, "s", "r", null, 20, List.of(), 0, 5, AgentSpec.NO_AREA, ""))
              .toList(),
          List.of(),
          List.of(
              new RuleSpec(
                  "jigsaw",
                  "collection",
                  RuleSpec.Scope.REACH,
                  IntStream.range(0, 9).mapToObj(i -> new PlaceSpec("p" + i, SITE, 0)).toList(),
                  10_000,
                  List.of("imagery"))));

  @Test
  void onlyNeighboursThatADisplayShowsAlikeShareALine() {
    List<JsonNode> lines =
        linesOf(
            Verdict.clear(at(0), false),
            Verdict.clear(at(1), false),
            Verdict.clear(at(2), true),
            Verdict.questionedClear(at(3), List.of()),
            Verdict.violation(at(4), Evidence.COMPLETE, List.of(), List.of()),
            unknown(5, true, 0),
            unknown(6, false, 0),
            unknown(7, false, 1),
            Verdict.clear(at(8), false),
            Verdict.clear(new Verdict.Subject(0, 8, 10_000, 20_000), false));
    assertThat(lines)
        .extracting(line -> line.path("cursor").asString())
        .containsExactly("2", "3", "4", "5", "6", "7", "8", "9", "10");
    assertThat(lines.getFirst().path("places")).hasToString("[\"p0\",\"p1\"]");
    assertThat(lines.get(1).path("contradicted").asBoolean()).isTrue();
  }

  @Test
  void blockersAreCountedOnceEachAndThreeAreNamed() {
    assertThat(linesOf(unknown(0, true, 0, 0, 1, 2, 3, 4)).getFirst())
        .hasToString(
            """
            {"rule":"jigsaw","places":["p0"],"from":"1970-01-01T00:00:00Z",\
            "to":"1970-01-01T00:00:10Z","answer":"unknown","evidence":"incomplete","at_risk":true,\
            "blockers":5,"first_blockers":["d0","d1","d2"],"causes":["silent"],"cursor":"1"}""");
  }

  private static List<JsonNode> linesOf(Verdict... records) {
    return BriefRecords.lines(List.of(records), Integer::toString, new VerdictJson(MISSION))
        .stream()
        .map(line -> Json.MAPPER.readTree(new String(line, StandardCharsets.UTF_8)))
        .toList();
  }

  private static Verdict unknown(int place, boolean atRisk, int... agents) {
    List<Missing> missing =
        IntStream.of(agents)
            .mapToObj(agent -> new Missing(agent, 1, Missing.OPEN, 0, Missing.Cause.SILENT))
            .toList();
    return Verdict.unknown(at(place), Evidence.INCOMPLETE, missing, atRisk);
  }

  private static Verdict.Subject at(int place) {
    return new Verdict.Subject(0, place, 0, 10_000);
  }
}
