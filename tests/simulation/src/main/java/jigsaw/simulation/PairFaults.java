package jigsaw.simulation;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import jigsaw.core.spec.Roster;
import jigsaw.node.roles.Node;
import jigsaw.node.roles.Pairs;
import jigsaw.wire.Placement;

/** Faults aimed at sets that have shrunk to two. X stays up, Y restarts, and Z is silent. */
final class PairFaults {
  private static final int QUICK_SHRINK_MS = 1000;

  private final Stage stage;
  private final SimNodes cluster;
  private final Faults faults;
  private final DiskLosses disks;
  private final BiConsumer<Long, Runnable> later;
  private final RandomGenerator random;
  private final int shrinkAfterMs;

  /** {@code later} runs a fault after so many milliseconds, unless the storm is over. */
  PairFaults(
      Stage stage,
      SimNodes cluster,
      Faults faults,
      DiskLosses disks,
      BiConsumer<Long, Runnable> later) {
    this.stage = stage;
    this.cluster = cluster;
    this.faults = faults;
    this.disks = disks;
    this.later = later;
    random = stage.random();
    shrinkAfterMs = stage.setup().control().group().shrinkAfterMs();
  }

  /** Y and Z go on without X, either before the pair forms or after. Then Y forgets that. */
  void leaveOutThePartner() {
    List<Integer> three = new ArrayList<>(cluster.firstReplicas());
    Collections.shuffle(three, random);
    int x = three.get(0);
    int y = three.get(1);
    int z = three.get(2);
    long pairedMs = Math.min(shrinkAfterMs, QUICK_SHRINK_MS) + random.nextLong(200, 1200);
    long apartMs = random.nextLong(500, 1500);
    disks.backUp(y);
    if (random.nextBoolean()) {
      faults.isolate(z, true, true, pairedMs);
      later.accept(pairedMs + 1, () -> faults.isolate(x, true, true, apartMs));
      later.accept(pairedMs + apartMs, () -> faults.isolate(z, true, true, 2500));
    } else {
      // X answers calls, and so becomes Y's partner, but gets nothing to store.
      faults.dropTopic(
          x, false, random.nextBoolean() ? "squad-" : "raft-shard-0$", pairedMs + apartMs);
      later.accept(apartMs, () -> faults.isolate(z, true, true, pairedMs + 2500));
    }
    later.accept(
        pairedMs + apartMs,
        () -> {
          if (disks.allows(y)) {
            stage.invariantChecker().note("a pair's member forgets", three);
            disks.rollBack(y);
          }
        });
  }

  /**
   * Promise 8. Once the others say that they hold everything, one of them restarts with any disk,
   * and must then serve and give all its evidence. It does nothing if sets are slow to shrink.
   *
   * @return whether a node has restarted
   */
  boolean restartBeside(int silent, long patienceMs) {
    if (shrinkAfterMs > QUICK_SHRINK_MS) {
      return false;
    }
    List<Integer> others =
        IntStream.range(0, cluster.size()).filter(node -> node != silent).boxed().toList();
    int restarted = others.get(random.nextInt(others.size()));
    if (!disks.allows(restarted)) {
      return false;
    }
    awaitPairs(silent, others, patienceMs);
    switch (random.nextInt(3)) {
      case 0 -> disks.empty(restarted);
      case 1 -> disks.rollBack(restarted);
      default -> cluster.machine(restarted).crash();
    }
    faults.holdDown(
        "restart beside a silent node", cluster.machine(restarted), random.nextInt(900));
    Set<Integer> read = new HashSet<>();
    stage.await(Invariant.RESTART_NEEDS_NO_THIRD, patienceMs, () -> lackOf(restarted, read));
    return true;
  }

  private void awaitPairs(int silent, List<Integer> others, long patienceMs) {
    Set<Integer> holdingAll = new HashSet<>();
    stage.await(
        Invariant.RESTART_NEEDS_NO_THIRD,
        patienceMs,
        () -> {
          List<Integer> lacking = others.stream().filter(n -> !holdingAll.remove(n)).toList();
          others.forEach(node -> ask(node, silent, holdingAll));
          return lacking.isEmpty() ? "" : lacking + " do not hold everything without " + silent;
        });
  }

  private void ask(int index, int silent, Set<Integer> holdingAll) {
    Node node = Objects.requireNonNull(cluster.node(index));
    cluster.whenDone(
        node.squads().status(),
        tier -> {
          Placement known = node.control().current().placement();
          if (Pairs.holdsAllWithout(index, known, node.groupStatuses(), tier.squads())
              .getOrDefault(silent, true)) {
            holdingAll.add(index);
          }
        });
  }

  private String lackOf(int index, Set<Integer> read) {
    Node node = cluster.node(index);
    if (node == null || !node.awaited().isEmpty()) {
      return "node " + index + " does not serve: " + (node == null ? "" : node.awaited());
    }
    Roster roster = new Roster(stage.mission());
    String lack = "";
    for (int agent = 0; agent < stage.logs().size(); agent++) {
      int asked = agent;
      if (cluster.placement().squadReplicas().get(roster.squadOf(agent)).contains(index)
          && !read.contains(agent)) {
        new EvidenceQuery(stage, cluster, index, agent, () -> read.add(asked)).readFrom(1);
        lack = "node " + index + " does not give the evidence of agent " + agent;
      }
    }
    return lack;
  }
}
