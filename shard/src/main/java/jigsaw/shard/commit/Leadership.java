package jigsaw.shard.commit;

import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import jigsaw.consensus.Group;
import jigsaw.core.bytes.FormatChange;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.report.EventRequest;
import jigsaw.core.report.EventResponse;
import jigsaw.decide.TaskScope;
import jigsaw.decide.region.state.Import;
import jigsaw.host.Loop;
import jigsaw.host.WallClock;
import jigsaw.schema.border.BorderLetter;
import jigsaw.shard.query.ShardProgress;
import jigsaw.shard.region.BorderMail;
import jigsaw.shard.region.Crossing;
import jigsaw.shard.state.Entry;
import jigsaw.shard.state.Source;
import jigsaw.shard.state.WindowStarts;
import jigsaw.wire.Placement;
import jigsaw.wire.report.FromShard;
import jigsaw.wire.report.ToShard;
import org.jspecify.annotations.Nullable;

/**
 * One term as a shard's leader: turns reports, event responses and the time into log entries. What
 * would show a Violation gets a small entry of its own at once. All else is decided in short
 * slices, between which the loop reads its sockets. The slices of a <i>round</i> are sent together,
 * and share a sync.
 */
public final class Leadership {
  /** Enough that an urgent entry waits for no earlier commit, even between distant nodes. */
  private static final int MAX_URGENT_IN_FLIGHT = 32;

  /** A round ends when nothing more is due, or at these. */
  private static final int ROUND_SLICES = 16;

  private static final long ROUND_NANOS = 8_000_000;

  private static final long MAX_SLEEP_MS = 100;
  private static final long NO_ROOM_MS = 10;

  /**
   * Deciding a slice holds the loop, so each round gives an urgent entry this long to be committed.
   */
  private static final long RIGHT_OF_WAY_MS = 4;

  /** On a slow or starved thread it gets the time of so many slices, if that is more. */
  private static final long RIGHT_OF_WAY_SLICES = 3;

  private static final long MOST_RIGHT_OF_WAY_MS = 100;

  private static final long NOT_YIELDING = Long.MAX_VALUE;

  private record Proposal(Entry entry, RoutineQueue.@Nullable Slice slice, long atNanos) {}

  private final Group group;
  private final Proposer proposer;
  private final Loop loop;
  private final LeaderState state;
  private final WallClock clock;
  private final InputReader input;
  private final Admission admission;
  private final LeaderNotices notices;
  private final EventRequester eventRequester;
  private final Lookahead lookahead;
  private final ArchiveReads archiveReads;
  private final Runnable onFailure;
  private final Runnable onReportsLost;
  private final Stripes stripes;
  private final int shard;
  private final long term;
  private final RoutineQueue routine;
  private final Supplier<Crossing> newCrossing;

  /** Only where there are other regions. */
  private @Nullable Crossing crossing;

  /** The history that the next entry begins. */
  private long exportHistory = Entry.SAME_HISTORY;

  private int roundSlices;
  private long roundNanos;
  private long lastSliceMs;
  private boolean upkeepIsDue;
  private boolean sliceIsScheduled;
  private long proposedTimeMs;
  private int urgentInFlight;
  private long yieldedMs = NOT_YIELDING;
  private long proposedNanos;

  /** It falls at once and rises slowly, so it follows the distance and not the load. */
  private long quickestCommitNanos;

  private boolean considering;
  private boolean ended;
  private Loop.@Nullable Timer alarm;
  private long alarmForMs;

