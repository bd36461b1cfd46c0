package jigsaw.operator.proof;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import jigsaw.core.region.MissionSplit;
import jigsaw.core.sample.Borderland;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.files.mission.Names;
import jigsaw.wire.keys.KeyRing;
import org.junit.jupiter.api.Test;

class RegionTermsTest {
  @Test
  void theOwnersTermsGainAGuestsLaterKeysAndTheSitesThatItMayName() {
    MissionSplit split = new MissionSplit(Borderland.mission(), Borderland.REGIONS);
    Mission west = split.slice("west");
    Names east = new Names(split.slice("east"));
    List<KeyRing.Key> rotated =
        List.of(KeyRing.Key.unlimited("new"), new KeyRing.Key("old", 0, 5000));
    KeyRing atHome =
        new KeyRing(
            Map.of(
                east.agentNamed("e-2"),
                rotated,
                east.agentNamed("e-1"),
                List.of(KeyRing.Key.unlimited("other"))));

    ProofTerms terms =
        RegionTerms.withGuestsOf(
            new ProofTerms(west, KeyRing.NONE, null), split.slice("east"), atHome);

    assertThat(terms.ring().changed())
        .isEqualTo(Map.of(new Names(west).agentNamed("e-2"), rotated));
    assertThat(terms.mission().rules().getFirst().places())
        .map(PlaceSpec::name)
        .containsExactly("west", "border", "east");
    assertThat(terms.mission().rules().getLast()).isEqualTo(west.rules().getLast());
  }
}
