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

/** One spell as a shard's leader: turns reports, testimonies and the time into log entries. */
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

  private record Proposal(Entry entry, List<Intake.Waiting> taken, long atNanos) {}

  private final Group group;
  private final Loop loop;
  private final ShardState state;
  private final WallClock clock;
  private final InputReader input;
  private final Intake intake;
  private final Briefings briefings;
  private final Inquiries inquiries;
  private final Lookahead lookahead;
  private final Recalls recalls;
  private final Runnable onFailure;
  private final Stripes stripes;
  private final int shard;
  private final long term;
  private final Deque<Intake.Waiting> reports = new ArrayDeque<>();
  private long reportBytes;
  private int entriesInFlight;
  private boolean choresInFlight;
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
    this.inquiries = new Inquiries(shard, state, stripes, loop);
    this.recalls = new Recalls(state, loop, archive, this::considerSoon);
    this.intake = new Intake(self.shard(), input, state, stripes, this::enqueue);
    this.briefings = new Briefings(self, state, stripes, lookahead, loop.monotonicNanos());
    loop.execute(this::wake);
  }

  long term() {
    return term;
  }

  void end() {
    ended = true;
  }

  void receive(int node, ToShard message) {
    if (message.missionVersion() > state.edition().rules().mission().version()) {
      // The sender has heard of a change first, and will send again.
      return;
    }
    switch (message) {
      case ToShard.Numbered sent -> intake.offer(new Source(node, sent.stripe()), sent);
      case ToShard.Claim claim -> check(new Source(node, claim.stripe()), claim.committed());
      case ToShard.Answer answer -> {
        inquiries.accept(input.testimony(answer));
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

  private void enqueue(Intake.Waiting arrived) {
    Report news = state.decider().withoutKnown(arrived.report().report());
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
    pressed |= lookahead.weigh(nowMs, briefings::heat, inquiries::askEarly);
    briefings.sendNews();
    while (entriesInFlight < MAX_ENTRIES_IN_FLIGHT) {
      long dueMs = state.decider().nextDueMs();
      boolean timeIsDue = nowMs >= dueMs && proposedTimeMs < dueMs;
      boolean choresAreDue = !choresInFlight && nowMs >= choresDueMs(nowMs);
      if (!pressed
          && !timeIsDue
          && !choresAreDue
          && !inquiries.hasProofs()
          && !recalls.hasParts()) {
        return;
      }
      propose(nowMs, choresAreDue ? state.pace().effort(commitNanos) : 0);
    }
  }

  private long choresDueMs(long nowMs) {
    return state.decider().hasChores()
        ? Pace.resumesMs(state.edition().rules().mission(), nowMs)
        : Long.MAX_VALUE;
  }

  private void propose(long nowMs, long effort) {
    List<Intake.Waiting> taken = new ArrayList<>();
    List<Entry.StreamReport> news = new ArrayList<>();
    for (int bytes = 0; !reports.isEmpty() && bytes < ENTRY_BYTES; ) {
      Intake.Waiting next = reports.remove();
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
    choresInFlight |= effort > 0;
    proposedTimeMs = nowMs;
    Entry entry = new Entry(nowMs, news, inquiries.take(ENTRY_RANGES), recalls.takeParts(), effort);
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
    if (proposal.entry.effort() > 0) {
      choresInFlight = false;
    } else {
      long tookNanos = loop.monotonicNanos() - proposal.atNanos;
      commitNanos += (tookNanos - commitNanos) / 8;
      quickestCommitNanos += (tookNanos - quickestCommitNanos) / 64;
      quickestCommitNanos = Math.min(quickestCommitNanos, tookNanos);
    }
    proposal.entry.reports().forEach(report -> lookahead.committed(report.report()));
    proposal.entry.testimonies().forEach(inquiries::committed);
    inquiries.update();
    recalls.update();
    briefings.update(loop.monotonicNanos(), quickestCommitNanos);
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
      inquiries.update();
      recalls.update();
      consider();
      briefings.update(loop.monotonicNanos(), quickestCommitNanos);
    }
  }

  /** What is due already has been proposed, and its commit brings the next step. */
  private long nextAlarmMs(long nowMs) {
    long dueMs = state.decider().nextDueMs();
    long choresMs = choresDueMs(nowMs);
    return Math.min(
        dueMs > nowMs ? dueMs : Long.MAX_VALUE, choresMs > nowMs ? choresMs : Long.MAX_VALUE);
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
