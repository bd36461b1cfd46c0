package jigsaw.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import jigsaw.files.mission.MissionFiles;
import jigsaw.local.LocalCluster;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The life of a cluster of three processes, on a mission of two robots and one cell. */
class ClusterCommandsTest {
  private static final Duration WINDOW = Duration.ofSeconds(10);
  private static final String MISSION =
      """
      name: yard
      starts: 2020-01-01T00:00:00Z
      ends: 2020-01-01T00:00:30Z
      tolerance: none
      roster: roster.csv
      rules:
        - {name: crowding, type: occupancy, places: cells.geojson, at_most: 1}
      """;

  @TempDir private Path temp;
  private Path mission = Path.of("");

  @BeforeEach
  void writeMission() throws IOException {
    mission = Files.writeString(temp.resolve("mission.yaml"), MISSION);
    Files.writeString(
        temp.resolve("roster.csv"),
        """
        agent,squad,region,lat,lon,max_speed,kinds,sensor_range
        a,red,north,50.0005,8.0005,30,,0
        b,blue,north,50.0005,8.0015,30,,0
        """);
    Files.writeString(
        temp.resolve("cells.geojson"),
        """
        {"type":"FeatureCollection","features":[{"type":"Feature","id":"gate","geometry":
          {"type":"Polygon","coordinates":[[[8,50],[8.001,50],[8.001,50.001],[8,50.001],[8,50]]]}}]}
        """);
  }

  @Test
  void aNodeWhosePortIsBusyAsksToBeStartedAgain() throws Exception {
    Path dir = temp.resolve("cluster");
    try (ServerSocket busy = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Jigsaw.succeed(
          "cluster",
          "init",
          dir,
          "--mission",
          mission,
          "--hosts",
          "127.0.0.1,127.0.0.2,127.0.0.3",
          "--base-port",
          busy.getLocalPort());
      Jigsaw.Outcome node = Jigsaw.run("node", dir.resolve("nodes/n1"));
      assertThat(node.err()).contains("cannot start now", "cannot listen on");
      assertThat(node.status()).isEqualTo(75);
    }
    assertThat(Jigsaw.run("node", temp).status()).as("a wrong folder").isEqualTo(2);
  }

  @Test
  @Tag("slow")
  void aNodeThatRunsFromAnotherFolderGetsNoTwinAndIsNotSaidToHaveStopped() throws Exception {
    Path copy = temp.resolve("copy");
    try (RunningCluster cluster = new RunningCluster(temp.resolve("cluster"), mission);
        RunningCluster leftBehind = new RunningCluster(copy, mission)) {
      LocalCluster.create(cluster.dir(), MissionFiles.read(mission), 3, Ports.next());
      assertThat(
              new ProcessBuilder("cp", "-a", cluster.dir().toString(), copy.toString())
                  .start()
                  .waitFor())
          .isZero();
      cluster.up();

      leftBehind.up();
      assertThat(copy.resolve("nodes/n1/log")).doesNotExist();
      assertThat(Jigsaw.run("cluster", "restart", "--cluster", copy, "--reason", "a test").err())
          .contains("no node runs from this folder");
      Jigsaw.Outcome down = Jigsaw.run("cluster", "down", copy);
      assertThat(down.err()).contains("n1, n2, n3");
      assertThat(down.status()).isEqualTo(2);
    }
  }

  @Test
  void aNodeOfAnotherMachineIsNotStartedHere() throws Exception {
    Path dir = temp.resolve("cluster");
    String hosts = "a.invalid,b.invalid,c.invalid";
    Jigsaw.succeed("cluster", "init", dir, "--mission", mission, "--hosts", hosts);
    try (RunningCluster _ = new RunningCluster(dir, mission)) {
      Jigsaw.Outcome up = Jigsaw.run("cluster", "up", dir);
      assertThat(up.err()).contains("this machine", "jigsaw node");
      assertThat(up.status()).isEqualTo(2);
    }
  }

  @Test
  @Tag("slow")
  void aNodeComesBackFromAnEmptiedDiskAndRefusesAnothersData() throws Exception {
    Path trace =
        Files.writeString(
            temp.resolve("trace.jsonl"),
            """
            {"agent":"a","t":1577836801000,"type":"position","lat":50.0005,"lon":8.0005}
            {"agent":"b","t":1577836812000,"type":"position","lat":50.0005,"lon":8.0005}
            {"agent":"b","t":1577836818000,"type":"position","lat":50.0005,"lon":8.0015}
            """);
    List<String> answers = List.of("clear", "violation", "clear");
    try (RunningCluster cluster = new RunningCluster(temp.resolve("cluster"), mission)) {
      cluster.up();
      Jigsaw.succeed("swarm", trace, "--cluster", cluster.dir());
      assertThat(answers(cluster.verdictsOnce(now -> answers(now).equals(answers))))
          .isEqualTo(answers);
      assertThat(Jigsaw.run("node", cluster.node("n1")).err()).contains("in use");

      long untouched = cluster.pid("n1");
      cluster.kill("n2");
      Files.move(cluster.node("n2").resolve("data"), temp.resolve("data-of-n2"));
      cluster.up();
      assertThat(cluster.pid("n1")).isEqualTo(untouched);
      cluster.kill("n1");
      assertThat(answers(cluster.verdictsOnce(now -> answers(now).equals(answers))))
          .isEqualTo(answers);

      Jigsaw.succeed("cluster", "down", cluster.dir());
      assertThat(Jigsaw.run("status", "--cluster", cluster.dir()).status()).isEqualTo(4);
      Files.move(cluster.node("n3").resolve("data"), temp.resolve("data-of-n3"));
      Files.move(temp.resolve("data-of-n2"), cluster.node("n3").resolve("data"));
      Jigsaw.Outcome refusal = Jigsaw.run("node", cluster.node("n3"));
      assertThat(refusal.status()).isEqualTo(2);
      assertThat(refusal.err()).contains("node n2 of cluster").doesNotContain("\tat ");
    }
  }

  @Test
  void aChangedMissionIsRefused() throws Exception {
    try (RunningCluster cluster = new RunningCluster(temp.resolve("cluster"), mission)) {
      String hosts = "127.0.0.1,127.0.0.1,127.0.0.1";
      Jigsaw.succeed("cluster", "init", cluster.dir(), "--mission", mission, "--hosts", hosts);
      Files.writeString(mission, MISSION.replace("at_most: 1", "at_most: 2"));

      Jigsaw.Outcome refusal = Jigsaw.run("cluster", "up", cluster.dir(), "--mission", mission);

      assertThat(refusal.status()).isEqualTo(2);
      assertThat(refusal.err()).contains("another mission");
    }
  }

  private static List<String> answers(String lines) {
    return List.copyOf(Windows.answers(lines, WINDOW).values());
  }
}
