package jigsaw.judge.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.SettingValue;
import jigsaw.core.spec.Settings;
import jigsaw.core.spec.Tolerance;
import jigsaw.files.mission.MissionFiles;
import jigsaw.files.trace.TraceLine;
import jigsaw.files.trace.TraceReader;
import jigsaw.judge.oracle.Trace;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An hour of real air traffic, held to five nautical miles on the ground. */
class RealTracksSeparationTest {
  private static final Path DATA = Path.of("../../../shared/data/swiss-sky");

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theEngineAgreesWithTheOracle(boolean tolerant) throws IOException {
    assumeTrue(Files.isDirectory(DATA), "the shared data is absent");
    Mission sky = MissionFiles.read(DATA.resolve("mission.yaml"));
    RuleSpec apart =
        new RuleSpec(
                "apart",
                "separation",
                RuleSpec.Scope.REACH,
                sky.rules().getFirst().places(),
                Settings.NONE,
                0)
            .with("at_least", new SettingValue.Metres(9260))
            .withEachPlace(place -> place.withLimit(0));
    Mission mission =
        sky.withRules(List.of(apart)).withTolerance(tolerant ? Tolerance.DEFAULT : Tolerance.NONE);
    Trace trace = new Trace(mission);
    try (TraceReader reader = TraceReader.open(DATA.resolve("trace.jsonl.gz"), mission)) {
      while (reader.next() instanceof TraceLine.Recorded line) {
        trace.add(line.agent(), line.event());
      }
    }

    assertThat(EnginePropertyTest.checkAndJudge(trace))
        .contains("CLEAR COMPLETE", "VIOLATION COMPLETE");
  }
}
