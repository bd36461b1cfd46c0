package jigsaw.judge.oracle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.stream.IntStream;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Tolerance;
import jigsaw.files.mission.MissionFiles;
import jigsaw.files.mission.Names;
import jigsaw.files.text.Json;
import jigsaw.files.text.Times;
import jigsaw.files.trace.TraceLine;
import jigsaw.files.trace.TraceReader;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** The oracle against an hour of real air traffic, whose verdicts come from other evaluators. */
class SwissSkyOracleTest {
  private static final Path DATA = Path.of("../../../shared/data/swiss-sky");

  @Test
  void givesEveryExpectedVerdict() throws IOException {
    assumeTrue(Files.isDirectory(DATA), "the shared data is absent");
    Mission mission = MissionFiles.read(DATA.resolve("mission.yaml")).withTolerance(Tolerance.NONE);
    Trace trace = new Trace(mission);
    try (TraceReader reader = TraceReader.open(DATA.resolve("trace.jsonl.gz"), mission)) {
      while (reader.next() instanceof TraceLine.Recorded line) {
        trace.add(line.agent(), line.event());
      }
    }
    Oracle oracle = new Oracle(trace);
    Names names = new Names(mission);
    int verdicts = 0;
    for (String line : Files.readAllLines(DATA.resolve("expected.jsonl"))) {
      JsonNode record = Json.MAPPER.readTree(line);
      BitSet broken = oracle.broken(0, names.placeNamed(0, record.path("place").asString()));
      long to = mission.windowOf(Times.parse(record.path("to").asString()));
      for (long w = mission.windowOf(Times.parse(record.path("from").asString()));
          w < to;
          w++, verdicts++) {
        assertThat(broken.get((int) (w - mission.firstWindow())) ? "violation" : "clear")
            .as(line)
            .isEqualTo(record.path("answer").asString());
      }
    }
    assertThat(verdicts).isEqualTo(6480);
    assertThat(IntStream.range(0, mission.agents().size()))
        .allMatch(agent -> oracle.breaches(agent).isEmpty());
  }
}
