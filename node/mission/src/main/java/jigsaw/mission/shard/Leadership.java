package jigsaw.mission.shard;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import jigsaw.consensus.Group;
import jigsaw.core.report.Report;
import jigsaw.host.Loop;
import jigsaw.host.WallClock;
import jigsaw.wire.report.FromShard;
import jigsaw.wire.report.ToShard;
import org.jspecify.annotations.Nullable;

/** One spell as a shard's leader: turns reports, event responses and the time into log entries. */
final class Leadership {
  /** How long input that is not urgent waits for company. */
  private static final long LINGER_MICROS = 30_000;

  /** More does not linger, because an urgent report that joined it would wait for all of it. */
  private static final int LINGERING_BYTES = 10 << 10;

  /** Enough that an urgent entry waits for no earlier commit, even between distant nodes. */
  private static final int MAX_ENTRIES_IN_FLIGHT = 32;

  private static final int ENTRY_BYTES = 512 << 10;
  private static final int ENTRY_RANGES = 32 << 10;
  private static final long MAX_SLEEP_MS = 100;

  private record Proposal(Entry entry, List<ReportSequencer.Waiting> taken, long atNanos) {}

  private final Group group;
  private final Loop loop;
  private final ShardState state;
  private final WallClock clock;
  private final InputReader input;
  private final ReportSequencer intake;
  private final LeaderNotices notices;
  private final EventRequester eventRequester;
  private final Lookahead lookahead;
  private final Recalls recalls;
  private final Runnable onFailure;
  private final Stripes stripes;
  private final int shard;
  private final long term;
  private final Deque<ReportSequencer.Waiting> reports = new ArrayDeque<>();
  private long reportBytes;
  private int entriesInFlight;
  private boolean tasksInFlight;
  private long proposedTimeMs;

  /** A moving mean, over the entries without routine work. */
  private long commitNanos;

  /** It falls at once and rises slowly, so it follows the distance and not the load. */
  private long quickestCommitNanos;

  private boolean pressed;
  private boolean considering;
  private boolean ended;
  private Loop.@Nullable Timer linger;
  private Loop.@Nullable Timer alarm;
  private long alarmForMs;

  /** {@code onFailure} must {@link #end} this spell: what it has queued may no longer follow on. */
  Leadership(
      FromShard.Leader self,
      Group group,
      ShardState state,
      WallClock clock,
      Stripes stripes,
      Recalls.Reader archive,
      Runnable onFailure) {
    this.group = group;
    this.loop = group.loop();
    this.state = state;
    this.clock = clock;
    this.onFailure = onFailure;
    this.stripes = stripes;
    this.shard = self.shard();
    this.term = self.term();
    this.input = new InputReader(state);
    this.lookahead = new Lookahead(state);
    this.eventRequester = new EventRequester(shard, state, stripes, loop);
    this.recalls = new Recalls(state, loop, archive, this::considerSoon);
    this.intake = new ReportSequencer(self.shard(), input, state, stripes, this::enqueue);
    this.notices = new LeaderNotices(self, state, stripes, lookahead, loop.monotonicNanos());
    loop.execute(this::wake);
  }

  long term() {
    return term;
  }

  void end() {
    ended = true;
  }

  void receive(int node, ToShard message) {
    if (message.missionVersion() > state.config().rules().mission().version()) {
      // The sender has heard of a change first, and will send again.
      return;
    }
    switch (message) {
      case ToShard.Numbered sent -> intake.offer(new Source(node, sent.stripe()), sent);
      case ToShard.Claim claim -> check(new Source(node, claim.stripe()), claim.committed());
      case ToShard.Answer answer -> {
        eventRequester.accept(input.eventResponse(answer));
        considerSoon();
      }
    }
  }

  /**
   * The read rules out that this leader is deposed, and merely behind the one that acknowledged.
   */
  private void check(Source source, ToShard.Prerequisite claimed) {
    if (!intake.has(source.stripe(), claimed)) {
      group.read(
          current -> {
            if (current && !ended && !intake.has(source.stripe(), claimed)) {
              stripes.send(source, new FromShard.Forgotten(shard, claimed.position()));
            }
          });
    }
  }

