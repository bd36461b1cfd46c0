package jigsaw.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.api.configuration.ControlSettings;
import jigsaw.control.admin.Outcome;
import jigsaw.control.orders.KeyChanges;
import jigsaw.control.placement.NodeChanges;
import jigsaw.core.log.RangeSet;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Verdict;
import jigsaw.host.sim.World;
import jigsaw.node.roles.Node;
import jigsaw.wire.Placement;
import org.jspecify.annotations.Nullable;

/**
 * One seed's run in which a key is revoked, a node is revoked or drained, and every fault aims at a
 * step of those orders or of a Raft group's change. The robot goes on with the revoked key for a
 * while, as a thief would. A revoked node's disk is lost, so in those runs no other is. Every fifth
 * seed is an {@link OldDiskRun} instead.
 */
final class RevocationRun {
  private static final long STORM_MS = 8000;
  private static final long LENGTH_MS = 26_000;
  private static final long PATIENCE_MS = 20_000;
  private static final int ROBBED = 0;

  private final World world;
  private final Random random;
  private final Stage stage;
  private final SimNodes cluster;
  private final Faults faults;
  private final DiskLosses disks;
  private final OrderSender orders;
  private final List<SimRobot> robots;
  private final FeedReader reader;
  private final Poller poller;
  private final boolean revokesNode;
  private final int leaver;
  private long stolenMs;
  private @Nullable Twin thief;

  private RevocationRun(long seed) {
    world = new World(seed);
    random = new Random(world.random().nextLong());
    stage = Stage.of(world, ChangeRun.lengthened(patient(random), random, LENGTH_MS));
    cluster = new SimNodes(stage, SimNodes.MOST_SPARES);
    robots =
        IntStream.range(0, stage.setup().agentCount())
            .mapToObj(i -> new SimRobot(stage, i))
            .toList();
    faults = new Faults(stage, cluster, new Supervisor(stage));
    disks = new DiskLosses(stage, cluster);
    orders = new OrderSender(stage, cluster, () -> {});
    Shown shown = new Shown(stage);
    reader = new FeedReader(stage, cluster, shown, false);
    poller = new Poller(stage, cluster, shown);
    ShutOut shutOut = new ShutOut(stage, cluster);
    world
        .network()
        .dropIf((from, to, topic, _) -> faults.drops(from, to, topic) || shutOut.drops(from, to));
    revokesNode = random.nextBoolean();
    leaver = random.nextInt(cluster.size());
  }

  /**
   * Runs the seed, on this thread.
   *
   * @throws BrokenInvariant at the first one
   */
  static Simulation.Result run(long seed) {
    return seed % 5 == 0 ? OldDiskRun.run(seed) : new RevocationRun(seed).run();
  }

  /** No node is replaced for its silence, which would give up a second disk. */
  static Setup patient(Random random) {
    boolean anyScope = random.nextBoolean();
    // Under scope: fleet, every Clear rests on every key.
    Setup drawn =
        Stream.generate(() -> MoveRun.severe(random))
            .filter(
                setup ->
                    anyScope || setup.mission().rules().stream().anyMatch(RevocationRun::needsAll))
            .findFirst()
            .orElseThrow();
    return new Setup(
        drawn.rulebook(),
        drawn.actions(),
        drawn.placement(),
        new ControlSettings(ControlSettings.DEFAULT.replaceAfterMs(), drawn.control().group()),
        drawn.store(),
        drawn.severity());
  }

  private Simulation.Result run() {
    await(Invariant.REDUNDANCY_RETURNS, cluster::awaited);
    StepFaults stepFaults = new StepFaults(stage, cluster, faults, revokesNode ? null : disks);
    stepFaults.begin();
    if (revokesNode) {
      RevokedGates.watch(stage, cluster);
      RevokedGates.keepOverriding(stage, cluster);
    }
    boolean spareFirst = !revokesNode || random.nextBoolean();
    orders.after(random.nextInt(2000), spareFirst ? () -> addSpare(this::leave) : this::leave);
    orders.after(random.nextInt(1000, 6000), this::revokeKey);
    // Windows that the stolen key has sealed then stay open until after the list is made.
    world.after(random.nextInt(3000), robots.getLast().machine().radio()::jam);
    world.runFor(STORM_MS);
    stepFaults.end();
    faults.mend();
    await(Invariant.NOTHING_IS_DROPPED, orders::awaited);
    robAndRestore();
    if (!spareFirst) {
      addSpare(() -> {});
    }
    finish();
    cluster.noteAudit();
    stage.invariantChecker().throwIfBroken();
    return new Simulation.Result(
        world.fingerprint(), stage.elapsedMs(), stage.invariantChecker().counts());
  }

  private void addSpare(Runnable then) {
    Placement.Node spare = new Placement.Node("n" + cluster.size(), "site", "other host", 1, 2, 3);
    orders.give(
        "add",
        NodeChanges.add(spare),
        _ -> {
          cluster.startSpare();
          orders.after(random.nextInt(1500), then);
        });
  }

  private void leave() {
    String name = "n" + leaver;
    orders.give(
        "leave",
        revokesNode ? NodeChanges.revoke(name) : NodeChanges.drain(name),
        committed -> {
          stage.invariantChecker().note(revokesNode ? "node revoked" : "node drained", name);
          if (!committed) {
            // A node that has not heard of the spare refuses a drain.
            orders.after(300, this::leave);
          }
        });
  }

