package jigsaw.cli.loudness;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import jigsaw.core.check.Checker;
import jigsaw.core.log.Event;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.MissionCodec;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Verdict;
import jigsaw.files.mission.MissionFiles;
import jigsaw.files.trace.Scenarios;
import jigsaw.files.verdict.VerdictText;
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
    mission =
        MissionFiles.read(
            write(
                "mission.yaml",
                """
                name: toy
                starts: 2027-01-05T06:00:00Z
                window: 10s
                tolerance: none
                roster: roster.csv
                rules:
                  - {name: hush, type: loudness, places: zones.geojson, quieter_than: 50}
                """));
  }

  @Test
  void itGivesAllThreeAnswersThroughAJam() throws IOException {
    Path scenario =
        write(
            "scenario.txt",
            """
            1s  emit d-1 54.005 -1.505 49
            11s jam d-2
            12s emit d-2 54.005 -1.505 50
            25s expect clear hush town 0s
            25s expect unknown hush town 10s
            30s up d-2
            30s expect violation hush town 10s
            """);
    assertThat(Scenarios.run(mission, scenario)).isEqualTo(new Scenarios.Outcome(3, List.of()));
  }

  @Test
  void itSurvivesExportAndTheWireAndDescribesItsViolations() throws IOException {
    Path exported = MissionFiles.write(mission, Files.createDirectory(folder.resolve("export")));
    Mission sent = MissionCodec.decode(MissionCodec.encode(MissionFiles.read(exported)));
    List<Verdict> verdicts = new ArrayList<>();
    Checker checker = new Checker(sent, verdicts::add);
    checker.accept(1, Event.emit(sent.startsMs() + 1000, 540_050_000, -15_050_000, 50));
    checker.finish();

    assertThat(verdicts)
        .filteredOn(verdict -> verdict.answer() == Answer.VIOLATION)
        .map(new VerdictText(sent)::describe)
        .isNotEmpty()
        .allSatisfy(
            text -> assertThat(text).contains("hush at town", "one emission was 50", "d-2 #1"));
  }

  private Path write(String name, String text) throws IOException {
    return Files.writeString(folder.resolve(name), text);
  }
}
