package jigsaw.files;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import jigsaw.check.Checker;
import jigsaw.core.log.Event;
import jigsaw.core.log.Height;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Verdict;
import jigsaw.files.mission.MissionFiles;
import jigsaw.files.text.Json;
import jigsaw.files.text.TextFile;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.locationtech.jts.geom.Point;
import tools.jackson.databind.JsonNode;

/**
 * The verdicts on Switzerland's zones, against a calculation that reads the published JSON by
 * itself.
 */
class NationalZonesTest {
  @TempDir Path folder;

  @Test
  @Tag("slow")
  void everyCeilingFloorAndScheduleIsObeyed() throws IOException {
    Path zip = Samples.realData("zones").resolve("swiss-ed318-national.zip").toAbsolutePath();
    List<JsonNode> zones =
        Json.MAPPER.readTree(TextFile.read(zip)).path("features").valueStream().toList();
    assertThat(zones)
        .filteredOn(zone -> zone.at("/geometry/layer/upper").asInt() < 99_999)
        .hasSize(304);
    assertThat(zones)
        .filteredOn(zone -> !zone.at("/properties/limitedApplicability").isEmpty())
        .hasSize(57);
    Files.writeString(folder.resolve("roster.csv"), "agent,squad,region,max_speed\na,s,r,1\n");
    RuleSpec rule =
        MissionFiles.read(
                Files.writeString(
                    folder.resolve("mission.yaml"),
                    "{name: m, starts: 2024-01-01T00:00:00Z, roster: roster.csv, rules: [{name: ban, type: occupancy, at_most: 0, places: %s}]}"
                        .formatted(zip)))
            .rules()
            .getFirst();
    List<Point> probes =
        rule.places().stream().map(place -> place.shape().getInteriorPoint()).toList();
    Set<Integer> sizes = new HashSet<>();
    for (String trial :
        List.of(
            "2025-02-01T12:00:00Z 0",
            "2025-02-01T12:00:00Z 120",
            "2025-02-01T12:00:00Z 121",
            "2025-02-01T12:00:00Z 151",
            "2025-02-01T12:00:00Z 201",
            "2025-02-01T12:00:00Z 301",
            "2025-02-01T12:00:00Z 2001",
            "2024-10-31T22:59:50Z 30",
            "2024-10-31T23:00:00Z 30",
            "2024-12-20T23:00:00Z 30",
            "2025-04-14T21:59:50Z 30",
            "2025-04-14T22:00:00Z 30",
            "2025-05-31T12:00:00Z 30")) {
      Instant at = Instant.parse(trial.split(" ", -1)[0]);
      int aglM = Integer.parseInt(trial.split(" ", -1)[1]);
      Set<Integer> expected =
          IntStream.range(0, zones.size())
              .filter(zone -> applies(zones.get(zone), at, aglM))
              .boxed()
              .collect(Collectors.toSet());
      assertThat(broken(rule, probes, at.toEpochMilli(), aglM)).as(trial).isEqualTo(expected);
      sizes.add(expected.size());
    }
    assertThat(sizes).hasSizeGreaterThan(10);
  }

  private static boolean applies(JsonNode zone, Instant at, int aglM) {
    JsonNode layer = zone.at("/geometry/layer");
    JsonNode times = zone.at("/properties/limitedApplicability/0");
    // Each weekly schedule of this file runs from midnight to midnight, on every day.
    times
        .path("schedule")
        .forEach(
            daily ->
                assertThat(daily.toString())
                    .isEqualTo(
                        "{\"day\":[\"ANY\"],\"startTime\":\"00:00:00.00+01:00\",\"endTime\":\"00:00:00.00+01:00\"}"));
    return layer.path("lower").asInt() <= aglM
        && aglM <= layer.path("upper").asInt()
        && (!times.has("startDateTime")
            || (!at.isBefore(Instant.parse(times.path("startDateTime").asString()))
                && at.isBefore(Instant.parse(times.path("endDateTime").asString()))));
  }

  /** The zones with a Violation while a drone hovers in each. All the others must be Clear. */
  private static Set<Integer> broken(RuleSpec rule, List<Point> probes, long atMs, int aglM) {
    List<AgentSpec> drones =
        IntStream.range(0, probes.size())
            .mapToObj(
                i ->
                    new AgentSpec(
                        "d" + i, "s", "r", null, 1, List.of(), 0, 0, AgentSpec.NO_AREA, ""))
            .toList();
    List<Verdict> records = new ArrayList<>();
    Checker checker =
        new Checker(
            new Mission("m", 1, atMs, atMs + 10_000, 10_000, 30, drones, List.of(), List.of(rule)),
            records::add);
    for (int drone = 0; drone < probes.size(); drone++) {
      checker.accept(
          drone,
          Event.position(atMs, (int) probes.get(drone).getY(), (int) probes.get(drone).getX())
              .at(Height.aboveGround(aglM)));
    }
    checker.finish();
    assertThat(records).noneMatch(record -> record.answer() == Answer.UNKNOWN);
    return records.stream()
        .filter(record -> record.answer() == Answer.VIOLATION)
        .map(Verdict::place)
        .collect(Collectors.toSet());
  }
}
