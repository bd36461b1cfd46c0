package jigsaw.shard;

import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import jigsaw.consensus.Group;
import jigsaw.consensus.GroupStatus;
import jigsaw.consensus.StateMachine;
import jigsaw.consensus.log.Leader;
import jigsaw.control.Start;
import jigsaw.control.placement.NodeChanges;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.probe.RareBranch;
import jigsaw.host.Host;
import jigsaw.host.Loop;
import jigsaw.host.Peers;
import jigsaw.host.WallClock;
import jigsaw.schema.border.BorderLetter;
import jigsaw.schema.border.ForwardedLetter;
import jigsaw.shard.answer.Fencing;
import jigsaw.shard.commit.ArchiveReader;
import jigsaw.shard.commit.ConfigProposer;
import jigsaw.shard.commit.DiskDelay;
import jigsaw.shard.commit.Leadership;
import jigsaw.shard.commit.LostPositions;
import jigsaw.shard.commit.Proposer;
import jigsaw.shard.commit.Stripes;
import jigsaw.shard.ledger.Ledger;
import jigsaw.shard.ledger.LedgerRepair;
import jigsaw.shard.query.FeedRouter;
import jigsaw.shard.query.QueryServer;
import jigsaw.shard.region.BorderMail;
import jigsaw.shard.region.BorderRouter;
import jigsaw.shard.state.HandoverData;
import jigsaw.shard.state.ProgressTokens;
import jigsaw.shard.state.Protos;
import jigsaw.shard.state.ShardConfig;
import jigsaw.shard.state.ShardHead;
import jigsaw.shard.state.ShardState;
import jigsaw.shard.state.Source;
import jigsaw.shard.state.StateLoop;
import jigsaw.shard.state.WindowStarts;
import jigsaw.wire.GroupSettings;
import jigsaw.wire.Placement;
import jigsaw.wire.report.FromShard;
import jigsaw.wire.report.ToShard;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's member of one shard: the Raft state machine, and the parts around it.
 *
 * <p>A committed entry takes these steps:
 *
 * <ol>
 *   <li>On the Raft loop, the {@link ShardHead} notes it and the feed's readers get its records.
 *   <li>On the {@link StateLoop}, the {@link ShardState} writes the ledger and decides it again.
 * </ol>
 *
 * An entry that is not a batch, such as a change of the mission, takes them the other way round.
 */
public final class ShardMember implements StateMachine {
  private static final Logger LOG = LoggerFactory.getLogger(ShardMember.class);
  private static final long BEAT_MICROS = 500_000;
  private static final long BEATS_PER_SCRUB = 7200;

  private final int shard;
  private final Proposer proposer;
  private final ConfigProposer configProposer;
  private final LostPositions lost;
  private final ProgressTokens progressTokens;
  private final NewRuns newRuns;
  private final Supplier<Placement> placement;
  private final Group group;
  private final Loop worker;
  private final Stripes stripes;
  private final Ledger ledger;
  private final ShardHead head;
  private final WindowStarts windowStarts;
  private final StateLoop stateLoop;

  /** Only {@link #stateLoop} may touch it, but for its methods that say otherwise. */
  private final ShardState state;

  private final LedgerRepair repair;
  private final ArchiveReader archive;
  private final DiskDelay writeDelay;
  private final WallClock clock;

  private final QueryServer queries;
  private final BorderMail mail;
  private @Nullable Leadership leadership;
  private long beats;
  private volatile boolean closed;