  /**
   * {@code onFailure} must {@link #end} this tenure: what it has queued may no longer follow on.
   */
  public Leadership(
      FromShard.Leader self,
      Group group,
      Proposer proposer,
      WallClock clock,
      Stripes stripes,
      ArchiveReader archive,
      BorderMail mail,
      Runnable onFailure,
      Runnable onReportsLost) {
    this.onReportsLost = onReportsLost;
    this.group = group;
    this.proposer = proposer;
    this.loop = group.loop();
    this.state = proposer.leaderState();
    this.clock = clock;
    this.onFailure = onFailure;
    this.stripes = stripes;
    this.shard = self.shard();
    this.term = self.term();
    this.input = new InputReader(state);
    this.eventRequester = new EventRequester(shard, state, stripes, loop, this::askGuests);
    this.lookahead = new Lookahead(state, loop, this::heat, eventRequester::askEarly);
    this.admission = new Admission(shard, state, stripes, loop, lookahead);
    this.routine = admission.routine;
    this.archiveReads =
        new ArchiveReads(
            state, loop, proposer.onceStored(), archive, this::considerSoon, group::handOver);
    this.notices = new LeaderNotices(self, state, stripes, lookahead, loop.monotonicNanos());
    LedShard led =
        new LedShard(
            shard,
            state,
            loop,
            proposer.onceStored(),
            archive,
            this::enqueue,
            eventRequester,
            notices);
    long tenure =
        new SplittableRandom(stripes.peers().incarnation() ^ loop.monotonicNanos() ^ (term << 44))
                .nextLong()
            | 1;
    Executor onceCommitted = proposer.onceCommitted();
    newCrossing =
        () ->
            new Crossing(
                new Crossing.Tenure(
                    shard, tenure, () -> loop.monotonicNanos() / 1_000_000, this::timeMs),
                led,
                mail.sentBy(onceCommitted));
    proposedNanos = loop.monotonicNanos() - ShardProgress.BEAT_MS * 1_000_000;
    loop.execute(this::wake);
  }

  public long term() {
    return term;
  }

  public void end() {
    ended = true;
    proposer.send();
    archiveReads.end();
  }

  public void receive(int from, ToShard message) {
    if (message instanceof ToShard.Relayed(int stripe, int node, byte[] bytes)) {
      ToShard inner = ToShard.read(bytes);
      if (inner.stripe() != stripe || node >= stripes.placement().get().nodes().size()) {
        throw new MalformedException("a relayed message is from no known stripe");
      }
      // The member that passed it on may not have heard of a revocation yet.
      if (!stripes.placement().get().nodes().get(node).isRevoked()) {
        take(from, node, inner);
      }
    } else {
      take(from, from, message);
    }
  }

  /** Takes a message that this node of another region wrote. */
  public void receive(String region, int node, BorderLetter borderMessage) {
    if (crossing != null) {
      crossing.receive(region, node, borderMessage);
      considerSoon();
    }
  }

  private void heat(long place, long demand) {
    notices.heat(place, demand);
  }

  private void askGuests(EventRequest request) {
    if (crossing != null) {
      crossing.ask(request);
    }
  }

  private void openBorderIfRegional() {
    if (crossing == null && state.config().rules().mission().homes().isSlice()) {
      crossing = newCrossing.get();
      notices.shareWith(crossing);
      exportHistory = shard == Placement.BORDER_SHARD ? crossing.history() : Entry.SAME_HISTORY;
    }
  }

  private void take(int from, int node, ToShard message) {
    stripes.heard(new Source(node, message.stripe()), from);
    if (message.missionVersion() > state.config().rules().mission().version()) {
      // The sender has heard of a change first, and will send again.
      return;
    }
    switch (message) {
      case ToShard.Numbered sent -> {
        admission.offer(new Source(node, sent.stripe()), sent, timeMs());
        considerSoon();
      }
      case ToShard.Urgent sent -> {
        admission.offer(sent, timeMs());
        considerSoon();
      }
      case ToShard.FollowNews asked ->
          notices.news.subscribe(new Source(node, asked.stripe()), asked);
      case ToShard.Claim claim -> check(new Source(node, claim.stripe()), claim.committed());
      case ToShard.Relayed _, ToShard.Returned _, ToShard.Echo _ ->
          throw new MalformedException("such a message cannot be relayed");
      case ToShard.Answer answer -> {
        EventResponse response = input.eventResponse(answer);
        eventRequester.accept(response);
        if (crossing != null) {
          crossing.answered(response);
        }
        considerSoon();
      }
    }
  }

  /**
   * Tells a stripe if the shard has lost reports that it had acknowledged. A linearizable read
   * comes first, since a deposed leader would lack them merely by being behind.
   */
  private void check(Source source, ToShard.Prerequisite claimed) {
    if (!admission.has(source.stripe(), claimed)) {
      group.read(
          current -> {
            if (current && !ended && !admission.has(source.stripe(), claimed)) {
              onReportsLost.run();
              stripes.send(source, new FromShard.Forgotten(shard, claimed.position()));
            }
          });
    }
  }

  private void enqueue(Import part) {
    admission.offer(part, timeMs());
  }

