package jigsaw.consensus;

import io.microraft.Ordered;
import io.microraft.RaftConfig;
import io.microraft.RaftNode;
import io.microraft.RaftNodeStatus;
import io.microraft.RaftRole;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.log.RaftLog;
import io.microraft.impl.state.FollowerState;
import io.microraft.impl.state.LeaderState;
import io.microraft.impl.state.RaftGroupMembersState;
import io.microraft.impl.state.RaftState;
import io.microraft.model.log.BaseLogEntry;
import io.microraft.model.log.SnapshotEntry;
import io.microraft.persistence.RestoredRaftState;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;
import jigsaw.consensus.log.Channel;
import jigsaw.consensus.log.Endpoint;
import jigsaw.consensus.log.Entries;
import jigsaw.consensus.log.Leader;
import jigsaw.consensus.log.Piece;
import jigsaw.consensus.log.RaftMembers;
import jigsaw.consensus.log.RaftSnapshot;
import jigsaw.consensus.log.TargetMembers;
import jigsaw.consensus.timing.DoublingPause;
import jigsaw.consensus.timing.Echoes;
import jigsaw.consensus.timing.RaftTasks;
import jigsaw.consensus.timing.ScaledClock;
import jigsaw.core.probe.RareBranch;
import jigsaw.host.Loop;
import jigsaw.host.Slices;
import jigsaw.wire.GroupSettings;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A member that has passed the gate: a MicroRaft node and what it runs on. */
final class RaftMember {
  private static final Logger LOG = LoggerFactory.getLogger(RaftMember.class);

  /** The heartbeats after which a silent leader or follower is given up. */
  static final long TIMEOUT_BEATS = 5;

  /** While no change of members is wanted, only every so many beats look at them. */
  private static final int SETTLED_BEATS = 10;

  /** A member syncs for its own captures. This is for another's that was taken at another index. */
  private static final int LEDGER_SYNC_BEATS = 100;

  private static final long FIRST_STEP_DOWN_PAUSE_NANOS = 5_000_000_000L;
  private static final int MAX_PROPOSALS = 1024;
  private static final long MAX_PROPOSED_BYTES = 32 << 20;

  /** The log lives on the heap, so large entries bring the next snapshot forward. */
  private static final long MAX_BYTES_BETWEEN_SNAPSHOTS = 32 << 20;

  /** What a member is made of, apart from its state. */
  record Parts(
      String group,
      GroupSettings settings,
      Loop loop,
      Slices slices,
      Loop worker,
      RandomGenerator random,
      Channel channel,
      KeepAlive keepAlive,
      Echoes echoes,
      Pairing pairing,
      HistoryStore store) {}

  private final RaftTasks tasks;
  private final RaftSnapshots snapshots;
  private final Applier applier;
  private final RaftTransport transport;
  private final RaftNodeImpl node;
  private final Reads reads;
  private final LogSyncs syncs;
  private final Parts parts;
  private final ScaledClock clock;
  private final MemberReadiness readiness;
  private final StepDownNotices resignations;
  private final InwardQueues queues;
  private final LeadOffer offer;
  private final DoublingPause stepDowns = new DoublingPause(FIRST_STEP_DOWN_PAUSE_NANOS);
  private final RandomGenerator random;
  private final IntPredicate revoked;
  private final Runnable afterStep;
  private final int entriesPerSnapshot;

  /** The members in force as plain numbers, which each heartbeat needs. */
  private record Roll(
      RaftGroupMembersState of,
      RaftMembers members,
      List<Integer> others,
      List<Integer> otherVoters,
      List<Integer> voters) {}

  private @Nullable Roll roll;
  private long appliedIndex;
  private int proposals;
  private long proposedBytes;

  /** The proposals that MicroRaft has yet to append, or is appending. */
  private int unappended;

  private boolean changing;
  private long beats;
  private long ledgerSyncedIndex;
  private boolean syncingLedger;

