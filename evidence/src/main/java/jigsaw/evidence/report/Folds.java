package jigsaw.evidence.report;

import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.log.EventReader;
import jigsaw.core.log.Marker;
import jigsaw.core.report.FoldSink;
import jigsaw.core.rule.Reducer;
import jigsaw.core.stamp.Stamp;
import jigsaw.evidence.context.Coalesced;
import jigsaw.evidence.context.Counters;
import jigsaw.evidence.context.Scheduler;
import jigsaw.evidence.context.StoredLogs;
import jigsaw.evidence.context.StripeContext;
import jigsaw.evidence.state.SquadReplica;
import jigsaw.evidence.state.SquadReplica.Role;
import jigsaw.evidence.store.format.EncodedBatch;
import jigsaw.host.Loop;
import jigsaw.summary.SquadFold;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the folds of the squads for which this replica is active. A takeover, a restart and a refold
 * all begin alike: with the latest snapshot, its open reports, and then a {@link FoldBacklog}.
 */
public final class Folds {
  private static final Logger LOG = LoggerFactory.getLogger(Folds.class);

  /**
   * Held-back facts leave with each round of outlines. The 5 s allow for the age of live input, so
   * none is held beyond the longest deferral.
   */
  private static final long LONGEST_ROUND_MS = FoldSink.LONGEST_DEFERRAL_MS - 5000;

  /** Offsets each squad's round from the last one's, so that they do not all report at once. */
  private static final long STAGGER_MS = 1733;

  /**
   * Held totals fall due just after a second begins. Each squad passes them on at its own moment,
   * early enough for the shard to have them before that second ends.
   */
  private static final long FIRST_RELEASE_MS = 100;

  private static final long RELEASE_SPREAD_MS = 500;

  private static final long OVERDUE_CHECK_MS = 250;
  private static final long READ_AHEAD_MS = 10_000;

  /**
   * Live Violations wait for a takeover, so it has slices of its own. In the {@link Scheduler} it
   * would wait behind the notices to the failed node's agents. An urgent batch needs about eight
   * turns of two loops, and waits for a slice in each. So a slice lasts only as long as the loop
   * has spent on other work since the last, and no longer than this.
   */
  private static final long LONGEST_SLICE_NANOS = 2_000_000;

  /** While a healthy peer still reports the squads, every slice is this short. */
  private static final long SHORTEST_SLICE_NANOS = 300_000;

  /** How long the loop leaves to live work, or to the worker, if it is in no hurry to go on. */
  private static final long PAUSE_MICROS = 500;

  /**
   * Squads catch up one after another, which is the least work. Once that has taken this long, as
   * it does after a restart, all get their folds at once so that new evidence does not wait.
   */
  private static final long SLOW_START_MS = 250;

  private static final int SLICE_EVENTS = 32 * Scheduler.READ_EVENTS;

  /** What goes with a squad's fold. */
  private static final class Run {
    final SquadReports sink;
    FoldBacklog backlog;

    // Whether a step of that work waits in the scheduler.
    boolean catchingUp;
    boolean sealing;

    long releasedSecond;

    Run(SquadReports sink, FoldBacklog backlog) {
      this.sink = sink;
      this.backlog = backlog;
    }
  }

  private final StripeContext stripe;
  private final StoredLogs logs;
  private final Reports reports;
  private final FoldLoader loader;
  private final EventReader reader = new EventReader();
  private final Map<SquadReplica, Run> running = new LinkedHashMap<>();
  private final Set<SquadFold> readingAhead = new HashSet<>();

  private final StartingSquads starting;

  /** Whether nobody else reports some of those squads. */
  private boolean hurried;

  private boolean sliceQueued;
  private long sliceEndedNanos;
  private long startingSinceMs;
  private long startingEvents;
  private final Coalesced coverAll;
  private Consumer<SquadReplica> caughtUp = _ -> {};
  private long tickedMs;
  private long batchesDurable;
  private long eventsFolded;
  private long begun;

