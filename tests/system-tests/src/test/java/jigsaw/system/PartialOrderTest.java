package jigsaw.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import jigsaw.core.sample.Borderland;
import jigsaw.files.mission.MissionFiles;
import jigsaw.files.text.Times;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One order changes west and east. East's part needs far, which only west can reach. */
@Tag("slow")
class PartialOrderTest {
  @Test
  void itChangesNeither(@TempDir Path scratch) throws Exception {
    Path file = MissionFiles.write(Borderland.mission(), scratch.resolve("files"));
    edit(file, "starts: .*", "starts: " + Times.format(System.currentTimeMillis()));
    try (RunningRegions regions =
        new RunningRegions(
            scratch.resolve("cluster"), MissionFiles.read(file), Borderland.REGIONS)) {
      regions.up();
      edit(file.resolveSibling("roster.csv"), "(?m)^(w-1,.*),300,", "$1,200,");
      edit(file.resolveSibling("roster.csv"), "(?m)^(e-1,.*),300,", "$1,30000,");
      regions.cutOff("far");
      regions.heal(Set.of("west", "far"));

      Jigsaw.Outcome outcome =
          Jigsaw.run("mission", "apply", file, "--reason", "test", "--cluster", regions.dir());

      assertThat(outcome.status()).as(outcome.err()).isEqualTo(4);
      assertThat(Jigsaw.succeed("audit", "--region", "west", "--cluster", regions.dir()))
          .as(outcome.err())
          .doesNotContain("~ agent w-1");
    }
  }

  private static void edit(Path file, String pattern, String replacement) throws Exception {
    Files.writeString(file, Files.readString(file).replaceFirst(pattern, replacement));
  }
}
