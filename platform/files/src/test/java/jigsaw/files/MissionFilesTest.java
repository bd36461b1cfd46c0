package jigsaw.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Fix;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.MissionCodec;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RangeLimit;
import jigsaw.core.spec.RuleSpec;
import jigsaw.files.mission.MissionFiles;
import jigsaw.files.text.FileProblem;
import jigsaw.files.text.InputException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.locationtech.jts.geom.Coordinate;

class MissionFilesTest {
  private static final String MISSION =
      """
      name: harrowgate
      starts: 2027-01-05T06:00:00Z
      ends: 2027-01-05T18:00:00+01:00   # optional
      roster: roster.csv
      areas: {places: zones.geojson, long_edges: short}
      rules:
        - name: jigsaw
          type: collection
          places: sites.geojson
          kinds: [imagery, floor_plans]
          within: 6h
        - name: radio-budget
          type: budget
          places: zones.geojson
          under: 1000000
          within: 60s
          scope: fleet
          long_edges: short
      """;
  private static final String ROSTER =
      """
      agent,squad,region,lat,lon,max_speed,kinds,sensor_range,max_emit,area
      d-1,s1,north,53.9921,-1.5418,20,imagery floor_plans,150,900,7
      g-2,s2,north,,,2.5,,0,,
      """;

  private final List<FileProblem> notes = new ArrayList<>();
  private Path folder = Path.of("");

  @BeforeEach
  void writeFiles(@TempDir Path temporary) throws IOException {
    folder = temporary;
    save("mission.yaml", MISSION);
    save("roster.csv", ROSTER);
    save(
        "sites.geojson",
        """
        {"type":"Feature","properties":{"name":"mill"},"geometry":{"type":"Point","coordinates":[-1.54,53.99000006,80]}}""");
    save(
        "zones.geojson",
        """
        {"type":"FeatureCollection","features":[
        {"id":7,"geometry":{"type":"Polygon","coordinates":[[[-2,53],[-1,53],[-1,54],[-2,54],[-2,53]],
          [[-1.9,53.1],[-1.8,53.1],[-1.8,53.2],[-1.9,53.1]]]}},
        {"properties":{"id":"b","under":5},"geometry":{"type":"Polygon","coordinates":[[[179,1],[-179,1],[-179,2],[179,2],[179,1]]]}}]}""");
  }

  @Test
  void readsTheContractsMission() {
    Mission mission = read();
    assertThat(mission.endsMs() - mission.startsMs()).isEqualTo(11 * 3_600_000L);
    assertThat(mission.windowMs()).isEqualTo(10_000);
    assertThat(mission.positionErrorM()).isEqualTo(30);
    assertThat(mission.agents())
        .containsExactly(
            new AgentSpec(
                "d-1",
                "s1",
                "north",
                new Fix(mission.startsMs(), 539_921_000, -15_418_000),
                20,
                List.of("imagery", "floor_plans"),
                150,
                900,
                0,
                ""),
            new AgentSpec(
                "g-2",
                "s2",
                "north",
                null,
                2.5,
                List.of(),
                0,
                AgentSpec.UNLIMITED,
                AgentSpec.NO_AREA,
                ""));
    PlaceSpec mill = mission.rules().getFirst().places().getFirst();
    assertThat(mill.name()).isEqualTo("mill");
    assertThat(mill.shape().getCoordinate()).isEqualTo(new Coordinate(-15_400_000, 539_900_001));
    RuleSpec budget = mission.rules().getLast();
    assertThat(budget.scope()).isEqualTo(RuleSpec.Scope.FLEET);
    assertThat(budget.places()).extracting(PlaceSpec::name).containsExactly("7", "b");
    assertThat(budget.places()).extracting(PlaceSpec::limit).containsExactly(1_000_000L, 5L);
  }

  @Test
  void whatIsWrittenReadsBackTheSame() {
    Mission keyless = read();
    Mission mission =
        keyless.withAgents(
            keyless.agents().stream().map(agent -> agent.withKey("A".repeat(43) + "=")).toList());
    assertThat(MissionFiles.read(MissionFiles.write(mission, folder.resolve("copy"))))
        .isEqualTo(mission);
  }

  @Test
  void aRosterReadsTheSameHoweverItWasSaved() throws IOException {
    Mission plain = read();
    String continental =
        ROSTER
            .replace(',', ';')
            .replace('.', ',')
            .replace("max_speed", "Max Speed")
            .replace("agent", "AGENT");
    for (String saved :
        List.of(
            "\uFEFF" + ROSTER.replace("\n", "\r\n"),
            "Our fleet, January\n\n" + ROSTER.replace("\n", "\n,,,\n\n"),
            ROSTER.replace(",", " , ").replace("\n", "\r"),
            ROSTER.replace(',', '\t'),
            "sep=;\n" + continental)) {
      for (Charset charset : List.of(StandardCharsets.UTF_8, StandardCharsets.UTF_16)) {
        Files.writeString(folder.resolve("roster.csv"), saved, charset);
        assertThat(read()).as(saved).isEqualTo(plain);
      }
    }
  }