  /** The store must hold the history already, with this member's vote for itself. */
  RaftMember(Parts parts, RaftHistory history, StateMachine machine, Runnable afterStep) {
    this.parts = parts;
    revoked = parts.channel::isShutOut;
    this.afterStep = afterStep;
    random = parts.random;
    entriesPerSnapshot = parts.settings.entriesPerSnapshot();
    int heartbeatMs = parts.settings.heartbeatMs();
    tasks = new RaftTasks(parts.loop, heartbeatMs, parts.random);
    snapshots = new RaftSnapshots(parts.store, parts.loop, parts.worker, parts.channel.self());
    applier =
        new Applier(machine, parts, tasks, history.end().index(), this::storeInstalledSnapshot);
    transport = new RaftTransport(parts, tasks, applier);
    clock = new ScaledClock(parts.loop, heartbeatMs);
    node =
        (RaftNodeImpl)
            RaftNode.newBuilder()
                .setGroupId(parts.group)
                .setRestoredState(restored(history, parts.channel.self()))
                .setConfig(config(parts.settings, history))
                .setExecutor(tasks)
                .setClock(clock)
                .setRandom(new Random(parts.random.nextLong()))
                .setTransport(transport)
                .setStateMachine(applier)
                .setStore(new StoreAdapter(parts.store, tasks))
                .build();
    syncs = new LogSyncs(node, parts.store, tasks);
    resignations = new StepDownNotices(node.state(), parts.channel, clock);
    offer = new LeadOffer(node, tasks, parts.loop, clock);
    queues = new InwardQueues(parts.channel);
    readiness = new MemberReadiness(parts.channel, parts.loop, heartbeatMs);
    reads = new Reads(node, parts.channel, tasks, random);
  }

  void start() {
    transport.connect(node, syncs, this::awaitsMoreProposals);
    parts.keepAlive.start(
        busy -> parts.loop.execute(() -> onAlive(new Endpoint(busy))),
        parts.store::isRewriting,
        parts.loop::diskNanos);
    parts.echoes.start();
    reads.start();
    readiness.start();
    queues.start();
    resignations.start();
    tasks.afterEach(this::afterTask);
    whenDone(node.start(), tasks, index -> {}, () -> {});
  }

  /** Runs the outcome as a task of its own, where MicroRaft cannot swallow what it throws. */
  @SuppressWarnings("FutureReturnValueIgnored") // The action only queues, and cannot fail.
  static <T> void whenDone(
      CompletableFuture<Ordered<T>> future, RaftTasks tasks, LongConsumer done, Runnable failed) {
    future.whenComplete(
        (result, failure) ->
            tasks.execute(failure == null ? () -> done.accept(result.getCommitIndex()) : failed));
  }

  void propose(Object operation, Consumer<Boolean> committed) {
    if (!leading() || proposals >= MAX_PROPOSALS || proposedBytes >= MAX_PROPOSED_BYTES) {
      tasks.execute(() -> committed.accept(false));
    } else if (operation instanceof byte[] data && data.length > Group.MAX_ENTRY_BYTES) {
      List<Piece> pieces = Piece.of(data);
      List<Boolean> outcomes = new ArrayList<>();
      for (Piece piece : pieces) {
        replicate(
            piece,
            outcome -> {
              outcomes.add(outcome);
              if (outcomes.size() == pieces.size()) {
                committed.accept(!outcomes.contains(false));
              }
            });
      }
    } else {
      replicate(operation, committed);
    }
  }

  private void replicate(Object operation, Consumer<Boolean> committed) {
    int bytes = Entries.sizeOf(operation);
    proposals++;
    proposedBytes += bytes;
    Consumer<Boolean> finish =
        outcome -> {
          proposals--;
          proposedBytes -= bytes;
          committed.accept(outcome);
        };
    unappended++;
    whenDone(
        node.replicate(operation),
        tasks,
        index -> applier.whenApplied(index, finish),
        () -> finish.accept(false));
    tasks.execute(() -> unappended--);
  }

