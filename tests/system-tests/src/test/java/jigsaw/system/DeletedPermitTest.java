package jigsaw.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A permit whose last row is deleted ends in the plans of every region. */
@Tag("slow")
class DeletedPermitTest {
  @TempDir Path scratch;

  @Test
  void itEndsWithItsLastRowWhicheverRegionPlansIt() throws Exception {
    try (RunningRegions regions = operator().inTwoRegions()) {
      regions.up();
      plan("job --rule radio", "east");
      plan("shift --rule jigsaw", "east");
      plan("tour --rule radio", "far");
      plan("trip --rule jigsaw", "far");

      assertThat(operator().give(deleting("job") + " --dry-run"))
          .containsPattern("east: ~ plan \\d+: without permit job");
      assertThat(operator().give(deleting("job") + " --region west"))
          .containsPattern("east: ~ plan \\d+: without permit job")
          .doesNotContain("without permit shift");
      assertThat(operator().give(deleting("shift") + " --from +1h"))
          .containsPattern("east: ~ plan \\d+: without permit shift");
      assertThat(operator().give("permit end tour --region west"))
          .containsPattern("east: ~ plan \\d+: without permit tour");

      String lastDeletion = deleting("trip");
      regions.processes("east").down();
      Jigsaw.Outcome inOutage = operator().attempt(lastDeletion);
      assertThat(inOutage.out()).contains("permit trip ends");
      assertThat(inOutage.err()).contains("has not reached east", "trip", "jigsaw permit end");
      assertThat(inOutage.status()).isEqualTo(4);

      regions.up();
      assertThat(operator().give("permit end trip"))
          .containsPattern("~ plan \\d+: without permit trip");
    }
  }

  /** Gives the permit in the west now, and plans it at that place of the east's. */
  private void plan(String permit, String place) throws IOException, InterruptedException {
    String grant = "permit add " + permit + " --from now --to +9h --place ";
    operator().give(grant + "west --agents w-1");
    operator().give(grant + place + " --agents e-1 --as-of +2h");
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

  private BorderlandCommands operator() {
    return new BorderlandCommands(scratch.resolve("c"));
  }
}