  @Test
  void aRangeIsStoredAndExportedAndNeedsABase() throws IOException {
    String ranged = ROSTER.replace("area\n", "area,range\n").replace(",7\n", ",7,2500\n");
    save("roster.csv", ranged);
    Mission mission = read();
    assertThat(mission.agents().getFirst().rangeLimit())
        .isEqualTo(new RangeLimit(539_921_000, -15_418_000, 2500));
    assertThat(MissionCodec.decode(MissionCodec.encode(mission)).agents())
        .isEqualTo(mission.agents());
    assertThat(MissionFiles.read(MissionFiles.write(mission, folder.resolve("out"))).agents())
        .isEqualTo(mission.agents());
    save("roster.csv", ranged.replace(",0,,\n", ",0,,,9\n"));
    assertThat(errors()).singleElement().asString().startsWith("roster.csv:3: a 'range' needs");
  }

  @Test
  void everyErrorIsGivenAtOnceWithItsLine() throws IOException {
    save(
        "mission.yaml",
        MISSION
            .replace("within: 6h", "whithin: 6h")
            .replace("60s", "1500ms")
            .replace(":00Z", ":00"));
    save("roster.csv", "title\n" + ROSTER + "\n\nd-1,s1,north,174.8,-41.3,fast,imagry,5,,8\n");
    assertThat(errors())
        .containsExactly(
            "mission.yaml:2: starts: the time '2027-01-05T06:00:00' has no zone; add Z for UTC, or an offset such as +01:00",
            "mission.yaml:11: unknown collection rule key 'whithin'; did you mean 'within'?",
            "mission.yaml:16: within: '1500ms' is not a whole number of seconds, from 1s up",
            "roster.csv:7: the agent 'd-1' is already on line 3",
            "roster.csv:7: latitude 174.8 is outside -90 to 90; are latitude and longitude swapped?",
            "roster.csv:7: max_speed: 'fast' is not a number",
            "roster.csv:7: area: unknown area '8'; expected one of: 7, b",
            "roster.csv:7: no rule knows the kind 'imagry'; did you mean 'imagery'?");
  }

  @Test
  void aMisspeltKindOrColumnIsRefused() throws IOException {
    save("mission.yaml", MISSION.replace("floor_plans", "floorplan"));
    assertThat(errors())
        .singleElement()
        .asString()
        .startsWith("mission.yaml:10:")
        .contains("did you mean 'floor_plans'");
    save("roster.csv", ROSTER.replace("max_emit", "max_emitt"));
    assertThat(errors())
        .containsExactly("roster.csv:1: unknown column 'max_emitt'; did you mean 'max_emit'?");
  }

  @Test
  void aKindThatNobodyCarriesIsPointedOut() throws IOException {
    save("mission.yaml", MISSION.replace("floor_plans", "floor_plans, sonar"));
    read();
    assertThat(notes).anyMatch(note -> note.line() == 10 && note.cause().contains("'sonar'"));
  }

  @Test
  void placesThatOnlyFitTheRosterWhenSwappedAreRefused() throws IOException {
    save(
        "sites.geojson",
        "{\"id\":1,\"geometry\":{\"type\":\"Point\",\"coordinates\":[53.99,-1.54]}}");
    assertThat(errors())
        .singleElement()
        .asString()
        .startsWith("sites.geojson:1:")
        .contains("swapped");
  }

  @Test
  void brokenFilesNameTheirLine() throws IOException {
    save("sites.geojson", "{\"features\":[\n{\"id\":1,,");
    Files.writeString(
        folder.resolve("roster.csv"), ROSTER.replace("g-2", "gé"), StandardCharsets.ISO_8859_1);
    assertThat(errors())
        .satisfiesExactly(
            error -> assertThat(error).startsWith("roster.csv:3: this is not UTF-8"),
            error -> assertThat(error).startsWith("sites.geojson:2: not valid JSON"));
    save("mission.yaml", "name: x\n\tstarts: y\n");
    assertThat(errors()).singleElement().asString().startsWith("mission.yaml:2: not valid YAML");
  }

  private Mission read() {
    return MissionFiles.read(folder.resolve("mission.yaml"), notes::add);
  }

  private List<String> errors() {
    return catchThrowableOfType(InputException.class, this::read).problems().stream()
        .map(problem -> problem.toString().replace(folder + "/", ""))
        .toList();
  }

  private void save(String name, String text) throws IOException {
    Files.writeString(folder.resolve(name), text);
  }
}