  /** Waits only for the messages that have already arrived. */
  private void considerSoon() {
    if (!considering) {
      considering = true;
      loop.execute(
          () -> {
            considering = false;
            consider();
          });
    }
  }

  private void consider() {
    if (ended) {
      return;
    }
    openBorderIfRegional();
    long nowMs = decidingTimeMs();
    if (proposedTimeMs > 0 && nowMs - proposedTimeMs > LostPositions.LEAP_MS) {
      // The feed must skip before its next record.
      onFailure.run();
      return;
    }
    lookahead.weighUrgent(nowMs);
    if (!lookahead.hasUrgent() && !sliceIsScheduled && !isYielding(nowMs)) {
      admission.readSome(nowMs);
      lookahead.weighSomeRoutine(nowMs);
    }
    if (urgentInFlight < MAX_URGENT_IN_FLIGHT
        && (lookahead.hasUrgent()
            || !eventRequester.urgent.isEmpty()
            || timeIsDue(nowMs)
            || beatIsDue())) {
      proposeUrgent(nowMs);
      // The entry leaves in a task of its own, and all else comes after that.
      considerSoon();
      return;
    }
    if (upkeepIsDue) {
      keepUp(nowMs);
    }
    notices.sendNews();
    if (crossing != null && clock.isAgreed() && roundSlices == 0) {
      crossing.update();
    }
    if (archiveReads.hasParts() || eventRequester.hasLateProofs(nowMs)) {
      routine.dueBy(0);
    } else if (!eventRequester.routine.isEmpty()) {
      routine.expectInput(nowMs);
    }
    long sliceMs = sliceIsScheduled ? RoutineQueue.NEVER : goOnWithRound(nowMs);
    long dueMs = state.latestDecider().nextDueMs();
    dueMs = Math.min(dueMs, earlyStartMs() - WindowStarts.LEAD_MS);
    wakeBy(Math.min(sliceMs, dueMs > nowMs ? dueMs : Long.MAX_VALUE), nowMs);
  }

  /** Follows what the decider now asks for, and sends again what is due. */
  private void keepUp(long nowMs) {
    upkeepIsDue = false;
    eventRequester.update(nowMs);
    archiveReads.update();
    notices.update(loop.monotonicNanos(), quickestCommitNanos);
    if (!eventRequester.urgent.isEmpty()) {
      considerSoon();
    }
  }

  /** Decides one slice if that is due, and returns when to look again. */
  private long goOnWithRound(long nowMs) {
    if (isYielding(nowMs)) {
      return nowMs + 1;
    }
    if (admission.hasUnread()) {
      return goOnAfterSockets();
    }
    if (proposer.hasRoom() && nowMs >= routine.dueMs(nowMs)) {
      roundNanos = roundSlices++ == 0 ? loop.monotonicNanos() : roundNanos;
      long startNanos = loop.monotonicNanos();
      boolean showsBreach = decideSlice(nowMs);
      lastSliceMs = (loop.monotonicNanos() - startNanos) / 1_000_000;
      if (showsBreach
          || roundSlices >= ROUND_SLICES
          || loop.monotonicNanos() - roundNanos >= ROUND_NANOS
          || nowMs < routine.dueMs(nowMs)) {
        endRound();
      }
      return goOnAfterSockets();
    }
    endRound();
    if (lookahead.hasUnweighed()) {
      return goOnAfterSockets();
    }
    // A commit brings the next look, unless it is this member's own state that is behind.
    return proposer.hasRoom() ? routine.dueMs(nowMs) : nowMs + NO_ROOM_MS;
  }

  private long goOnAfterSockets() {
    sliceIsScheduled = true;
    // A timer and not a task: a loop may run all its tasks before it next reads a socket.
    loop.schedule(
        1,
        () -> {
          sliceIsScheduled = false;
          considerSoon();
        });
    return RoutineQueue.NEVER;
  }

  private void endRound() {
    if (roundSlices > 0 || urgentInFlight == 0) {
      yieldedMs = NOT_YIELDING;
    }
    roundSlices = 0;
    proposer.send();
  }

  private boolean isYielding(long nowMs) {
    if (urgentInFlight == 0 || nowMs == 0) {
      return false;
    }
    yieldedMs = Math.min(yieldedMs, nowMs);
    return nowMs
        < yieldedMs
            + Math.clamp(RIGHT_OF_WAY_SLICES * lastSliceMs, RIGHT_OF_WAY_MS, MOST_RIGHT_OF_WAY_MS);
  }

