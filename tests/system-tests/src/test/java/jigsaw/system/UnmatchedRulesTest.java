package jigsaw.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import jigsaw.files.mission.MissionFiles;
import jigsaw.files.text.Times;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Rules that cannot match, and rules that nothing has matched, on running clusters. */
@Tag("slow")
class UnmatchedRulesTest {
  private static final String ROSTER =
      """
      agent,squad,region,lat,lon,max_speed,range,kinds,sensor_range
      w-1,w,west,47,8,10,500,,
      e-1,e,east,47,9,10,500,,
      """;
  private static final String CARRIER = "w-2,w,west,47,8,10,500,imagery,100\n";

  @TempDir private Path temp;
  private final long startsMs = System.currentTimeMillis() - 60_000;

  @BeforeEach
  void writeFiles() throws IOException {
    Files.writeString(temp.resolve("roster.csv"), ROSTER + CARRIER);
    Files.writeString(
        temp.resolve("zones.json"),
        """
        {"type":"FeatureCollection","features":[
        {"id":"w","properties":{"radius":200},"geometry":{"type":"Point","coordinates":[8,47]}},
        {"id":"e","properties":{"radius":200},"geometry":{"type":"Point","coordinates":[9,47]}}]}
        """);
    Files.writeString(
        temp.resolve("trace.jsonl"),
        """
        {"agent":"e-1","t":%d,"type":"emit","lat":47,"lon":9,"amount":1,"band":"low"}
        """
            .formatted(startsMs + 1000));
    state("high", 100);
  }

  @Test
  void onOneRegion() throws Exception {
    try (RunningCluster cluster = new RunningCluster(temp.resolve("c"), mission())) {
      cluster.up();
      statusNamesThemAndOnlyChangedOnesAreRefused();
    }
  }

  @Test
  void onTwoRegions() throws Exception {
    try (RunningRegions regions =
        new RunningRegions(
            temp.resolve("c"), MissionFiles.read(mission()), List.of("west", "east"))) {
      regions.up();
      statusNamesThemAndOnlyChangedOnesAreRefused();
    }
  }

  private void statusNamesThemAndOnlyChangedOnesAreRefused() throws Exception {
    awaitUnmatched("low, high, photos");
    Jigsaw.succeed("swarm", temp.resolve("trace.jsonl"), "--cluster", temp.resolve("c"));
    awaitUnmatched("high, photos");

    state("'>20'", 100);
    assertRefused("rule high cannot match");

    state("high", 100);
    Files.writeString(temp.resolve("roster.csv"), ROSTER);
    assertThat(apply().status()).as("the last carrier retires").isZero();
    Jigsaw.succeed("mission", "check", mission());

    state("high", 50);
    assertRefused("rule photos cannot match");
    assertThat(Jigsaw.run("mission", "check", mission()).status()).isEqualTo(2);
  }

  private void awaitUnmatched(String rules) throws Exception {
    String line = "Rules that no event has ever matched: " + rules + "\n";
    String status = "";
    for (int tries = 0; tries < 40 && !status.contains(line); tries++) {
      status = Jigsaw.run("status", "--cluster", temp.resolve("c")).out();
    }
    assertThat(status).contains(line);
  }

  private void assertRefused(String cause) throws Exception {
    Jigsaw.Outcome outcome = apply();
    assertThat(outcome.err()).contains(cause);
    assertThat(outcome.status()).isEqualTo(2);
  }

  private Jigsaw.Outcome apply() throws Exception {
    return Jigsaw.run(
        "mission",
        "apply",
        mission(),
        "--retire",
        "--reason=a test",
        "--cluster",
        temp.resolve("c"));
  }

  private Path mission() {
    return temp.resolve("mission.yaml");
  }

  private void state(String highBand, int photos) throws IOException {
    Files.writeString(
        mission(),
        """
        name: m
        starts: %s
        roster: roster.csv
        rules:
          - {name: low, type: budget, places: zones.json, under: 9, within: 10s, where: {band: low}}
          - {name: high, type: budget, places: zones.json, under: 9, within: 10s, where: {band: %s}}
          - {name: photos, type: budget, places: zones.json, under: %d, within: 10s,
             of: collect, sum: events, where: {kind: imagery}}
        """
            .formatted(Times.format(startsMs), highBand, photos));
  }
}
