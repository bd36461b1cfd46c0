package jigsaw.control;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import jigsaw.api.configuration.AuditEntry;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.configuration.ConfigurationDelta;
import jigsaw.api.configuration.ConfigurationFile;
import jigsaw.api.configuration.ConfigurationId;
import jigsaw.api.configuration.ControlSettings;
import jigsaw.api.configuration.FormatSetting;
import jigsaw.api.configuration.Order;
import jigsaw.api.configuration.RestoreMark;
import jigsaw.consensus.Group;
import jigsaw.control.admin.Administration;
import jigsaw.control.admin.Outcome;
import jigsaw.control.placement.Growth;
import jigsaw.control.placement.LaterState;
import jigsaw.control.placement.RegionSplit;
import jigsaw.control.placement.Restores;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.probe.RareBranch;
import jigsaw.host.Disk;
import jigsaw.host.Host;
import jigsaw.host.Loop;
import jigsaw.host.Peers;
import jigsaw.wire.HistoryStamp;
import jigsaw.wire.Placement;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's link to the control group. Every node has one, and any thread may call it.
 *
 * <p>Each node keeps the latest configuration that it has seen on disk, and hears of later ones by
 * {@link Gossip}. Its disk may be old or new, so after a start that copy is not confirmed until the
 * leader has named the latest revision, and the node has it.
 */
public final class Control implements Administration, Start {
  private static final Logger LOG = LoggerFactory.getLogger(Control.class);

  /** The one folder that a node keeps outside its data, where it outlives an emptying. */
  public static final String WITNESS_FOLDER = "witness";

  private static final int FORMAT = 7;

  private static final int MAX_OPEN_QUESTIONS = 4096;

  private enum Kind {
    ALIVE,
    PROPOSAL,
    VERSION_QUESTION,
    VERSION_ANSWER,
    ROLL_CALL,
    PRESENT,
    TURN
  }

  /** Takes the leader's word on what was committed at a moment after the question. */
  private interface Answer {
    void take(int leader, long revision, long placementVersion, boolean allRestarted);
  }

  private final Host host;
  private final Peers peers;
  private final Loop loop;
  private final Loop diskWorker;
  private final ConfigurationFile file;
  private final Gossip gossip;
  private final Liveness liveness;
  private final OrderTurns turns;
  private final List<Runnable> notices = new ArrayList<>();
  private final List<OrderProposal> commitments = new ArrayList<>();
  private final SequencedMap<Long, Answer> questions = new LinkedHashMap<>();
  private volatile Configuration current;
  private final ControlSeat seat;
  private final List<Confirmation> confirmations = new ArrayList<>();
  private final Confirmation sinceStart;
  private final RestoreWatch restoreWatch;
  private final boolean fromBackup;
  private final boolean ranBefore;
  private final boolean emptied;
  private final CompletableFuture<Long> forShards = new CompletableFuture<>();
  private boolean allRestarted;
  private BooleanSupplier takesAgents = () -> true;
  private LongSupplier agentsHeard = () -> 0;
  private final CompletableFuture<String> misfit = new CompletableFuture<>();
  private BooleanSupplier shardsRun = () -> true;
  private Supplier<List<Integer>> shardsServed =
      () -> IntStream.range(0, current().placement().shardCount()).boxed().toList();
  private BooleanSupplier shardsRenumbered = () -> true;
  private volatile long restoreMark;
  private final DiskWatch diskWatch = new DiskWatch();
  private Supplier<CompletableFuture<Long>> evidenceProbe =
      () -> CompletableFuture.completedFuture(0L);
  private Consumer<Configuration> preparation = _ -> {};
  private int lastTold;
  private volatile BitSet parted;
  private volatile LaterState lacked = LaterState.NONE;

  /**
   * Reads this node's last known configuration from disk. A damaged copy counts as none.
   *
   * @param first the configuration that the cluster was created with, the same on every node
   */
  public Control(Host host, Peers peers, Configuration first, ControlSettings settings) {
    this(host, peers, first, settings, false, false);
  }

