package jigsaw.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import jigsaw.files.text.Json;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Files whose plan was cancelled have edits that are not in force. */
@Tag("slow")
class CancelledPlanTest {
  @TempDir Path scratch;

  @Test
  void itsFilesApplyAgain() throws Exception {
    BorderlandCommands operator = new BorderlandCommands(scratch.resolve("c"));
    try (RunningRegions regions = operator.inTwoRegions()) {
      regions.up();
      operator.read("mission export " + scratch.resolve("work"));
      Path file = scratch.resolve("work/mission.yaml");
      Files.writeString(file, Files.readString(file).replace("under: 100", "under: 70"));
      operator.give("mission apply " + file + " --from +1h");
      assertThat(operator.attempt("mission apply " + file).err()).contains("change nothing");

      for (String region : List.of("west", "east")) {
        String plans = operator.read("mission plans --json --region " + region);
        operator.give(
            "mission cancel " + Json.MAPPER.readTree(plans).path("plan") + " --region " + region);
      }

      assertThat(operator.give("mission apply " + file))
          .containsPattern("west: .*100.*70")
          .containsPattern("east: .*100.*70");
      assertThat(operator.attempt("mission apply " + file).err()).contains("already says all");
    }
  }
}