  public Folds(
      StripeContext stripe,
      StoredLogs logs,
      Reports reports,
      Predicate<Marker> unrevoked,
      Loop worker) {
    this.stripe = stripe;
    this.logs = logs;
    this.reports = reports;
    this.loader = new FoldLoader(stripe, logs, reports, unrevoked);
    this.starting = new StartingSquads(stripe, worker, this::newDecoding);
    this.coverAll = new Coalesced(stripe.loop(), this::reportAllCoverage);
    this.tickedMs = stripe.nowMs();
  }

  /** The listener hears of each fold that has begun and now has all that is durable here. */
  public void onCaughtUp(Consumer<SquadReplica> listener) {
    caughtUp = listener;
  }

  /** Makes the replica active, in place of any fold that it has. The work is done in slices. */
  public void start(SquadReplica squad) {
    startBesidePeer(squad);
    hurried = true;
  }

  /**
   * The same for a squad that a healthy peer goes on reporting until this replica has caught up.
   */
  void startBesidePeer(SquadReplica squad) {
    stop(squad);
    squad.activate();
    enqueue(squad);
  }

  private FoldLoader.Decoding newDecoding(SquadReplica squad) {
    return loader
    .new Decoding(
        squad, new SquadReports(reports, seen -> squad.sightings.add(stripe.mission(), seen)));
  }

  private void enqueue(SquadReplica squad) {
    begun++;
    starting.add(squad);
    if (!sliceQueued) {
      sliceQueued = true;
      startingSinceMs = stripe.nowMs();
      startingEvents = 0;
      stripe.loop().schedule(1, this::startSome);
    }
  }

  /** A live Violation may be waiting for this squad, so it goes first if it has yet to start. */
  void hasten(SquadReplica squad) {
    starting.hasten(squad);
  }

  /**
   * Makes the replica a standby. Its facts still go to the shards, but on new streams: a shard must
   * never take one agent's coverage from this fold and another's from a later one, since neither
   * fold's totals need include both.
   */
  public void stop(SquadReplica squad) {
    squad.noteFoldedUnder(stripe.mission());
    squad.standBy();
    starting.remove(squad);
    Run run = running.remove(squad);
    if (run != null) {
      reports.detach(run.sink);
      coverAll.request();
    }
  }

  /** The squads that have a fold here. */
  public Collection<SquadReplica> running() {
    return running.keySet();
  }

  /** A new stream needs this. */
  public void reportAllCoverage() {
    running().forEach(SquadReplica::reportAllCoverage);
    reports.sendBatch();
  }

  private void startSome() {
    long startNanos = stripe.loop().monotonicNanos();
    long sliceNanos =
        Math.clamp(
            hurried ? startNanos - sliceEndedNanos : 0, SHORTEST_SLICE_NANOS, LONGEST_SLICE_NANOS);
    int events = 0;
    if (hurried && stripe.nowMs() - startingSinceMs >= SLOW_START_MS) {
      for (SquadReplica squad; (squad = starting.firstDecoded()) != null; ) {
        load(squad);
      }
    }
    SquadReplica next = starting.poll(hurried);
    boolean pauses = next == null || !hurried;
    while (next != null) {
      events += advance(next);
      boolean hasTime =
          events < SLICE_EVENTS && stripe.loop().monotonicNanos() - startNanos < sliceNanos;
      next = hasTime ? starting.poll(hurried) : null;
    }
    startingEvents += events;
    sliceEndedNanos = stripe.loop().monotonicNanos();
    sliceQueued = !starting.isEmpty();
    if (sliceQueued) {
      stripe.loop().schedule(pauses ? PAUSE_MICROS : 1, this::startSome);
    } else {
      hurried = false;
      long tookMs = stripe.nowMs() - startingSinceMs;
      LOG.info(
          "now folding {} squads, after {} ms and {} stored events",
          running.size(),
          tookMs,
          startingEvents);
    }
  }