  /** The same for a node that knows whether it has run before, and {@link #wasEmptied} since. */
  public Control(
      Host host,
      Peers peers,
      Configuration first,
      ControlSettings settings,
      boolean ranBefore,
      boolean emptied) {
    this.ranBefore = ranBefore;
    this.emptied = emptied;
    this.host = host;
    this.peers = peers;
    loop = host.newWorker(ControlSettings.GROUP_NAME);
    diskWorker = host.newWorker(ControlSettings.GROUP_NAME + "-copy");
    sinceStart = newConfirmation();
    liveness = new Liveness(settings.group().shrinkAfterMs(), settings.replaceAfterMs());
    turns = new OrderTurns(loop, this::proposeOrder);
    file = new ConfigurationFile(host.disk(ControlSettings.GROUP_NAME), first);
    current = file.stored();
    parted = partedUnder(current);
    restoreMark = RestoreMark.read(host.disk(RestoreMark.FOLDER));
    fromBackup = restoreMark != RestoreMark.NONE;
    restoreWatch = new RestoreWatch(loop::monotonicNanos);
    gossip = new Gossip(peers, loop, first, current, this::learn);
    seat =
        new ControlSeat(
            host,
            peers,
            first.placement().controlMembers(),
            settings.group().unhurried(),
            this::current,
            () ->
                new ControlMachine(
                    first,
                    (next, delta) -> loop.execute(() -> onCommitted(next, delta)),
                    node -> loop.execute(() -> restoreWatch.forget(node)),
                    this::markAsRestored));
    Group.whenSummoned(peers, ControlSettings.GROUP_NAME, loop, seat::open);
    seat.update();
  }

  /** Before the start: how to learn that the evidence's disk answers, and its room in bytes. */
  public void probeDiskWith(Supplier<CompletableFuture<Long>> probe) {
    evidenceProbe = probe;
  }

  /** Before the start: how to learn that this node takes agents' calls, and how many it has had. */
  public void hearAgentsOnce(BooleanSupplier takes, LongSupplier calls) {
    agentsHeard = calls;
    takesAgents = takes;
  }

  /**
   * Before the start: what must be done on this node's disk before any part follows a
   * configuration.
   */
  public void prepareBy(Consumer<Configuration> task) {
    preparation = task;
  }

  @Override
  public List<Integer> outsiders() {
    return Growth.newNodes(current);
  }

  /**
   * Whether that node may be of another region by now. A new node cannot tell from the halt until
   * it hears the outcome, and must take no verdict or acknowledgement from such a one.
   */
  public boolean mayHaveParted(int node) {
    return parted.get(node);
  }

  private BitSet partedUnder(Configuration known) {
    List<Placement.Node> nodes = known.placement().nodes();
    List<Integer> added = Growth.newNodes(known);
    boolean awaitsSplit = Growth.isHalted(known) && added.contains(peers.self());
    BitSet others = new BitSet();
    IntStream.range(0, nodes.size())
        .filter(node -> awaitsSplit ? !added.contains(node) : nodes.get(node).hasDeparted())
        .forEach(others::set);
    return others;
  }

  /** Starts to follow the control group, on a node that has no shard. */
  public void start() {
    start(() -> true, () -> true);
  }

  /**
   * Starts to follow the control group. {@code run} says whether this node's shards have started,
   * and {@code renumbered} whether they have skipped the feed's positions that a restore has lost.
   */
  public void start(BooleanSupplier run, BooleanSupplier renumbered) {
    shardsRenumbered = renumbered;
    shardsRun = run;
    peers.listen(
        ControlSettings.GROUP_NAME,
        loop,
        (node, _, message) -> receive(node, new ByteReader(message)));
    gossip.start();
    loop.execute(this::tick);
    loop.execute(() -> begin(sinceStart, Long.MAX_VALUE));
    var _ = sinceStart.result().thenAccept(this::hearAgents);
  }

  /** Call it before the start, with the shards in which this node votes and answers. */
  public void tellOfShards(Supplier<List<Integer>> served) {
    shardsServed = served;
  }

  private void hearAgents(long revision) {
    if (ranBefore && allRestarted && Restores.doubtSinceMs(current).isEmpty()) {
      var _ =
          new AgentHearing(loop, takesAgents, agentsHeard, this::confirmAgain)
              .hold()
              .thenAccept(forShards::complete);
    } else {
      forShards.complete(revision);
    }
  }

  /** The configuration that is on this node's disk, which may be behind {@link #current}. */
  public Configuration stored() {
    return file.stored();
  }

  /** Whether {@link #current} holds all that was committed before this node started. */
  public boolean confirmed() {
    return sinceStart.result().isDone();
  }

