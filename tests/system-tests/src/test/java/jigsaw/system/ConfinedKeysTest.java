package jigsaw.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import jigsaw.client.ClusterClient;
import jigsaw.client.ClusterFolder;
import jigsaw.client.Credential;
import jigsaw.client.RefusedException;
import jigsaw.client.reading.Polling;
import jigsaw.core.sample.Borderland;
import jigsaw.core.spec.Mission;
import jigsaw.files.mission.MissionFiles;
import jigsaw.files.text.Json;
import jigsaw.files.text.Times;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The key commands of confined admins, on a cluster whose eastern nodes serve far too. */
@Tag("slow")
class ConfinedKeysTest {
  private static final Duration PATIENCE = Duration.ofMinutes(3);

  @TempDir Path scratch;

  @Test
  void theyAreNotRefusedAndListTheClearsOfAllHerRegions() throws Exception {
    Path files = MissionFiles.write(Borderland.mission(), scratch.resolve("files"));
    Files.writeString(
        files,
        Files.readString(files)
            .replaceFirst(
                "starts: .*", "starts: " + Times.format(System.currentTimeMillis() - 60_000)));
    Mission mission = MissionFiles.read(files);
    try (RunningRegions regions =
        new RunningRegions(scratch.resolve("cluster"), mission, List.of("west", "east"))) {
      regions.up();
      String hosted = admin("hosted", "--region far");
      String both = admin("both", "--region far --region east");
      String wide = admin("wide", "--region west --region east");
      Path trace =
          Files.write(scratch.resolve("trace.jsonl"), RegionalOrdersTest.standingStill(mission));
      assertThat(run("swarm " + trace).status()).isZero();
      await("key clears f-1 --from 0 --json", done -> placesIn(done).contains("far"));
      await("key clears e-2 --from 0 --json", done -> placesIn(done).contains("border"));

      Jigsaw.Outcome atHosted = run("key clears f-1 --from 0 --json" + both);
      Jigsaw.Outcome atBorder = run("key clears e-2 --from 0 --json" + wide);
      Jigsaw.Outcome rotated = run("key rotate f-1 --region far --reason test" + hosted);
      Jigsaw.Outcome revoked = run("key revoke f-1 --stolen 0 --json --reason test" + hosted);

      assertSoftly(
          softly -> {
            softly.assertThat(placesIn(atHosted)).as(atHosted.err()).contains("far");
            softly.assertThat(placesIn(atBorder)).as(atBorder.err()).contains("border");
            softly.assertThat(rotated.status()).as(rotated.err()).isZero();
            softly.assertThat(revoked.status()).as(revoked.err()).isZero();
            softly.assertThat(placesIn(revoked)).contains("far");
            softly.assertThat(revoked.err()).contains("what this name may see, in far");
          });
    }
  }

  /** Returns the option that sends her token, once every node takes it. */
  private String admin(String name, String regions) throws IOException {
    Jigsaw.Outcome added = run("access add " + name + " --role admin --reason test " + regions);
    assertThat(added.status()).as(added.err()).isZero();
    ClusterFolder hers =
        ClusterFolder.open(scratch.resolve("cluster"))
            .withToken(Credential.of(added.out().strip()));
    ClusterClient client = new ClusterClient(hers);
    assertThat(Polling.until(PATIENCE, () -> isTakenByAll(client))).isTrue();
    return " --token-file " + Files.writeString(scratch.resolve(name), added.out());
  }

  private static boolean isTakenByAll(ClusterClient client) {
    try {
      for (int node : client.nodesInOrder()) {
        client.documentOf(node, "time");
      }
      return true;
    } catch (IOException | RefusedException _) {
      return false;
    }
  }

  private static List<String> placesIn(Jigsaw.Outcome listing) {
    return listing
        .out()
        .lines()
        .map(line -> Json.MAPPER.readTree(line).path("place").asString(""))
        .toList();
  }

  private void await(String command, Predicate<Jigsaw.Outcome> isDone) {
    assertThat(Polling.until(PATIENCE, () -> isDone.test(run(command)))).as(command).isTrue();
  }

  private Jigsaw.Outcome run(String command) {
    try {
      return Jigsaw.run(
          Stream.concat(
                  Stream.of(command.split(" ")), Stream.of("--cluster", scratch.resolve("cluster")))
              .toArray());
    } catch (IOException | InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }
}
