package jigsaw.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import jigsaw.core.change.Amendment;
import jigsaw.core.change.StatedMission;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.MissionCodec;
import jigsaw.files.mission.MissionBundle;
import jigsaw.files.mission.MissionFiles;
import org.junit.jupiter.api.Test;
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

  @Test
  void anUneditedExportChangesNothingAfterAnyOrders(@TempDir Path folder) throws IOException {
    Mission first = fenced(folder, 3);
    List<Mission> drawn = List.of(first, fenced(folder, 4));
    for (int seed = 0; seed < 150; seed++) {
      Random random = new Random(seed);
      Mission mission = first;
      for (int order = 1; order <= 5; order++) {
        long nowMs = order * 10_000L;
        String agent = random.nextBoolean() ? "a" : "b";
        long endMs = nowMs + random.nextInt(2) * 3_600_000L;
        try {
          mission =
              (switch (random.nextInt(3)) {
                    case 0 -> Amendment.end(mission, agent, endMs, random.nextBoolean());
                    case 1 -> Amendment.enrolAgain(mission, agent, key(random), null, nowMs);
                    default -> Amendment.apply(mission, drawn.get(random.nextInt(2)), nowMs);
                  })
                  .mission();
        } catch (IllegalArgumentException refused) {
          continue;
        }
        Mission current = mission;
        Mission exported =
            MissionFiles.read(
                MissionFiles.write(StatedMission.latest(current), folder.resolve("export")));
        assertThatThrownBy(() -> Amendment.apply(current, exported, nowMs), "seed %d", seed)
            .hasMessageContaining("already says all that");
      }
    }
  }

  /** Three agents in one geofence, which reaches this far east. */
  private static Mission fenced(Path folder, int east) throws IOException {
    Files.writeString(folder.resolve("cells.json"), CELL.formatted("cell", ""));
    Files.writeString(
        folder.resolve("areas.json"), CELL.formatted("yard", "").replace("[3,", "[" + east + ","));
    Files.writeString(
        folder.resolve("roster.csv"),
        "agent,squad,region,max_speed,area\na,s,r,1,yard\nb,s,r,1,yard\nc,s,r,1,yard\n");
    String yaml =
        "{name: m, starts: 0, roster: roster.csv, areas: areas.json,"
            + " rules: [{name: r, type: occupancy, at_most: 3, places: cells.json}]}";
    return MissionFiles.read(Files.writeString(folder.resolve("mission.yaml"), yaml));
  }

  private static String key(Random random) {
    byte[] bytes = new byte[32];
    random.nextBytes(bytes);
    return Base64.getEncoder().encodeToString(bytes);
  }
}