  @Override
  public long confirmedRevision() {
    return forShards.getNow(NOT_CONFIRMED);
  }

  @Override
  public CompletableFuture<Long> confirmAgain() {
    return confirm(Long.MAX_VALUE);
  }

  @Override
  public boolean isFromBackup() {
    return fromBackup;
  }

  @Override
  public boolean wasEmptied() {
    return emptied;
  }

  /**
   * Completes, with the cause for a person, if this node's disk is of a history that was lost, or
   * its program lacks the cluster's format.
   */
  public CompletableFuture<String> misfit() {
    return misfit;
  }

  /**
   * Runs the task once it is {@link #confirmed}, and after the loop's subscribers have been told of
   * it.
   */
  public void whenConfirmed(Loop taskLoop, Runnable task) {
    loop.execute(
        () -> {
          var _ = sinceStart.result().thenRun(() -> taskLoop.execute(task));
        });
  }

  /** What this node awaits of the control group or its disk, for a person; empty if nothing. */
  public List<String> awaited() {
    List<String> awaited = new ArrayList<>();
    if (diskWatch.hangs()) {
      awaited.add("its disk has not answered for over 10 s");
    }
    if (!confirmed()) {
      awaited.add("it takes no evidence until the control group has confirmed its configuration");
    }
    if (lacked.isLackedBy(current)) {
      awaited.add("it lacks orders or records that an agent, an operator or a reader knows of");
    }
    if (confirmed() && !forShards.isDone()) {
      awaited.add("it decides nothing until agents could have told it of any lost order");
    }
    if (!confirmed() && restoreMark != RestoreMark.NONE) {
      awaited.add("after a restore, that needs every shard to have started");
    }
    if (current.placement().controlMembers().contains(peers.self())) {
      member()
          .map(Group::status)
          .filter(status -> !status.waitingFor().isEmpty())
          .ifPresent(
              status ->
                  awaited.add(
                      "its member of " + ControlSettings.GROUP_NAME + " " + status.waitingFor()));
    }
    return awaited;
  }

  @Override
  public Configuration current() {
    return current;
  }

  @Override
  public CompletableFuture<Long> confirm(long patienceMs) {
    Confirmation confirmation = newConfirmation();
    loop.execute(() -> begin(confirmation, patienceMs));
    return confirmation.result();
  }

  @Override
  public CompletableFuture<AuditEntry> commit(Order order, Change change) {
    return commit(order, change, false);
  }

  /** Has the leader hold other orders back, briefly, until this node's next fenced one. */
  public void claimTurn() {
    loop.execute(() -> tellMembers(message(Kind.TURN)));
  }

  /** A {@code fenced} order uses this node's {@linkplain #claimTurn turn}, if it has one. */
  public CompletableFuture<AuditEntry> commit(Order order, Change change, boolean fenced) {
    Consumer<byte[]> forward =
        entry -> tellMembers(message(Kind.PROPOSAL).bool(fenced).blob(entry));
    OrderProposal commitment = new OrderProposal(order, change, loop, this::current, forward);
    loop.execute(
        () -> {
          commitments.removeIf(earlier -> earlier.result().isDone());
          commitments.add(commitment);
          commitment.start();
        });
    return commitment.result();
  }

  /** Gives the listener, on its loop, the current configuration and then later ones, in order. */
  public void subscribe(Loop listenerLoop, Consumer<Configuration> listener) {
    Runnable notice =
        () -> {
          Configuration latest = current;
          listenerLoop.execute(() -> listener.accept(latest));
        };
    loop.execute(
        () -> {
          notices.add(notice);
          notice.run();
        });
  }

  /**
   * Asks the leader for the placement's version, by a linearizable read. Without a leader there is
   * no answer, so the caller must ask again.
   */
  public void askPlacementVersion(LongConsumer answer) {
    loop.execute(() -> ask((_, _, placementVersion, _) -> answer.accept(placementVersion)));
  }

  /**
   * Somebody knows a state that this node does not. Only the leader can tell whether it is lost.
   */
  void lacks(LaterState known) {
    loop.execute(
        () -> {
          LaterState all = lacked.beyond(current).and(known.beyond(current));
          if (!all.equals(lacked)) {
            lacked = all;
            // A question carries this node's word at once.
            ask((_, _, _, _) -> {});
          }
        });
  }

