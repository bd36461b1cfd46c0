package jigsaw.squad;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.fold.SquadFold;
import jigsaw.core.log.Base;
import jigsaw.core.log.EventReader;
import jigsaw.core.log.RangeSet;
import jigsaw.core.report.FoldSink;
import jigsaw.store.EncodedBatch;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the folds of the squads for which this replica is active. A takeover, a restart and a refold
 * all begin alike: with the latest snapshot, its open reports, and then a {@link FoldBacklog}.
 */
final class Folds {
  private static final Logger LOG = LoggerFactory.getLogger(Folds.class);

  /** Leaves room for the age of live input. */
  private static final long LONGEST_ROUND_MS = FoldSink.LONGEST_DEFERRAL_MS - 5000;

  /** Spreads the squads' rounds. */
  private static final long STAGGER_MS = 1733;

  private static final long OVERDUE_CHECK_MS = 250;

  private final StripeContext stripe;
  private final StoredLogs logs;
  private final Reports reports;
  private final Signatures signatures;
  private final EventReader reader = new EventReader();
  private final List<SquadReplica> running = new ArrayList<>();
  private final Coalesced coverAll;
  private Consumer<SquadReplica> caughtUp = _ -> {};
  private long tickedMs;

  Folds(StripeContext stripe, StoredLogs logs, Reports reports, Signatures signatures) {
    this.stripe = stripe;
    this.logs = logs;
    this.reports = reports;
    this.signatures = signatures;
    this.coverAll = new Coalesced(stripe.loop(), this::reportAllCoverage);
    this.tickedMs = stripe.nowMs();
  }

  /** The listener hears of each fold that has begun and now has all that is durable here. */
  void onCaughtUp(Consumer<SquadReplica> listener) {
    caughtUp = listener;
  }

  /** Makes the replica active, in place of any fold that it has. The work is done in slices. */
  void start(SquadReplica squad) {
    stop(squad);
    squad.active = true;
    squad.startedMs = stripe.nowMs();
    stripe.scheduler().defer(Priority.LIVE, () -> load(squad));
  }

  /**
   * Makes the replica a standby. Its facts still go to the shards, but on new streams: a shard must
   * never take one agent's coverage from this fold and another's from a later one, since neither
   * fold's totals need include both.
   */
  void stop(SquadReplica squad) {
    squad.active = false;
    if (running.remove(squad)) {
      squad.fold = null;
      squad.backlog = null;
      squad.reports.release();
      reports.streams().forEach(ReportStream::renew);
      coverAll.request();
    }
  }

  /** The squads that have a fold here. */
  Collection<SquadReplica> running() {
    return running;
  }

  /** A new stream needs this. */
  void reportAllCoverage() {
    running.forEach(SquadReplica::reportAllCoverage);
    reports.sendBatch();
  }

  private int load(SquadReplica squad) {
    if (!squad.active || squad.fold != null) {
      return 0;
    }
    SquadFold fold = fromSnapshot(squad);
    if (fold == null) {
      squad.snapshot = null;
      fold = newFold(squad);
      basesOf(squad).forEach(fold::skipTo);
    }
    squad.fold = fold;
    running.add(squad);
    for (AgentReplica agent : squad.agents) {
      if (!agent.disputes.isEmpty()) {
        fold.twoAccounts(agent.index, agent.disputes.first(0));
      }
    }
    FoldBacklog backlog = new FoldBacklog(squad, fold, logs);
    squad.backlog = backlog;
    queueStep(squad, backlog);
    return Parcel.STEP_EVENTS;
  }

  /** Queues the snapshot's open reports too, and so ahead of any coverage from the fold. */
  private @Nullable SquadFold fromSnapshot(SquadReplica squad) {
    Snapshot snapshot = squad.snapshot;
    SquadFold fold = snapshot == null ? null : restored(squad, snapshot.fold());
    if (snapshot != null && fold != null) {
      try {
        reports.inherit(snapshot.open());
      } catch (MalformedException e) {
        LOG.warn("folding squad {} anew: {}", squad.index, e.getMessage());
        return null;
      }
    }
    return fold;
  }

  /** Null if the state is unusable, or needs evidence that has expired. */
  private @Nullable SquadFold restored(SquadReplica squad, byte[] state) {
    SquadFold fold = newFold(squad);
    try {
      fold.restore(new ByteReader(state));
    } catch (MalformedException e) {
      LOG.warn("folding squad {} anew: {}", squad.index, e.getMessage());
      return null;
    }
    return basesOf(squad).stream().allMatch(fold::hasPassed) ? fold : null;
  }

