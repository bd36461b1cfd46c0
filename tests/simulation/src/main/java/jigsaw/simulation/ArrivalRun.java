package jigsaw.simulation;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import jigsaw.api.configuration.Configuration;
import jigsaw.control.admin.Administration;
import jigsaw.control.placement.Restores;
import jigsaw.core.log.RangeSet;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Verdict;
import jigsaw.host.sim.Drive;
import jigsaw.host.sim.Machine;
import jigsaw.host.sim.World;
import jigsaw.judge.Run;
import jigsaw.node.roles.Node;
import org.jspecify.annotations.Nullable;

/**
 * Plays one {@link History} in one order of arrival: agents are jammed, orders come sooner or
 * later, and nodes fail so that others take over. It may restore the cluster on the way.
 *
 * <p>All orders of arrival must end with the same unmarked Clears. They may differ only where:
 *
 * <ul>
 *   <li>the doubt is of an agent that had broken its limits, or whose service is over. The latter
 *       does not go for a close call;
 *   <li>an order came too late in one schedule, and was refused.
 * </ul>
 */
final class ArrivalRun {
  private static final int SCHEDULES = 3;
  private static final long PATIENCE_MS = 20_000;

  /** The orders that were committed, and each place's final verdicts. */
  private record Ending(
      Set<String> orders,
      Map<ChangedMissionCheck.Cell, Verdict> verdicts,
      ChangedMissionCheck check) {}

  private record Step(long atMs, Runnable task) {}

  private final History history;
  private final Stage stage;
  private final World world;
  private final Random random;
  private final SimNodes cluster;
  private final Faults faults;
  private final OrderSender sender;
  private final Departures departures;
  private final Shown shown;
  private final FeedReader reader;
  private final Poller poller;
  private final @Nullable ExpiryWatch expiry;
  private final List<SimPlayer> players = new ArrayList<>();
  private final List<History.Dated> committed = new ArrayList<>();
  private final Map<Integer, Drive.Image> backups = new HashMap<>();
  private boolean calm;
  private int recordsBeforeRestore;

  private ArrivalRun(History history, long scheduleSeed) {
    this.history = history;
    world = new World(scheduleSeed);
    random = new Random(world.random().nextLong());
    stage = Stage.of(world, history.setup());
    cluster = new SimNodes(stage);
    learn();
    faults = new Faults(stage, cluster, new Supervisor(stage));
    sender = new OrderSender(stage, cluster, this::learn);
    departures = new Departures(stage, cluster);
    shown = new Shown(stage);
    reader = new FeedReader(stage, cluster, shown, false);
    poller = new Poller(stage, cluster, shown);
    expiry =
        history.keepMs().isEmpty()
            ? null
            : new ExpiryWatch(stage, cluster, faults, history.keepMs().getAsLong());
  }

  /**
   * Plays the seed's history in several orders, judges each, and compares them.
   *
   * @throws BrokenInvariant at the first one
   */
  static Simulation.Result run(long seed) {
    History history = new History(seed, true);
    List<Ending> earlier = new ArrayList<>();
    Map<String, Long> counts = new TreeMap<>();
    long fingerprint = 0;
    long elapsedMs = 0;
    for (int schedule = 0; schedule < SCHEDULES; schedule++) {
      ArrivalRun run = new ArrivalRun(history, seed * SCHEDULES + schedule);
      Ending ending = run.play(new ArrayList<>());
      earlier.forEach(other -> run.compare(ending, other));
      earlier.add(ending);
      Simulation.Result result = run.result();
      result.counts().forEach((kind, count) -> counts.merge(kind, count, Long::sum));
      fingerprint = 31 * fingerprint + result.fingerprint();
      elapsedMs += result.elapsedMs();
    }
    return new Simulation.Result(fingerprint, elapsedMs, counts);
  }

  /** Plays it once, with each node backed up at a time of its own, and one or two restores. */
  static Simulation.Result runRestoring(long seed) {
    ArrivalRun run = new ArrivalRun(new History(seed, false), seed);
    run.play(run.restores());
    return run.result();
  }

  private Simulation.Result result() {
    stage.invariantChecker().throwIfBroken();
    return new Simulation.Result(
        world.fingerprint(), stage.elapsedMs(), stage.invariantChecker().counts());
  }

