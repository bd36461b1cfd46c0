package jigsaw.agent.link;

import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import jigsaw.agent.link.FailureDetector.Health;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.log.EntryRanges;
import jigsaw.core.log.Marker;
import jigsaw.core.spec.Mission;
import jigsaw.core.stamp.Stamp;
import jigsaw.host.Dialer;
import jigsaw.host.Link;
import jigsaw.host.Loop;
import jigsaw.wire.agent.Credit;
import jigsaw.wire.agent.FromAgent;
import jigsaw.wire.agent.Lane;
import jigsaw.wire.agent.ToAgent;
import org.jspecify.annotations.Nullable;

/** One connection to one replica, from dialling to its end: its credit, and what it owes. */
final class ReplicaLink implements Link.Handler {
  private static final long NO_EVENT = 0;

  /** What a link tells. It has already taken note itself. */
  interface Owner {
    /** The link's first frame. */
    FromAgent hello(ReplicaLink link, byte[] binding);

    void heard(ReplicaLink link, ToAgent message);

    void broke(ReplicaLink link);
  }

  final int node;
  final long dialledMs;

  /** Sent here, and not yet answered here. */
  final EntryRanges outstanding = EntryRanges.none();

  final FailureDetector detector;
  final ReplayPacer pacer = new ReplayPacer();
  final DueGate gate;

  private final Loop loop;
  private final Mission mission;
  private final UnaryOperator<Marker> signer;
  private final Owner owner;
  private final long[] sentBytes = new long[2];
  private final long[] limitBytes = new long[2];
  private Runnable hangUp = () -> {};
  private @Nullable Link link;

  /** Of the protocol: the version to offer, and after Welcome the one that is granted. */
  private int version = FromAgent.VERSION;

  private boolean reached;
  private boolean welcomed;
  private boolean polled;
  private long helloMs;
  private long lastRoundTripMs;
  private FromAgent.Follow followed = FromAgent.Follow.NOTHING;
  private ToAgent.Hint hint = ToAgent.Hint.NONE;
  private long easedRules;
  private long timedUrgentSeq = NO_EVENT;
  private long latestUrgentSeq = NO_EVENT;
  private long latestUrgentMs;
  private long latestReplaySeq = NO_EVENT;

  /**
   * Its health when it was last reviewed, and since when it had been good or at least answering.
   */
  private Health reviewed = Health.FAILED;

  private long goodSinceMs = FailureDetector.NEVER;
  private long answeringSinceMs = FailureDetector.NEVER;

  ReplicaLink(
      int node,
      Loop loop,
      Mission mission,
      Backoff backoff,
      UnaryOperator<Marker> signer,
      Owner owner) {
    this.signer = signer;
    detector = new FailureDetector(backoff);
    this.node = node;
    this.loop = loop;
    this.mission = mission;
    this.owner = owner;
    gate = new DueGate(loop, mission);
    dialledMs = Alarm.nowMs(loop);
  }

  int version() {
    return version;
  }