  private Run load(SquadReplica squad) {
    FoldLoader.Decoding decoding = starting.takeDecoding(squad);
    Run run = new Run(decoding.sink, foldWith(squad, loader.load(decoding)));
    running.put(squad, run);
    reports.attach(run.sink);
    return run;
  }

  private int advance(SquadReplica squad) {
    Run run = running.containsKey(squad) ? running.get(squad) : load(squad);
    // What is left of a long backlog goes on as a replay does, from the next tick on.
    if (run.catchingUp || run.backlog.isLong() || reports.isNearlyFull()) {
      return 0;
    }
    int folded = step(squad, run);
    if (squad.role() == Role.CATCHING_UP && logs.old.hasMissed()) {
      goOnLater(Scheduler.Queue.LIVE, squad, run);
    } else if (squad.role() == Role.CATCHING_UP && folded > 0) {
      starting.goOnWith(squad);
    }
    return folded;
  }

  private void goOnLater(Scheduler.Queue queue, SquadReplica squad, Run run) {
    run.catchingUp = true;
    logs.old.resume(queue, () -> catchUp(queue, squad, run));
  }

  private FoldBacklog foldWith(SquadReplica squad, SquadFold fold) {
    squad.foldWith(fold);
    return new FoldBacklog(squad, fold, logs, stripe);
  }

  private int catchUp(Scheduler.Queue queue, SquadReplica squad, Run run) {
    run.catchingUp = false;
    int folded = run.equals(running.get(squad)) ? step(squad, run) : 0;
    if (squad.role() == Role.CATCHING_UP && (folded > 0 || logs.old.hasMissed())) {
      boolean givesWay = run.backlog.isLong() || reports.isNearlyFull();
      goOnLater(givesWay ? Scheduler.Queue.REPLAY : queue, squad, run);
    }
    return folded;
  }

  private int step(SquadReplica squad, Run run) {
    if (squad.role() != Role.CATCHING_UP) {
      return 0;
    }
    int folded = run.backlog.step();
    stripe.count(Counters.Name.EVENTS_REFOLDED, folded);
    if (run.backlog.isDone()) {
      squad.caughtUp();
      // Live Violations wait for the facts and the answers, and should not queue behind coverage.
      reports.sendBatch();
      caughtUp.accept(squad);
      squad.reportAllCoverage();
    }
    return folded;
  }

  /** How many batches have become durable on this stripe, whoever folds them. */
  public long batchesDurable() {
    return batchesDurable;
  }

  /** How many events have been folded as they became durable. */
  public long eventsFolded() {
    return eventsFolded;
  }

  /** How many folds have been begun, or carried over to another version of the mission. */
  public long begun() {
    return begun;
  }

  /** Evidence has become durable for a squad that has no fold here. */
  public void onDurableWithNoFold() {
    batchesDurable++;
  }

  /**
   * Folds a batch that has become durable, if this replica folds. It may overlap what is folded.
   */
  public void onDurable(SquadReplica squad, EncodedBatch batch, boolean urgent) {
    batchesDurable++;
    SquadFold fold = squad.fold();
    if (fold == null) {
      if (urgent) {
        squad.noteUrgent(stripe.nowMs());
        hasten(squad);
      }
      return;
    }
    eventsFolded += batch.count();
    try {
      if (batch.isMarker()) {
        Stamp.DURABLE.marker(stripe.mission(), batch.agent(), batch.first());
        reports.beginFolding(urgent, stripe.mission().endOf(batch.first()));
        fold.fold(batch.marker());
      } else {
        Stamp.DURABLE.events(stripe.mission(), batch.agent(), batch.first(), batch.last(), urgent);
        reader.open(batch.bytes(), batch.offset(), batch.length()).next();
        reports.beginFolding(urgent, reader.timeMs());
        if (urgent) {
          noteLastEvent(squad, batch);
        }
        fold.fold(batch.agent(), batch.bytes(), batch.offset(), batch.length());
      }
    } catch (MalformedException e) {
      // Whoever delivers the present message would drop this, and go on with a batch half folded.
      throw new IllegalStateException("durable evidence cannot be folded", e);
    }
    reports.endFolding();
  }

