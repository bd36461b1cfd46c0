package jigsaw.cli.loudness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import jigsaw.api.feed.Focus;
import jigsaw.api.feed.Selector;
import jigsaw.check.Checker;
import jigsaw.check.Scenarios;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.change.Amendment;
import jigsaw.core.delta.MissionDelta;
import jigsaw.core.log.Event;
import jigsaw.core.rule.Explanation;
import jigsaw.core.rule.Measure;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.scope.BriefingUpdate;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.MissionCodec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.SettingValue;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Verdict;
import jigsaw.files.mission.MissionFiles;
import jigsaw.files.verdict.VerdictText;
import jigsaw.local.Layout;
import jigsaw.operator.explain.MissionMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** This package, and its line among the services, add a type of rule that no other code names. */
class NewRuleTypeTest {
  private Path folder;
  private Mission mission;

  @BeforeEach
  void readMission(@TempDir Path folder) throws IOException {
    this.folder = folder;
    write(
        "roster.csv",
        """
        agent,squad,region,lat,lon,max_speed
        d-1,s-1,north,54.005,-1.505,20
        d-2,s-2,north,54.005,-1.505,20
        """);
    write(
        "zones.geojson",
        """
        {"type": "FeatureCollection", "features": [{"type": "Feature",
          "properties": {"name": "town"}, "geometry": {"type": "Polygon", "coordinates":
          [[[-1.51, 54.0], [-1.5, 54.0], [-1.5, 54.01], [-1.51, 54.01], [-1.51, 54.0]]]}}]}
        """);
    mission = missionWith("gain: 5");
  }

  private Mission missionWith(String setting) throws IOException {
    return MissionFiles.read(
        write(
            "mission.yaml",
            """
            name: toy
            starts: 2027-01-05T06:00:00Z
            window: 10s
            tolerance: none
            roster: roster.csv
            rules:
              - {name: hush, type: loudness, places: zones.geojson, quieter_than: 50, %s}
            """
                .formatted(setting)));
  }

  @Test
  void itGivesAllThreeAnswersThroughAJam() throws IOException {
    Path scenario =
        write(
            "scenario.txt",
            """
            1s  emit d-1 54.005 -1.505 9
            11s jam d-2
            12s emit d-2 54.005 -1.505 10
            25s expect clear hush town 0s
            25s expect unknown hush town 10s
            30s up d-2
            30s expect violation hush town 10s
            """);
    assertThat(Scenarios.run(mission, scenario)).isEqualTo(new Scenarios.Outcome(3, List.of()));
  }

  @Test
  void itsSettingIsChecked() {
    assertThatThrownBy(() -> missionWith("gain: 0"))
        .hasMessageContainingAll("mission.yaml:7", "gain: it must be at least 1");
    assertThatThrownBy(() -> missionWith("gian: 2")).hasMessageContaining("did you mean 'gain'");
  }

  @Test
  void itsSettingIsExportedAndStored() throws IOException {
    Path exported = MissionFiles.write(mission, Files.createDirectory(folder.resolve("export")));
    Mission stored = MissionCodec.decode(MissionCodec.encode(MissionFiles.read(exported)));

    assertThat(exported).content().contains("gain: 5");
    assertThat(stored.rules()).isEqualTo(mission.rules());
    assertThat(violations(stored, emitAt(1000))).hasSize(1);
  }

  @Test
  void aSettingAtItsFallbackIsNotStored() throws IOException {
    byte[] without = MissionCodec.encode(missionWith("scope: reach"));

    assertThat(MissionCodec.encode(missionWith("gain: 1"))).isEqualTo(without);
    assertThat(MissionCodec.encode(mission)).startsWith(without).isNotEqualTo(without);
  }

  @Test
  void aStoredSettingThatItsTypeLacksIsRefused() {
    RuleSpec rule = mission.rules().getFirst();
    RuleSpec later = rule.withSettings(rule.settings().with("echo", new SettingValue.Whole(1)));

    assertThatThrownBy(() -> new Rulebook(mission.withRules(List.of(later))))
        .hasMessageContaining("unknown setting echo");
  }

  @Test
  void aChangeOfItsSettingReachesNodesAndAgentsAndAppliesFromItsTime() throws IOException {
    long fromMs = mission.startsMs() + 20_000;
    Amendment change = Amendment.apply(mission, missionWith("gain: 4"), fromMs);
    ByteWriter delta = new ByteWriter();
    MissionDelta.write(mission, change.mission(), delta);
    Mission onNode = MissionDelta.read(mission, new ByteReader(delta.toBytes()));
    byte[] update = new BriefingUpdate(onNode, mission.changeNumber(), 1).places();
    Mission onAgent =
        BriefingUpdate.apply(new BriefingUpdate.Known(mission, 1), update, false).mission();

    assertThat(change.changes()).endsWith("~ rule hush (gain 5 -> 4), with 1 places: limit 50");
    assertThat(onAgent.rules()).map(LoudnessType.GAIN::in).containsExactly(5L, 4L);
    assertThat(violations(onNode, emitAt(1000), emitAt(21_000)))
        .map(Verdict::fromMs)
        .containsExactly(mission.startsMs());
  }

  @Test
  void itExplainsItself() {
    Event emit = emitAt(1000);
    Verdict violation = violations(mission, emit).getFirst();
    Explanation explanation = new Rulebook(mission).rules().getFirst().explanation();

    assertThat(new VerdictText(mission).describe(violation))
        .contains("hush at town", "one emission, times 5, was 50", "d-2 #1");
    assertThat(explanation.ofViolation(violation, (_, _, _, events) -> events.accept(emit)))
        .contains(new Measure(50, 50, "it was heard as 50"));
    assertThat(
            new MissionMap(
                    List.of(
                        new MissionMap.Sheet(
                            new Selector(mission, Layout.local(mission, 3, 7000, 1)), Focus.ALL)))
                .page(0, 100)
                .at("/rules/0/words")
                .asString())
        .isEqualTo("No emission, times 5, may reach the zone's limit.");
  }

  private Event emitAt(long sinceStartMs) {
    return Event.emit(mission.startsMs() + sinceStartMs, 540_050_000, -15_050_000, 10);
  }

  private static List<Verdict> violations(Mission mission, Event... ofSecondAgent) {
    List<Verdict> verdicts = new ArrayList<>();
    Checker checker = new Checker(mission, verdicts::add);
    List.of(ofSecondAgent).forEach(event -> checker.accept(1, event));
    checker.finish();
    return verdicts.stream().filter(verdict -> verdict.answer() == Answer.VIOLATION).toList();
  }

  private Path write(String name, String text) throws IOException {
    return Files.writeString(folder.resolve(name), text);
  }
}