  /** Entries that are proposed together wait for the last, to share its message and its sync. */
  private boolean awaitsMoreProposals() {
    return unappended > 1;
  }

  void read(Consumer<Boolean> current) {
    reads.read(current);
  }

  void handOver() {
    if (leading() && !changing) {
      List<Integer> others = Endpoint.nodesOf(node.state().remoteVotingMembers());
      Replacement.heardVoter(node.state(), others, transport, random).ifPresent(this::transferTo);
    }
  }

  /** No change of members may begin meanwhile: MicroRaft fails if it removes the successor. */
  private void transferTo(Endpoint successor) {
    changing = true;
    offer.make(successor, () -> changing = false);
  }

  void stepDown() {
    if (node.state().role() == RaftRole.LEADER && stepDowns.take(parts.loop.monotonicNanos())) {
      RareBranch.LEADER_YIELDS_TO_NARROW_LINKS.reached();
      LOG.warn("The links to this node are too narrow, so it stops leading {}", parts.group);
      becomeFollower();
    }
  }

  private void becomeFollower() {
    if (node.state().role() == RaftRole.LEADER) {
      tasks.runNow(() -> node.toFollower(node.state().term()));
    }
  }

  void tick(TargetMembers wanted) {
    clock.advance();
    parts.keepAlive.ticked(
        roll().others, leader(), parts.store.isSyncing(), parts.store.syncedWrites());
    reads.tick();
    parts.pairing.tick(roll().members);
    List<Integer> voters = roll().otherVoters;
    queues.tick(leader());
    if (parts.echoes.isOutpacedBy(voters)) {
      // Its heartbeats keep coming, however late, so the others would never call an election.
      becomeFollower();
    } else if (queues.holdUp(voters)) {
      stepDown();
    }
    if ((applier.wouldShortenReplay() || applier.bytesSinceSnapshot() > MAX_BYTES_BETWEEN_SNAPSHOTS)
        && isFarFromSnapshots()) {
      tasks.runNow(() -> whenDone(node.takeSnapshot(), tasks, index -> {}, () -> {}));
    }
    if (++beats % LEDGER_SYNC_BEATS == 0) {
      syncLedger();
    }
    if (isSettled(wanted) && beats % SETTLED_BEATS != 0) {
      return;
    }
    if (leading() && !changing) {
      moveTowards(wanted);
    }
    tellLeader();
  }

  @SuppressWarnings("ReferenceEquality") // MicroRaft replaces the object at each change.
  private Roll roll() {
    RaftState state = node.state();
    if (roll == null || roll.of != state.effectiveGroupMembers()) {
      roll =
          new Roll(
              state.effectiveGroupMembers(),
              RaftMembers.of(state.effectiveGroupMembers()),
              Endpoint.nodesOf(state.remoteMembers()),
              Endpoint.nodesOf(state.remoteVotingMembers()),
              Endpoint.nodesOf(state.votingMembers()));
    }
    return roll;
  }

  private boolean isSettled(TargetMembers wanted) {
    TargetMembers goal = applier.goal();
    return wanted.placementVersion() <= goal.placementVersion()
        && goal.members().stream().noneMatch(revoked::test)
        && Replacement.isReached(node.state(), goal);
  }

  private void onAlive(Endpoint busy) {
    LeaderState leader = node.state().leaderState();
    FollowerState follower = leader == null ? null : leader.getFollowerStateOrNull(busy);
    if (follower != null) {
      follower.responseReceived(-1, clock.millis());
    } else if (busy.equals(node.state().leader())) {
      node.leaderHeartbeatReceived();
    }
  }

  private void tellLeader() {
    TargetMembers goal = applier.goal().without(revoked);
    if (serving() && follows() && !Replacement.isReached(node.state(), goal)) {
      readiness.tell(leader(), goal, ledgerSyncedIndex);
    }
  }

