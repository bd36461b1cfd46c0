package jigsaw.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import jigsaw.client.ClusterFolder;
import jigsaw.files.mission.MissionFiles;
import jigsaw.files.text.Json;
import jigsaw.local.LocalCluster;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Three node processes become two regions under load. */
@Tag("slow")
class GrowingClusterTest {
  private static final String HOSTS = "=127.0.0.1,127.0.0.1,127.0.0.1";

  /** Six cold nodes and the agents overload fewer cores, and then verdicts may be late. */
  private static final boolean IS_CROWDED = Runtime.getRuntime().availableProcessors() < 12;

  @TempDir Path scratch;

  @AfterEach
  void stop() {
    if (ClusterFolder.exists(cluster())) {
      LocalCluster.open(cluster()).down();
    }
  }

  @Test
  void theJudgePassesAndWhatOperatorsHadCarriesOn() throws Exception {
    Path load = scratch.resolve("load");
    Jigsaw.succeed(
        "generate",
        load,
        "--preset",
        "regions",
        "--agents",
        240,
        "--rate",
        2,
        "--duration",
        "50s",
        "--start",
        "+25s",
        "--no-trace");
    Jigsaw.succeed(
        "cluster",
        "up",
        cluster(),
        "--mission",
        load.resolve("mission.yaml"),
        "--base-port",
        Ports.next());
    Path copy = copyOfFolder();
    Path token =
        Files.writeString(
            scratch.resolve("token"),
            Jigsaw.succeed(
                "access",
                "add",
                "ann",
                "--role",
                "viewer",
                "--region",
                "region-1",
                "--reason",
                "test",
                "--cluster",
                cluster()));
    FutureTask<Jigsaw.Outcome> judged =
        new FutureTask<>(
            () ->
                Jigsaw.run(
                    "bench",
                    "--cluster",
                    copy,
                    "--workload",
                    load.resolve("workload.json"),
                    "--overload=" + IS_CROWDED));
    Thread.startVirtualThread(judged);
    Set<String> annsPlaces =
        placesIn(
            Jigsaw.succeed("verdicts", "--json", "--cluster", cluster(), "--token-file", token));
    Thread.sleep(Duration.ofSeconds(15));

    assertThat(add("region-2", 0).status()).isEqualTo(4);
    LocalCluster.open(cluster()).kill(4);
    assertThat(add("region-2", 120).err()).contains("Region region-2 runs on n4, n5, n6.");

    assertThat(judged.get().status()).as(judged.get().out() + judged.get().err()).isZero();
    assertThat(add("nowhere", 0).status()).isEqualTo(2);
    assertThat(
            placesIn(
                Jigsaw.succeed(
                    "verdicts", "--json", "--cluster", cluster(), "--token-file", token)))
        .isEqualTo(annsPlaces);
    assertThat(Jigsaw.succeed("audit", "--cluster", cluster())).containsOnlyOnce("access-add by");
    assertThat(
            Jigsaw.succeed("incidents", "--json", "--cluster", cluster())
                .lines()
                .map(line -> Json.MAPPER.readTree(line).path("id").asString()))
        .isNotEmpty()
        .doesNotHaveDuplicates();
    Jigsaw.succeed("retention", "30d", "--reason", "test", "--cluster", cluster());
    for (String region : List.of("region-1", "region-2")) {
      assertThat(Jigsaw.succeed("audit", "--region", region, "--cluster", cluster()))
          .contains("retention-set by");
    }
    Jigsaw.succeed("mission", "export", scratch.resolve("files"), "--cluster", copy);
    assertThat(MissionFiles.read(scratch.resolve("files/mission.yaml")).agents()).hasSize(240);
  }

  private Jigsaw.Outcome add(String region, int waitS) throws IOException, InterruptedException {
    return Jigsaw.run(
        "cluster",
        "add-region",
        region + HOSTS,
        "--wait",
        waitS,
        "--reason",
        "test",
        "--cluster",
        cluster());
  }

  /** As on another operator's machine, which hears nothing of the command. */
  private Path copyOfFolder() throws IOException {
    Path copy = scratch.resolve("copy");
    Files.createDirectories(copy.resolve("secrets"));
    for (String file :
        List.of(
            "ca.pem",
            "mission.bin",
            "placement.bin",
            "secrets/read.token",
            "secrets/agents.keys")) {
      Files.copy(cluster().resolve(file), copy.resolve(file));
    }
    return copy;
  }

  private static Set<String> placesIn(String verdicts) {
    return verdicts
        .lines()
        .map(Json.MAPPER::readTree)
        .filter(record -> !record.path("rule").asString().equals("limits"))
        .map(record -> record.path("place").asString())
        .collect(Collectors.toSet());
  }

  private Path cluster() {
    return scratch.resolve("cluster");
  }
}
