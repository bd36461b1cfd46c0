package jigsaw.regions.merge;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.core.spec.Mission;
import jigsaw.files.text.Json;
import jigsaw.files.text.Times;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.node.ObjectNode;

class MergedRollupsTest {
  private static final List<String> STRONGEST_FIRST =
      List.of("violation", "unavailable", "unknown", "clear");
  private static final int WINDOWS = 12;

  @Test
  void eachWindowHasTheStrongestAnswerAndASilentRegionBarsAClear() {
    for (int seed = 0; seed < 500; seed++) {
      Random random = new Random(seed);
      int[] expected = new int[WINDOWS];
      Arrays.fill(expected, 3);
      List<RegionPart> parts = new ArrayList<>();
      for (int region = 0; region < 3; region++) {
        boolean away = random.nextInt(4) == 0;
        int given = region == 0 ? WINDOWS : WINDOWS - random.nextInt(3);
        ObjectNode part = Json.MAPPER.createObjectNode();
        part.putObject("owed").putArray("r").addArray().add(0).add(Mission.NO_END);
        for (int from = 0, to; from < WINDOWS; from = to) {
          to = from < given ? Math.min(given, from + 1 + random.nextInt(5)) : WINDOWS;
          int answer = from < given ? Math.min(3, random.nextInt(9)) : away ? 1 : 2;
          IntStream.range(from, to)
              .forEach(window -> expected[window] = Math.min(expected[window], answer));
          if (from < given) {
            part.withArray("records")
                .addObject()
                .put("rule", "r")
                .put("from", Times.format(from * 1000L))
                .put("to", Times.format(to * 1000L))
                .put("answer", STRONGEST_FIRST.get(answer));
          }
        }
        parts.add(new RegionPart("region " + region, away, part));
      }

      assertThat(
              MergedRollups.of(parts, "rule").stream()
                  .flatMap(
                      run ->
                          Collections.nCopies(
                              (int)
                                  ((Times.parse(run.path("to").asString())
                                          - Times.parse(run.path("from").asString()))
                                      / 1000),
                              run.path("answer").asString())
                              .stream()))
          .as("seed %d", seed)
          .isEqualTo(IntStream.of(expected).mapToObj(STRONGEST_FIRST::get).toList());
    }
  }

  @Test
  void aViolationWhoseEvidenceATakeOverLeavesUntoldKeepsItSo() {
    List<RegionPart> parts =
        Stream.of(
                "\"answer\":\"violation\",\"unavailable\":true",
                "\"answer\":\"clear\",\"evidence\":\"complete\"")
            .map(
                rest ->
                    (ObjectNode)
                        Json.MAPPER.readTree(
"""
{"records":[{"rule":"r","from":"2027-01-05T06:00:00Z","to":"2027-01-05T06:00:10Z",%s}]}
"""
                                .formatted(rest)))
            .map(document -> new RegionPart("any", false, document))
            .toList();

    assertThat(MergedRollups.of(parts, "rule").getFirst().toString())
        .contains("\"answer\":\"violation\"", "\"unavailable\":true")
        .doesNotContain("evidence");
  }

  @Test
  void aProofAndItsAdoptionNameTheirEventsAndBlockersOnce() {
    String part =
        """
        {"records":[{"rule":"r","from":"2027-01-05T06:00:00Z","to":"2027-01-05T06:00:10Z","answer":"violation","evidence":"%s",
        "events":[{"agent":"a","first":1,"last":%d}],
        "missing":[{"agent":"g","first":4,"last":null,"since":"2027-01-05T06:00:00Z","cause":"silent"}]}]}
        """;
    Function<String, RegionPart> read =
        text -> new RegionPart("any", false, (ObjectNode) Json.MAPPER.readTree(text));

    assertThat(
            MergedRollups.of(
                List.of(
                    read.apply(part.formatted("complete", 2)),
                    read.apply(part.formatted("incomplete", 3))),
                "rule"))
        .map(run -> Json.MAPPER.readTree(run.toString()))
        .containsExactly(Json.MAPPER.readTree(part.formatted("incomplete", 3)).at("/records/0"));
  }
}
