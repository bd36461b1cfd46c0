package jigsaw.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Names of the most characters that are allowed, of three bytes each. */
@Tag("slow")
class LongNamesTest {
  private static final String AGENT = "機".repeat(200);

  @Test
  void anAgentDeliversFromItsDefaultSpool(@TempDir Path temp) throws Exception {
    Files.writeString(
        temp.resolve("roster.csv"),
        "agent,squad,region,lat,lon,max_speed,kinds,sensor_range\n" + AGENT + ",s,r,50,10,20,,0\n");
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
            name: %s
            starts: %d
            roster: roster.csv
            rules: [{name: crowding, type: occupancy, places: cells.geojson, at_most: 3}]
            """
                .formatted("測".repeat(200), System.currentTimeMillis()));
    try (RunningCluster cluster = new RunningCluster(temp.resolve("cluster"), mission)) {
      cluster.up();
      // Java cannot be trusted to pass the name on in the test's own locale, so a shell does.
      String name = Files.writeString(temp.resolve("name"), AGENT).toString();
      ProcessBuilder command =
          new ProcessBuilder("bash", "-c", "LC_ALL=C.UTF-8 exec \"$@\" \"$(cat \"$0\")\"", name);
      command.command().addAll(Jigsaw.command("agent", "run", "--cluster", cluster.dir()));
      Process agent = command.redirectErrorStream(true).start();
      try {
        try (Writer lines = agent.outputWriter()) {
          lines.append("{\"type\":\"position\",\"lat\":50,\"lon\":10}\n");
        }
        assertThat(agent.waitFor(45, TimeUnit.SECONDS)).isTrue();
        assertThat(agent.inputReader().readAllAsString()).contains("All is acknowledged");
      } finally {
        agent.destroyForcibly();
      }
    }
  }
}
