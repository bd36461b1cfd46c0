package jigsaw.simulation;

import java.util.Map;
import jigsaw.api.configuration.Configuration;
import jigsaw.control.orders.KeyChanges;
import jigsaw.node.roles.Node;
import jigsaw.wire.keys.SigningKey;

/** Rotates or revokes one robot's key while the storm lasts. Its log must carry on. */
final class KeyOrders {
  /** It counts from the clock of the node that takes the order, which may be a day behind. */
  private static final long GRACE_MS = 2 * 86_400_000;

  private final Stage stage;
  private final SimNodes cluster;
  private final OrderSender orders;
  private final SimRobot robot;
  private final String name;
  private boolean revoked;

  KeyOrders(Stage stage, SimNodes cluster, OrderSender orders, SimRobot robot) {
    this.stage = stage;
    this.cluster = cluster;
    this.orders = orders;
    this.robot = robot;
    name = stage.mission().agents().get(robot.index()).name();
  }

  void begin() {
    orders.after(
        stage.random().nextInt(12_000), stage.random().nextBoolean() ? this::rotate : this::revoke);
  }

  /** Once every node that runs knows of a revocation, a thief calls with the old key. */
  void meetThief(long patienceMs) {
    if (!revoked) {
      return;
    }
    stage.await(Invariant.REDUNDANCY_RETURNS, patienceMs, this::awaitedKeys);
    Twin thief = new Twin(stage, robot.index(), cluster.placement());
    stage.await(
        Invariant.REVOKED_KEY_OPENS_NOTHING,
        patienceMs,
        () -> thief.wasRefused() && !thief.wasRejected() ? "" : "the thief was let in");
    stage.invariantChecker().note("thief refused", name);
  }

  private void rotate() {
    SigningKey next = Setup.REPLACEMENT_KEY;
    orders.give(
        "rotate",
        KeyChanges.rotate(Map.of(name, next.publicBase64()), GRACE_MS),
        committed -> {
          // The old key's markers stay good, so the robot need never take the new one.
          if (committed && stage.random().nextInt(4) > 0) {
            hand(next, "key rotated");
          }
        });
  }

  private void revoke() {
    SigningKey next = Setup.REPLACEMENT_KEY;
    long stolenMs = stage.world().wallMs() - stage.random().nextInt(6000);
    robot.expectRejections();
    orders.give(
        "revoke",
        KeyChanges.revoke(name, next.publicBase64(), stolenMs),
        committed -> {
          revoked = committed;
          if (committed) {
            hand(next, "key revoked");
          } else {
            // A node whose clock is behind refuses it, while another may yet commit it.
            orders.after(300, this::revoke);
          }
        });
  }

  private void hand(SigningKey key, String why) {
    stage.invariantChecker().note(why, name);
    orders.after(stage.random().nextInt(4000), () -> robot.restartWith(key));
  }

  private String awaitedKeys() {
    Configuration latest = cluster.configuration();
    for (int index = 0; index < cluster.size(); index++) {
      Node node = cluster.node(index);
      if (node != null && !node.control().current().keys().equals(latest.keys())) {
        return "node " + index + " has old keys";
      }
    }
    return "";
  }
}