  private Ending play(List<Step> steps) {
    await(Invariant.REDUNDANCY_RETURNS, cluster::awaited);
    strike();
    query();
    for (History.Dated order : history.orders()) {
      long leadMs = random.nextInt(order.mayBeLate() ? -4000 : 2500, 6000);
      steps.add(new Step(order.fromMs() - leadMs, () -> giveFirst(order)));
    }
    steps.add(new Step(stage.mission().endsMs(), () -> {}));
    steps.sort(Comparator.comparingLong(Step::atMs));
    for (Step step : steps) {
      world.runFor(Math.max(0, step.atMs() - world.wallMs()));
      step.task().run();
    }
    calm = true;
    faults.mend();
    return judge(settle());
  }

  /** One node is out at a time. Agents are jammed regardless. */
  private void strike() {
    long forMs = random.nextInt(200, 2000);
    if (!calm) {
      Machine player = players.get(random.nextInt(players.size())).machine();
      if (random.nextBoolean()) {
        faults.jam(player, random.nextInt(200, 10_000));
      }
      Machine node = cluster.machine(random.nextInt(cluster.size()));
      switch (random.nextInt(6)) {
        case 0 -> faults.losePower(node, forMs);
        case 1 -> faults.pause(node, forMs);
        case 2 -> faults.isolate(node.node(), true, true, forMs);
        case 3 -> faults.deafen(player, forMs);
        default -> {}
      }
    }
    world.after(forMs + random.nextInt(500, 2000), this::strike);
  }

  private void query() {
    poller.poll(_ -> {});
    world.after(random.nextInt(3000), this::query);
  }

  private void giveFirst(History.Dated order) {
    if (give(order.id(), order.change())) {
      committed.add(order);
      if (recordsBeforeRestore > 0) {
        stage.invariantChecker().note("order after a restore", order.id());
      }
    }
  }

  private boolean give(String id, Administration.Change change) {
    List<Boolean> answer = new ArrayList<>();
    sender.give(id, change, answer::add);
    await(Invariant.NOTHING_IS_DROPPED, sender::awaited);
    return answer.getFirst();
  }

  /** Starts the agents that the latest mission has added. */
  private void learn() {
    Configuration known = cluster.configuration();
    Mission mission = known.mission();
    for (int agent = players.size(); agent < mission.agents().size(); agent++) {
      if (agent == stage.logs().size()) {
        stage
            .logs()
            .add(new SentLog(agent, mission, world, stage.invariantChecker(), stage.copies()));
        stage.invariantChecker().note("agent joins", agent);
      }
      Setup setup = stage.setup().with(mission, stage.setup().actions(), known.placement());
      players.add(
          new SimPlayer(
              stage, setup, agent, history.script(mission, agent), history.stopsMs(agent)));
    }
  }

  private List<Step> restores() {
    List<Step> steps = new ArrayList<>();
    long firstMs = World.START_MS + random.nextInt(6000, 22_000);
    for (int node = 0; node < cluster.size(); node++) {
      Drive disk = cluster.machine(node).disk();
      int index = node;
      steps.add(
          new Step(
              random.nextLong(World.START_MS, firstMs), () -> backups.put(index, disk.image())));
    }
    steps.add(new Step(firstMs, this::restore));
    if (random.nextInt(4) == 0) {
      steps.add(new Step(firstMs + random.nextInt(10_000), this::restore));
    }
    return steps;
  }

  /** The steps of the operations page. One node may survive, or have no backup. */
  private void restore() {
    calm = true;
    faults.mend();
    int odd = random.nextInt(2 * cluster.size());
    boolean survives = random.nextBoolean();
    for (int node = 0; node < cluster.size(); node++) {
      faults.losePower(cluster.machine(node), 1000 + random.nextInt(1000));
      if (node != odd) {
        cluster.restore(node, Objects.requireNonNull(backups.get(node)), random.nextLong());
      } else if (!survives) {
        cluster.machine(node).disk().wipe();
      }
    }
    stage
        .invariantChecker()
        .note(
            odd >= cluster.size()
                ? "restore of all"
                : survives ? "restore beside a survivor" : "restore beside an empty disk",
            odd);
    long lostMs = world.wallMs();
    world.runFor(900);
    shown.restored();
    boolean again = recordsBeforeRestore > 0;
    recordsBeforeRestore = Math.max(1, reader.seen().size());
    await(
        Invariant.REDUNDANCY_RETURNS,
        () -> {
          if (again) {
            emptyMisfits();
          }
          return cluster.isInDoubt(lostMs)
              ? cluster.awaited()
              : "no node doubts the time since the backup";
        });
    calm = false;
    players.forEach(player -> sender.after(random.nextInt(3000), player::playAgain));
    await(Invariant.NOTHING_IS_DROPPED, sender::awaited);
    committed.forEach(this::giveAgain);
    world.runFor(random.nextInt(3000));
    shown.requireUndecidedAfter(lostMs + stage.mission().windowMs());
    if (!give("resume " + lostMs, Restores.resume())) {
      stage.invariantChecker().broken(Invariant.NOTHING_IS_DROPPED, "%s", "it refuses to resume");
    }
  }

