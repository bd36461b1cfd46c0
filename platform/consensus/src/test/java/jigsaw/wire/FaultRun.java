package jigsaw.wire;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import jigsaw.consensus.SimCluster;
import jigsaw.host.sim.Drive;
import jigsaw.host.sim.Machine;
import jigsaw.host.sim.Network;
import jigsaw.host.sim.World;

/** One seed of random faults against a busy group. */
public final class FaultRun {
  private static final int ROUNDS = 25;

  public final SimCluster cluster;
  public int disksLost;
  public int replacements;
  public int restartsFromOne;

  private boolean shrinks;
  private final World world;
  private final RandomGenerator random;
  private final Map<Integer, Drive.Image> backups = new HashMap<>();

  public FaultRun(long seed, boolean skipGate) {
    this(new SimCluster(seed, seed % 3 == 0 ? 1_000 : 25), skipGate);
  }

  /** One in which a member that is silent for a moment makes the group shrink. */
  public static FaultRun shrinking(long seed) {
    int shrinkAfterMs = seed % 2 == 0 ? 150 : 400;
    GroupSettings settings = new GroupSettings(50, seed % 3 == 0 ? 1_000 : 25, shrinkAfterMs);
    FaultRun run = new FaultRun(new SimCluster(seed, settings), false);
    run.shrinks = true;
    return run;
  }

  private FaultRun(SimCluster cluster, boolean skipGate) {
    this.cluster = cluster;
    world = cluster.world;
    random = world.random();
    cluster.awaitLeader();
    cluster.skipGate = skipGate;
    if (skipGate) {
      world.onlyRecordFailures();
    }
  }

  /** Returns the invariants that broke. */
  public List<String> run() {
    cluster.keepBusy(15);
    for (int round = 0; round < ROUNDS && cluster.broken.isEmpty(); round++) {
      injectFault();
      world.runFor(random.nextInt(random.nextBoolean() ? 30 : 700));
      if (random.nextInt(3) == 0) {
        mend();
        world.runFor(random.nextInt(800));
      }
    }
    world.network().weather(Network.Weather.CALM);
    mend();
    int target = cluster.agreedCount() + 10;
    boolean progress = world.runUntil(() -> cluster.allCaughtUp(target) && settled(), 20_000);
    cluster.check(progress, "no progress after the faults ended");
    cluster.check(world.network().malformed().isEmpty(), "a message was malformed");
    return cluster.broken;
  }

  private void injectFault() {
    int node = random.nextBoolean() && cluster.leader() >= 0 ? cluster.leader() : anyMember();
    Machine machine = world.machine(node);
    if (shrinks && random.nextInt(3) == 0) {
      restartFromOne();
      return;
    }
    switch (random.nextInt(15)) {
      case 0 -> machine.crash();
      case 1 -> machine.restart();
      case 2 -> machine.kill();
      case 3 -> machine.pause();
      case 4 -> world.network().isolate(node);
      case 5 -> world.network().cut(node, anyMember());
      case 6 ->
          world
              .network()
              .weather(random.nextBoolean() ? Network.Weather.STORMY : Network.Weather.CALM);
      case 7 -> machine.disk().crashAtOperation(1 + random.nextInt(20));
      case 8 -> machine.disk().holdSyncs(random.nextInt(600));
      case 9 -> machine.disk().failNextSync();
      case 10 -> backups.put(node, machine.disk().image());
      case 11 -> replace(node);
      default -> loseDisk(machine);
    }
  }

  private void loseDisk(Machine machine) {
    if (!othersHoldEverything(machine.node())) {
      return;
    }
    spoilAndRestart(machine, true);
  }

  /** Any member for which another vouches loses its disk, whatever else is wrong. */
  private void restartFromOne() {
    for (int node : cluster.placement.members()) {
      List<Integer> vouchedFor = cluster.group(node).status().vouchesFor();
      if (world.machine(node).up() && !vouchedFor.isEmpty() && cluster.group(node).serving()) {
        restartsFromOne++;
        spoilAndRestart(world.machine(vouchedFor.getFirst()), false);
        return;
      }
    }
  }

  private void spoilAndRestart(Machine machine, boolean hasLog) {
    disksLost++;
    Drive.Image backup = backups.get(machine.node());
    if (backup != null && random.nextBoolean()) {
      machine.disk().restore(backup);
    } else if (random.nextBoolean() || !hasLog) {
      machine.disk().wipe();
    } else {
      machine.crash();
      machine.disk().flipBit("raft-g", "log", random.nextInt(500));
    }
    machine.restart();
  }

  /** Puts a new machine, or one that was replaced before, in a member's place. */
  private void replace(int node) {
    if (cluster.skipGate || !settled() || !othersHoldEverything(node)) {
      return;
    }
    replacements++;
    int spare = random.nextInt(world.machines().size() + 1);
    spare = cluster.placement.members().contains(spare) ? world.machines().size() : spare;
    List<Integer> members = new ArrayList<>(cluster.placement.members());
    members.set(members.indexOf(node), spare);
    cluster.place(members);
    if (random.nextBoolean()) {
      cluster.group(node).close();
    }
    if (spare == world.machines().size()) {
      cluster.addMachine();
    } else {
      world.machine(spare).restart();
    }
    // With a second member down the gate would wait for the replaced one, so that stays away only
    // once it has been removed; until then it may come and go.
    if (random.nextBoolean()) {
      mend();
      // A pair that loses a member before it has grown again waits for that member.
      if (shrinks) {
        world.runFor(200);
        cluster.check(world.runUntil(this::hasGrown, 30_000), "the group stayed a pair");
      }
      world.machine(node).crash();
      cluster.check(world.runUntil(this::settled, 30_000), "a dead member was not replaced");
    }
  }

  /** The promises cover one lost disk at a time. */
  private boolean othersHoldEverything(int node) {
    return cluster.placement.members().contains(node)
        && settled()
        && cluster.placement.members().stream().allMatch(n -> cluster.group(n).serving())
        && cluster.placement.members().stream().allMatch(n -> world.machine(n).up())
        && ledgersAreCopied();
  }

  /** A ledger that a snapshot skipped must have reached the others before its only copy goes. */
  private boolean ledgersAreCopied() {
    return cluster.placement.members().stream()
        .allMatch(n -> cluster.on(n).count + 10 >= cluster.agreedCount());
  }

  private boolean hasGrown() {
    return world.machines().stream()
        .allMatch(machine -> !cluster.group(machine.node()).status().paired());
  }

  private boolean settled() {
    List<Integer> wanted = cluster.placement.members().stream().sorted().toList();
    return wanted.stream()
        .map(node -> cluster.group(node).status())
        .allMatch(status -> status.serving() && status.voters().equals(wanted));
  }

  private void mend() {
    world.network().heal();
    for (Machine machine : world.machines()) {
      machine.disk().mend();
      machine.resume();
      if (!machine.up()) {
        machine.restart();
        if (!cluster.placement.members().contains(machine.node())) {
          cluster.group(machine.node()).close();
        }
      }
    }
  }

  private int anyMember() {
    return cluster.placement.members().get(random.nextInt(3));
  }
}
