package jigsaw.agent.link;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;
import jigsaw.core.bytes.MalformedException;
import jigsaw.host.Dialer;
import jigsaw.host.Link;
import jigsaw.host.Loop;
import jigsaw.wire.agent.Credit;
import jigsaw.wire.agent.FromAgent;
import jigsaw.wire.agent.Lane;
import jigsaw.wire.agent.ToAgent;
import org.jspecify.annotations.Nullable;

/** One connection to one replica, from dialling to its end: credit, round trips and silence. */
final class Session implements Link.Handler {
  private static final long MIN_PATIENCE_MS = 100;
  private static final int MAX_OPEN_PINGS = 64;

  /** The node counts from the ping's arrival, and decides when a frame has become durable. */
  private static final long PROMPT_MS = ToAgent.Ack.PROMPT_MS - ToAgent.Ack.PATIENCE_MS;

  /** How long a ping may take to bring out held acknowledgements, beyond three round trips. */
  private static final long RELEASE_MS = 175;

  /** What a session tells. It has already taken note itself. */
  interface Owner {
    FromAgent.Hello hello(byte[] binding);

    void heard(Session session, ToAgent message);

    void broke(Session session);
  }

  final int node;
  final long dialledMs;

  /** Sent here, and not yet answered. */
  final Items outstanding = new Items();

  final ReplayPacer pacer = new ReplayPacer();

  /** Until then its node is taken to find this agent's input future-dated. */
  long turnedAwayUntilMs = Long.MIN_VALUE;

  private final Loop loop;
  private final Suspicion suspicion;
  private final Owner owner;
  private final long[] sentBytes = new long[2];
  private final long[] limitBytes = new long[2];
  private final Deque<Long> pingsMs = new ArrayDeque<>(2);
  private Runnable hangUp = () -> {};
  private @Nullable Link link;
  private boolean reached;
  private boolean welcomed;
  private boolean holdsAcks;
  private long promptFromMs;
  private long promptUntilMs = Long.MIN_VALUE;
  private long helloMs;
  private long heardMs;
  private long acknowledgedMs = Long.MIN_VALUE;
  private long bytesSinceHeard;
  private long roundTripMs;
  private long lastRoundTripMs;
  private long hotRules;

  Session(int node, Loop loop, Suspicion suspicion, Owner owner) {
    this.suspicion = suspicion;
    this.node = node;
    this.loop = loop;
    this.owner = owner;
    dialledMs = Alarm.nowMs(loop);
  }

  void dial(Dialer dialer) {
    hangUp = dialer.dial(node, loop, this::opened, this);
  }

  void close() {
    hangUp.run();
  }

  boolean reached() {
    return reached;
  }

  long heardMs() {
    return heardMs;
  }

  long bytesSinceHeard() {
    return bytesSinceHeard;
  }

  long hotRules() {
    return hotRules;
  }

  long roundTripMs() {
    return roundTripMs;
  }

  long lastRoundTripMs() {
    return lastRoundTripMs;
  }

  /** How long an answer that is due at once may take. */
  long patienceMs() {
    return Math.max(MIN_PATIENCE_MS, 3 * roundTripMs);
  }

  /** How much later than usual an answer may come to what was sent then, and was not urgent. */
  long holdMs(long sentMs, long usualMs) {
    if (!holdsAcks) {
      return 0;
    }
    return sentMs < promptUntilMs
        ? Math.clamp(promptFromMs + RELEASE_MS - sentMs - usualMs, 0, ToAgent.Ack.HOLD_MS)
        : ToAgent.Ack.HOLD_MS;
  }

  /** Whether its node has lately made something durable, so that what it holds is only queued. */
  boolean working(long nowMs) {
    return acknowledgedMs > nowMs - StallWatch.STALL_MS;
  }

  boolean awaitsPong() {
    return !pingsMs.isEmpty();
  }

  /** When the oldest unanswered ping left. */
  long askedMs() {
    return pingsMs.getFirst();
  }

  long lastAskedMs() {
    return pingsMs.getLast();
  }

