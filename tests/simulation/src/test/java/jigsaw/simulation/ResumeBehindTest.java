package jigsaw.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import jigsaw.api.configuration.FormatSetting;
import jigsaw.control.admin.Administration;
import jigsaw.control.admin.Outcome;
import jigsaw.control.placement.Restores;
import org.junit.jupiter.api.Test;

/** West goes on from a mirror that lacks the last {@code cluster finalize}. */
class ResumeBehindTest {
  private static final Administration.Change FINALIZE =
      (now, _) -> new Outcome(FormatSetting.forNewCluster(now), List.of());

  private final ThreeRegions regions = ThreeRegions.unfinalized();

  @Test
  void itResumesOnlyOnceItHasTheOthersFormat() {
    regions.awaitMirrored("west");
    regions.burn("n1", "n2", "n3");
    regions.order("far", FINALIZE);
    regions.takeOver("west", regions.node("n4"));

    assertThatThrownBy(this::resume).hasMessageContaining("Run 'jigsaw cluster finalize'");

    regions.order("west", FINALIZE);
    resume();
    assertThat(Restores.doubtSinceMs(regions.configuration("west"))).isEmpty();
  }

  private void resume() {
    regions.order("west", regions.await(regions.any("west").upgrades().resumption()));
  }
}
