package jigsaw.evidence;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import jigsaw.core.log.EventBatch;
import jigsaw.core.log.Marker;
import jigsaw.core.log.RangeSet;
import jigsaw.host.Dialer;
import jigsaw.host.Link;
import jigsaw.host.Loop;
import jigsaw.wire.agent.Credit;
import jigsaw.wire.agent.FromAgent;
import jigsaw.wire.agent.Lane;
import jigsaw.wire.agent.ToAgent;
import jigsaw.wire.agent.ToAgent.Refused;
import org.jspecify.annotations.Nullable;

/** An agent's end of one link, which sends what a test says and remembers what it hears. */
final class TestLink implements Link.Handler {
  private static final int REPLAY_FRAME_EVENTS = 2000;

  final RangeSet ackedEvents = new RangeSet();
  final RangeSet ackedWindows = new RangeSet();
  final List<ToAgent.Reject> rejects = new ArrayList<>();
  final List<ToAgent.Expired> expired = new ArrayList<>();
  Refused.@Nullable Cause refusal;
  String refusalDetail = "";
  final List<Integer> nudges = new ArrayList<>();
  ToAgent.@Nullable Holdings holdings;
  final List<ToAgent.Pace> paces = new ArrayList<>();
  int acks;
  int version;
  long hotRules;
  ToAgent.Hint hint = ToAgent.Hint.NONE;
  long easedRules;
  final List<ToAgent.News> news = new ArrayList<>();
  final List<ToAgent.Sighted> sightings = new ArrayList<>();
  boolean closed;

  private final Loop loop;
  private final Deque<byte[]> backlog = new ArrayDeque<>();
  private @Nullable Link link;
  private @Nullable Credit credit;
  private long replayBytesSent;

  TestLink(Dialer dialer, int node, Loop loop, Function<byte[], FromAgent.Hello> hello) {
    this.loop = loop;
    Consumer<Link> greet =
        opened -> {
          link = opened;
          opened.send(hello.apply(opened.binding()).encode());
        };
    loop.execute(() -> dialer.dial(node, loop, greet, this));
  }

  boolean isWelcome() {
    return credit != null;
  }

  boolean hasAck(EventBatch batch) {
    return ackedEvents.containsAll(batch.firstSeq(), batch.lastSeq());
  }

  List<ToAgent.Reject.Cause> rejectCauses() {
    return rejects.stream().map(ToAgent.Reject::cause).toList();
  }

  void sendFrame(byte[] frame) {
    loop.execute(() -> Objects.requireNonNull(link).send(frame));
  }

  void sendUrgent(EventBatch batch) {
    sendFrame(new FromAgent.Events(Lane.LIVE, true, batch).encode());
  }

  void send(EventBatch batch) {
    sendFrame(new FromAgent.Events(Lane.LIVE, false, batch).encode());
  }

  void send(Marker marker) {
    sendFrame(new FromAgent.Markers(Lane.LIVE, List.of(marker)).encode());
  }

  /** Sends the events in the replay lane, as credit allows. */
  void replay(EventBatch batch) {
    for (long from = batch.firstSeq(); from <= batch.lastSeq(); from += REPLAY_FRAME_EVENTS) {
      EventBatch part =
          batch.slice(from, Math.min(batch.lastSeq(), from + REPLAY_FRAME_EVENTS - 1));
      backlog.add(new FromAgent.Events(Lane.REPLAY, false, part).encode());
    }
    sendBacklog();
  }

  private void sendBacklog() {
    while (credit != null && replayBytesSent < credit.replayBytes() && !backlog.isEmpty()) {
      replayBytesSent += backlog.getFirst().length;
      sendFrame(backlog.removeFirst());
    }
  }

  @Override
  public void onFrame(byte[] frame) {
    switch (ToAgent.decode(frame)) {
      case ToAgent.Welcome welcome -> {
        version = welcome.version();
        credit = welcome.credit();
      }
      case ToAgent.Upgrade upgrade -> version = upgrade.version();
      case Refused refused -> {
        refusal = refused.cause();
        refusalDetail = refused.detail();
      }
      case ToAgent.Ack ack -> {
        acks++;
        ackedEvents.addAll(ack.events());
        ackedWindows.addAll(ack.windows());
        credit = ack.credit();
      }
      case ToAgent.Reject reject -> rejects.add(reject);
      case ToAgent.Expired told -> expired.add(told);
      case ToAgent.Hint told -> {
        hint = told;
        hotRules = told.rules();
      }
      case ToAgent.Ease ease -> easedRules = ease.rules();
      case ToAgent.Spread _ -> {}
      case ToAgent.Sighted seen -> sightings.add(seen);
      case ToAgent.News told -> news.add(told);
      case ToAgent.Holdings told -> holdings = told;
      case ToAgent.Pace told -> paces.add(told);
      case ToAgent.Nudge nudge -> nudges.add(nudge.node());
      case ToAgent.Pong _,
          ToAgent.Stamp _,
          ToAgent.Mirrored _,
          ToAgent.Partner _,
          ToAgent.Moved _,
          ToAgent.Nodes _,
          ToAgent.Page _ -> {}
    }
    sendBacklog();
  }

  @Override
  public void onClose() {
    closed = true;
  }
}
