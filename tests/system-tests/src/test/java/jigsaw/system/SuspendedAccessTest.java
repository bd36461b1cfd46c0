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

/** West removes a name behind a cut, burns, and is taken over. Nobody else knows of the removal. */
@Tag("slow")
class SuspendedAccessTest {
  @TempDir Path scratch;

  @Test
  void onlyTheRegionThatLostHistoryWaitsForAConfirmation() throws Exception {
    Path file = MissionFiles.write(Borderland.mission(), scratch.resolve("files"));
    Files.writeString(
        file,
        Files.readString(file)
            .replaceFirst("starts: .*", "starts: " + Times.format(System.currentTimeMillis())));
    try (RunningRegions regions =
        new RunningRegions(
            scratch.resolve("c"), MissionFiles.read(file), List.of("west", "east"))) {
      regions.up();
      for (String name : List.of("ada", "bert")) {
        order("c", "access add " + name + " --role admin --folder " + scratch.resolve(name));
      }
      regions.awaitMirrored("west");
      regions.cutOff("west");
      order("ada", "access remove bert --region west");
      regions.processes("west").down();
      order("c", "cluster take-over west");

      assertThat(order("c", "cluster resume").err())
          .contains("jigsaw access confirm ada bert --region west");
      assertThat(run("c", "access list").out())
          .containsPattern("bert .* suspended in west until");
      assertThat(run("bert", "audit --region east").status()).isZero();
      for (String refused : List.of("retention 30d", "access confirm bert")) {
        Jigsaw.Outcome outcome = run("bert", refused + " --reason test");
        assertThat(outcome.status()).as(refused).isNotZero();
        assertThat(outcome.err()).contains("is suspended");
      }

      assertThat(order("c", "access confirm ada").out()).contains("ada, admin: confirmed");
      order("ada", "retention 30d");
      assertThat(run("c", "access list").out()).containsOnlyOnce("suspended");
      assertThat(run("bert", "retention 31d --reason test").err()).contains("is suspended");
    }
  }

  private Jigsaw.Outcome order(String folder, String command)
      throws IOException, InterruptedException {
    Jigsaw.Outcome outcome = run(folder, command + " --reason test");
    assertThat(outcome.status()).as(outcome.err()).isZero();
    return outcome;
  }

  private Jigsaw.Outcome run(String folder, String command)
      throws IOException, InterruptedException {
    return Jigsaw.run(
        Stream.concat(
                Stream.of(command.split(" ")), Stream.of("--cluster=" + scratch.resolve(folder)))
            .toArray());
  }
}
