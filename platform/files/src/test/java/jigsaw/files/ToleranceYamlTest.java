package jigsaw.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.MissionCodec;
import jigsaw.core.spec.Tolerance;
import jigsaw.files.mission.MissionFiles;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ToleranceYamlTest {
  @Test
  void eachSettingThatIsLeftOutHasItsDefault(@TempDir Path folder) throws IOException {
    assertThat(read(folder, "").tolerance()).isEqualTo(new Tolerance(250, 5, 3000));
    assertThat(read(folder, "tolerance: {fix: 12.5m, clock: 0}").tolerance())
        .isEqualTo(new Tolerance(0, 12.5, 3000));
    assertThat(read(folder, "tolerance: none").tolerance().isNone()).isTrue();
  }

  @Test
  void aMistakeIsRefusedWithItsCause(@TempDir Path folder) {
    assertThatThrownBy(() -> read(folder, "tolerance: 5m")).hasMessageContaining("expected 'none'");
    assertThatThrownBy(() -> read(folder, "tolerance: {clok: 1s}")).hasMessageContaining("'clock'");
    assertThatThrownBy(() -> read(folder, "tolerance: {silence: 0s}"))
        .hasMessageContaining("from 1ms to 1h");
  }

  @Test
  void itSurvivesBeingWrittenAndStored(@TempDir Path folder) throws IOException {
    for (Tolerance tolerance : new Tolerance[] {Tolerance.NONE, new Tolerance(1500, 0.5, 60_000)}) {
      Mission mission = read(folder, "").withTolerance(tolerance);
      Path written = MissionFiles.write(mission, folder.resolve("written"));
      assertThat(MissionFiles.read(written).tolerance()).isEqualTo(tolerance);
      assertThat(MissionCodec.decode(MissionCodec.encode(mission)).tolerance())
          .isEqualTo(tolerance);
    }
  }

  private static Mission read(Path folder, String line) throws IOException {
    Files.writeString(
        folder.resolve("roster.csv"),
        "agent,squad,region,lat,lon,max_speed,kinds,sensor_range\nd-1,s,r,,,20,,0\n");
    String text = "name: m\nstarts: 2027-01-05T06:00:00Z\nroster: roster.csv\nrules: []\n" + line;
    return MissionFiles.read(Files.writeString(folder.resolve("mission.yaml"), text));
  }
}
