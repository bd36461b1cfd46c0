package jigsaw.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A day of pictures, each within range of 200 sites: 17 million facts from a jam's small backlog.
 */
@Tag("slow")
class DenseReplayTest {
  private static final long STARTS_MS = 1_600_000_000_000L;
  private static final int SECONDS = 86_400;
  private static final List<String> NODES = List.of("n1", "n2", "n3");

  /** Nodes of 0.2.0 run out of this within a minute. */
  private static final String SMALL_HEAP = "-Xms64m\n-Xmx256m\n-XX:SoftMaxHeapSize=256m\n";

  @TempDir private Path temp;

  @Test
  void itIsPacedAndNoNodeRunsOutOfMemory() throws Exception {
    Files.writeString(
        temp.resolve("roster.csv"),
        "agent,squad,region,lat,lon,max_speed,kinds,sensor_range\n"
            + joined(10, "\n", i -> "d%d,s%d,r,50,8,10,imagery,2000".formatted(i, i)));
    Files.writeString(
        temp.resolve("sites.geojson"),
        "{\"type\":\"FeatureCollection\",\"features\":[%s]}"
            .formatted(
                joined(
                    200,
                    ",",
                    i ->
                        """
        {"type":"Feature","id":"s%d","geometry":{"type":"Point","coordinates":[8.00%02d,50.00%d]}}"""
                            .formatted(i, i % 20 * 5, i / 20))));
    Path mission =
        Files.writeString(
            temp.resolve("mission.yaml"),
            """
            name: dense
            starts: %d
            ends: %d
            roster: roster.csv
            rules:
              - {name: j, type: collection, places: sites.geojson, kinds: [imagery, plans], within: 6h}
            """
                .formatted(STARTS_MS, STARTS_MS + SECONDS * 1000L));
    Path trace =
        Files.writeString(
            temp.resolve("trace.jsonl"),
            link(STARTS_MS, "jam")
                + joined(
                    SECONDS,
                    "\n",
                    i ->
                        """
        {"agent":"d%d","t":%d,"type":"collect","lat":50,"lon":8,"kind":"imagery"}"""
                            .formatted(i % 10, STARTS_MS + i * 1000L))
                + "\n"
                + link(STARTS_MS + SECONDS * 1000L - 1, "up"));

    try (RunningCluster cluster = new RunningCluster(temp.resolve("cluster"), mission)) {
      cluster.up();
      Jigsaw.succeed("cluster", "down", cluster.dir());
      for (String node : NODES) {
        Files.writeString(
            cluster.node(node).resolve("jvm.options"), SMALL_HEAP, StandardOpenOption.APPEND);
      }
      cluster.up();
      Jigsaw.succeed("swarm", trace, "--cluster", cluster.dir());
      assertThat(cluster.verdictsOnce(lines -> !lines.contains("unknown")).lines())
          .hasSize(200)
          .allMatch(line -> line.contains("\"clear\""));
      for (String node : NODES) {
        assertThat(ProcessHandle.of(cluster.pid(node))).as(node).isPresent();
      }
    }
  }

  private static String link(long timeMs, String state) {
    return "{\"t\":%d,\"link\":\"%s\",\"agents\":[%s]}\n"
        .formatted(timeMs, state, joined(10, ",", i -> "\"d" + i + "\""));
  }

  private static String joined(int count, String between, IntFunction<String> item) {
    return IntStream.range(0, count).mapToObj(item).collect(Collectors.joining(between));
  }
}
