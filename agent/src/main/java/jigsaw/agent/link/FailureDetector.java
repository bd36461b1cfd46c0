package jigsaw.agent.link;

import java.util.ArrayDeque;
import java.util.Deque;
import jigsaw.wire.Timings;
import jigsaw.wire.agent.Lane;
import jigsaw.wire.agent.ToAgent;

/**
 * Judges one link from what it owes, what it has answered and what its node says of itself. A node
 * that is slow says so, and every deadline grows by that much; only silence counts as death.
 */
final class FailureDetector {
  /** From best to worst. */
  enum Health {
    /** Answers come in time, and the node says that it keeps up. */
    GOOD,
    /** Answers come, and the node says that they are slow. */
    BEHIND,
    /** An answer is overdue, or a node has said that none will come. */
    SUSPECT,
    /** The link is jammed, or its node is gone. */
    FAILED;

    boolean answers() {
      return this == GOOD || this == BEHIND;
    }

    boolean isWorseThan(Health other) {
      return compareTo(other) > 0;
    }
  }

  static final long NEVER = Long.MAX_VALUE / 2;

  private static final long ROUND_TRIP_STEP_MS = 10;

  private final Backoff backoff;
  private final Deque<Long> pingsMs = new ArrayDeque<>(2);
  private long lastPingMs = -NEVER;
  private long heardMs;
  private long sentMs = NEVER;
  private long roundTripMs;
  private long lagMs;
  private boolean cutOff;
  private boolean accused;

  /** Since when it has owed acknowledgements and given none. */
  private long owedSinceMs = NEVER;

  /** Whether it may take its time over some of those, which it may not soon after a ping. */
  private boolean mayBeHeld;

  private long urgentSinceMs = NEVER;

  FailureDetector(Backoff backoff) {
    this.backoff = backoff;
  }

  Health health(long nowMs) {
    if (nowMs >= failsAtMs()) {
      return Health.FAILED;
    }
    if (accused || cutOff || nowMs >= overdueAtMs()) {
      return Health.SUSPECT;
    }
    return lagMs > 0 ? Health.BEHIND : Health.GOOD;
  }

  /** When its health next worsens if nothing is heard. */
  long nextChangeMs(long nowMs) {
    return Math.min(
        after(nowMs, urgentLateFromMs()),
        Math.min(after(nowMs, overdueAtMs()), after(nowMs, failsAtMs())));
  }

  /** Whether it has acknowledged nothing for so long that a replica with room would be quicker. */
  boolean isStalled(long nowMs) {
    return nowMs >= stallsAtMs();
  }

  boolean isSilent(long nowMs) {
    return nowMs >= silentAtMs();
  }

  /** A quiet link needs a heartbeat, and a suspect one a chance to show that it is alive. */
  long pingDueMs(long nowMs, long heartbeatMs) {
    if (awaitsPong() || !health(nowMs).answers()) {
      // A backlog goes only while no pong is awaited, so a probe must not come before each pong.
      long probeMs =
          Math.clamp(3 * roundTripMs / 2, Timings.PROBE_INTERVAL_MS, Timings.LINK_IDLE_MS / 2);
      return accused && !awaitsPong() ? nowMs : lastPingMs + probeMs;
    }
    // The node goes by what it has heard, however much it has said itself.
    return Math.min(heardMs + heartbeatMs, sentMs + Timings.STANDBY_HEARTBEAT_MS);
  }

  /** How long an answer that is due at once may take. */
  long patienceMs() {
    return Math.max(Timings.URGENT_ACK_MS, 3 * roundTripMs) + 2 * lagMs;
  }

  /** From when its urgent frame has waited longer than a replica that keeps up would take. */
  long urgentLateFromMs() {
    return urgentSinceMs + patienceMs() - 2 * lagMs;
  }

  long roundTripMs() {
    return roundTripMs;
  }

  long lagMs() {
    return lagMs;
  }

  boolean awaitsPong() {
    return !pingsMs.isEmpty();
  }

  int unansweredPings() {
    return pingsMs.size();
  }

  /** A Hello waits for a signature check, so its round trip only bounds the link's. */
  void onWelcome(long helloRoundTripMs) {
    roundTripMs = Math.min(helloRoundTripMs, Timings.PONG_MS);
  }

  void onHeard(long nowMs) {
    heardMs = nowMs;
  }

  void onPace(ToAgent.Pace pace) {
    cutOff = pace.cutOff();
    lagMs = Math.min(pace.lagMs(), Timings.MOST_LAG_MS);
    mayBeHeld |= lagMs > 0;
  }

  /** Another replica no longer hears this one. A pong clears it. */
  void onAccused() {
    accused = true;
  }

  void onPing(long nowMs) {
    pingsMs.add(nowMs);
    lastPingMs = nowMs;
    sentMs = nowMs;
  }

  /** Returns the pong's round trip. There must be an unanswered ping. */
  long onPong(long nowMs) {
    long sampleMs = nowMs - pingsMs.remove();
    // A pong that sat out a jam says nothing of the link, so the estimate rises in steps.
    roundTripMs = Math.min(sampleMs, 2 * roundTripMs + ROUND_TRIP_STEP_MS);
    accused = false;
    return sampleMs;
  }

  void onSent(long nowMs, Lane lane) {
    boolean prompt =
        lane == Lane.LIVE
            && lagMs == 0
            && nowMs + Timings.ROUTINE_ACK_MS < lastPingMs + Timings.ACK_PROMPT_MS;
    mayBeHeld = !prompt || (mayBeHeld && owedSinceMs != NEVER);
    owedSinceMs = Math.min(owedSinceMs, nowMs);
    sentMs = nowMs;
  }

  /** The node has acknowledged or rejected something. */
  void onAnswer(long nowMs, boolean owesMore) {
    owedSinceMs = owesMore ? nowMs : NEVER;
  }

  /** Starts to time an urgent frame that left then, or with {@link #NEVER} stops. */
  void timeUrgent(long sentMs) {
    urgentSinceMs = sentMs;
  }

  /** The urgent frame that was timed has its answer, which no round trip can take longer than. */
  void onUrgentAnswer(long nowMs) {
    roundTripMs = Math.min(roundTripMs, nowMs - urgentSinceMs);
    urgentSinceMs = NEVER;
  }

  private static long after(long nowMs, long atMs) {
    return atMs > nowMs ? atMs : NEVER;
  }

  private long overdueAtMs() {
    long routineMs =
        (mayBeHeld ? Timings.ACK_HOLD_MS : 0) + Timings.ROUTINE_ACK_MS + 3 * roundTripMs + lagMs;
    long ackMs = Math.min(urgentSinceMs + patienceMs(), owedSinceMs + routineMs);
    return awaitsPong()
        ? Math.min(ackMs, pingsMs.getFirst() + Math.max(Timings.PONG_MS, patienceMs()))
        : ackMs;
  }

  private long stallsAtMs() {
    return owedSinceMs + backoff.stallMs();
  }

  private long silentAtMs() {
    long limitMs = backoff.silenceMs() + 3 * roundTripMs + 4 * lagMs;
    return awaitsPong() ? Math.max(pingsMs.getFirst(), heardMs) + limitMs : NEVER;
  }

  private long failsAtMs() {
    return lagMs > 0 ? silentAtMs() : Math.min(silentAtMs(), stallsAtMs());
  }
}