  private boolean timeIsDue(long nowMs) {
    long dueMs = state.latestDecider().nextDueMs();
    return nowMs >= dueMs && proposedTimeMs < dueMs;
  }

  /** Readers tell a quiet shard from a stalled one by these entries. */
  private boolean beatIsDue() {
    return loop.monotonicNanos() - proposedNanos >= ShardProgress.BEAT_MS * 1_000_000;
  }

  private void proposeUrgent(long nowMs) {
    List<EventResponse> proofs = eventRequester.urgent.take();
    decide(
        new Entry(
            nowMs, lookahead.takeUrgent(proofs), List.of(), proofs, List.of(), 0, TaskScope.ALL),
        null);
    proposer.send();
  }

  /** Returns whether it shows a breach. */
  private boolean decideSlice(long nowMs) {
    RoutineQueue.Slice slice = admission.takeSlice(nowMs, quickestCommitNanos);
    return decide(
        slice.toEntry(nowMs, eventRequester.routine.take(), archiveReads.takeParts()), slice);
  }

  private boolean decide(Entry entry, RoutineQueue.@Nullable Slice slice) {
    routine.noteLateness(entry.timeMs());

    urgentInFlight += slice == null ? 1 : 0;
    proposedTimeMs = entry.timeMs();
    proposedNanos = loop.monotonicNanos();
    Proposal proposal = new Proposal(entry, slice, loop.monotonicNanos());
    Entry whole = entry.beginning(exportHistory);
    exportHistory = Entry.SAME_HISTORY;
    return proposer.hold(whole, committed -> onOutcome(committed, proposal));
  }

  private void onOutcome(boolean committed, Proposal proposal) {
    if (ended) {
      return;
    }
    if (!committed) {
      onFailure.run();
      return;
    }

    urgentInFlight -= proposal.slice == null ? 1 : 0;
    long tookNanos = loop.monotonicNanos() - proposal.atNanos;
    quickestCommitNanos += (tookNanos - quickestCommitNanos) / 64;
    quickestCommitNanos = Math.min(quickestCommitNanos, tookNanos);
    state.pace().committed(tookNanos);
    if (crossing != null) {
      proposal.entry.imports().forEach(crossing::committed);
    }
    proposal.entry.eventResponses().forEach(eventRequester::committed);
    upkeepIsDue = true;
    if (proposal.slice == null) {
      lookahead.committed(proposal.entry);
    } else {
      admission.committed(proposal.slice);
    }
    considerSoon();
  }

  /** A shard's time never goes back, so a clock that nobody has confirmed must not set it. */
  private long timeMs() {
    return clock.isAgreed() ? Math.max(0, clock.nowMs()) : 0;
  }

  /** The same, or a window's start during the moment before it. See {@link WindowStarts}. */
  private long decidingTimeMs() {
    long nowMs = timeMs();
    long startMs = proposedTimeMs > nowMs ? proposedTimeMs : earlyStartMs();
    return nowMs > 0 && startMs > nowMs && startMs - nowMs <= WindowStarts.LEAD_MS
        ? startMs
        : nowMs;
  }

  private long earlyStartMs() {
    return FormatChange.EARLY_WINDOW_STARTS.isInUse()
        ? state.latestDecider().carriesOnAtMs()
        : Long.MAX_VALUE;
  }

  private void wake() {
    if (!ended) {
      alarmForMs = Long.MAX_VALUE;
      upkeepIsDue = true;
      consider();
    }
  }

  /** It also wakes often enough for retries, and for a clock that steps. */
  private void wakeBy(long dueMs, long nowMs) {
    long wakeMs = Math.min(dueMs, nowMs + MAX_SLEEP_MS);
    if (wakeMs >= alarmForMs) {
      return;
    }
    if (alarm != null) {
      alarm.cancel();
    }
    alarmForMs = wakeMs;
    // Violations may wait for a window's first instant.
    long delayMicros =
        alarmForMs == state.latestDecider().nextDueMs()
            ? WindowStarts.microsUntil(alarmForMs, nowMs)
            : (alarmForMs - nowMs) * 1000;
    alarm = loop.schedule(delayMicros, this::wake);
  }
}
