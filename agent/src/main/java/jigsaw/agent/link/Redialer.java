package jigsaw.agent.link;

import java.util.Objects;
import java.util.random.RandomGenerator;
import jigsaw.host.Dialer;
import jigsaw.wire.Timings;
import org.jspecify.annotations.Nullable;

/** When to call one replica, and for how long. It holds the call under way, if there is one. */
final class Redialer {
  /** A lost first packet is otherwise repeated only after a second, then two, then four. */
  private static final long UNANSWERED_MS = 200;

  /** Some calls wait longer, or a link with a longer round trip could never be opened. */
  private static final long PATIENT_UNANSWERED_MS = 1500;

  /** Giving up a handshake sooner would add to the storm that delays it. */
  static final long HANDSHAKE_MS = 8000;

  /** A node with a longer queue would greet only callers that have left, so patience doubles. */
  private static final int MAX_DOUBLINGS = 3;

  private static final long REST_MS = 150;
  private static final long SPARE_REST_MS = 2000;
  private static final long REFUSED_REST_MS = 5000;

  private static final long LAST_CHANCE_MS = 5;

  final int node;
  private final RandomGenerator random;
  private @Nullable ReplicaLink call;
  private long unansweredMs;
  private long restUntilMs = Long.MIN_VALUE;
  private long lastChanceMs;
  private int calls;
  private int handshakeDoublings;
  private int restDoublings;

  /** When the first of the calls that have all gone unanswered began. */
  private long callingSinceMs;

  private long roundTripMs;

  Redialer(int node, RandomGenerator random) {
    this.node = node;
    this.random = random;
  }

  @Nullable ReplicaLink call() {
    return call;
  }

  long restUntilMs() {
    return restUntilMs;
  }

  /** Until when the call under way keeps the agent from calling another replica as well. */
  long blocksOthersUntilMs() {
    if (call == null) {
      return Long.MIN_VALUE;
    }
    long unansweredMs = callingSinceMs + Timings.NEXT_CALL_MS;
    // A handshake that is slow is most likely queued, as it would be at the next node.
    return call.reached() ? call.dialledMs + Timings.NEXT_HANDSHAKE_MS : unansweredMs;
  }

  void dial(ReplicaLink link, Dialer dialer) {
    call = link;
    lastChanceMs = Long.MIN_VALUE;
    if (calls++ == 0) {
      callingSinceMs = link.dialledMs;
    }
    boolean roundTripKnown = roundTripMs > 0;
    boolean patient = calls % (roundTripKnown ? 64 : 8) == 0;
    unansweredMs =
        jittered(Math.max(patient ? PATIENT_UNANSWERED_MS : UNANSWERED_MS, 3 * roundTripMs));
    link.dial(dialer);
  }

  /** When the call under way should be given up. */
  long expiresMs() {
    return call == null
        ? Long.MAX_VALUE
        : Math.max(
            lastChanceMs,
            call.dialledMs + (call.reached() ? HANDSHAKE_MS << handshakeDoublings : unansweredMs));
  }

  /**
   * Whether to give the call up. A loop that is behind may hold its answer unread, and calling
   * again would put it further behind; so the loop first gets one more look at its sockets.
   */
  boolean expired(long nowMs) {
    if (nowMs >= expiresMs() && lastChanceMs == Long.MIN_VALUE) {
      lastChanceMs = nowMs + LAST_CHANCE_MS;
    }
    return nowMs >= expiresMs();
  }

  void succeeded() {
    roundTripMs = Math.max(1, Objects.requireNonNull(call).detector.roundTripMs());
    call = null;
    calls = 0;
    handshakeDoublings = 0;
    restDoublings = 0;
  }

  /** Ends a call that has expired. */
  void giveUp() {
    if (call != null && call.reached()) {
      handshakeDoublings = Math.min(handshakeDoublings + 1, MAX_DOUBLINGS);
    }
    hangUp();
  }

  void hangUp() {
    if (call != null) {
      call.close();
      call = null;
    }
  }

  /**
   * A call or a link has ended. A node that is not there is called again soon. One that took the
   * call paid for a handshake, so the rest doubles each time until it welcomes the agent.
   */
  void ended(ReplicaLink link, long fromMs, boolean refusedForGood, boolean hasAnotherLink) {
    long restMs = hasAnotherLink ? SPARE_REST_MS : REST_MS << restDoublings;
    if (link.equals(call)) {
      hangUp();
      calls = link.reached() ? 0 : calls;
      restDoublings = link.reached() ? Math.min(restDoublings + 1, MAX_DOUBLINGS) : 0;
    }
    restUntilMs = fromMs + jittered(refusedForGood ? REFUSED_REST_MS : restMs);
  }

  private long jittered(long aboutMs) {
    return aboutMs * 3 / 4 + random.nextLong(aboutMs / 2 + 1);
  }
}