  private void enqueue(ReportSequencer.Waiting arrived) {
    Report news = state.decider().view().withoutKnown(arrived.report().report());
    reports.add(arrived.with(news));
    reportBytes += arrived.bytes();
    lookahead.add(news);
    pressed |= reportBytes > LINGERING_BYTES;
    considerSoon();
    if (linger == null) {
      linger =
          loop.schedule(
              LINGER_MICROS,
              () -> {
                pressed = true;
                consider();
              });
    }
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
    long nowMs = timeMs();
    pressed |= lookahead.weigh(nowMs, notices::heat, eventRequester::askEarly);
    notices.sendNews();
    while (entriesInFlight < MAX_ENTRIES_IN_FLIGHT) {
      long dueMs = state.decider().nextDueMs();
      boolean timeIsDue = nowMs >= dueMs && proposedTimeMs < dueMs;
      boolean tasksAreDue = !tasksInFlight && nowMs >= tasksDueMs(nowMs);
      if (!pressed
          && !timeIsDue
          && !tasksAreDue
          && !eventRequester.hasProofs()
          && !recalls.hasParts()) {
        return;
      }
      propose(nowMs, tasksAreDue ? state.pace().workUnits(commitNanos) : 0);
    }
  }

  private long tasksDueMs(long nowMs) {
    return state.decider().hasTasks()
        ? Pace.resumesMs(state.config().rules().mission(), nowMs)
        : Long.MAX_VALUE;
  }

  private void propose(long nowMs, long workUnits) {
    List<ReportSequencer.Waiting> taken = new ArrayList<>();
    List<Entry.StreamReport> news = new ArrayList<>();
    for (int bytes = 0; !reports.isEmpty() && bytes < ENTRY_BYTES; ) {
      ReportSequencer.Waiting next = reports.remove();
      taken.add(next);
      news.add(next.report());
      bytes += next.bytes();
      reportBytes -= next.bytes();
    }
    pressed = !reports.isEmpty();
    if (linger != null) {
      linger.cancel();
      linger = null;
    }
    entriesInFlight++;
    tasksInFlight |= workUnits > 0;
    proposedTimeMs = nowMs;
    Entry entry =
        new Entry(nowMs, news, eventRequester.take(ENTRY_RANGES), recalls.takeParts(), workUnits);
    Proposal proposal = new Proposal(entry, taken, loop.monotonicNanos());
    group.propose(entry.toBytes(), committed -> onOutcome(committed, proposal));
  }

  private void onOutcome(boolean committed, Proposal proposal) {
    if (ended) {
      return;
    }
    if (!committed) {
      onFailure.run();
      return;
    }
    entriesInFlight--;
    if (proposal.entry.workUnits() > 0) {
      tasksInFlight = false;
    } else {
      long tookNanos = loop.monotonicNanos() - proposal.atNanos;
      commitNanos += (tookNanos - commitNanos) / 8;
      quickestCommitNanos += (tookNanos - quickestCommitNanos) / 64;
      quickestCommitNanos = Math.min(quickestCommitNanos, tookNanos);
    }
    proposal.entry.reports().forEach(report -> lookahead.committed(report.report()));
    proposal.entry.eventResponses().forEach(eventRequester::committed);
    eventRequester.update();
    recalls.update();
    notices.update(loop.monotonicNanos(), quickestCommitNanos);
    intake.onCommitted(proposal.taken);
    considerSoon();
    if (nextAlarmMs(timeMs()) < alarmForMs) {
      setAlarm();
    }
  }

  /** A shard's time never goes back, so a clock that nobody has confirmed must not set it. */
  private long timeMs() {
    return clock.isAgreed() ? Math.max(0, clock.nowMs()) : 0;
  }

  private void wake() {
    if (!ended) {
      // The alarm is set by the earlier time, so that nothing falls due unseen in between.
      setAlarm();
      eventRequester.update();
      recalls.update();
      consider();
      notices.update(loop.monotonicNanos(), quickestCommitNanos);
    }
  }

  /** What is due already has been proposed, and its commit brings the next step. */
  private long nextAlarmMs(long nowMs) {
    long dueMs = state.decider().nextDueMs();
    long tasksMs = tasksDueMs(nowMs);
    return Math.min(
        dueMs > nowMs ? dueMs : Long.MAX_VALUE, tasksMs > nowMs ? tasksMs : Long.MAX_VALUE);
  }

  /** Wakes when the decider is due, and often enough for retries and for a clock that steps. */
  private void setAlarm() {
    if (alarm != null) {
      alarm.cancel();
    }
    long nowMs = timeMs();
    alarmForMs = Math.min(nextAlarmMs(nowMs), nowMs + MAX_SLEEP_MS);
    alarm = loop.schedule((alarmForMs - nowMs) * 1000, this::wake);
  }
}
