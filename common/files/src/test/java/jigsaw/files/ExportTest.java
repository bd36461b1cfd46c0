package jigsaw.files;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import jigsaw.core.change.Amendment;
import jigsaw.core.change.StatedMission;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.MissionCodec;
import jigsaw.files.mission.MissionBundle;
import jigsaw.files.mission.MissionFiles;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExportTest {
  private static final String CELL =
      """
      {"id":"%s","properties":{%s},"geometry":{"type":"Polygon","coordinates":[[[2,1],[3,1],[3,2],[2,1]]]}}""";

  @ParameterizedTest
  @ValueSource(strings = {"", "\"at_most\":0"})
  void aCellAddedToAnExportGetsTheLimitThatTheRuleStated(String second, @TempDir Path folder)
      throws IOException {
    String cells =
        "{\"features\":[%s,%s]}"
            .formatted(CELL.formatted("a", "\"at_most\":0"), CELL.formatted("b", second));
    Mission first =
        new Checked(folder)
            .mission(
                "name: r, type: occupancy, at_most: 3",
                Checked.HEADER + "a,s,r,,,1,,\n",
                cells,
                _ -> {})
            .endingAt(Mission.NO_END);
    Mission stored =
        MissionCodec.decode(MissionCodec.encode(MissionBundle.read(MissionBundle.write(first))));

    Path exported = MissionFiles.write(StatedMission.latest(stored), folder.resolve("export"));
    Path places = exported.resolveSibling("r.geojson");
    Files.writeString(
        places, Files.readString(places).replace("\n]}", "," + CELL.formatted("c", "") + "]}"));

    assertThat(Amendment.apply(stored, MissionFiles.read(exported), 10_000).changes())
        .hasSize(2)
        .endsWith("+ place c of r: limit 3");
  }
}
