package jigsaw.mission.shard;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import jigsaw.consensus.Group;
import jigsaw.core.decide.Recall;
import jigsaw.core.report.Testimony;
import jigsaw.host.Loop;
import jigsaw.host.WallClock;
import jigsaw.wire.report.FromShard;
import jigsaw.wire.report.StreamPosition;
import jigsaw.wire.report.ToShard;
import org.jspecify.annotations.Nullable;

/** One spell as a shard's leader: turns reports, testimonies and the time into log entries. */
final class Leadership {
  /** How long input that is not urgent waits for company. */
  private static final long LINGER_MICROS = 30_000;

  /** More does not linger, because an urgent report that joined it would wait for all of it. */
  private static final int LINGERING_BYTES = 10 << 10;

  /** Input that arrives while this many entries commit shares the next one. */
  private static final int MAX_ENTRIES_IN_FLIGHT = 2;

  private static final int ENTRY_BYTES = 512 << 10;
  private static final int MAX_TESTIMONY_BYTES = 8 << 20;
  private static final long MAX_SLEEP_MS = 100;

  private record Witnessed(Testimony testimony, int bytes) {}

  private final Group group;
  private final Loop loop;
  private final ShardState state;
  private final WallClock clock;
  private final InputReader input;
  private final Intake intake;
  private final Briefings briefings;
  private final Runnable onFailure;
  private final Stripes stripes;
  private final int shard;
  private final long term;
  private final Deque<Intake.Waiting> reports = new ArrayDeque<>();
  private final Deque<Witnessed> testimonies = new ArrayDeque<>();
  private final Triage triage;
  private final Recalls recalls;
  private long reportBytes;
  private long testimonyBytes;
  private int entriesInFlight;
  private long proposedTimeMs;
  private boolean pressed;
  private boolean overdue;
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
    this.triage = new Triage(state);
    this.recalls = new Recalls(state, loop, archive, this::considerSoon);
    this.intake = new Intake(self.shard(), input, state, stripes, this::enqueue);
    this.briefings = new Briefings(self, state, stripes, loop.monotonicNanos());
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
        Testimony testimony = input.testimony(answer);
        if (testimonyBytes < MAX_TESTIMONY_BYTES && state.decider().needs(testimony)) {
          testimonies.add(new Witnessed(testimony, answer.testimony().length));
          testimonyBytes += answer.testimony().length;
          considerSoon();
        }
      }
    }
  }

  /**
   * The read rules out that this leader is deposed, and merely behind the one that acknowledged.
   */
  private void check(Source source, StreamPosition claimed) {
    if (!state.includes(source, claimed)) {
      group.read(
          current -> {
            if (current && !ended && !state.includes(source, claimed)) {
              stripes.send(source, new FromShard.Forgotten(shard, claimed));
            }
          });
    }
  }

  private void enqueue(Intake.Waiting waiting) {
    reports.add(waiting);
    reportBytes += waiting.bytes();
    if (triage.admit(waiting.report().report(), waiting.urgent(), this::timeMs)
        || reportBytes > LINGERING_BYTES) {
      pressed = true;
      considerSoon();
    }
    if (linger == null) {
      linger =
          loop.schedule(
              LINGER_MICROS,
              () -> {
                overdue = true;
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
    while (!ended && entriesInFlight < MAX_ENTRIES_IN_FLIGHT) {
      long nowMs = timeMs();

      long dueMs = state.decider().nextDueMs();
      boolean timeIsDue =
          nowMs >= dueMs
              && (entriesInFlight == 0 ? nowMs > state.timeMs() : proposedTimeMs < dueMs);
      if (!pressed && !overdue && !timeIsDue && testimonies.isEmpty() && !recalls.hasParts()) {
        return;
      }
      propose(nowMs);
    }
  }

  private void propose(long nowMs) {
    int bytes = 0;
    List<Testimony> witnessed = new ArrayList<>();
    while (!testimonies.isEmpty() && bytes < ENTRY_BYTES) {
      Witnessed next = testimonies.remove();
      witnessed.add(next.testimony);
      bytes += next.bytes;
    }
    testimonyBytes -= bytes;
    List<Intake.Waiting> taken = new ArrayList<>();
    List<Entry.StreamReport> news = new ArrayList<>();
    while (!reports.isEmpty() && bytes < ENTRY_BYTES) {
      Intake.Waiting next = reports.remove();
      taken.add(next);
      news.add(next.report().with(state.decider().withoutKnown(next.report().report())));
      bytes += next.bytes();
      reportBytes -= next.bytes();
    }
    List<Recall.Part> recalled = recalls.takeParts();
    overdue = !reports.isEmpty();
    pressed = false;
    if (linger != null) {
      linger.cancel();
      linger = null;
    }
    entriesInFlight++;
    proposedTimeMs = nowMs;
    group.propose(
        new Entry(nowMs, news, witnessed, recalled).toBytes(),
        committed -> onOutcome(committed, taken));
  }

  private void onOutcome(boolean committed, List<Intake.Waiting> taken) {
    if (ended) {
      return;
    }
    if (!committed) {
      onFailure.run();
      return;
    }
    entriesInFlight--;
    taken.forEach(waiting -> triage.committed(waiting.report().report()));
    briefings.update(loop.monotonicNanos());
    recalls.update();
    intake.onCommitted(taken);
    consider();
    if (state.decider().nextDueMs() < alarmForMs) {
      setAlarm();
    }
  }

  /** A shard's time never goes back, so a clock that nobody has confirmed must not set it. */
  private long timeMs() {
    return clock.isAgreed() ? Math.max(0, clock.nowMs()) : 0;
  }

  private void wake() {
    if (!ended) {
      briefings.update(loop.monotonicNanos());
      recalls.update();
      consider();
      setAlarm();
    }
  }

  /** Wakes when the decider is due, and often enough for retries and for a clock that steps. */
  private void setAlarm() {
    if (alarm != null) {
      alarm.cancel();
    }
    long nowMs = timeMs();
    long dueMs = state.decider().nextDueMs();
    boolean awaitingCommit = dueMs <= nowMs && entriesInFlight > 0;
    long sleepMs =
        awaitingCommit || nowMs < state.timeMs()
            ? MAX_SLEEP_MS
            : Math.clamp(Math.max(dueMs, nowMs) - nowMs, 1, MAX_SLEEP_MS);
    alarmForMs = nowMs + sleepMs;
    alarm = loop.schedule(sleepMs * 1000, this::wake);
  }
}
