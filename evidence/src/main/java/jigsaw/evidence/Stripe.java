package jigsaw.evidence;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import jigsaw.core.log.EntryRanges;
import jigsaw.core.log.LogBase;
import jigsaw.core.log.RangeSet;
import jigsaw.core.probe.RareBranch;
import jigsaw.core.rule.Rulebook;
import jigsaw.evidence.checkpoint.Checkpoint;
import jigsaw.evidence.checkpoint.Checkpointer;
import jigsaw.evidence.checkpoint.SnapshotShipping;
import jigsaw.evidence.context.Counters;
import jigsaw.evidence.context.Priority;
import jigsaw.evidence.context.StoredLogs;
import jigsaw.evidence.context.StripeContext;
import jigsaw.evidence.intake.LinkPoller;
import jigsaw.evidence.intake.Sessions;
import jigsaw.evidence.intake.Signatures;
import jigsaw.evidence.peer.Peer;
import jigsaw.evidence.peer.PeerChannels;
import jigsaw.evidence.peer.PeerMessage;
import jigsaw.evidence.query.CopyCheck;
import jigsaw.evidence.query.MoveProgress;
import jigsaw.evidence.repair.CopyChecker;
import jigsaw.evidence.repair.LostCopies;
import jigsaw.evidence.repair.Reconciler;
import jigsaw.evidence.repair.Repair;
import jigsaw.evidence.repair.RepairServer;
import jigsaw.evidence.repair.Summaries;
import jigsaw.evidence.replication.Reconfirmer;
import jigsaw.evidence.replication.Replication;
import jigsaw.evidence.report.Folds;
import jigsaw.evidence.report.ReportStream;
import jigsaw.evidence.report.Reports;
import jigsaw.evidence.report.Roles;
import jigsaw.evidence.report.ShardInbox;
import jigsaw.evidence.retention.BaseExchange;
import jigsaw.evidence.retention.ExpiryConsent;
import jigsaw.evidence.retention.ExpiryRound;
import jigsaw.evidence.retention.ExpiryTerms;
import jigsaw.evidence.retention.MovedSquadCleaner;
import jigsaw.evidence.retention.ReturnedLogs;
import jigsaw.evidence.state.AgentReplica;
import jigsaw.evidence.state.Replicas;
import jigsaw.evidence.state.SquadReplica;
import jigsaw.evidence.store.EvidenceStore;
import jigsaw.host.Disk;
import jigsaw.host.Loop;
import jigsaw.wire.Membership;
import jigsaw.wire.Placement;
import jigsaw.wire.Timings;
import jigsaw.wire.report.FromShard;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Assembles the parts that serve one stripe's squads, and drives their timers. One loop owns it.
 *
 * <p>A frame of evidence takes these steps. An urgent one takes them at once, and the others
 * together, in the rounds that {@link #afterPolling} ends.
 *
 * <ol>
 *   <li>{@link Sessions} reads it from its agent's link, and checks it.
 *   <li>{@link Replication} journals it, and streams it to the squad's other replicas.
 *   <li>Once two of them have synced it, it is durable, and its session acknowledges it.
 *   <li>If this replica is active ({@link Roles}), {@link Folds} turns it into facts and coverage.
 *   <li>{@link Reports} sends those to the shards.
 *   <li>{@link Checkpointer} later saves the folds, so that a restart need not read it again.
 * </ol>
 *
 * <p>What a replica has missed, it finds by {@link Summaries} and fetches by {@link Repair}.
 */
final class Stripe implements PeerChannels.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(Stripe.class);
  private static final long TICK_MICROS = Timings.STRIPE_TICK_MS * 1000;
  private static final long TICKS_PER_ROUND = Timings.STRIPE_ROUND_MS / Timings.STRIPE_TICK_MS;
  private static final long TICKS_PER_SUMMARY = Timings.PEER_HEARTBEAT_MS / Timings.STRIPE_TICK_MS;
  private static final long TICKS_PER_REPORT = Timings.REPORT_BATCH_MS / Timings.STRIPE_TICK_MS;
  private static final long TICKS_PER_POLL = Timings.POLL_MS / Timings.STRIPE_TICK_MS;
  private static final int TICKS_PER_SWEEP = 160;

  /** A round that holds this much gains nothing by growing, and would soon hold up the intake. */
  private static final long FULL_ROUND_BYTES = 512 << 10;

  // The parts that answer callers.
  final StoredLogs logs;
  final Sessions sessions;
  final EvidencePager evidence;
  final CopyChecker copyChecker;
  final StatusCollector statusCollector;
  final Replication replication;
  final Reconfirmer reconfirmer;
  final Reconciler reconciler;

  /** Whether agents' frames or reports to a shard are queueing. Any thread may read it. */
  volatile boolean behind;

  private final StripeContext context;
  private final PeerChannels channels;
  private final Reports reports;
  private final Replicas replicas;
  private final Folds folds;
  private final Roles roles;
  private final SnapshotShipping shipping;

  private final Repair repair;
  private final RepairServer repairServer;
  private final Summaries summaries;
  private final LinkPoller poller;
  private final Checkpointer checkpointer;
  private final BaseExchange bases;
  private final ExpiryConsent consent;
  private final ReturnedLogs returns;
  private final MovedSquadCleaner eraser;
  private final int squadsAtStart;
  private Placement placement;
  private long ticks;
  private boolean startsWithLostData;

  Stripe(
      StripeContext context,
      EvidenceStore store,
      Signatures signatures,
      Disk checkpointDisk,
      Loop checkpointWorker,
      Loop loadWorker,
      LostCopies losses,
      Placement placement) {
    this.context = context;
    this.placement = placement;
    squadsAtStart = placement.squadReplicas().size();
    poller = new LinkPoller(context, signatures, this::afterPolling);
    logs = new StoredLogs(context, store);
    channels = new PeerChannels(context);
    reports = new Reports(context, placement);
    folds = new Folds(context, logs, reports, signatures::isSignedByUnrevoked, loadWorker);
    replicas = new Replicas(context, logs);
    roles = new Roles(context, logs, replicas, folds, reports, channels);
    shipping = new SnapshotShipping(context, replicas, channels, roles::onSnapshot);
    replication = new Replication(context, logs, replicas, folds, channels);
    reconfirmer = new Reconfirmer(context, logs, replicas, replication);
    repair = new Repair(context, logs, replicas, replication.copy, channels);
    repairServer = new RepairServer(context, logs, replicas, channels);
    summaries = new Summaries(context, replicas, channels, repair);
    reconciler = new Reconciler(context, replicas, channels, summaries, losses);
    copyChecker = new CopyChecker(context, logs, replicas, reconciler);
    sessions =
        new Sessions(
            context,
            logs,
            replicas,
            reports,
            replication,
            signatures,
            reconciler::awaitAcknowledged,
            placement);
    statusCollector = new StatusCollector(context, logs, replicas, sessions, reports);
    bases = new BaseExchange(context, logs, replicas, channels);
    consent = new ExpiryConsent(context, logs.promised, replicas, channels, bases);
    returns =
        new ReturnedLogs(
            context,
            logs,
            (agent, batches, answer) ->
                reconfirmer.takeIn(agent, batches, replication.copy, answer));
    evidence = new EvidencePager(logs, replicas, reconciler, returns);
    eraser =
        new MovedSquadCleaner(
            context, logs, returns, placement, () -> place(this.placement, Checkpoint.NONE));
    checkpointer =
        new Checkpointer(
            context, replicas, folds, reports, shipping, checkpointDisk, checkpointWorker);
  }

  void start(Placement placement, Checkpoint checkpoint, boolean lostData) {
    startsWithLostData = lostData;
    place(placement, checkpoint);
    startsWithLostData = false;
    bases.start();
    logs.store().onDamage(this::onDamage);
    logs.store().expiry().onAdopted(this::onBases);
    context.scheduler().holdBacklogsWhile(reports::isBackedUp);
    channels.listen(this);
    returns.listen();
    ShardInbox inbox =
        new ShardInbox(
            context,
            logs.old,
            reports,
            replicas,
            folds,
            sessions::hintAgentsIn,
            sessions::tellEase,
            this::onShardLostReports);
    folds.onCaughtUp(inbox::answerRecent);
    context.peers().listen(FromShard.topic(context.index()), context.loop(), inbox);
    tick();
  }

  void apply(Rulebook rulebook, Placement placement) {
    if (reports.apply(placement)) {
      folds.reportAllCoverage();
    }
    if (rulebook.mission().changeNumber() != context.mission().changeNumber()) {
      int before = context.mission().changeNumber();
      context.followed().set(rulebook);
      replicas.followMission();
      logs.promised.followMission();
      bases.followMission(before);
      replicas.squads().forEach(folds::followMission);
    }
    place(placement, Checkpoint.NONE);
    checkpointer.hurry();
    sessions.follow(placement);
    sessions.sweep();
  }

  private void onShardLostReports(int shard) {
    RareBranch.SHARD_HAS_LOST_REPORTS.reached();
    LOG.warn("shard {} has lost reports that it had committed; folding all evidence anew", shard);
    replicas.squads().forEach(squad -> squad.snapshots.clear());
    refoldAll();
  }

  /** Does to the folds and streams what a restart would. The store gives back all that is later. */
  private void refoldAll() {
    context.count(Counters.Name.REFOLDS, 1);
    reports.restart();
    replicas.squads().stream().filter(SquadReplica::isActive).forEach(folds::start);
  }

  private void place(Placement placement, Checkpoint checkpoint) {
    this.placement = placement;
    reconciler.follow(placement);
    int self = context.peers().self();
    Set<Integer> peerNodes = new HashSet<>();
    for (int index = 0; index < placement.squadReplicas().size(); index++) {
      Membership membership = placement.membership(index);
      SquadReplica squad = replicas.squad(index);
      if (placement.stripeOf(index) == context.index()
          && membership.holders().contains(self)
          && !eraser.isErasing(index)) {
        peerNodes.addAll(membership.holders());
        enter(squad != null ? squad : add(index, checkpoint), membership);
      } else if (squad != null) {
        folds.stop(squad);
        replicas.drop(squad);
      }
    }
    channels.follow(placement.version(), peerNodes);
    replication.followPeers();
    roles.followPeers();
    eraser.follow(placement);
  }

  private SquadReplica add(int index, Checkpoint checkpoint) {
    SquadReplica squad = replicas.add(index, checkpoint.durable().getOrDefault(index, List.of()));
    if (startsWithLostData) {
      squad.noteLostData();
    }
    checkpoint.snapshots().stream()
        .filter(snapshot -> snapshot.squad() == index)
        .forEach(squad.snapshots::keepIfLater);
    return squad;
  }

  private void enter(SquadReplica squad, Membership next) {
    Membership before = squad.membership();
    if (next.equals(before)) {
      return;
    }
    squad.enter(next, placement.stripes(), channels::peer);
    // A node leaves a squad unawares, but joins one only by taking part in the move.
    int self = context.peers().self();
    if (squad.index >= squadsAtStart
        && before.members().isEmpty()
        && next.members().contains(self)) {
      // The placement was confirmed at the start. Of a younger squad, no disk can be an old one.
      squad.reconcile();
      reconciler.enterEpoch(squad);
    } else if (next.epoch() == before.epoch() + 1
        || (before.members().contains(self) && next.members().contains(self))) {
      reconciler.enterEpoch(squad);
    } else {
      // In the epochs that it missed, this node may have been out of the squad.
      reconciler.reconcile(squad);
    }
  }

  private void onBases(List<LogBase> adopted) {
    for (SquadReplica overtaken : bases.follow(adopted)) {
      context.count(Counters.Name.REFOLDS, 1);
      folds.start(overtaken);
    }
  }

  CopyCheck checkOldEvidence(boolean whole) {
    if (whole && !logs.store().isReadThrough()) {
      return CopyCheck.lacking("it is still checking its disk for damage");
    }
    if (eraser.isReturning() && returns.areIgnored()) {
      // Their upgrade needs a restart, which loses nothing.
      return whole
          ? CopyCheck.lacking(
              Membership.STILL_RETURNING
                  + ", and none of their members takes it. Upgrade or start those")
          : CopyCheck.NOTHING_HELD;
    }
    return eraser.isReturning()
        ? CopyCheck.lacking(Membership.STILL_RETURNING)
        : CopyCheck.NOTHING_HELD;
  }

  private void onDamage(int index, RangeSet events, RangeSet windows) {
    AgentReplica agent = replicas.agent(index);
    if (agent != null) {
      agent.lose(new EntryRanges(events, windows));
      summaries.review(agent);
      reconciler.reconcile(agent.squad);
    }
  }

  private void tick() {
    context.loop().schedule(TICK_MICROS, this::tick);
    poller.tick(ticks % TICKS_PER_POLL == 0);
  }

  /** All that the polled links have brought shares one sync, and one message to each peer. */
  private void afterPolling() {
    replication.tick();
    boolean endsRound = ticks % TICKS_PER_ROUND == 0;
    if (endsRound || replication.live.unfinishedBytes() >= FULL_ROUND_BYTES) {
      replication.endRound();
    }
    if (endsRound) {
      eraser.tick();
      checkpointer.tick();
    }
    channels.tick();
    roles.tick(ticks % TICKS_PER_SUMMARY == 0, sessions.lagMs());
    if (ticks % TICKS_PER_SUMMARY == 0) {
      summaries.sendRound(replication.missedByPartners());
      reconfirmer.tick();
    }
    sessions.tick(poller.busyMs());
    summaries.tick();
    repair.tick(replication.isBusyWithReplay());
    reconciler.tick();
    folds.tick();
    shipping.tick();
    reports.tick();
    statusCollector.tick();
    behind =
        sessions.lagMs() > Timings.LEAST_LAG_MS
            || reports.streams().stream().anyMatch(stream -> stream.lagMs() > 0);
    context.scheduler().tick();
    if (reports.streams().stream().anyMatch(ReportStream::awaitsRefold)) {
      RareBranch.OUTBOX_OVERFLOWS.reached();
      LOG.warn("a shard is back after its outbox overflowed; folding again from the snapshots");
      refoldAll();
    }
    // By now the last round is durable and folded, so its facts wait no longer than they must.
    if (ticks % TICKS_PER_REPORT == 1) {
      reports.sendRoutineBatch();
    }
    if (ticks % TICKS_PER_SWEEP == 0) {
      sessions.sweepInSlices();
      channels.releaseBuffers();
      logs.store().releaseBuffers();
    }
    ticks++;
  }

  @Override
  public void receive(Peer peer, Priority priority, PeerMessage message) {
    switch (message) {
      case PeerMessage.Append append -> replication.onAppend(peer, priority, append);
      case PeerMessage.Ack ack -> replication.onAck(peer, ack);
      case PeerMessage.Rewind rewind -> replication.onRewind(peer, rewind);
      case PeerMessage.Summary summary -> {
        summaries.onSummary(peer, summary);
        bases.onSummary(peer, summary);
      }
      case PeerMessage.NewBase offer -> bases.onBase(peer, offer);
      case PeerMessage.MayExpire asked -> consent.onQuestion(peer, asked.question());
      case PeerMessage.ExpiryVote vote -> consent.onAnswer(peer, vote.answer());
      case PeerMessage.Fetch fetch -> repairServer.onFetch(peer, priority, fetch);
      case PeerMessage.FetchResponse response -> repair.onFetchResponse(peer, priority, response);
      case PeerMessage.RangesRequest call -> reconciler.onRangesRequest(peer, call);
      case PeerMessage.Roll roll -> reconciler.onRoll(peer, roll);
      case PeerMessage.Status status -> roles.onStatus(peer, status);
      case PeerMessage.SnapshotPart part -> shipping.onPart(peer, part);
      case PeerMessage.Proof proof -> {
        AgentReplica agent = replicas.sharedWith(peer, proof.other().agent());
        if (agent != null) {
          replication.copy.witness(agent, proof.other());
        }
      }
    }
  }

  @Override
  public void restarted(Peer peer) {
    summaries.forget(peer);
    checkpointer.hurry();
    replication.onRestart(peer);
  }

  void expire(ExpiryTerms terms, Consumer<Map<Integer, Long>> done) {
    new ExpiryRound(context, logs, replicas, consent, bases, terms, done).start();
  }

  boolean isRefilled() {
    return replicas.squads().stream().noneMatch(SquadReplica::isRefilling);
  }

  List<MoveProgress> moveProgress() {
    return replicas.squads().stream()
        .filter(squad -> squad.membership().isMoving())
        .map(squad -> squad.progress(context.nowMs(), logs.isFit()))
        .toList();
  }

  /** Any thread may call this. */
  long expiredThroughMs() {
    return logs.store().expiry().throughMs();
  }

  Optional<LogBase> base(int agent) {
    return Optional.ofNullable(logs.store().base(agent));
  }
}
