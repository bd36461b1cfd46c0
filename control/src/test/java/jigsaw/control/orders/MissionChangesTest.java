package jigsaw.control.orders;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import jigsaw.api.configuration.Configuration;
import jigsaw.control.Fleets;
import jigsaw.control.admin.Administration;
import jigsaw.control.placement.PlacementPlanner;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.wire.keys.RevokedKeys;
import org.junit.jupiter.api.Test;

class MissionChangesTest {
  private static final long DAY_MS = 86_400_000;

  private final Mission mission = Fleets.mission(2);
  private final long nowMs = mission.startsMs() + DAY_MS;
  private final String agent = mission.agents().getFirst().name();
  private Configuration known =
      new Configuration(mission, PlacementPlanner.plan(mission, Fleets.nodes(3, 1), 1));

  @Test
  void twoChangesInARowBothApplySoon() {
    give(MissionChanges.apply(withNewAgent("first", "key 1"), MissionChanges.SOON));
    give(MissionChanges.apply(withNewAgent("second", "key 2"), MissionChanges.SOON));

    assertThat(known.mission().history().latestFromMs()).isLessThan(nowMs + 60_000);
  }

  @Test
  void aRevokedKeyOpensNoNewLog() {
    give(KeyChanges.rotate(Map.of(agent, "stolen"), 0));
    give(KeyChanges.revoke(agent, "third", nowMs));

    for (Administration.Change change :
        List.of(
            MissionChanges.enrolAgain(agent, "stolen", null, MissionChanges.SOON),
            MissionChanges.apply(withNewAgent("other", "stolen"), MissionChanges.SOON))) {
      assertThatThrownBy(() -> give(change)).hasMessageContaining("revoked");
    }
    give(MissionChanges.enrolAgain(agent, "fresh", null, MissionChanges.SOON));
  }

  @Test
  void aRevocationThatIsRepeatedPutsInItsOwnKeyAndNotThatOfALaterRotation() {
    Configuration backedUp = known;
    give(KeyChanges.revoke(agent, "second", nowMs));
    give(KeyChanges.rotate(Map.of(agent, "third"), DAY_MS));
    RevokedKeys kept = RevokedKeys.in(known.mission(), known.keys());

    known = backedUp;
    give(KeyChanges.revokeAgain(kept));
    give(KeyChanges.rotate(Map.of(agent, "third"), DAY_MS));

    assertThat(known.keys().forLinks(known.mission(), 0, nowMs)).containsExactly("third", "second");
  }

  private Mission withNewAgent(String name, String key) {
    AgentSpec added =
        new AgentSpec(name, "s", "r", null, 1, List.of(), 0, 5, AgentSpec.NO_AREA, key);
    return mission.withAgents(Stream.concat(mission.agents().stream(), Stream.of(added)).toList());
  }

  private void give(Administration.Change change) {
    known = change.applyTo(known, nowMs).next();
  }
}
