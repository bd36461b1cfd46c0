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

  /** That wait doubles, at most this often, for calls that come ever more seldom. */
  private static final int MOST_DOUBLINGS = 2;

  /**
   * Giving up a handshake sooner would add to the storm that delays it. But a node that lost power
   * after taking the call never ends it.
   */
  private static final long HANDSHAKE_MS = 12_000;

  /** The same for a spare call, or after one was given up. Else a long queue never gets shorter. */
  private static final long PATIENT_HANDSHAKE_MS = 40_000;

  /**
   * The rest after a refusal doubles each time. It stays shorter for home, so that when all nodes
   * return, the first of them does not get the whole fleet.
   */
  private static final long REST_MS = 150;

  private static final long MOST_HOME_REST_MS = 1200;
  private static final long MOST_REST_MS = 4800;

  /**
   * An agent that holds an urgent event calls home at least this often while its port is closed. A
   * node takes its callers in order, so such agents are then at the front of the queue.
   */
  private static final long URGENT_REST_MS = 300;

  /**
   * The rest while another link answers. A node that is cut off refuses a call only after its
   * handshake, and one that returns should not get all its agents at once.
   */
  private static final long SPARE_REST_MS = 8000;

  private static final long LAST_CHANCE_MS = 5;

  final int node;
  private final RandomGenerator random;
  private @Nullable ReplicaLink call;
  private long unansweredMs;
  private long handshakeMs;
  private long restUntilMs = Long.MIN_VALUE;
  private long urgentRestUntilMs = Long.MAX_VALUE;
  private long lastChanceMs;
  private int calls;
  private long restMs = REST_MS;
  private long spareRestUntilMs = Long.MIN_VALUE;

  /** When the first of the calls that have all gone unanswered began. */
  private long callingSinceMs;

  /** When the first of the handshakes that were all given up began. */
  private long hangingSinceMs = Long.MAX_VALUE;

  /** When it last refused a call, if it is home. */
  private long homeRefusedMs = FailureDetector.NEVER;

  /**
   * Whether it has closed a call, as a node does that is starting. One that refuses in words keeps
   * up with its handshakes. A call that is not answered at all was more likely jammed, and what
   * came before it is then out of date.
   */
  private boolean mayHaveRestarted;

  private boolean refusedInWords;

  private boolean alone;
  private boolean lingering;
  private long roundTripMs;

  Redialer(int node, RandomGenerator random) {
    this.node = node;
    this.random = random;
  }

  @Nullable ReplicaLink call() {
    return call;
  }

  /** A spare call is one that an agent makes while another link answers. */
  long restUntilMs(boolean spare, boolean urgent) {
    if (spare) {
      return Math.max(restUntilMs, spareRestUntilMs);
    }
    return urgent ? Math.min(restUntilMs, urgentRestUntilMs) : restUntilMs;
  }

  /**
   * Until when the call under way keeps the agent from calling that replica as well. Where both are
   * down, home is tried first each time, or returning nodes would get each other's agents.
   */
  long blocksUntilMs(Redialer other, long nowMs) {
    boolean bothDown = restMs > REST_MS && other.restMs > REST_MS;
    if (call == null) {
      return bothDown && nowMs > homeRefusedMs + REST_MS ? restUntilMs : Long.MIN_VALUE;
    }
    if (!call.reached()) {
      return Math.max(
          callingSinceMs + Timings.NEXT_CALL_MS,
          bothDown ? call.dialledMs + REST_MS : Long.MIN_VALUE);
    }
    boolean queued = alone && bothDown && other.mayHaveRestarted;
    return Math.min(call.dialledMs, hangingSinceMs)
        + (queued ? Timings.QUEUED_HANDSHAKE_MS : Timings.NEXT_HANDSHAKE_MS);
  }

  /** Whether the replica has taken the call, and has yet to welcome the agent. */
  boolean isHandshaking() {
    return call != null && call.reached();
  }

  /** Whether it has been taking calls for most of a handshake's time, and has welcomed none. */
  boolean hangs(long nowMs) {
    return call != null
        && call.reached()
        && nowMs - Math.min(call.dialledMs, hangingSinceMs) > HANDSHAKE_MS * 2 / 3;
  }

  /** Whether its call waits for so long that the other replicas must be called quickly. */
  boolean lingers() {
    return call != null && lingering;
  }

  /** A call that is made beside another's handshake has the shorter patience. */
  void dial(
      ReplicaLink link, Dialer dialer, boolean besideHandshake, boolean spare, boolean mayLinger) {
    call = link;
    refusedInWords = false;
    alone = !besideHandshake;
    handshakeMs = spare || hangingSinceMs != Long.MAX_VALUE ? PATIENT_HANDSHAKE_MS : HANDSHAKE_MS;
    lastChanceMs = Long.MIN_VALUE;
    if (calls++ == 0) {
      callingSinceMs = link.dialledMs;
    }
    boolean roundTripKnown = roundTripMs > 0;
    boolean patient = calls % (roundTripKnown ? 64 : 8) == 0;
    int rarity = Integer.numberOfTrailingZeros(calls) - (roundTripKnown ? 6 : 4);
    int doublings = patient && mayLinger ? Math.clamp(rarity, 0, MOST_DOUBLINGS) : 0;
    lingering = doublings > 0;
    long aboutMs = patient ? PATIENT_UNANSWERED_MS << doublings : UNANSWERED_MS;
    unansweredMs = jittered(Math.max(aboutMs, 3 * roundTripMs));
    link.dial(dialer);
  }

  /** Replaces the call under way, which the node has answered. */
  void dialInstead(ReplicaLink link, Dialer dialer) {
    Objects.requireNonNull(call).close();
    call = link;
    lastChanceMs = Long.MIN_VALUE;
    link.dial(dialer);
  }

  /** When the call under way should be given up. */
  long expiresMs() {
    return call == null
        ? Long.MAX_VALUE
        : Math.max(lastChanceMs, call.dialledMs + (call.reached() ? handshakeMs : unansweredMs));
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
    mayHaveRestarted = false;
    hangingSinceMs = Long.MAX_VALUE;
    restMs = REST_MS;
    spareRestUntilMs = Long.MIN_VALUE;
  }

  /** Some replica has let the agent in, so the call under way is not behind a whole fleet's. */
  void expectNoQueue() {
    alone = false;
  }

  void refused() {
    refusedInWords = true;
  }

  void hangUp() {
    if (call != null) {
      hangingSinceMs = call.reached() ? Math.min(hangingSinceMs, call.dialledMs) : Long.MAX_VALUE;
      mayHaveRestarted &= call.reached();
      call.close();
      call = null;
    }
  }

  /** A call or a link has been refused or has broken. With a least rest, another link works. */
  void ended(ReplicaLink link, long nowMs, long leastRestMs, boolean home) {
    // A node that closes every link that it welcomes must not be called in a tight loop.
    long fromMs = link.equals(call) ? nowMs : link.dialledMs;
    restUntilMs = fromMs + jittered(Math.max(restMs, leastRestMs));
    // A call that the node has taken costs it a handshake, and is not hurried.
    boolean portClosed = home && !link.reached() && leastRestMs == 0;
    urgentRestUntilMs =
        portClosed ? fromMs + (restUntilMs - fromMs) * URGENT_REST_MS / restMs : Long.MAX_VALUE;
    spareRestUntilMs =
        leastRestMs == 0
            ? Long.MIN_VALUE
            : nowMs + random.nextLong(SPARE_REST_MS / 2, SPARE_REST_MS * 3 / 2);
    if (link.equals(call)) {
      boolean hadRestarted = mayHaveRestarted;
      hangUp();
      mayHaveRestarted = hadRestarted || !refusedInWords;
      hangingSinceMs = Long.MAX_VALUE;
      homeRefusedMs = home ? fromMs : FailureDetector.NEVER;
      calls = link.reached() ? 0 : calls;
      restMs = Math.min(2 * restMs, home ? MOST_HOME_REST_MS : MOST_REST_MS);
    }
  }

  private long jittered(long aboutMs) {
    return aboutMs * 3 / 4 + random.nextLong(aboutMs / 2 + 1);
  }
}
