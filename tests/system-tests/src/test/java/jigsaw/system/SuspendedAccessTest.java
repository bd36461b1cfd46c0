package jigsaw.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** West removes a name behind a cut, burns, and is taken over. Nobody else knows of the removal. */
@Tag("slow")
class SuspendedAccessTest {
  @TempDir Path scratch;

  @Test
  void onlyTheRegionThatLostHistoryWaitsForAConfirmation() throws Exception {
    try (RunningRegions regions = operator("c").inTwoRegions()) {
      regions.up();
      for (String name : List.of("ada", "bert")) {
        operator("c")
            .give("access add " + name + " --role admin --folder " + scratch.resolve(name));
      }
      regions.awaitMirrored("west");
      regions.cutOff("west");
      operator("ada").give("access remove bert --region west");
      regions.processes("west").down();
      operator("c").give("cluster take-over west");

      Jigsaw.Outcome resumed = operator("c").attempt("cluster resume");
      assertThat(resumed.status()).as(resumed.err()).isZero();
      assertThat(resumed.err()).contains("jigsaw access confirm ada bert --region west");
      assertThat(operator("c").read("access list"))
          .containsPattern("bert .* suspended in west until");
      assertThat(operator("bert").read("audit --region east")).contains("take-over");
      for (String refused : List.of("retention 30d", "access confirm bert")) {
        Jigsaw.Outcome outcome = operator("bert").attempt(refused);
        assertThat(outcome.status()).as(refused).isNotZero();
        assertThat(outcome.err()).contains("is suspended");
      }

      assertThat(operator("c").give("access confirm ada")).contains("ada, admin: confirmed");
      operator("ada").give("retention 30d");
      assertThat(operator("c").read("access list")).containsOnlyOnce("suspended");
      assertThat(operator("bert").attempt("retention 31d").err()).contains("is suspended");
    }
  }

  private BorderlandCommands operator(String folder) {
    return new BorderlandCommands(scratch.resolve(folder));
  }
}
