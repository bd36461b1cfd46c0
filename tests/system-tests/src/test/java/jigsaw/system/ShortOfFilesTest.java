package jigsaw.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import jigsaw.client.ClusterFolder;
import jigsaw.wire.Placement;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** More callers come than the nodes may open files. */
@Tag("slow")
class ShortOfFilesTest {
  private static final int MOST_FILES = 500;

  @TempDir private Path temp;

  @Test
  void theNodesGoOnAndNameTheLimitAndThenServeTheFleet() throws Exception {
    Path fleet = temp.resolve("fleet");
    Jigsaw.succeed("generate", fleet, "--duration", "60s", "--start", "past");
    try (RunningCluster cluster =
        new RunningCluster(temp.resolve("c"), fleet.resolve("mission.yaml"))) {
      List<Placement.Node> nodes = startWithFewFiles(cluster);

      List<Socket> callers = new ArrayList<>();
      try {
        for (Placement.Node node : nodes) {
          for (int i = 0; i < 2 * MOST_FILES; i++) {
            callers.add(new Socket(InetAddress.getLoopbackAddress(), node.agentPort()));
          }
        }
        // An order is written to each node's disk.
        Jigsaw.succeed("retention", "30d", "--reason", "a test", "--cluster", cluster.dir());
        assertThat(Jigsaw.run("status", "--cluster", cluster.dir()).out().lines())
            .filteredOn(line -> line.contains("short of open files"))
            .hasSize(3)
            .allMatch(line -> line.contains("raise its limit of " + MOST_FILES));
      } finally {
        for (Socket caller : callers) {
          caller.close();
        }
      }

      Jigsaw.succeed("swarm", fleet.resolve("trace.jsonl"), "--cluster", cluster.dir());
      assertThat(cluster.verdictsOnce(lines -> lines.contains("\"clear\""))).contains("\"clear\"");
      for (Placement.Node node : nodes) {
        assertThat(ProcessHandle.of(cluster.pid(node.name()))).as(node.name()).isPresent();
      }
    }
  }

  @Test
  void idleHttpConnectionsKeepNeitherOperatorsNorAgentsOut() throws Exception {
    Path fleet = temp.resolve("fleet");
    Jigsaw.succeed("generate", fleet, "--duration", "60s", "--start", "past");
    try (RunningCluster cluster =
        new RunningCluster(temp.resolve("c"), fleet.resolve("mission.yaml"))) {
      List<Placement.Node> nodes = startWithFewFiles(cluster);

      List<Socket> callers = new ArrayList<>();
      try {
        for (Placement.Node node : nodes) {
          for (int i = 0; i < MOST_FILES; i++) {
            callers.add(new Socket(InetAddress.getLoopbackAddress(), node.httpPort()));
          }
        }
        // Each node closes its oldest caller well before the usual two minutes.
        for (int oldest = 0; oldest < callers.size(); oldest += MOST_FILES) {
          callers.get(oldest).setSoTimeout(30_000);
          callers.get(oldest).getInputStream().readAllBytes();
        }

        Jigsaw.succeed("swarm", fleet.resolve("trace.jsonl"), "--cluster", cluster.dir());
        assertThat(cluster.verdictsOnce(lines -> lines.contains("\"clear\"")))
            .contains("\"clear\"");
      } finally {
        for (Socket caller : callers) {
          caller.close();
        }
      }
    }
  }

  private static List<Placement.Node> startWithFewFiles(RunningCluster cluster) throws Exception {
    cluster.up();
    List<Placement.Node> nodes = ClusterFolder.open(cluster.dir()).latestPlacement().nodes();
    for (Placement.Node node : nodes) {
      limitFiles(cluster.pid(node.name()));
    }
    // A node reads its limit again within this time.
    Thread.sleep(5000);
    return nodes;
  }

  private static void limitFiles(long pid) throws IOException, InterruptedException {
    Process prlimit =
        new ProcessBuilder("prlimit", "--pid=" + pid, "--nofile=" + MOST_FILES).start();
    assertThat(prlimit.waitFor()).isZero();
  }
}
