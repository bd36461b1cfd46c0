package jigsaw.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import jigsaw.core.sample.Borderland;
import jigsaw.files.mission.MissionFiles;
import jigsaw.files.text.Times;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A permit whose last row is deleted ends in the plans of every region. */
@Tag("slow")
class DeletedPermitTest {
  @TempDir Path scratch;

  @Test
  void itEndsWithItsLastRowWhicheverRegionPlansIt() throws Exception {
    Path file = MissionFiles.write(Borderland.mission(), scratch.resolve("first"));
    Files.writeString(
        file,
        Files.readString(file)
            .replaceFirst("starts: .*", "starts: " + Times.format(System.currentTimeMillis())));
    try (RunningRegions regions =
        new RunningRegions(
            scratch.resolve("c"), MissionFiles.read(file), List.of("west", "east"))) {
      regions.up();
      for (String name : List.of("job", "shift", "tour", "trip")) {
        String grant = "permit add " + name + " --rule radio --from now --to +9h --place ";
        give(grant + "west --agents w-1");
        give(grant + "east --agents e-1 --as-of +2h");
      }

      assertThat(give(deleting("job") + " --dry-run"))
          .containsPattern("east: ~ plan \\d+: without permit job");
      assertThat(give(deleting("job") + " --region west"))
          .containsPattern("east: ~ plan \\d+: without permit job")
          .doesNotContain("without permit shift");
      assertThat(give(deleting("shift") + " --from +1h"))
          .containsPattern("east: ~ plan \\d+: without permit shift");
      assertThat(give("permit end tour --region west"))
          .containsPattern("east: ~ plan \\d+: without permit tour");

      String lastDeletion = deleting("trip");
      regions.processes("east").down();
      Jigsaw.Outcome inOutage = Jigsaw.run(words(lastDeletion));
      assertThat(inOutage.out()).contains("permit trip ends");
      assertThat(inOutage.err()).contains("has not reached east", "trip", "jigsaw permit end");
      assertThat(inOutage.status()).isEqualTo(4);

      regions.up();
      assertThat(give("permit end trip")).containsPattern("~ plan \\d+: without permit trip");
    }
  }

  /** Exports the mission, deletes the permit's rows, and returns the command that applies that. */
  private String deleting(String permit) throws IOException, InterruptedException {
    Path files = Files.createTempDirectory(scratch, permit);
    Jigsaw.succeed("mission", "export", files, "--cluster", scratch.resolve("c"));
    Path table = files.resolve("permits.csv");
    Files.write(
        table,
        Files.readAllLines(table).stream().filter(row -> !row.startsWith(permit + ",")).toList());
    return "mission apply " + files.resolve("mission.yaml");
  }

  private String give(String command) throws IOException, InterruptedException {
    return Jigsaw.succeed(words(command));
  }

  private Object[] words(String command) {
    return Stream.concat(
            Stream.of(command.split(" ")),
            Stream.of("--reason=a test", "--cluster=" + scratch.resolve("c")))
        .toArray();
  }
}
