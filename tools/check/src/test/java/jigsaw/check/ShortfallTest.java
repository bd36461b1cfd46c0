package jigsaw.check;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import jigsaw.core.log.Event;
import jigsaw.core.log.LateRecord;
import jigsaw.core.report.ProvedViolation;
import jigsaw.core.report.Report;
import jigsaw.core.rule.OlderAgents;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Verdict;
import jigsaw.decide.ScriptedShard;
import jigsaw.decide.region.state.ClockLag;
import jigsaw.decide.region.state.HomeHistory;
import jigsaw.decide.region.state.Import;
import jigsaw.files.mission.MissionBundle;
import jigsaw.files.mission.MissionFiles;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ShortfallTest {
  private static final String ESCORT =
      "type: occupancy, at_least: 1, agents: [guard], when: [visitor]";
  private static final String PATROL =
      "type: budget, of: inspect, sum: events, at_least: 1, within: 20s";

  @TempDir Path folder;

  /** The yard's middle is HERE, 111 m from each edge, and AWAY is 111 m outside it. */
  private Mission read(String settings) throws IOException {
    Files.writeString(
        folder.resolve("roster.csv"),
        """
        agent,squad,region,lat,lon,max_speed,kinds,sensor_range,tags
        g-1,s,r,,,20,,0,guard
        g-2,t,r,,,20,,0,guard
        v-1,t,r,,,20,,0,visitor
        """);
    Files.writeString(
        folder.resolve("yard.geojson"),
        """
        {"type": "Feature", "id": "yard", "geometry": {"type": "Polygon",
         "coordinates": [[[0, 0], [0.002, 0], [0.002, 0.002], [0, 0.002], [0, 0]]]}}
        """);
    Files.writeString(
        folder.resolve("permits.csv"),
        """
        permit,rule,place,agents,from,to
        job,least,yard,g-1 v-1,2027-01-09T20:01:00Z,2027-01-09T20:02:00Z
        """);
    return MissionFiles.read(
        Files.writeString(
            folder.resolve("mission.yaml"),
            """
            name: m
            starts: 2027-01-09T20:00:00Z
            roster: roster.csv
            rules:
            - {name: least, places: yard.geojson, %s}
            permits: permits.csv
            """
                .formatted(settings)),
        _ -> {});
  }

  private void play(String settings, String scenario) throws IOException {
    String lines = scenario.replace("HERE", "0.001 0.001").replace("AWAY", "0.003 0.001");
    Path file = Files.writeString(folder.resolve("scenario.txt"), lines);
    assertThat(Scenarios.run(read(settings), file).unmet()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "HERE, HERE, clear",
    "AWAY, HERE, violation",
    "AWAY, AWAY, clear",
    "0.00198 0.001, HERE, unknown",
    "0.00202 0.001, HERE, unknown",
    "AWAY, 0.00202 0.001, unknown"
  })
  void onlyCertainPresenceClearsAndOnlyProvedPresenceTriggers(
      String guard, String visitor, String answer) throws IOException {
    play(
        ESCORT,
        """
        0s off g-1 %s
        0s off g-2 AWAY
        0s off v-1 %s
        20s expect %s least yard 10s
        """
            .formatted(guard, visitor, answer));
  }

  @Test
  void aJammedAgentCountsTowardsTheNumberUntilItIsHeard() throws IOException {
    String jam =
        """
        0s off g-1 AWAY
        0s off g-2 AWAY
        0s off v-1 HERE
        5s jam g-1
        20s expect %s least yard 10s
        25s up g-1
        30s expect violation least yard 10s
        """;
    play(ESCORT, jam.formatted("unknown"));
    play(ESCORT.replace("at_least: 1", "at_least: 2"), jam.formatted("violation"));
  }

  @Test
  void aJammedVisitorPreventsAClearAndProvesNothing() throws IOException {
    play(
        ESCORT,
        """
        0s off g-1 HERE
        0s off g-2 AWAY
        0s off v-1 AWAY
        5s jam v-1
        20s expect unknown least yard 10s
        """);
  }

  @ParameterizedTest
  @CsvSource({"HERE", "AWAY"})
  void aPermittedAgentCountsAndTriggersNothing(String guard) throws IOException {
    play(
        guard.equals("HERE") ? "type: occupancy, agents: [guard], at_least: 1" : ESCORT,
        """
        0s off g-1 %s
        0s off g-2 AWAY
        0s off v-1 HERE
        90s expect clear least yard 70s
        """
            .formatted(guard));
  }

  /** At 0.00198 the agent is 2 m inside the edge, which is less than a fix may be off. */
  @ParameterizedTest
  @CsvSource({"0.001, clear", "0.00198, unknown"})
  void whatIsJustInsideTheEdgeIsNotCertain(String lat, String answer) throws IOException {
    StringBuilder lines = new StringBuilder("0s off g-2 AWAY\n0s off v-1 AWAY\n");
    for (int second = 1; second < 30; second++) {
      lines.append("%d.5s emit g-1 %s 0.001 1\n".formatted(second, lat));
    }
    lines.append("30s expect %s least yard 10s\n".formatted(answer));

    play("type: occupancy, at_least: 1", lines.toString());
    play("type: budget, at_least: 1, within: 5s", lines.toString());
  }

  @Test
  void aPatrolIsDueFromOneLookbackAfterTheStart() throws IOException {
    play(
        PATROL,
        """
        5.5s do g-1 HERE inspect
        20s expect clear least yard 10s
        30s expect violation least yard 20s
        30.5s do g-2 0.00199 0.001 inspect
        50s expect unknown least yard 40s
        """);
  }

  @Test
  void nothingIsDemandedOfALookbackThatReachesOutsideTheHours() throws IOException {
    play(
        PATROL + ", during: [{from: '2027-01-09T20:00:30Z', to: '2027-01-09T20:01:00Z'}]",
        """
        80s expect clear least yard 30s
        80s expect violation least yard 40s
        80s expect violation least yard 50s
        80s expect clear least yard 60s
        """);
  }

  @Test
  void aLateRecordThatMakesUpTheNumberMarksTheViolation() throws IOException {
    Mission mission = read("type: budget, at_least: 5, within: 10s");
    List<Verdict> records = new ArrayList<>();
    Checker checker = new Checker(mission, records::add);
    long startMs = mission.startsMs();
    Event missed = Event.emit(startMs + 5500, 10_000, 10_000, 5);
    checker.accept(0, Event.position(startMs + 31_000, 10_000, 10_000));
    checker.accept(0, Event.position(startMs + 41_000, 10_000, 10_000));
    checker.accept(
        0,
        requireNonNull(
            LateRecord.holding(missed, Event.position(startMs + 42_000, 10_000, 10_000))));
    checker.finish();

    assertThat(records).allMatch(record -> record.answer() == Answer.VIOLATION);
    assertThat(records.getFirst().contradicted()).isTrue();
    assertThat(records.getFirst().toMs()).isEqualTo(startMs + 10_000);
    assertThat(records.getLast().contradicted()).isFalse();
  }

  /** The old nodes went by an order that these lack, so no evidence here proves the shortfall. */
  @ParameterizedTest
  @ValueSource(ints = {4, 90})
  void aShortfallThatATakenOverRegionShowedMarksTheClear(int windows) throws IOException {
    Mission mission = read("type: budget, at_least: 5, within: 10s");
    long startMs = mission.startsMs();
    long endMs = startMs + windows * 10_000L;
    ScriptedShard shard = new ScriptedShard(mission);
    for (int i = 0; i < windows; i++) {
      shard.record(0, Event.emit(startMs + i * 10_000L + 2500, 10_000, 10_000, 5));
      shard.record(0, Event.emit(startMs + i * 10_000L + 7500, 10_000, 10_000, 5));
      shard.sealWindow(mission.firstWindow() + i, 0, 1, 2);
      shard.decideAt(startMs + i * 10_000L + 13_000);
    }
    assertThat(latestAt(shard, startMs + 10_000).isAllClear()).isTrue();

    handIn(shard, mission.firstWindow() + 1);
    shard.decideAt(endMs + 4000);

    assertThat(latestAt(shard, startMs + 10_000).contradicted()).isTrue();
    assertThat(latestAt(shard, startMs + 20_000).isAllClear()).isTrue();

    Event missed = Event.emit(startMs + 15_500, 10_000, 10_000, 5);
    shard.record(
        0,
        requireNonNull(LateRecord.holding(missed, Event.position(endMs + 5000, 10_000, 10_000))));
    shard.sealWindow(mission.firstWindow() + windows, 0, 1, 2);
    shard.decideAt(endMs + 13_000);

    assertThat(latestAt(shard, startMs + 10_000))
        .returns(Answer.CLEAR, Verdict::answer)
        .returns(true, Verdict::contradicted);
  }

  @Test
  void aShortfallThatATakenOverRegionShowedStandsThoughItsAgentsAreUnheard() throws IOException {
    Mission mission = read("type: budget, at_least: 5, within: 10s");
    long startMs = mission.startsMs();
    ScriptedShard shard = new ScriptedShard(mission);
    shard.decideAt(startMs + 43_000);

    handIn(shard, mission.firstWindow() + 1);
    shard.decideAt(startMs + 44_000);

    assertThat(latestAt(shard, startMs + 10_000).answer()).isEqualTo(Answer.VIOLATION);
    assertThat(latestAt(shard, startMs + 20_000).answer()).isEqualTo(Answer.UNKNOWN);
  }

  private static void handIn(ScriptedShard shard, long window) {
    shard
        .decider()
        .border()
        .accept(
            new Import(
                "r",
                0,
                ClockLag.NONE,
                HomeHistory.NONE,
                null,
                Report.of(List.of()),
                List.of(new ProvedViolation(0, 0, window, window + 1, List.of())),
                List.of(),
                List.of(),
                List.of(),
                null,
                Map.of()));
  }

  private static Verdict latestAt(ScriptedShard shard, long atMs) {
    return shard.feed().stream()
        .filter(record -> record.rule() == 0 && record.fromMs() <= atMs && atMs < record.toMs())
        .toList()
        .getLast();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          type: occupancy, at_least: 0                           | at_least
          type: occupancy, at_least: 2m                          | at_least
          type: occupancy, at_least: 1, at_most: 3               | write two rules
          type: budget, at_least: 1, under: 3, within: 5s        | write two rules
          type: occupancy, at_most: 3, when: [visitor]           | goes with 'at_least'
          type: occupancy, when: [visitor]                       | 'at_least' is missing
          type: occupancy, at_leest: 1                           | at_least
          type: occupancy, at_least: 1, when: [visitors]         | did you mean
          type: occupancy, at_least: 1, when: [v-1]              | 'when' takes tags
          type: budget, at_least: 1, within: 5s, when: [visitor] | when
          type: budget, at_least: 1                              | 'within' is missing
          type: budget, at_least: 1, within: 5s, of: colect      | did you mean
          type: collection, at_least: 1, within: 1h, kinds: [a]  | at_least
          """,
      quoteCharacter = '"')
  void whatCannotMeanOneThingIsRefusedByName(String settings, String named) {
    assertThatThrownBy(() -> read(settings)).hasMessageContainingAll("mission.yaml:5", named);
  }

  @Test
  void anExportReadsBackAsTheSameRule() throws IOException {
    Mission mission = read(ESCORT + ", for: 5s");

    assertThat(MissionBundle.read(MissionBundle.write(mission)).rules()).isEqualTo(mission.rules());
  }

  @Test
  void anOlderRobotIsToldOfTheUsualForm() throws IOException {
    assertThat(new Rulebook(OlderAgents.restate(read(PATROL))).ownActions())
        .containsExactly("inspect");
    assertThat(new Rulebook(OlderAgents.restate(read(ESCORT))).rules().getFirst().spec().type())
        .isEqualTo("occupancy");
  }
}