  @Override
  public void hasGoneBack(HistoryStamp progressToken) {
    lacks(LaterState.ofProgressToken(progressToken));
  }

  @Override
  public long lostMomentMs(long afterRevision, long throughRevision) {
    return Restores.lostMomentMs(current, afterRevision, throughRevision);
  }

  /** This node's member of the control group, for its status and the gate's override. */
  public Optional<Group> member() {
    return seat.member();
  }

  private void ask(Answer answer) {
    // Random, so that an answer to an earlier run of this node matches nothing.
    long id = host.newRandom().nextLong();
    questions.put(id, answer);
    if (questions.size() > MAX_OPEN_QUESTIONS) {
      questions.pollFirstEntry();
    }
    tellMembers(word().write(message(Kind.VERSION_QUESTION)).int64(id));
  }

  private void askToConfirm(Confirmation confirmation) {
    ask(
        (leader, revision, _, together) -> {
          allRestarted |= together;
          confirmation.answered(revision);
          if (!confirmation.result().isDone()) {
            gossip.ask(leader);
          }
        });
  }

  private void begin(Confirmation confirmation, long patienceMs) {
    confirmations.removeIf(earlier -> earlier.result().isDone());
    confirmations.add(confirmation);
    confirmation.start(patienceMs);
  }

  private Confirmation newConfirmation() {
    return new Confirmation(loop, this::askToConfirm, () -> current.revision());
  }

  private void tick() {
    seat.update();
    if (restoreMark != RestoreMark.NONE && confirmed() && shardsRenumbered.getAsBoolean()) {
      diskWorker.execute(() -> RestoreMark.remove(host.disk(RestoreMark.FOLDER)));
      restoreMark = RestoreMark.NONE;
    }
    Placement placement = current.placement();
    // One more node in turn, in case every member that this node knows of has been replaced.
    lastTold = (lastTold + 1) % placement.nodes().size();
    diskWatch.tick(placement, peers.self(), liveness.tickMs(), this::probeDisk);
    ByteWriter state =
        message(Kind.ALIVE)
            .choice(diskWatch.state())
            .list(shardsServed.get(), (shard, to) -> to.varint(shard));
    byte[] alive = word().write(state).toBytes();
    IntStream.concat(placement.controlMembers().stream().mapToInt(n -> n), IntStream.of(lastTold))
        .distinct()
        .forEach(
            node -> {
              peers.send(node, ControlSettings.GROUP_NAME, alive);
              gossip.ask(node);
            });

    liveness.tick(seat.leads());
    if (leadsWholeLog()) {
      seat.commitAfterTheLog(current);
      PlacementController.next(current, liveness).ifPresent(this::take);
    } else if (seat.leads() && restoreWatch.find(current) == RestoreWatch.Finding.RESTORED) {
      beginHistory();
    }
    loop.schedule(liveness.tickMs() * 1000, this::tick);
  }

  /** The copy of the configuration is written on that worker. */
  private CompletableFuture<Long> probeDisk() {
    return evidenceProbe.get().thenApplyAsync(roomBytes -> roomBytes, diskWorker);
  }

  private RestoreWatch.Word word() {
    // Read before the mark, which the gate may yet set.
    boolean atGate =
        current.placement().controlMembers().contains(peers.self())
            && !member().map(Group::serving).orElse(false);
    return new RestoreWatch.Word(
        restoreMark, atGate, confirmed(), shardsRun.getAsBoolean(), current.revision(), lacked);
  }

  /** Until then, nothing is confirmed and no order is taken. */
  private boolean leadsWholeLog() {
    return seat.leads() && restoreWatch.find(current) == RestoreWatch.Finding.WHOLE;
  }

  private void beginHistory() {
    if (seat.committed().revision() <= current.revision()) {
      RareBranch.NEW_HISTORY_BEGINS.reached();
      LOG.warn("The control group's log may lack orders, so a new history begins");
      seat.commitAfterTheLog(
          Restores.begin(current, restoreWatch.marks(), restoreWatch.lost(current), loop.wallMs()));
    }
  }

  /** Should this not commit, the next tick proposes it again. */
  private void take(PlacementController.Step step) {
    LOG.warn("{}: {}", step.order().action(), step.order().reason());
    Outcome outcome = step.outcome();
    seat.propose(
        ConfigurationDelta.between(
            current, outcome.next().audited(loop.wallMs(), step.order(), outcome.changes())));
  }