  /** Starts the member. {@code placement} gives the latest one, on any thread. */
  public ShardMember(
      Host host,
      Peers peers,
      ShardConfig origin,
      Supplier<ShardConfig> known,
      Start start,
      int shard,
      Placement founding,
      Supplier<Placement> placement,
      GroupSettings settings,
      FeedRouter ownReaders,
      BorderMail mail,
      BooleanSupplier nodeIsBehind) {
    this.mail = mail;
    this.shard = shard;
    this.placement = placement;
    Placement first = placement.get();
    Supplier<List<Integer>> others =
        () ->
            placement.get().shardMembers().get(shard).stream()
                .filter(node -> node != peers.self())
                .toList();
    group = Group.open(host, peers, groupName(shard), first.foundersOf(shard, founding), settings);
    worker = host.newWorker("ledger-" + shard);
    stripes = new Stripes(shard, peers, placement, group.loop());
    writeDelay = new DiskDelay(group.loop()::monotonicNanos);
    ledger = new Ledger(host.disk(Ledger.folderOf(shard)), writeDelay::write);
    state = new ShardState(shard, origin, known, ledger);
    head = new ShardHead(state.head());
    windowStarts = new WindowStarts(group.loop(), head);
    stateLoop = new StateLoop(group.loop(), host.newWorker("state-" + shard), state);
    lost = new LostPositions(peers, shard, group.loop(), head.tail(), start);
    progressTokens = new ProgressTokens(peers, shard, group.loop(), head, start);
    newRuns = new NewRuns(peers.self(), start, group.loop(), this::onRoleChange);
    proposer =
        new Proposer(shard, group, head, stateLoop, peers, nodeIsBehind, this::onDraftChange);
    configProposer =
        new ConfigProposer(
            group,
            proposer,
            head,
            known,
            start,
            lost,
            progressTokens,
            newRuns::haveOthersRunOn,
            this::endLeadership);
    // While the members change, the only whole ledgers may be those of voters that are to leave.
    Supplier<List<Integer>> holders =
        () ->
            Stream.concat(others.get().stream(), group.status().voters().stream())
                .filter(node -> node != peers.self())
                .distinct()
                .toList();
    repair =
        new LedgerRepair(
            ledger, peers, shard, worker, holders, () -> placement.get().nodes().size());
    archive =
        new ArchiveReader(
            ledger, () -> stateLoop.execute(repair::scrub), host.newWorker("archive-" + shard));
    clock = host.clock();

    queries =
        new QueryServer(
            shard,
            peers,
            group,
            host.newBackgroundWorker("pages-" + shard),
            head,
            stateLoop,
            stateLoop.slices(),
            state,
            repair,
            this::fence,
            writeDelay::isSlow,
            ownReaders);
    for (String topic : List.of(ToShard.urgentTopic(shard), ToShard.topic(shard))) {
      peers.listen(topic, group.loop(), (node, _, message) -> receive(node, ToShard.read(message)));
    }
    peers.listen(
        BorderRouter.topic(shard),
        group.loop(),
        (_, _, message) -> receive(Protos.parse(ForwardedLetter.parser(), message)));
    group.loop().execute(this::beat);
    NodeChanges.place(group, first, first.shardMembers().get(shard), start.outsiders());
    group.admitNewcomerWhile(() -> hasHadNoPlace(shard, known.get(), start));
    group.start(this);
  }

  /** Such a shard has given no verdict, and the rest of its log is made again if it is lost. */
  private static boolean hasHadNoPlace(int shard, ShardConfig known, Start start) {
    return shard >= known.placement().firstShardCount()
        && known.revision() >= start.confirmedRevision()
        && !start.wasEmptied()
        && !start.isFromBackup()
        && known.placement().shardOfPlace().stream().noneMatch(shards -> shards.contains(shard));
  }

  public static String groupName(int shard) {
    return "shard-" + shard;
  }

  public Group group() {
    return group;
  }

  /** What keeps this member from serving, for a person, or empty. Any thread may call this. */
  public String awaited() {
    if (group.serving() && group.leader() != Leader.NONE) {
      return "";
    }
    String ledger = repair.progress();
    String waitingFor = group.status().waitingFor();
    return "shard "
        + shard
        + ": "
        + (!ledger.isEmpty()
            ? "it waits for " + ledger
            : waitingFor.isEmpty() ? "it is starting" : waitingFor);
  }