  /** The others' snapshots may go only as far as this tells them. */
  private void syncLedger() {
    long index = appliedIndex;
    if (serving() && !syncingLedger && index > ledgerSyncedIndex) {
      syncingLedger = true;
      applier.syncLedger(() -> parts.loop.execute(() -> onLedgerSynced(index)));
    }
  }

  private void onLedgerSynced(long index) {
    syncingLedger = false;
    ledgerSyncedIndex = index;
    if (serving() && node.getStatus() != RaftNodeStatus.TERMINATED) {
      for (int other : Endpoint.nodesOf(node.state().remoteMembers())) {
        readiness.tell(other, applier.goal().without(revoked), index);
      }
    }
  }

  private boolean follows() {
    return node.state().role() != RaftRole.LEADER && leader() != Leader.NONE;
  }

  void stop() {
    tasks.afterEach(() -> {});
    tasks.stop();
    parts.keepAlive.stop();
    parts.echoes.stop();
    parts.pairing.stop();
    snapshots.stop();
    applier.stop();
    reads.failAll();
    tasks.runNow(() -> whenDone(node.terminate(), tasks, index -> {}, () -> {}));
  }

  boolean serving() {
    return applier.ready() && node.getStatus() != RaftNodeStatus.INITIAL;
  }

  boolean leading() {
    RaftState state = node.state();
    if (state.role() != RaftRole.LEADER
        || !serving()
        || appliedIndex == 0
        || appliedIndex < state.log().snapshotIndex()) {
      return false;
    }
    RaftLog log = state.log();
    BaseLogEntry applied =
        appliedIndex == log.snapshotIndex() ? log.snapshotEntry() : log.getLogEntry(appliedIndex);
    return applied.getTerm() == state.term();
  }

  int leader() {
    return Endpoint.nodeOf(node.getLeaderEndpoint());
  }

  GroupStatus status(String group) {
    List<Integer> awaited = leader() == Leader.NONE ? parts.pairing.awaited() : List.of();
    boolean removed = leader() == Leader.NONE && parts.pairing.isRemoved();
    List<Integer> voters = removed ? roll().otherVoters : roll().voters;
    return new GroupStatus(
        group,
        serving(),
        leader(),
        node.state().term(),
        appliedIndex,
        voters,
        awaited,
        waitingFor(awaited),
        parts.pairing.isPaired(),
        serving() ? parts.pairing.vouchedFor() : List.of());
  }

  private String waitingFor(List<Integer> awaited) {
    if (!awaited.isEmpty()) {
      return ("waits for %s, because the group had shrunk to those two. If that node has stopped for"
              + " good, 'jigsaw cluster override-gate' loses nothing")
          .formatted(parts.channel.nameOf(awaited.getFirst()));
    }
    if (!serving()) {
      return "is restoring its state and ledger";
    }
    return leader() == Leader.NONE ? "waits for a majority to elect a leader" : "";
  }

  private long entriesUntilSnapshot() {
    return entriesPerSnapshot - node.state().lastApplied() % entriesPerSnapshot;
  }

  /**
   * MicroRaft keeps some entries before a snapshot, even ones that the last snapshot has dropped.
   * Its log then has holes, on which a leader fails for good.
   */
  private boolean isFarFromSnapshots() {
    int kept = RaftLog.getMaxLogEntryCountToKeepAfterSnapshot(entriesPerSnapshot);
    return entriesUntilSnapshot() >= kept
        && node.state().lastApplied() - node.state().log().snapshotIndex() >= kept;
  }

