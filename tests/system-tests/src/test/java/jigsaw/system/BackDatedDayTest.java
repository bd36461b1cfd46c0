package jigsaw.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Every robot pauses, reboots and swaps batteries for a day, as a process beside real nodes. */
@Tag("slow")
class BackDatedDayTest {
  private static final int ROBOTS = 3;
  private static final Duration WINDOW = Duration.ofSeconds(30);
  private static final Duration DAY = Duration.ofDays(1);
  private static final Duration WITHIN = Duration.ofHours(6);

  private final Instant starts = Instant.now().truncatedTo(ChronoUnit.HOURS).minus(DAY);

  @TempDir private Path temp;

  @Test
  void aDayThatLosesNothingEndsWithNothingLost() throws Exception {
    try (RunningCluster cluster = new RunningCluster(temp.resolve("cluster"), writeMission());
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      cluster.up();
      List<RebootingRobot> fleet =
          IntStream.range(0, ROBOTS)
              .mapToObj(i -> new RebootingRobot(cluster.dir(), i, starts, starts.plus(DAY)))
              .toList();
      // Its pictures and this one scan break the rule, on either side of a reboot.
      Instant scanned = fleet.getFirst().scanAfterItsFirstReboot();
      for (Future<Void> day : threads.invokeAll(fleet)) {
        day.get();
      }

      String verdicts = cluster.verdictsOnce(lines -> !lines.contains("\"incomplete\""));
      assertThat(verdicts).doesNotContain("\"limits\"");
      Map<Windows.Key, JsonNode> windows = Windows.of(verdicts, WINDOW);
      assertThat(windows).hasSize(ROBOTS * (int) DAY.dividedBy(WINDOW));
      windows.forEach(
          (key, record) -> {
            boolean broken =
                key.place().equals("site-0")
                    && key.start().plus(WINDOW).isAfter(scanned)
                    && key.start().isBefore(scanned.plus(WITHIN));
            assertThat(record.get("answer").asString() + " " + record.get("evidence").asString())
                .as("%s", record)
                .isEqualTo(broken ? "violation complete" : "clear complete");
          });
      for (RebootingRobot robot : fleet) {
        assertThat(robot.storedCollections()).isEqualTo(robot.madeCollections());
      }
    }
  }

  private Path writeMission() throws IOException {
    Files.writeString(
        temp.resolve("roster.csv"),
        "agent,squad,region,lat,lon,max_speed,kinds,sensor_range\n"
            + forEachRobot("d-%1$d,s,r,50,1%1$d,20,imagery radio,100", "\n"));
    Files.writeString(
        temp.resolve("sites.geojson"),
        "{\"type\":\"FeatureCollection\",\"features\":[%s]}"
            .formatted(
                forEachRobot(
                    """
                    {"type":"Feature","id":"site-%1$d","properties":{},
                     "geometry":{"type":"Point","coordinates":[1%1$d,50]}}\
                    """,
                    ",")));
    return Files.writeString(
        temp.resolve("mission.yaml"),
        """
        name: day
        starts: %s
        ends: %s
        window: %ds
        roster: roster.csv
        rules: [{name: jigsaw, type: collection, places: sites.geojson, kinds: [imagery, radio], within: %dh}]
        """
            .formatted(starts, starts.plus(DAY), WINDOW.toSeconds(), WITHIN.toHours()));
  }

  private static String forEachRobot(String format, String separator) {
    return IntStream.range(0, ROBOTS)
        .mapToObj(format::formatted)
        .collect(Collectors.joining(separator));
  }
}
