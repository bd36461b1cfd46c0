package jigsaw.control.orders;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.Stream;
import jigsaw.api.configuration.Configuration;
import jigsaw.control.Fleets;
import jigsaw.control.placement.PlacementPlanner;
import jigsaw.core.bytes.Release;
import jigsaw.core.change.FilesBasis;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.SettingValue;
import jigsaw.core.spec.Settings;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.GeometryFactory;

class NewRuleTypeOrderTest {
  private static final Mission FLEET = Fleets.mission(2);

  @ParameterizedTest
  @ValueSource(strings = {"separation", "occupancy-shortfall"})
  void aRuleOfANewTypeWaitsForTheUpgrade(String type) {
    PlaceSpec yard =
        new PlaceSpec("yard", new GeometryFactory().toGeometry(new Envelope(0, 9000, 0, 9000)), 0);
    RuleSpec plain =
        new RuleSpec("apart", type, RuleSpec.Scope.REACH, List.of(yard), Settings.NONE, 0);
    RuleSpec apart =
        plain.isShortfall()
            ? plain.withDefaultLimit(1).withEachPlace(place -> place.withLimit(1))
            : plain.with("at_least", new SettingValue.Metres(20));
    Mission files =
        FLEET.withRules(Stream.concat(FLEET.rules().stream(), Stream.of(apart)).toList());
    Runnable order =
        () -> {
          var _ =
              new MissionApplication(
                      _ -> files, new FilesBasis.Overwrite(), false, MissionChanges.SOON)
                  .applyTo(
                      new Configuration(FLEET, PlacementPlanner.plan(FLEET, Fleets.nodes(3, 1), 1)),
                      600_000);
        };
    Release release = new Release("test", 4);

    release.use(3);
    assertThatThrownBy(() -> release.run(order))
        .hasMessageContainingAll("apart", "cluster finalize");
    release.use(4);
    release.run(order);
  }
}
