package jigsaw.control.orders;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import jigsaw.api.configuration.Configuration;
import jigsaw.control.admin.Administration;
import jigsaw.control.placement.LaterState;
import jigsaw.control.placement.PlacementPlanner;
import jigsaw.control.placement.Restores;
import jigsaw.core.sample.Field;
import jigsaw.core.spec.Mission;
import jigsaw.wire.Placement;
import jigsaw.wire.keys.SigningKey;
import org.junit.jupiter.api.Test;

class InvitationsTest {
  private final Mission mission =
      Field.mission(Field.agent("a", 0).withKey(newKey()), Field.agent("b", 0).withKey(newKey()));
  private final List<Placement.Node> nodes =
      Stream.of("n1", "n2", "n3").map(name -> new Placement.Node(name, "", name, 1, 2, 3)).toList();
  private final long nowMs = mission.startsMs();
  private final Configuration invited =
      Invitations.invite(List.of("a", "b"), "digest", 1000, "")
          .applyTo(new Configuration(mission, PlacementPlanner.plan(mission, nodes, 1)), nowMs)
          .next();

  @Test
  void aLostOrderEndsOnlyTheTokensThatItReplaced() {
    Configuration later =
        Invitations.invite(List.of("a"), "later", 1000, "").applyTo(invited, nowMs + 1).next();

    Configuration recalled =
        Invitations.endReplacedBy(Invitations.madeIn(later), invited, nowMs + 2).next();

    assertThatThrownBy(() -> Invitations.requireUsable(recalled, "a", "digest", nowMs + 2))
        .hasMessageContaining("expired");
    Invitations.requireUsable(recalled, "b", "digest", nowMs + 2);
    assertThat(Invitations.endReplacedBy(Invitations.madeIn(invited), later, nowMs + 2).changes())
        .isEmpty();
  }

  @Test
  void aRestoreEndsEveryEarlierToken() {
    Administration.Change rotation = KeyChanges.rotate(Map.of("a", newKey()), 0);
    Configuration restored = Restores.begin(invited, List.of(1L), LaterState.NONE, nowMs);

    Configuration resumed =
        Restores.resume().applyTo(rotation.applyTo(restored, nowMs).next(), nowMs).next();

    assertThatThrownBy(() -> Invitations.requireUsable(resumed, "a", "digest", nowMs))
        .hasMessageContaining("has ended this join token");
    assertThatThrownBy(() -> Invitations.requireUsable(resumed, "b", "digest", nowMs))
        .hasMessageContaining("has ended this join token");
    Configuration again =
        Invitations.invite(List.of("b"), "new", 1000, "").applyTo(resumed, nowMs).next();
    Invitations.requireUsable(again, "b", "new", nowMs);
    Invitations.requireUsable(rotation.applyTo(invited, nowMs).next(), "a", "digest", nowMs);
  }

  private static String newKey() {
    return SigningKey.generate(new SecureRandom()).publicBase64();
  }
}
