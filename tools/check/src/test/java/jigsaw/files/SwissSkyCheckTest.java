package jigsaw.files;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import jigsaw.check.Checker;
import jigsaw.core.log.Event;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Tolerance;
import jigsaw.files.mission.MissionFiles;
import jigsaw.files.text.Json;
import jigsaw.files.text.JsonLines;
import jigsaw.files.text.Times;
import jigsaw.files.trace.TraceLine;
import jigsaw.files.trace.TraceReader;
import jigsaw.files.verdict.VerdictJson;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** An hour of real air traffic, against verdicts from two independent evaluators. */
class SwissSkyCheckTest {
  @Test
  void givesEveryExpectedVerdict() {
    Path folder = Samples.realData("swiss-sky");
    Mission mission =
        MissionFiles.read(folder.resolve("mission.yaml")).withTolerance(Tolerance.NONE);
    VerdictJson json = new VerdictJson(mission);
    List<JsonNode> records = new ArrayList<>();
    Checker checker = new Checker(mission, verdict -> records.add(json.toJson(verdict, null)));
    try (TraceReader trace = TraceReader.open(folder.resolve("trace.jsonl.gz"), mission)) {
      for (TraceLine line = trace.next(); line != null; line = trace.next()) {
        if (line instanceof TraceLine.Recorded(int agent, Event event)) {
          checker.accept(agent, event);
        }
      }
    }
    checker.finish();

    List<String> expected =
        windows(JsonLines.read(folder.resolve("expected.jsonl"), Json.MAPPER::readTree), mission);
    assertThat(windows(records, mission)).hasSize(6480).isEqualTo(expected);
  }

  private static List<String> windows(List<JsonNode> records, Mission mission) {
    List<String> windows = new ArrayList<>();
    for (JsonNode record : records) {
      long toMs = Times.parse(record.path("to").asString());
      for (long ms = Times.parse(record.path("from").asString());
          ms < toMs;
          ms += mission.windowMs()) {
        windows.add(
            record.path("rule")
                + " "
                + record.path("place")
                + " "
                + ms
                + " "
                + record.path("answer"));
      }
    }
    return windows.stream().sorted().toList();
  }
}