  private SquadFold newFold(SquadReplica squad) {
    return new SquadFold(
        stripe.rulebook(),
        squad.index,
        new DurableEvents(logs.store(), agent -> durableOf(squad, agent)),
        squad.reports,
        signatures::isSignedByUnrevoked);
  }

  private RangeSet durableOf(SquadReplica squad, int agent) {
    return squad.agents.get(stripe.rulebook().roster().slotOf(agent)).durable.events();
  }

  private List<Base> basesOf(SquadReplica squad) {
    return squad.agents.stream()
        .map(agent -> logs.store().base(agent.index))
        .filter(Objects::nonNull)
        .toList();
  }

  private void queueStep(SquadReplica squad, FoldBacklog backlog) {
    backlog.queued = true;
    // Only a replay waits for the shards, and one event can make a fact for every place.
    Priority priority = backlog.isLong() || reports.isBackedUp() ? Priority.REPLAY : Priority.LIVE;
    stripe.scheduler().defer(priority, () -> step(squad, backlog));
  }

  private int step(SquadReplica squad, FoldBacklog backlog) {
    backlog.queued = false;
    if (!backlog.equals(squad.backlog)) {
      return 0;
    }
    int folded = backlog.step();
    stripe.count(Counters.Name.EVENTS_REFOLDED, folded);
    if (backlog.isDone()) {
      squad.backlog = null;
      if (backlog.foldedEvents() > 0) {
        LOG.info(
            "squad {} is folded here after {} ms and {} stored events",
            squad.index,
            stripe.nowMs() - squad.startedMs,
            backlog.foldedEvents());
      }
      // Live Violations wait for the facts and the answers, and should not queue behind coverage.
      reports.sendBatch();
      caughtUp.accept(squad);
      backlog.fold.reportAllCoverage();
    } else if (folded > 0) {
      queueStep(squad, backlog);
    }
    return folded;
  }

  /**
   * Folds a batch that has become durable, if this replica folds. It may overlap what is folded.
   */
  void onDurable(SquadReplica squad, EncodedBatch batch, boolean urgent) {
    SquadFold fold = squad.fold;
    if (fold == null) {
      return;
    }
    if (batch.isMarker()) {
      reports.beginFolding(urgent, stripe.mission().endOf(batch.first()));
      fold.fold(batch.marker());
    } else {
      reader.open(batch.bytes(), batch.offset(), batch.length()).next();
      reports.beginFolding(urgent, reader.timeMs());
      fold.fold(batch.agent(), batch.bytes(), batch.offset(), batch.length());
    }
    reports.endFolding();
  }

  /** Carries a fold over to the stripe's new mission version, as a snapshot would. */
  void followMission(SquadReplica squad) {
    if (squad.fold == null) {
      return;
    }
    ByteWriter state = new ByteWriter(16 << 10);
    squad.fold.write(state);
    SquadFold fold = restored(squad, state.toBytes());
    if (fold == null) {
      start(squad);
    } else {
      squad.fold = fold;
      squad.startedMs = stripe.nowMs();
      squad.backlog = new FoldBacklog(squad, fold, logs);
      queueStep(squad, squad.backlog);
    }
  }

  void tick() {
    long nowMs = stripe.nowMs();
    long roundMs = Math.min(LONGEST_ROUND_MS, stripe.mission().windowMs());
    for (SquadReplica squad : running) {
      SquadFold fold = Objects.requireNonNull(squad.fold);
      if (squad.backlog != null && !squad.backlog.queued) {
        queueStep(squad, squad.backlog);
      }
      if (fold.mayBeBehind() && !squad.sealing) {
        squad.sealing = true;
        stripe.scheduler().defer(Scheduler.Queue.SEALING, () -> seal(squad));
      }
      if (hasTurned(OVERDUE_CHECK_MS, 0, nowMs)) {
        fold.reportOverdue(stripe.loop().wallMs());
      }
      // Like any coverage, an outline takes along the continuations that are held back.
      if (hasTurned(roundMs, STAGGER_MS * squad.index, nowMs)) {
        fold.reportOutline();
      }
    }
    tickedMs = nowMs;
  }

  private boolean hasTurned(long periodMs, long offsetMs, long nowMs) {
    return Math.floorDiv(nowMs + offsetMs, periodMs)
        != Math.floorDiv(tickedMs + offsetMs, periodMs);
  }

  /** Lets a fold read back what a closed gap now lets it seal. */
  private int seal(SquadReplica squad) {
    squad.sealing = squad.fold != null && squad.fold.catchUp(Parcel.STEP_EVENTS);
    if (!squad.sealing) {
      return 0;
    }
    stripe.scheduler().defer(Scheduler.Queue.SEALING, () -> seal(squad));
    return Parcel.STEP_EVENTS;
  }
}