  private void revokeKey() {
    stolenMs = world.wallMs() - random.nextInt(500, 4000);
    robots.get(ROBBED).expectRejections();
    String name = stage.mission().agents().get(ROBBED).name();
    orders.give(
        "revoke", KeyChanges.revoke(name, Setup.REPLACEMENT_KEY.publicBase64(), stolenMs), _ -> {});
  }

  /** Takes the list of Clears, as the command does. No more may come until there is a new key. */
  private void robAndRestore() {
    await(Invariant.REDUNDANCY_RETURNS, this::awaitedRevision);
    List<Verdict> listed = poll();
    robots.getLast().machine().radio().up();
    if (!revokesNode && random.nextBoolean()) {
      cluster.ifWhole(this::meetThiefAtAnEmptiedNode);
    }
    world.runFor(3000);
    for (Verdict run : poll()) {
      if (run.answer() == Answer.CLEAR && run.toMs() > stolenMs && needsRobbed(run)) {
        stage.invariantChecker().note("a listed Clear rests on the stolen key", run);
        if (listed.stream().noneMatch(earlier -> isClearToEndOf(earlier, run))) {
          stage
              .invariantChecker()
              .broken(Invariant.STOLEN_KEY_CLEARS_NOTHING, "%s is not listed", run);
        }
      }
    }
    robots.get(ROBBED).restartWith(Setup.REPLACEMENT_KEY);
  }

  private boolean needsRobbed(Verdict run) {
    return run.rule() == Verdict.LIMITS
        ? run.place() == ROBBED
        : needsAll(stage.mission().rules().get(run.rule()));
  }

  private static boolean needsAll(RuleSpec rule) {
    return rule.scope() == RuleSpec.Scope.FLEET;
  }

  private static boolean isClearToEndOf(Verdict earlier, Verdict run) {
    return earlier.answer() == Answer.CLEAR
        && earlier.rule() == run.rule()
        && earlier.place() == run.place()
        && earlier.fromMs() < run.toMs()
        && earlier.toMs() >= run.toMs();
  }

  private String awaitedRevision() {
    Mission latest = cluster.configuration().mission();
    for (int index = 0; index < cluster.size(); index++) {
      Node node = cluster.node(index);
      if (index == leaver && revokesNode) {
        cluster.switchOff(index);
      } else if (node == null
          || node.control().current().mission().changeNumber() < latest.changeNumber()) {
        return "node " + index + " has not heard of the revocation";
      }
    }
    return "";
  }

  private void finish() {
    await(Invariant.NOTHING_IS_DROPPED, orders::awaited);
    new NodeOrders(stage, cluster, orders).awaitDrained(PATIENCE_MS);
    cluster.switchOff(leaver);
    EvidenceQuery.readEveryReplica(stage, cluster, PATIENCE_MS);
    if (thief != null) {
      stage.invariantChecker().note("thief refused", ROBBED);
      if (!thief.wasRefused() || thief.wasRejected()) {
        stage.invariantChecker().broken(Invariant.REVOKED_KEY_OPENS_NOTHING, "agent %d", ROBBED);
      }
    }
    orders.give("last", (current, _) -> new Outcome(current, List.of()), _ -> {});
    world.runFor(Math.max(0, stage.mission().endsMs() - world.wallMs()));
    await(Invariant.NOTHING_IS_DROPPED, orders::awaited);
    await(
        Invariant.NOTHING_IS_DROPPED,
        () -> robots.stream().allMatch(SimRobot::finished) ? "" : "an agent has not finished");
    await(
        Invariant.NOTHING_IS_DROPPED,
        () ->
            poll().stream()
                .filter(verdict -> verdict.rule() != Verdict.LIMITS && !verdict.settled())
                .map(verdict -> "still " + verdict)
                .findFirst()
                .orElse(""));
    List<Verdict> finals = poll();
    ChangedMissionCheck finalCheck =
        new ChangedMissionCheck(
            stage, cluster.configuration().mission(), Set.of(), _ -> new RangeSet(), _ -> 0);
    finalCheck.judgeShown(reader.seen().stream().map(seen -> seen.verdict()).toList(), finals);
    finalCheck.judgeFinal(finals);
  }

  /** The node also folds the thief's markers anew. */
  private void meetThiefAtAnEmptiedNode() {
    int node = cluster.placement().squadReplicas().getFirst().get(random.nextInt(3));
    if (disks.allows(node)) {
      faults.dropTopic(node, false, "control", random.nextInt(1, 1000));
      disks.empty(node);
      thief = new Twin(stage, ROBBED, cluster.placement());
    }
  }

  /** Every verdict, from a node that reaches every shard. */
  private List<Verdict> poll() {
    List<List<Verdict>> answers = new ArrayList<>();
    await(
        Invariant.NOTHING_IS_DROPPED,
        () -> {
          poller.poll(answers::add);
          return answers.isEmpty() ? "no node answers for every shard" : "";
        });
    return answers.getFirst();
  }

  private void await(Invariant invariant, Supplier<String> awaited) {
    stage.await(invariant, PATIENCE_MS, awaited);
  }
}