  private void moveTowards(TargetMembers wanted) {
    TargetMembers goal = applier.goal().without(revoked);
    RaftMembers next = Replacement.nextStep(node.state(), goal, readiness, transport);
    Optional<Endpoint> successor = Replacement.successor(node.state(), goal, transport, random);
    Runnable done = () -> changing = false;
    changing = true;
    RaftMembers rest = Replacement.withoutRevoked(node.state(), revoked);
    if (rest != null) {
      propose(rest.toChange(), _ -> done.run());
    } else if (wanted.placementVersion() > goal.placementVersion()) {
      propose(wanted, _ -> done.run());
    } else if (next != null) {
      propose(next.toChange(), _ -> done.run());
    } else if (successor.isPresent()) {
      transferTo(successor.get());
    } else {
      done.run();
    }
  }

  private void afterTask() {
    if (node.getStatus() == RaftNodeStatus.TERMINATED) {
      throw new IllegalStateException(
          "MicroRaft stopped group " + node.getGroupId() + "; see the log");
    }
    if (node.state().logReplicationQuorumSize() != node.state().leaderElectionQuorumSize()) {
      throw new IllegalStateException("group " + node.getGroupId() + " would commit with half");
    }
    if (unappended == 0) {
      syncs.syncIfLeading();
    }
    long changeIndex = node.state().effectiveGroupMembers().getLogIndex();
    parts.store.noteCommitted(
        changeIndex <= node.state().commitIndex() ? changeIndex : 0, applier.goal());
    resignations.announce();
    SnapshotEntry snapshot = node.state().log().snapshotEntry();
    if (snapshots.isNew(snapshot)) {
      snapshots.storeOwn(snapshot, applier::syncLedger);
    }
    if (!applier.ready()) {
      afterStep.run(); // It stops serving before the restore begins.
    }
    // A proposer is told of its commit only after the entry is applied.
    applier.deliver(proposals > 0);
    applier.captureIfDue(entriesUntilSnapshot());

    if (serving()) {
      appliedIndex = applier.appliedOf(node.state().lastApplied());
    }
    if (applier.unusedCaptureIndex() > ledgerSyncedIndex) {
      syncLedger();
    }
    applier.useCaptureThrough(readiness.syncedElsewhere());
    afterStep.run();
    if (serving()) {
      reads.onApplied(appliedIndex);
    }
  }

  private void storeInstalledSnapshot() {
    SnapshotEntry snapshot = node.state().log().snapshotEntry();
    if (snapshots.isNew(snapshot)) {
      snapshots.storeInstalled(snapshot);
    }
  }

  private static RaftConfig config(GroupSettings settings, RaftHistory history) {
    return RaftConfig.newBuilder()
        .setLeaderHeartbeatPeriodSecs(1)
        .setLeaderHeartbeatTimeoutSecs(TIMEOUT_BEATS)
        .setLeaderElectionTimeoutMillis(3300)
        .setRaftNodeReportPublishPeriodSecs(100_000)
        .setCommitCountToTakeSnapshot(settings.entriesPerSnapshot())
        // This also sizes the log's ring, which would silently overwrite a longer restored log.
        .setMaxPendingLogEntryCount(2 * MAX_PROPOSALS + history.entries().size())
        // Members' snapshots of one index differ in their bytes, so chunks must not be mixed.
        .setTransferSnapshotsFromFollowersEnabled(false)
        .build();
  }

  private static RestoredRaftState restored(RaftHistory history, int self) {
    RaftSnapshot snapshot = history.snapshot();
    RaftMembers base = snapshot.members();
    return new RestoredRaftState(
        Entries.MODELS
            .createRaftEndpointPersistentStateBuilder()
            .setLocalEndpoint(new Endpoint(self))
            .setVoting(base.voters().contains(self))
            .build(),
        new RaftMembers(0, base.all(), base.voters()).toView(),
        Entries.MODELS
            .createRaftTermPersistentStateBuilder()
            .setTerm(history.term())
            .setVotedFor(new Endpoint(self))
            .build(),
        snapshot.index() == 0 ? null : snapshot.toEntry(),
        history.entries());
  }
}
