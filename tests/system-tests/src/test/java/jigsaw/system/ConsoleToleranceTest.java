package jigsaw.system;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;

import com.microsoft.playwright.Page;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import jigsaw.client.ClusterFolder;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One robot stands in a cell that holds one, and another a metre outside it. */
@Tag("slow")
class ConsoleToleranceTest {
  private static final long STARTS_MS = 1_700_000_000_000L;

  @TempDir private Path temp;

  @Test
  void aWindowThatIsTooCloseToCallSendsTheOperatorAfterNobody() throws Exception {
    try (Chromium chromium = new Chromium();
        RunningCluster cluster = new RunningCluster(temp.resolve("cluster"), writeMission())) {
      cluster.up();
      Jigsaw.succeed("swarm", temp.resolve("trace.jsonl"), "--cluster", cluster.dir());
      ClusterFolder folder = ClusterFolder.open(cluster.dir());
      Page page = chromium.newPage(1280, 720);
      String console = folder.placement().nodes().getFirst().consoleAddress();
      page.navigate(console + "#list=unknown&token=" + folder.adminToken());

      page.click("#list .row:has-text('too close to call')");
      assertThat(page.locator("#verdict")).containsText("Unknown");
      assertThat(page.locator("#detail")).containsText("outside of red, too close to call");
      assertThat(page.locator("#detail")).containsText("Nobody to chase");
      assertThat(page.locator("#detail")).not().containsText("Whom to chase");
    }
  }

  private Path writeMission() throws IOException {
    Files.writeString(
        temp.resolve("roster.csv"),
        """
        agent,squad,region,lat,lon,max_speed,kinds,sensor_range
        inside,red,north,50.0005,10.0005,1,,0
        outside,red,north,49.99999,10.0005,1,,0
        """);
    Files.writeString(
        temp.resolve("cells.geojson"),
        """
        {"type":"FeatureCollection","features":[{"type":"Feature","id":"yard","geometry":
         {"type":"Polygon","coordinates":[[[10,50],[10.001,50],[10.001,50.001],[10,50.001],[10,50]]]}}]}
        """);
    String fix = "{\"agent\":\"%s\",\"t\":%d,\"type\":\"position\",\"lat\":%s,\"lon\":10.0005}";
    List<String> trace = new ArrayList<>();
    for (long timeMs = STARTS_MS; timeMs < STARTS_MS + 10_000; timeMs += 500) {
      trace.add(fix.formatted("inside", timeMs, "50.0005"));
      trace.add(fix.formatted("outside", timeMs, "49.99999"));
    }
    Files.write(temp.resolve("trace.jsonl"), trace);
    return Files.writeString(
        temp.resolve("mission.yaml"),
        """
        name: yard
        starts: 2023-11-14T22:13:20Z
        ends: 2023-11-14T22:13:30Z
        roster: roster.csv
        rules:
          - {name: crowding, type: occupancy, places: cells.geojson, at_most: 1}
        """);
  }
}
