package jigsaw.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import jigsaw.core.rule.OlderAgents;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Tolerance;
import jigsaw.files.mission.MissionFiles;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SequenceTest {
  private static final String LEAK =
      "steps: [{type: collect, kind: imagery}, {type: upload, agents: [relay]}], within: 20s";

  @TempDir Path folder;

  private Mission read(String settings) throws IOException {
    Files.writeString(
        folder.resolve("roster.csv"),
        """
        agent,squad,region,lat,lon,max_speed,kinds,sensor_range,tags
        d-1,s,r,0.001,0.001,20,imagery,100,drone
        r-1,t,r,0.001,0.001,20,,0,relay
        g-1,t,r,0.001,0.001,20,,0,guard
        """);
    Files.writeString(
        folder.resolve("yard.geojson"),
        """
        {"type": "Feature", "id": "yard", "geometry": {"type": "Polygon",
         "coordinates": [[[0, 0], [0.002, 0], [0.002, 0.002], [0, 0.002], [0, 0]]]}}
        """);
    return MissionFiles.read(
        Files.writeString(
            folder.resolve("mission.yaml"),
            """
            name: m
            starts: 2027-01-09T19:59:00Z
            roster: roster.csv
            rules:
            - {name: leak, type: sequence, places: yard.geojson, %s}
            """
                .formatted(settings)),
        _ -> {});
  }

  private void play(String settings, String scenario) throws IOException {
    Path file =
        Files.writeString(folder.resolve("scenario.txt"), scenario.replace("HERE", "0.001 0.001"));
    assertThat(Scenarios.run(read(settings), file).unmet()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "5.9s, 25.9s, violation",
    "5.9s, 26.1s, unknown",
    "5.5s, 26.5s, clear",
    "25.1s, 25.9s, unknown",
    "24.9s, 25.1s, violation"
  })
  void theSpanIsBetweenWholeSeconds(String first, String last, String answer) throws IOException {
    play(
        LEAK,
        """
        %s collect d-1 HERE imagery
        %s do r-1 HERE upload
        30s expect %s leak yard 20s
        40s expect clear leak yard 30s
        """
            .formatted(first, last, answer));
  }

  /** The yard ends at 0.002 degrees north, and 0.0009 more is the sensor's 100 m. */
  @ParameterizedTest
  @CsvSource({
    "0.0025, yard, violation",
    "0.00292, yard, violation",
    "0.0032, yard, violation",
    "0.0025, '', violation",
    "0.00292, '', unknown",
    "0.0032, '', clear",
    "0.0025, shed, violation",
    "0.0032, shed, clear",
    "0.0015, shed, violation"
  })
  void aCollectCountsWhereACollectionRuleWouldCountIt(String lat, String site, String answer)
      throws IOException {
    play(
        LEAK,
        """
        22s collect d-1 %s 0.001 imagery %s
        25s do r-1 HERE upload
        30s expect %s leak yard 20s
        """
            .formatted(lat, site, answer));
  }

  @Test
  void withNoToleranceStepsThatShareASecondAreNoSequence() throws IOException {
    Path file =
        Files.writeString(
            folder.resolve("scenario.txt"),
            """
            25.1s collect d-1 0.001 0.001 imagery
            25.9s do r-1 0.001 0.001 upload
            30s expect clear leak yard 20s
            """);
    assertThat(Scenarios.run(read(LEAK).withTolerance(Tolerance.NONE), file).unmet()).isEmpty();
  }

  @Test
  void onlyThoseWhoCouldTakeAStepCountOrBlock() throws IOException {
    play(
        LEAK,
        """
        0s jam g-1
        1s collect d-1 HERE imagery
        3s do d-1 HERE upload
        10s expect clear leak yard 0s
        10s jam r-1
        20s expect unknown leak yard 10s
        """);
  }

  @Test
  void oneEventNeverTakesTwoSteps() throws IOException {
    play(
        "steps: [{type: upload}, {type: upload}], within: 5s",
        """
        2s do r-1 HERE upload
        10s expect clear leak yard 0s
        12s do r-1 HERE upload
        14s do r-1 HERE upload
        14s expect violation leak yard 10s
        """);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          within: 5s                                                              | 'steps' is missing
          steps: [{type: emit}, {type: upload}]                                   | 'within' is missing
          steps: [{type: emit}, {type: upload}], within: 5                        | within
          steps: [{type: emit}], within: 5s                                       | two to four
          steps: [{type: a}, {type: a}, {type: a}, {type: a}, {type: a}], within: 9s | two to four
          steps: [{type: emit}, {type: emit}, {type: emit}], within: 1s           | at least 2s
          steps: [emit, upload], within: 5s                                       | keys and values
          steps: [{type: emit}, {kind: imagery}], within: 5s                      | 'type' is missing
          steps: [{type: emit}, {type: position}], within: 5s                     | no action
          steps: [{type: emit}, {type: colect}], within: 5s                       | did you mean
          steps: [{type: emit}, {type: collect, kind: imagry}], within: 5s        | imagry
          steps: [{type: emit}, {type: upload, kind: imagery}], within: 5s        | only events
          steps: [{type: emit}, {type: upload, agent: [relay]}], within: 5s       | step key
          steps: [{type: emit}, {type: upload, agents: [relays]}], within: 5s     | did you mean
          steps: [{type: emit}, {type: upload, agents: [r-1]}], within: 5s        | takes tags
          steps: [{type: emit}, {type: upload, where: {agent: r-1}}], within: 5s  | choose agents
          steps: [{type: emit}, {type: upload}], within: 5s, different: agent     | different
          """,
      quoteCharacter = '"')
  void whatCannotMeanOneThingIsRefusedByName(String settings, String named) {
    assertThatThrownBy(() -> read(settings)).hasMessageContainingAll("mission.yaml:5", named);
  }

  @Test
  void anOlderRobotIsToldOfItsOwnActionByABudget() throws IOException {
    Mission told = OlderAgents.restate(read(LEAK));

    assertThat(told.rules().getFirst().type()).isEqualTo("budget");
    assertThat(new Rulebook(told).ownActions()).containsExactly("upload");
  }
}
