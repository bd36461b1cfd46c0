package jigsaw.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.Writer;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import jigsaw.agent.AgentSettings;
import jigsaw.agent.RobotAgent;
import jigsaw.client.ClusterFolder;
import jigsaw.wire.keys.SigningKey;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code agent run} as a process, beside a cluster that does not answer. */
@Tag("slow")
class AgentRunTest {
  private static final String POSITION = "{\"type\":\"position\",\"lat\":50,\"lon\":10}\n";
  private static final List<Process> STARTED = new ArrayList<>();

  @TempDir private static Path temp;

  @BeforeAll
  static void makeTheClustersFolder() throws Exception {
    Files.writeString(
        temp.resolve("roster.csv"),
        "agent,squad,region,lat,lon,max_speed,kinds,sensor_range\nd,s,r,50,10,20,,0\n");
    Files.writeString(
        temp.resolve("cells.geojson"),
        """
        {"type":"FeatureCollection","features":[{"type":"Feature","id":"c","properties":{},
         "geometry":{"type":"Polygon","coordinates":[[[9,49],[11,49],[11,51],[9,51],[9,49]]]}}]}
        """);
    Path mission =
        Files.writeString(
            temp.resolve("mission.yaml"),
            """
            name: m
            starts: %d
            roster: roster.csv
            rules: [{name: crowding, type: occupancy, places: cells.geojson, at_most: 3}]
            """
                .formatted(System.currentTimeMillis()));
    try (RunningCluster cluster = new RunningCluster(temp.resolve("cluster"), mission)) {
      cluster.up();
    }
  }

  @AfterAll
  static void stopTheAgents() {
    STARTED.forEach(Process::destroyForcibly);
  }

  @Test
  void whenItsDiskIsFullItExitsThoughItsInputIsOpen() throws Exception {
    // Files may grow to 100 KiB, and the spool's log grows by more at its first write.
    List<String> command =
        new ArrayList<>(List.of("bash", "-c", "ulimit -f 100; exec \"$@\"", "-"));
    command.addAll(agentRun("full"));
    Process agent = start(command);
    tell(agent);

    assertThat(agent.waitFor(20, TimeUnit.SECONDS)).isTrue();
    assertThat(agent.exitValue()).isEqualTo(75);
  }

  @Test
  void itAsksNothingOfTheClusterBeforeItRecords() throws Exception {
    ClusterFolder folder = ClusterFolder.open(temp.resolve("cluster"));
    int port = folder.placement().nodes().getFirst().httpPort();
    try (ServerSocket node = new ServerSocket(port, 5, InetAddress.getLoopbackAddress())) {
      assertThat(tell(start(agentRun("prompt")))).contains("\"recorded\":true");
      node.setSoTimeout(1);
      assertThatThrownBy(node::accept).hasMessageContaining("timed out");
    }
  }

  @Test
  void aRefusedSecondOpenLeavesTheSpoolLocked() throws Exception {
    ClusterFolder folder = ClusterFolder.open(temp.resolve("cluster"));
    SigningKey key = SigningKey.fromBase64(folder.agentSecrets().getFirst());
    RobotAgent.Enrolment enrolment =
        new RobotAgent.Enrolment(folder.mission(), folder.placement(), folder.trust(), "d", key);
    Path spool = temp.resolve("locked");
    try (RobotAgent _ = new RobotAgent(enrolment, spool, AgentSettings.DEFAULT, _ -> {})) {
      assertThatThrownBy(() -> new RobotAgent(enrolment, spool, AgentSettings.DEFAULT, _ -> {}))
          .hasMessageContaining("in use");
      System.gc();
      Thread.sleep(Duration.ofMillis(100));

      Process other = start(agentRun("locked"));
      assertThat(other.waitFor(20, TimeUnit.SECONDS)).isTrue();
      assertThat(other.errorReader().readAllAsString()).contains("in use by another agent");
    }
  }

  private static List<String> agentRun(String spool) {
    return Jigsaw.command(
        "agent", "run", "d", "--cluster", temp.resolve("cluster"), "--spool", temp.resolve(spool));
  }

  private static Process start(List<String> command) throws IOException {
    STARTED.add(new ProcessBuilder(command).start());
    return STARTED.getLast();
  }

  private static String tell(Process agent) throws IOException {
    Writer lines = agent.outputWriter();
    lines.append(POSITION).flush();
    BufferedReader replies = agent.inputReader();
    return replies.readLine();
  }
}