  /** Gets the message to the leader, whichever member that is. */
  private void tellMembers(ByteWriter message) {
    byte[] bytes = message.toBytes();
    current
        .placement()
        .controlMembers()
        .forEach(node -> peers.send(node, ControlSettings.GROUP_NAME, bytes));
  }

  private void proposeOrder(byte[] entry) {
    if (leadsWholeLog()) {
      seat.propose(entry);
    }
  }

  private void receive(int node, ByteReader in) {
    in.version(FORMAT, "a control message");
    liveness.heard(node);
    switch (in.choice(Kind.values())) {
      case ALIVE -> {
        liveness.heardOfDisk(node, in.choice(DiskWatch.State.values()));
        liveness.heardOfShards(node, in.list(ByteReader::index));
        restoreWatch.hear(node, RestoreWatch.Word.read(in));
        if (seat.leads() && current.placement().isAbsent(node)) {
          peers.send(
              node,
              ControlSettings.GROUP_NAME,
              message(Kind.ROLL_CALL).varint(liveness.rollCall()).toBytes());
        }
      }
      case ROLL_CALL ->
          peers.send(
              node,
              ControlSettings.GROUP_NAME,
              message(Kind.PRESENT).varint(in.varint()).toBytes());
      case PRESENT -> liveness.answered(node, in.varint());
      case TURN -> turns.claim(node);
      case PROPOSAL -> turns.offer(node, in.bool(), in.blob());
      case VERSION_QUESTION -> {
        restoreWatch.hear(node, RestoreWatch.Word.read(in));
        answerIfLeading(node, in.int64());
      }
      case VERSION_ANSWER -> {
        Answer answer = questions.remove(in.int64());
        if (answer != null) {
          answer.take(node, in.varint(), in.varint(), in.bool());
        }
      }
    }
  }

  private void answerIfLeading(int node, long id) {
    if (leadsWholeLog()) {
      // All that the group has applied is ahead of this task in the loop's queue.
      seat.read(() -> loop.execute(() -> sendVersion(node, id)));
    }
  }

  private void sendVersion(int node, long id) {
    if (RegionSplit.excludes(current, node)) {
      return;
    }
    ByteWriter answer = message(Kind.VERSION_ANSWER).int64(id).varint(current.revision());
    peers.send(
        node,
        ControlSettings.GROUP_NAME,
        answer
            .varint(current.placement().version())
            .bool(restoreWatch.haveAllRestarted())
            .toBytes());
  }

  private void onCommitted(Configuration committed, byte[] delta) {
    if (committed.revision() > current.revision()) {
      // Made from the current one, it shares all that has not changed, and is quickly compared.
      learn(
          ConfigurationDelta.read(List.of(current), new ByteReader(delta))
              .filter(made -> ConfigurationId.of(made).equals(ConfigurationId.of(committed)))
              .orElse(committed));
      IntStream.range(0, committed.placement().nodes().size()).forEach(gossip::push);
    }
  }

  private void learn(Configuration told) {
    Configuration next =
        RegionSplit.forNode(peers.self(), current, told).orElse(current).sharingMission(current);
    if (next.revision() <= current.revision()) {
      return;
    }
    Restores.misfit(current, next)
        .or(() -> FormatSetting.misfit(FormatSetting.of(next)))
        .ifPresent(misfit::complete);
    if (misfit.isDone()) {
      return;
    }
    preparation.accept(next);
    current = next;
    parted = partedUnder(next);
    // The copy only shortens a start, so a slow disk must not hold up what follows from the order.
    diskWorker.execute(() -> file.store(current));
    gossip.follow(next);
    int version = next.mission().version();
    LOG.info("Following mission version {} and placement {}", version, next.placement().version());
    notices.forEach(Runnable::run);
    confirmations.forEach(Confirmation::advance);
    seat.update();
    commitments.forEach(OrderProposal::advance);
  }

  /** A log that has lost orders is no better than a backup. This runs on the member's loop. */
  private void markAsRestored() {
    if (restoreMark == RestoreMark.NONE) {
      Disk folder = host.disk(RestoreMark.FOLDER);
      RestoreMark.put(folder, host.newRandom().nextLong());
      restoreMark = RestoreMark.read(folder);
    }
  }

  private static ByteWriter message(Kind kind) {
    return new ByteWriter().u8(FORMAT).choice(kind);
  }
}
