package jigsaw.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import jigsaw.consensus.GroupStatus;
import jigsaw.node.roles.Node;
import org.jspecify.annotations.Nullable;

/**
 * Strikes just as an order or a change of a Raft group's voters takes a step on some node. These
 * steps last milliseconds, which is too short for faults at random times.
 */
final class StepFaults {
  private static final long LOOK_EVERY_MS = 1;

  private final Stage stage;
  private final SimNodes cluster;
  private final Faults faults;
  private final @Nullable DiskLosses disks;
  private final RandomGenerator random;
  private final int stepsForEachFault;
  private final List<String> seen = new ArrayList<>();
  private boolean over;

  /** Without {@code disks}, no disk loses what it holds. */
  StepFaults(Stage stage, SimNodes cluster, Faults faults, @Nullable DiskLosses disks) {
    this.stage = stage;
    this.cluster = cluster;
    this.faults = faults;
    this.disks = disks;
    random = stage.random();
    stepsForEachFault = Setup.oneOf(random, 3, 6, 12);
  }

  void begin() {
    for (int index = 0; index < cluster.size() && !over; index++) {
      Node node = cluster.node(index);
      if (index == seen.size()) {
        seen.add(node == null ? "" : stepOf(node));
      } else if (node != null && node.control().confirmed()) {
        String step = stepOf(node);
        if (!step.equals(seen.set(index, step)) && random.nextInt(stepsForEachFault) == 0) {
          boolean four = node.groupStatuses().stream().anyMatch(g -> g.voters().size() == 4);
          String fault = strike(random.nextBoolean() ? index : anyNode());
          stage.invariantChecker().note((four ? "four voters: " : "step: ") + fault, step);
        }
      }
    }
    if (!over) {
      stage.world().after(LOOK_EVERY_MS, this::begin);
    }
  }

  void end() {
    over = true;
  }

  private static String stepOf(Node node) {
    return node.control().current().revision()
        + " "
        + node.groupStatuses().stream().map(GroupStatus::voters).toList();
  }

  private String strike(int node) {
    long forMs = random.nextLong(1, Setup.oneOf(random, 300, 1000, 3000));
    switch (random.nextInt(9)) {
      case 0 -> faults.isolate(node, true, random.nextBoolean(), forMs);
      case 1 -> faults.dropTopic(node, forMs);
      case 2 -> {
        faults.isolate(node, true, true, forMs / 2);
        stage.world().after(forMs / 2 + 1, () -> split(node, forMs));
        return "split";
      }
      case 3 -> {
        faults.pause(cluster.machine(node), forMs);
        return "pause";
      }
      case 4 -> {
        faults.fillDisk(cluster.machine(node), forMs);
        return "full disk";
      }
      case 5 -> {
        faults.losePowerInMidWrite(cluster.machine(node), forMs);
        return "restart";
      }
      default -> {
        return restart(node, forMs);
      }
    }
    return "cut";
  }

  private String restart(int node, long forMs) {
    if (disks != null && disks.allows(node) && random.nextBoolean()) {
      disks.rollBack(node);
      faults.holdDown("down with a lost disk", cluster.machine(node), forMs / 8);
      return "lost disk";
    }
    if (disks != null) {
      disks.backUp(node);
    }
    faults.losePower(cluster.machine(node), forMs / 4);
    return "restart";
  }

  /** The node and one other are on one side, and the rest on the other. */
  private void split(int node, long forMs) {
    int partner = anyNode();
    for (int other = 0; other < cluster.size() && !over; other++) {
      if (other != node && other != partner) {
        for (int near : List.of(node, partner)) {
          faults.cut(near, other, forMs);
          faults.cut(other, near, forMs);
        }
      }
    }
  }

  private int anyNode() {
    return random.nextInt(cluster.size());
  }
}