  /** Has it offer an older version. Call it before it dials. */
  void offer(int older) {
    version = older;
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

  boolean owesReplay() {
    return outstanding.events().contains(latestReplaySeq);
  }

  ToAgent.Hint hint() {
    return hint;
  }

  long easedRules() {
    return easedRules;
  }

  long lastRoundTripMs() {
    return lastRoundTripMs;
  }

  boolean wasWelcomed() {
    return welcomed;
  }

  /** Its health at the last {@link #review}. */
  Health health() {
    return reviewed;
  }

  void review(long nowMs) {
    reviewed = detector.health(nowMs);
    if (reviewed == Health.GOOD && gate.holding()) {
      // Its clock may be the wrong one, so a replica that has not turned the input away is better.
      reviewed = Health.BEHIND;
    }
    goodSinceMs = reviewed == Health.GOOD ? Math.min(goodSinceMs, nowMs) : FailureDetector.NEVER;
    answeringSinceMs =
        reviewed.answers() ? Math.min(answeringSinceMs, nowMs) : FailureDetector.NEVER;
  }

  long goodSinceMs() {
    return goodSinceMs;
  }

  long answeringSinceMs() {
    return answeringSinceMs;
  }

  void ping() {
    detector.onPing(Alarm.nowMs(loop));
    Objects.requireNonNull(link).send(new FromAgent.Ping(Math.max(0, loop.wallMs())).encode());
  }

  /** Whether its node may read it only on a tick, so that urgent frames must take another link. */
  boolean isPolled() {
    return polled;
  }

  void allowPolling(boolean allowed) {
    if (polled != allowed) {
      polled = allowed;
      Objects.requireNonNull(link).send(new FromAgent.Polling(allowed).encode());
    }
  }

  /** Asks for that news in place of any other, if the node can give any. */
  void follow(FromAgent.Follow request) {
    if (!followed.equals(request) && version >= FromAgent.VERSION) {
      followed = request;
      ask(request);
    }
  }

  void ask(FromAgent ask) {
    Objects.requireNonNull(link).send(ask.encode());
  }

  boolean hasCredit(Lane lane) {
    return sentBytes[lane.ordinal()] < limitBytes[lane.ordinal()];
  }

  /** Returns the frame's length. */
  int send(FromAgent.Events events, long nowMs) {
    long lastSeq = events.batch().lastSeq();
    Stamp.SENT.events(
        mission, events.batch().agent(), events.batch().firstSeq(), lastSeq, events.urgent());
    outstanding.events().add(events.batch().firstSeq(), lastSeq);
    if (events.lane() == Lane.REPLAY) {
      latestReplaySeq = lastSeq;
    } else if (events.urgent()) {
      latestUrgentSeq = lastSeq;
      latestUrgentMs = nowMs;
      timeLatestUrgent();
    }
    return send(events.lane(), events.encode(), nowMs);
  }

  /** Returns the frame's length. */
  int send(FromAgent.Markers markers, long nowMs) {
    Stamp.SENT.markers(mission, markers.markers());
    markers.markers().forEach(each -> outstanding.windows().add(each.window(), each.window()));
    List<Marker> readable = markers.markers().stream().map(this::inItsVersion).toList();
    return send(
        markers.lane(),
        new FromAgent.Markers(markers.lane(), markers.urgent(), readable).encode(),
        nowMs);
  }

  /** A cluster that is not finalized takes no list of actions, and the signature covers that. */
  private Marker inItsVersion(Marker marker) {
    return version >= FromAgent.VERSION || marker.reported() == null
        ? marker
        : signer.apply(marker.listing(null));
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
        && !(message instanceof ToAgent.Moved)
        && !(message instanceof ToAgent.Nodes)) {
      throw new MalformedException("node " + node + " sent " + message + " out of turn");
    }
    long nowMs = Alarm.nowMs(loop);
    detector.onHeard(nowMs);
    switch (message) {
      case ToAgent.Welcome welcome -> {
        welcomed = true;
        version = welcome.version();
        detector.onWelcome(nowMs - helloMs);
        grant(welcome.credit());
      }
      case ToAgent.Ack ack -> {
        answered(new EntryRanges(ack.events(), ack.windows()), nowMs);
        grant(ack.credit());
      }
      case ToAgent.Reject reject -> {
        answered(new EntryRanges(reject.events(), reject.windows()), nowMs);
        if (reject.cause() == ToAgent.Reject.Cause.FUTURE_DATED) {
          gate.rejectedAt(reject.wallMs());
        }
      }
      case ToAgent.Expired expired ->
          answered(new EntryRanges(expired.events(), expired.windows()), nowMs);
      case ToAgent.Upgrade upgrade -> version = upgrade.version();
      case ToAgent.Pace pace -> detector.onPace(pace);
      case ToAgent.Hint next -> hint = next;
      case ToAgent.Ease ease -> easedRules = ease.rules();
      case ToAgent.Pong _ -> ponged(nowMs);
      case ToAgent.Moved _,
          ToAgent.Nodes _,
          ToAgent.Stamp _,
          ToAgent.Mirrored _,
          ToAgent.Partner _,
          ToAgent.Page _,
          ToAgent.Holdings _,
          ToAgent.Nudge _,
          ToAgent.Sighted _,
          ToAgent.News _,
          ToAgent.Spread _,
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
    opened.send(owner.hello(this, opened.binding()).encode());
  }

  private int send(Lane lane, byte[] frame, long nowMs) {
    sentBytes[lane.ordinal()] += frame.length;
    detector.onSent(nowMs, lane);
    Objects.requireNonNull(link).send(frame);
    return frame.length;
  }

  private void answered(EntryRanges items, long nowMs) {
    if (items.isEmpty()) {
      return;
    }
    outstanding.removeAll(items);
    detector.onAnswer(nowMs, !outstanding.isEmpty());
    if (timedUrgentSeq != NO_EVENT && !outstanding.events().contains(timedUrgentSeq)) {
      detector.onUrgentAnswer(nowMs);
      timedUrgentSeq = NO_EVENT;
      timeLatestUrgent();
    }
  }

  /** As in TCP, one frame is timed at a time. */
  private void timeLatestUrgent() {
    if (timedUrgentSeq == NO_EVENT && outstanding.events().contains(latestUrgentSeq)) {
      timedUrgentSeq = latestUrgentSeq;
      detector.timeUrgent(latestUrgentMs);
    }
  }

  private void grant(Credit credit) {
    int live = Lane.LIVE.ordinal();
    int replay = Lane.REPLAY.ordinal();
    limitBytes[live] = Math.max(limitBytes[live], credit.liveBytes());
    limitBytes[replay] = Math.max(limitBytes[replay], credit.replayBytes());
  }

  private void ponged(long nowMs) {
    if (detector.awaitsPong()) {
      lastRoundTripMs = detector.onPong(nowMs);
      pacer.ponged(lastRoundTripMs);
    }
  }
}