  /** Any thread may call this. */
  public boolean isLedgerVerified() {
    return repair.isVerified();
  }

  /** Any thread may call this. */
  public boolean isRenumbered() {
    return lost.wereSkipped();
  }

  /** The last time of which the shard has lost history, or 0. Any thread may call this. */
  public long lostThroughMs() {
    return state.lostThroughMs();
  }

  /** See {@link LedgerRepair#readThrough}. Any thread may call this. */
  public CompletableFuture<Boolean> readLedgerThrough() {
    CompletableFuture<Boolean> wasWhole = new CompletableFuture<>();
    group.loop().execute(() -> stateLoop.execute(() -> repair.readThrough(wasWhole::complete)));
    return wasWhole;
  }

  /** See {@link ProgressTokens#latestMs}. */
  public long progressTokenMs() {
    return progressTokens.latestMs();
  }

  /** Takes up the node's latest configuration, if this member leads. Any thread may call this. */
  public void advance() {
    group.loop().execute(configProposer::advance);
  }

  /** Any thread may call this. */
  public boolean isFencedAt(long revision) {
    return state.fencedRevision() == revision;
  }

  private @Nullable Fencing fence(long revision, long fromMs) {
    Fencing answer = state.answerTo(revision, fromMs);
    if (answer == null && revision == state.revision()) {
      group.loop().execute(() -> configProposer.fence(revision, fromMs));
    }
    return answer;
  }

  /** Says whether it has committed them, which only the leader can. Any thread may call this. */
  public CompletableFuture<Boolean> takeHandoverData(HandoverData handed) {
    CompletableFuture<Boolean> taken = new CompletableFuture<>();
    group
        .loop()
        .execute(
            () -> {
              if (leadership == null) {
                taken.complete(false);
              } else {
                proposer.propose(
                    handed,
                    committed ->
                        taken.complete(committed && head.changeNumber() == handed.changeNumber()));
              }
            });
    return taken;
  }

  /** The feed's position, if the shard is at that revision. Any thread may call this. */
  public CompletableFuture<OptionalLong> positionAt(long revision) {
    return CompletableFuture.supplyAsync(
        () ->
            head.revision() == revision ? OptionalLong.of(head.tail().end()) : OptionalLong.empty(),
        group.loop());
  }

  /** Stops for good. Any thread may call this. */
  public void close() {
    closed = true;
    group.loop().execute(this::onRoleChange);
    group.close();
  }

  @Override
  public void apply(long index, byte[] entry) {
    throw new UnsupportedOperationException("some entries of a shard need its other thread");
  }

  @Override
  public void apply(long index, byte[] entry, Runnable applied) {
    stateLoop.follow(head, entry, queries::afterEntries, applied);
  }

  @Override
  public long holdMicros(byte[] entry) {
    return stateLoop.holdMicros(head, windowStarts, entry);
  }

  @Override
  public long backlogBytes() {
    return stateLoop.backlogBytes();
  }

  @Override
  public long takeWorkNanos() {
    return stateLoop.takeWorkNanos();
  }

  @Override
  public void afterEntries() {
    queries.afterEntries();
    if (leadership != null && writeDelay.shouldHandOver(group.loop().monotonicNanos())) {
      RareBranch.LEADER_YIELDS_TO_SLOW_LEDGER.reached();
      LOG.warn("the disk is slow to write the ledger; offering the lead to another member");
      group.handOver();
    }
  }

  /** Before the first entry the state's loop has no task, so the Raft loop may read the state. */
  @Override
  public Image snapshot() {
    return state.snapshot()::toBytes;
  }

  @Override
  public void snapshotSoon(Consumer<Image> taken) {
    stateLoop.snapshot(out -> taken.accept(out::toBytes));
  }

  @Override
  public void sync(Runnable synced) {
    stateLoop.execute(
        () ->
            worker.execute(
                () -> {
                  ledger.sync();
                  synced.run();
                }));
  }