  /** An urgent batch came by another replica, which may fail before it has hinted the agent. */
  private void noteLastEvent(SquadReplica squad, EncodedBatch batch) {
    while (reader.next()) {}
    squad.positions.note(batch.agent(), batch.last(), reader.latE7(), reader.lonE7());
    reports.noteUrgentEvent(reader.timeMs());
  }

  /** Carries a fold over to the stripe's new mission version, as a snapshot would. */
  public void followMission(SquadReplica squad) {
    Run run = running.get(squad);
    if (run == null) {
      return;
    }
    SquadFold fold = loader.carryOver(squad, run.sink, Objects.requireNonNull(squad.fold()));
    if (fold == null) {
      start(squad);
    } else {
      run.backlog = foldWith(squad, fold);
      hurried = true;
      enqueue(squad);
    }
  }

  public void tick() {
    long nowMs = stripe.nowMs();
    long wallMs = stripe.loop().wallMs();
    running.forEach((squad, run) -> tick(squad, run, nowMs, wallMs));
    tickedMs = nowMs;
  }

  private void tick(SquadReplica squad, Run run, long nowMs, long wallMs) {
    logs.old.begin();
    SquadFold fold = Objects.requireNonNull(squad.fold());
    if (squad.role() == Role.CATCHING_UP && !run.catchingUp && !starting.contains(squad)) {
      goOnLater(Scheduler.Queue.REPLAY, squad, run);
    }
    if (fold.mayBeBehind() && !run.sealing) {
      run.sealing = true;
      logs.old.resume(Scheduler.Queue.SEALING, () -> seal(squad, run));
    }
    if (hasTurned(OVERDUE_CHECK_MS, STAGGER_MS * squad.index, nowMs)) {
      fold.reportOverdueWithoutReading(wallMs);
    }
    if (hasTurned(READ_AHEAD_MS, STAGGER_MS * squad.index, nowMs)
        && squad.role() == Role.FOLDING
        && readingAhead.add(fold)) {
      readAhead(squad, fold, fold.readAhead());
    }
    long phaseMs = FIRST_RELEASE_MS + STAGGER_MS * squad.index % RELEASE_SPREAD_MS;
    if (Math.floorDiv(wallMs - phaseMs, 1000) != run.releasedSecond) {
      run.releasedSecond = Math.floorDiv(wallMs - phaseMs, 1000);
      run.sink.releaseDue(wallMs);
    }
    // Like any coverage, an outline takes along the continuations that are held back.
    long roundMs = Math.min(LONGEST_ROUND_MS, stripe.mission().windowMs());
    if (hasTurned(roundMs, STAGGER_MS * squad.index, nowMs)) {
      fold.reportOutline();
    }
  }

  private int readAhead(SquadReplica squad, SquadFold fold, Reducer.Reading reading) {
    logs.old.begin();
    if (fold.equals(squad.fold()) && reading.step()) {
      logs.old.resume(Scheduler.Queue.BULK, () -> readAhead(squad, fold, reading));
    } else {
      readingAhead.remove(fold);
    }
    return Scheduler.READ_EVENTS;
  }

  private boolean hasTurned(long periodMs, long offsetMs, long nowMs) {
    return Math.floorDiv(nowMs + offsetMs, periodMs)
        != Math.floorDiv(tickedMs + offsetMs, periodMs);
  }

  /** Lets a fold read back what a closed gap now lets it seal. */
  private int seal(SquadReplica squad, Run run) {
    SquadFold fold = run.equals(running.get(squad)) ? squad.fold() : null;
    run.sealing = fold != null && (fold.catchUp(Scheduler.READ_EVENTS) || logs.old.hasMissed());
    if (!run.sealing) {
      return 0;
    }
    logs.old.resume(Scheduler.Queue.SEALING, () -> seal(squad, run));
    return Scheduler.READ_EVENTS;
  }
}