  /** A backup may have orders that an earlier restore gave up. Its node says to empty it. */
  private void emptyMisfits() {
    for (int index = 0; index < cluster.size(); index++) {
      Node node = cluster.node(index);
      if (node != null && node.control().misfit().isDone()) {
        stage.invariantChecker().note("backup does not fit", index);
        faults.losePower(cluster.machine(index), 500);
        cluster.machine(index).disk().wipe();
      }
    }
  }

  private void giveAgain(History.Dated order) {
    if (cluster.configuration().audit().stream()
        .noneMatch(entry -> entry.order().id().equals(order.id()))) {
      stage.invariantChecker().note("lost order", order.id());
      if (!give(order.id(), order.change())) {
        stage
            .invariantChecker()
            .broken(Invariant.NOTHING_IS_DROPPED, "it refuses the lost order %s", order.id());
      }
    }
  }

  private List<Verdict> settle() {
    await(
        Invariant.NOTHING_IS_DROPPED,
        () -> players.stream().map(SimPlayer::awaited).collect(Collectors.joining()));
    await(Invariant.REDUNDANCY_RETURNS, cluster::awaited);
    EvidenceQuery.readEveryReplica(stage, cluster, PATIENCE_MS);
    // No verdict waits for a late record or an agent that has left.
    world.runFor(Run.PROMISED_WAIT_MS);
    List<List<Verdict>> answers = new ArrayList<>();
    poller.poll(answers::add);
    await(
        Invariant.NOTHING_IS_DROPPED,
        () -> answers.isEmpty() ? "no node answers for every shard" : "");
    for (Verdict verdict : answers.getFirst()) {
      if (verdict.rule() != Verdict.LIMITS
          && (!verdict.settled() || ChangeRun.isDeclaredLost(verdict))) {
        stage.invariantChecker().broken(Invariant.NOTHING_IS_DROPPED, "still %s", verdict);
      }
    }
    return answers.getFirst();
  }

  private Ending judge(List<Verdict> finals) {
    Mission mission = cluster.configuration().mission();
    ChangedMissionCheck check =
        new ChangedMissionCheck(
            stage,
            mission,
            Set.of(),
            expiry == null ? _ -> new RangeSet() : expiry::expiredOf,
            departures::heardByMs);
    stage.noteHistory(mission);
    List<Verdict> fed = reader.seen().stream().map(Run.Seen::verdict).toList();
    check.judgeShown(fed.stream().skip(recordsBeforeRestore).toList(), finals);
    check.judgeFinal(finals);
    check.judgeFeed(fed, finals);
    if (expiry != null) {
      expiry.judge(mission, Stream.concat(fed.stream(), finals.stream()).toList());
    }
    if (finals.stream()
        .anyMatch(verdict -> verdict.answer() == Answer.CLEAR && !verdict.isAllClear())) {
      stage.invariantChecker().note("marked Clear", "");
    }
    stage.invariantChecker().throwIfBroken();
    return new Ending(
        committed.stream().map(History.Dated::id).collect(Collectors.toCollection(TreeSet::new)),
        check.byCell(finals),
        check);
  }

  /** An order that came too late was refused, which makes another history. */
  private void compare(Ending one, Ending other) {
    if (!one.orders.equals(other.orders)) {
      return;
    }
    stage.invariantChecker().note("compared", one.orders);
    one.verdicts.forEach(
        (cell, verdict) -> {
          Verdict second = other.verdicts.get(cell);
          if (second == null
              || !(other.check.agrees(cell, verdict, second)
                  && one.check.agrees(cell, second, verdict))) {
            stage
                .invariantChecker()
                .broken(Invariant.ARRIVAL_DECIDES_NOTHING, "%s: %s and %s", cell, verdict, second);
          }
        });
  }

  private void await(Invariant invariant, Supplier<String> awaited) {
    stage.await(invariant, PATIENCE_MS, awaited);
  }
}
