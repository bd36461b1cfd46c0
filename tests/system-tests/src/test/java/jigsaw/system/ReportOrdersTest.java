package jigsaw.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import jigsaw.client.ClusterClient;
import jigsaw.files.mission.MissionFiles;
import jigsaw.files.text.Json;
import jigsaw.files.text.Times;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Reports on a place at a border, with the real audit logs of both regions. */
@Tag("slow")
class ReportOrdersTest {
  private static final String RULE =
      "  - {name: crowding, type: occupancy, places: cells.json, at_most: %d}\n";

  @TempDir private Path temp;
  private final long startsMs = System.currentTimeMillis() / 2000 * 2000;

  @Test
  void bothKindsOfReportShowTermsOrdersAndTimeOutOfForce() throws Exception {
    Files.writeString(
        temp.resolve("roster.csv"),
        """
        agent,squad,region,lat,lon,max_speed,range
        w-1,w,west,47,8,10,500
        e-1,e,east,47,8.05,10,5000
        """);
    Files.writeString(
        temp.resolve("cells.json"),
        """
        {"type":"FeatureCollection","features":[
        {"id":"yard","properties":{"radius":99},"geometry":{"type":"Point","coordinates":[8,47]}},
        {"id":"acme","properties":{"radius":99},"geometry":{"type":"Point","coordinates":[8.05,47]}}]}
        """);
    try (RunningRegions regions =
        new RunningRegions(
            temp.resolve("c"),
            MissionFiles.read(mission(RULE.formatted(1))),
            List.of("west", "east"))) {
      regions.up();
      order(regions, "Raised at yard and acme", "mission", "apply", mission(RULE.formatted(2)));
      order(regions, "Dropped", "mission", "apply", mission(""));
      order(regions, "Back", "mission", "apply", mission(RULE.formatted(2)));
      order(regions, "e-1 needs repair", "agent", "stand-down", "e-1", "--unheard");

      run("report", "--signed", "--place=yard", "--rule=crowding", "--out", temp.resolve("page"));
      assertThat(Files.readString(temp.resolve("page")))
          .contains(
              "the 1 allowed",
              "the 2 allowed",
              "<td>Not in force<td><td>",
              "<tr><td>Not in force<td>")
          .contains("changed the terms: crowding at yard<td>Raised at yard and [withheld]")
          .contains("out of force: crowding at yard<td>Dropped")
          .contains("stood down 1 agent<td>[withheld] needs repair")
          .doesNotContain("acme", "e-1", "Not shown", "could not be read");

      Jigsaw.Outcome plain = run("report", "--place=yard", "--rule=crowding", "--json");
      List<JsonNode> rows = plain.out().lines().map(Json.MAPPER::readTree).toList();
      assertThat(rows.stream().flatMap(row -> row.findValuesAsString("reason").stream()))
          .containsExactly("Raised at yard and [withheld]", "Dropped", "Back", "e-1 needs repair");
      assertThat(rows.getFirst().path("terms").asString()).contains("the 1 allowed");
      assertThat(rows.stream().skip(1).map(row -> row.path("from")))
          .isEqualTo(rows.stream().limit(rows.size() - 1).map(row -> row.path("to")).toList());
      assertThat(plain.err()).contains("not_in_force: ");

      Path viewer = temp.resolve("viewer");
      run(
          "access",
          "add",
          "ada",
          "--role=viewer",
          "--region=west",
          "--reason=New",
          "--folder",
          viewer);
      assertThat(
              List.of(
                  run("report", "--region=west").out(),
                  Jigsaw.succeed("report", "--cluster", viewer)))
          .allSatisfy(
              rowsOfWest ->
                  assertThat(rowsOfWest)
                      .contains("Raised at yard and [withheld]")
                      .doesNotContain("acme"));
    }
  }

  /** Returns once the window from which it applies is due. */
  private void order(RunningRegions regions, String reason, Object... words) throws Exception {
    run(Stream.concat(Stream.of(words), Stream.of("--reason", reason)).toArray());
    long fromMs = ClusterClient.connect(regions.folder()).mission().history().latestFromMs();
    Thread.sleep(Math.max(0, fromMs + 4500 - System.currentTimeMillis()));
  }

  private Jigsaw.Outcome run(Object... words) throws Exception {
    Jigsaw.Outcome outcome =
        Jigsaw.run(
            Stream.concat(Stream.of(words), Stream.of("--cluster", temp.resolve("c"))).toArray());
    assertThat(outcome.status()).as(outcome.err()).isZero();
    return outcome;
  }

  private Path mission(String moreRules) throws IOException {
    return Files.writeString(
        temp.resolve("mission.yaml"),
        """
        name: m
        starts: %s
        window: 2s
        roster: roster.csv
        rules:
          - {name: radio, type: budget, places: cells.json, under: 9, within: 10s}
        %s"""
            .formatted(Times.format(startsMs), moreRules));
  }
}