  /** From when the link counts as jammed or its node as gone, unless a pong comes first. */
  long suspectFromMs() {
    return awaitsPong() ? askedMs() + Math.max(suspicion.afterMs(), patienceMs()) : Long.MAX_VALUE;
  }

  boolean healthy(long nowMs) {
    return nowMs < suspectFromMs();
  }

  /** Returns false if so many pings are unanswered that the link should be given up. */
  boolean ping() {
    if (pingsMs.size() >= MAX_OPEN_PINGS) {
      return false;
    }
    long nowMs = Alarm.nowMs(loop);
    pingsMs.add(nowMs);
    promptFromMs = nowMs < promptUntilMs ? promptFromMs : nowMs;
    promptUntilMs = nowMs + PROMPT_MS;
    Objects.requireNonNull(link).send(new FromAgent.Ping(Math.max(0, loop.wallMs())).encode());
    return true;
  }

  void ask(FromAgent.Ask ask) {
    Objects.requireNonNull(link).send(ask.encode());
  }

  boolean hasCredit(Lane lane) {
    return sentBytes[lane.ordinal()] < limitBytes[lane.ordinal()];
  }

  /** Returns the frame's length. */
  int send(FromAgent.Events events) {
    outstanding.events().add(events.batch().firstSeq(), events.batch().lastSeq());
    return send(events.lane(), events.encode());
  }

  /** Returns the frame's length. */
  int send(FromAgent.Markers markers) {
    markers.markers().forEach(each -> outstanding.windows().add(each.window(), each.window()));
    return send(markers.lane(), markers.encode());
  }

  @Override
  public void onReached() {
    reached = true;
  }

  @Override
  public void onFrame(byte[] frame) {
    ToAgent message = ToAgent.decode(frame);
    if (welcomed == (message instanceof ToAgent.Welcome)
        && !(message instanceof ToAgent.Refused)
        && !(message instanceof ToAgent.Moved)) {
      throw new MalformedException("node " + node + " sent " + message + " out of turn");
    }
    heardMs = Alarm.nowMs(loop);
    bytesSinceHeard = 0;
    switch (message) {
      case ToAgent.Welcome welcome -> {
        welcomed = true;
        holdsAcks = welcome.version() > 1;
        // A Hello waits for a signature check, so it only bounds the first round trips.
        roundTripMs = Math.min(heardMs - helloMs, Suspicion.LEAST_MS);
        grant(welcome.credit());
      }
      case ToAgent.Ack ack -> {
        if (!ack.events().isEmpty() || !ack.windows().isEmpty()) {
          acknowledgedMs = heardMs;
        }
        grant(ack.credit());
      }
      case ToAgent.Hint hint -> hotRules = hint.hotRules();
      case ToAgent.Pong _ -> ponged();
      case ToAgent.Reject _,
          ToAgent.Moved _,
          ToAgent.Page _,
          ToAgent.Nudge _,
          ToAgent.Refused _ -> {}
    }
    owner.heard(this, message);
  }

  @Override
  public void onClose() {
    owner.broke(this);
  }

  private void opened(Link opened) {
    link = opened;
    reached = true;
    helloMs = Alarm.nowMs(loop);
    opened.send(owner.hello(opened.binding()).encode());
  }

  private int send(Lane lane, byte[] frame) {
    sentBytes[lane.ordinal()] += frame.length;
    bytesSinceHeard += frame.length;
    Objects.requireNonNull(link).send(frame);
    return frame.length;
  }

  private void grant(Credit credit) {
    for (Lane lane : Lane.values()) {
      limitBytes[lane.ordinal()] = Math.max(limitBytes[lane.ordinal()], credit.limit(lane));
    }
  }

  private void ponged() {
    Long askedMs = pingsMs.poll();
    if (askedMs != null) {
      long sampleMs = heardMs - askedMs;
      lastRoundTripMs = sampleMs;
      pacer.ponged(sampleMs);
      // A pong that sat out a jam says nothing of the link, so the estimate rises in steps.
      roundTripMs = Math.min(sampleMs, roundTripMs + roundTripMs / 2 + 10);
    }
  }
}