  @Override
  public void restore(byte[] snapshot, Runnable complete) {
    proposer.dropDraft();
    stateLoop.restore(snapshot, head, () -> repair.complete(() -> group.loop().execute(complete)));
  }

  @Override
  public void onRoleChange() {
    proposer.followRole();
    boolean leading =
        proposer.hasDraft() && !closed && configProposer.isUpToDate() && newRuns.mayGoOn();
    if (!leading && !closed) {
      configProposer.advance();
    }
    long term = group.status().term();
    if (leadership != null && (!leading || leadership.term() != term)) {
      endLeadership();
    }
    if (leading && leadership == null && newRuns.mayBegin(head.revision())) {
      FromShard.Leader self = new FromShard.Leader(shard, term, stripes.peers().self());
      leadership =
          new Leadership(
              self,
              group,
              proposer,
              clock,
              stripes,
              archive,
              mail,
              this::endLeadership,
              this::onReportsLost);
    }
  }

  private void onDraftChange() {
    endLeadership();
    if (proposer.hasDraft()) {
      onRoleChange();
    } else {
      group.loop().execute(this::onRoleChange);
    }
  }

  @Override
  public void onNewRun(int node) {
    lost.tell(List.of(node));
    newRuns.add(node);
    onRoleChange();
  }

  @Override
  public void onRejoined(int node) {
    newRuns.rejoined(node);
  }

  @Override
  public void onStartFromMinority(boolean overridden) {
    lost.presumeAfterStartFromMinority(overridden);
  }

  private void onReportsLost() {
    lost.presume(group.status().term());
    configProposer.advance();
  }

  /** If this member still leads, the next report or beat begins a new term. */
  private void endLeadership() {
    if (leadership != null) {
      leadership.end();
      leadership = null;
    }
  }

  private void receive(int node, ToShard message) {
    if (message.stripe() >= placement.get().stripes()) {
      throw new MalformedException("there is no stripe " + message.stripe());
    }
    if (message instanceof ToShard.Echo(int stripe, long sentMs)) {
      stripes
          .peers()
          .send(node, FromShard.topic(stripe), new FromShard.Echo(shard, sentMs).toBytes());
      return;
    }
    if (message instanceof ToShard.Returned returned) {
      stripes.passBack(returned);
      return;
    }
    if (leadership == null) {
      onRoleChange();
    }
    if (leadership != null) {
      leadership.receive(node, message);
      return;
    }
    GroupStatus status = group.status();
    boolean known = status.leader() != Leader.NONE && status.leader() != stripes.peers().self();
    if (message instanceof ToShard.Relayed relayed) {
      if (known) {
        stripes.passOn(node, relayed, status.leader());
      }
      return;
    }
    stripes.send(
        new Source(node, message.stripe()),
        new FromShard.Leader(
            shard, status.term(), known ? status.leader() : FromShard.Leader.NOBODY));
  }

  private void receive(ForwardedLetter forwarded) {
    if (leadership != null) {
      leadership.receive(
          forwarded.getRegion(),
          forwarded.getNode(),
          Protos.parse(BorderLetter.parser(), forwarded.getLetter().toByteArray()));
    }
  }

  private void beat() {
    if (closed) {
      return;
    }
    progressTokens.beat();
    lost.tell(placement.get().shardMembers().get(shard));
    configProposer.advance();
    if (state.isAdopting()) {
      proposer.askForCheckpoint();
    }

    onRoleChange();
    if (group.leading() && newRuns.isUnfitToLead()) {
      group.handOver();
    }
    if (!placement.get().shardMembers().get(shard).contains(stripes.peers().self())) {
      // This member is to leave, perhaps before a snapshot syncs its ledger, and those that stay
      // may yet fetch that.
      sync(() -> {});
    }
    if (++beats % BEATS_PER_SCRUB == 0 && group.serving()) {
      stateLoop.execute(repair::scrubSlowly);
    }
    group.loop().schedule(BEAT_MICROS, this::beat);
  }
}
