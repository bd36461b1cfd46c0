package jigsaw.simulation;

import java.util.List;
import java.util.random.RandomGenerator;
import jigsaw.wire.Membership;
import jigsaw.wire.Placement;

/** Strikes a move's nodes around its steps, which are too short for faults at random times. */
final class MoveFaults {
  private static final long LOOK_EVERY_MS = 10;

  private final Stage stage;
  private final SimNodes cluster;
  private final Faults faults;
  private final DiskLosses disks;
  private final RandomGenerator random;
  private Placement seen;
  private boolean over;

  MoveFaults(Stage stage, SimNodes cluster, Faults faults, DiskLosses disks) {
    this.stage = stage;
    this.cluster = cluster;
    this.faults = faults;
    this.disks = disks;
    random = stage.random();
    seen = stage.setup().placement();
  }

  void begin() {
    if (over) {
      return;
    }
    Placement now = cluster.placement();
    if (now.version() > seen.version()) {
      Placement before = seen;
      seen = now;
      List<Integer> stepped =
          now.memberships().keySet().stream()
              .filter(squad -> squad < before.squadReplicas().size())
              .filter(squad -> !now.membership(squad).equals(before.membership(squad)))
              .toList();
      if (!stepped.isEmpty()) {
        int squad = stepped.get(random.nextInt(stepped.size()));
        Membership entered = now.membership(squad);
        onStep(entered.state(), entered.isMoving() ? entered : before.membership(squad));
      }
    }
    stage.world().after(LOOK_EVERY_MS, this::begin);
  }

  void end() {
    over = true;
  }

  private void onStep(Membership.State entered, Membership move) {
    if (entered == Membership.State.LEARNING && random.nextInt(4) == 0) {
      strand(move);
      return;
    }
    List<Integer> nodes = move.holders().stream().filter(node -> node < cluster.size()).toList();
    for (int left = random.nextInt(3); left > 0; left--) {
      int node = nodes.get(random.nextInt(nodes.size()));
      String role =
          node == move.leaver() ? "leaver" : node == move.learner() ? "learner" : "survivor";
      later(
          random.nextBoolean() ? 0 : random.nextInt(300),
          () ->
              stage
                  .invariantChecker()
                  .note("%s: %s of %s".formatted(entered, strike(node), role), node));
    }
  }

  /**
   * The learner and a survivor report that they have caught up, and then fall behind while the
   * fence is delayed. Just after it the leaver falls silent, and the other survivor may forget.
   */
  private void strand(Membership move) {
    int first = random.nextInt(2);
    int holder = move.survivors().get(first);
    long fencedMs = random.nextLong(500, 900);
    faults.dropTopic(holder, true, "moves", fencedMs - 200);
    later(
        random.nextInt(20, 250),
        () ->
            List.of(move.learner(), move.survivors().get(1 - first))
                .forEach(node -> faults.dropTopic(node, false, "squad-", fencedMs)));
    later(
        fencedMs,
        () -> {
          stage.invariantChecker().note("evidence stranded on the leaver", move);
          faults.dropTopic(move.leaver(), true, "squad-", random.nextLong(500, 4000));
          if (random.nextBoolean() && disks.allows(holder)) {
            disks.empty(holder);
          }
        });
  }

  private void later(long delayMs, Runnable fault) {
    stage
        .world()
        .after(
            delayMs,
            () -> {
              if (!over) {
                fault.run();
              }
            });
  }

  private String strike(int node) {
    long forMs = random.nextLong(1, Setup.oneOf(random, 300, 1500, 4000));
    switch (random.nextInt(7)) {
      case 0 -> faults.isolate(node, true, true, forMs);
      // It falls behind, while the control group still hears it.
      case 1, 2 -> faults.dropTopic(node, random.nextInt(4) == 0, "squad-", forMs);
      case 3 -> {
        disks.backUp(node);
        faults.losePower(cluster.machine(node), forMs);
        return "power loss";
      }
      case 4 -> {
        faults.fillDisk(cluster.machine(node), forMs);
        return "full disk";
      }
      default -> {
        if (!disks.allows(node)) {
          return "no second lost disk";
        }
        disks.rollBack(node);
        faults.holdDown("down with a lost disk", cluster.machine(node), forMs / 8);
        return "lost disk";
      }
    }
    return "cut";
  }
}
