package jigsaw.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import jigsaw.client.ClusterFolder;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Every node is replaced while an agent is out of range. */
@Tag("slow")
class LastKnownNodeTest {
  @TempDir private Path temp;

  @Test
  void drainKeepsTheLastNodeThatItKnowsUntilItIsBack() throws Exception {
    Files.writeString(
        temp.resolve("roster.csv"),
        "agent,squad,region,lat,lon,max_speed,kinds,sensor_range\nd1,s,r,50,8,10,imagery,20\n");
    Files.writeString(
        temp.resolve("sites.geojson"),
        """
        {"type":"FeatureCollection","features":[
          {"type":"Feature","id":"mast","geometry":{"type":"Point","coordinates":[8,50]}}]}""");
    Path mission =
        Files.writeString(
            temp.resolve("mission.yaml"),
            """
            name: away
            starts: 1600000000000
            ends: 1600000010000
            roster: roster.csv
            rules:
              - {name: j, type: collection, places: sites.geojson, kinds: [imagery, plans], within: 1h}
            """);
    Path trace =
        Files.writeString(
            temp.resolve("trace.jsonl"),
            "{\"agent\":\"d1\",\"t\":1600000000000,\"type\":\"position\",\"lat\":50,\"lon\":8}\n");
    Path dir = temp.resolve("cluster");
    try (RunningCluster cluster = new RunningCluster(dir, mission)) {
      cluster.up();
      int firstPort = Ports.next();
      for (int added = 4; added <= 6; added++) {
        Jigsaw.succeed(
            "cluster",
            "add",
            "n" + added,
            "--host",
            "127.0.0.1",
            "--base-port",
            firstPort + 3 * added,
            "--cluster",
            dir,
            "--reason",
            "a test");
      }
      Jigsaw.succeed("cluster", "up", dir);
      assertThat(drain("n1", dir).status()).isZero();
      assertThat(drain("n2", dir).status()).isZero();

      Jigsaw.Outcome last = drain("n3", dir);
      assertThat(last.status()).isEqualTo(4);
      assertThat(last.err()).contains("n3 holds nothing, but stays on", "known to d1");
      assertThat(ProcessHandle.of(cluster.pid("n3"))).isPresent();

      Jigsaw.succeed("swarm", trace, "--cluster", dir);
      DescribedApi drained = new DescribedApi(ClusterFolder.open(dir), 2);
      assertThat(drained.get("/v1/evidence?agent=d1").body())
          .as("a node that holds nothing still answers")
          .satisfiesExactly(
              event -> assertThat(event).contains("\"seq\":1"),
              end -> assertThat(end).contains("\"records\":1"));
      assertThat(drained.get("/v1/log?agent=d1").body()).hasSize(3);
      assertThat(drained.get("/v1/evidence?agent=d1&relay=false").statusCode()).isEqualTo(503);
      assertThat(drain("n3", dir).status()).isZero();
    }
  }

  private static Jigsaw.Outcome drain(String node, Path dir) throws Exception {
    return Jigsaw.run("cluster", "drain", node, "--cluster", dir, "--reason", "a test");
  }
}
