package jigsaw.api.configuration;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import jigsaw.control.Fleets;
import jigsaw.control.placement.PlacementPlanner;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.spec.Mission;
import org.junit.jupiter.api.Test;

class ConfigurationDeltaTest {
  @Test
  void aNodeThatWasNotToldTheFirstFormatLearnsIt() {
    Mission mission = Fleets.mission(2);
    Configuration untold =
        new Configuration(mission, PlacementPlanner.plan(mission, Fleets.nodes(3, 1), 1));
    Configuration first = FormatSetting.with(untold, 3);
    Configuration next = first.audited(1, new Order("id", "who", "note", "why"), List.of());

    assertThat(
            ConfigurationDelta.read(
                List.of(untold), new ByteReader(ConfigurationDelta.between(first, next))))
        .map(FormatSetting::of)
        .contains(3);
  }
}
