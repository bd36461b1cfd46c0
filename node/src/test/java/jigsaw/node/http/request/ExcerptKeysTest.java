package jigsaw.node.http.request;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import jigsaw.core.sample.Borderland;
import jigsaw.core.scope.WithheldMission;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Roster;
import jigsaw.core.verdict.Verdict;
import jigsaw.wire.keys.KeyRing;
import org.junit.jupiter.api.Test;

class ExcerptKeysTest {
  /** A resume finds lost joins and revocations by them. */
  @Test
  void anExcerptComesWithItsOwnAgentsLaterKeysAndNoOthers() {
    Mission mission = Borderland.mission();
    Roster roster = new Roster(mission);
    int hers = roster.agentNamed("e-1");
    List<KeyRing.Key> later = List.of(KeyRing.Key.unlimited("later"));
    KeyRing all =
        new KeyRing(
            Map.of(hers, later, roster.agentNamed("w-1"), List.of(KeyRing.Key.unlimited("other"))));
    Mission told =
        WithheldMission.excerpt(mission, (rule, place) -> rule == Verdict.LIMITS && place == hers);
    assertThat(Gateway.keysFor(told, mission, all).changed()).isEqualTo(Map.of(0, later));
  }
}
