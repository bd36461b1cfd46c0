package jigsaw.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** East's admin is confined, and west's agents hold permits at east's place. */
@Tag("slow")
class GuestsPermitTest {
  @TempDir Path scratch;

  @Test
  void theyAddAndEndPermitsThereAndLeaveTheOthersAlone() throws Exception {
    BorderlandCommands cluster = new BorderlandCommands(scratch.resolve("c"));
    try (RunningRegions regions = cluster.inTwoRegions()) {
      regions.up();
      String terms = " --rule radio --from now --to +9h --place ";
      cluster.give("permit add job" + terms + "east --agents w-2");
      cluster.give("permit add shift" + terms + "east --agents w-1,e-1");
      cluster.give("access add sam --role admin --region east --folder " + scratch.resolve("sam"));
      BorderlandCommands sam = new BorderlandCommands(scratch.resolve("sam"));

      sam.give("permit add own" + terms + "east --agents e-2 --region east");
      sam.give("permit add visit" + terms + "east --agents agent:w-2 --region east");
      assertThat(sam.give("permit end job --region east")).contains("permit job ends");

      assertThat(cluster.read("permit list"))
          .containsPattern("shift .* for e-1 w-1,")
          .containsPattern("own .* for e-2,")
          .containsPattern("visit .* for agent:w-2,");
      for (String refused :
          new String[] {"east --agents e-22", "west --agents e-2", "far --agents agent:w-2"}) {
        assertThat(sam.attempt("permit add more" + terms + refused + " --region east").status())
            .as(refused)
            .isEqualTo(2);
      }
    }
  }
}
