package jigsaw.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import jigsaw.core.log.DigestChain;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventBatch;
import jigsaw.core.log.Marker;
import jigsaw.core.log.RangeSet;
import jigsaw.core.spec.Mission;
import jigsaw.host.Dialer;
import jigsaw.host.Link;
import jigsaw.host.Loop;
import jigsaw.wire.agent.Credit;
import jigsaw.wire.agent.FromAgent;
import jigsaw.wire.agent.Lane;
import jigsaw.wire.agent.ToAgent;
import jigsaw.wire.keys.SigningKey;
import org.jspecify.annotations.Nullable;

/**
 * An agent of {@link Posts} that sends whatever a test says, within its credit, and remembers the
 * answers. It works on a real host and on a simulated one.
 */
final class ScriptedAgent {
  private static final int REPLAY_FRAME_EVENTS = 1000;

  final int index;
  final String name;

  private final Mission mission;
  private final Dialer dialer;
  private final Loop loop;
  private final List<Event> log = new ArrayList<>();
  private final RangeSet ackedEvents = new RangeSet();
  private final RangeSet ackedWindows = new RangeSet();
  private final Set<Enum<?>> complaints = new LinkedHashSet<>();
  private Line line = new Line();

  ScriptedAgent(Mission mission, int index, Dialer dialer, Loop loop) {
    this.mission = mission;
    this.index = index;
    this.name = mission.agents().get(index).name();
    this.dialer = dialer;
    this.loop = loop;
  }

  ScriptedAgent connect(int node) {
    return connect(node, Posts.key(index), mission.name());
  }

  /** Opens a new link. What has not left on the old one is dropped. */
  synchronized ScriptedAgent connect(int node, SigningKey key, String missionName) {
    Line next = new Line();
    line = next;
    Consumer<Link> greet =
        link -> {
          next.link = link;
          link.send(key.hello(missionName, name, loop.wallMs(), link.binding()).encode());
        };
    loop.execute(() -> dialer.dial(node, loop, greet, next));
    return this;
  }

  /** Numbers the event and keeps it, unsent. */
  Event record(Event event) {
    log.add(event.stamped(log.size() + 1, event.timeMs()));
    return log.getLast();
  }

  Event positionAt(int post, long timeMs) {
    return record(Event.position(timeMs, Posts.latE7(post), Posts.LON_E7));
  }

  Event collectAt(int post, long timeMs) {
    String kind = Posts.KINDS.get(index % Posts.CREW);
    return record(
        Event.collect(timeMs, Posts.outsideLatE7(post), Posts.LON_E7, kind, Posts.place(post)));
  }

  Event emitAt(int post, long timeMs, long amount) {
    return record(Event.emit(timeMs, Posts.latE7(post), Posts.LON_E7, amount));
  }

  /** The unsigned marker that closes the window after the last event dated before its end. */
  Marker account(long window) {
    int count = log.size();
    while (count > 0 && log.get(count - 1).timeMs() >= mission.endOf(window)) {
      count--;
    }
    DigestChain chain = new DigestChain(mission.windowMs());
    log.subList(0, count).forEach(chain::add);
    return new Marker(index, window, count, chain.close(), true, new byte[Marker.SIGNATURE_BYTES]);
  }

  Marker signed(Marker account) {
    return Posts.key(index).sign(mission.name(), name, account);
  }

  /** Sends an honest marker, which seals all earlier windows too. */
  void mark(long window) {
    send(signed(account(window)));
  }

  void send(Marker marker) {
    send(Lane.LIVE, new FromAgent.Markers(Lane.LIVE, List.of(marker)));
  }

  /** Sends events with consecutive numbers in one frame. */
  void send(Event... events) {
    send(Lane.LIVE, new FromAgent.Events(Lane.LIVE, true, new EventBatch(index, List.of(events))));
  }

  /** Sends the whole log in the replay lane. */
  void replay() {
    for (int from = 0; from < log.size(); from += REPLAY_FRAME_EVENTS) {
      List<Event> events = log.subList(from, Math.min(log.size(), from + REPLAY_FRAME_EVENTS));
      send(Lane.REPLAY, new FromAgent.Events(Lane.REPLAY, false, new EventBatch(index, events)));
    }
  }

  private synchronized void send(Lane lane, FromAgent message) {
    line.unsent.get(lane.ordinal()).add(message.encode());
    loop.execute(line::flush);
  }

  /** On real time. A node that is starting or busy may send it away, and then it calls again. */
  void untilAnswered(int node, Runnable send, BooleanSupplier answered) {
    for (int call = 0; call < 100 && !answered.getAsBoolean(); call++) {
      LockSupport.parkNanos(Duration.ofMillis(call * 10L).toNanos());
      connect(node);
      send.run();
      await(() -> answered.getAsBoolean() || !isLinked());
    }
    assertThat(answered.getAsBoolean()).as("%s is answered", name).isTrue();
  }

  static void await(BooleanSupplier condition) {
    Instant deadline = Instant.now().plusSeconds(60);
    while (!condition.getAsBoolean()) {
      assertThat(Instant.now()).isBefore(deadline);
      LockSupport.parkNanos(1_000_000);
    }
  }

  synchronized boolean isLinked() {
    return !line.closed;
  }

  synchronized RangeSet ackedEvents() {
    return ackedEvents.copy();
  }

  synchronized RangeSet ackedWindows() {
    return ackedWindows.copy();
  }

  /** The causes of every refusal and rejection so far. */
  synchronized List<Enum<?>> complaints() {
    return List.copyOf(complaints);
  }

  private final class Line implements Link.Handler {
    final List<Deque<byte[]>> unsent = List.of(new ArrayDeque<>(), new ArrayDeque<>());
    final long[] sentBytes = new long[2];
    @Nullable Link link;
    Credit credit = new Credit(0, 0);
    boolean closed;

    void flush() {
      synchronized (ScriptedAgent.this) {
        for (Lane lane : Lane.values()) {
          Deque<byte[]> frames = unsent.get(lane.ordinal());
          while (link != null
              && !closed
              && sentBytes[lane.ordinal()] < credit.limit(lane)
              && !frames.isEmpty()) {
            sentBytes[lane.ordinal()] += frames.getFirst().length;
            link.send(frames.removeFirst());
          }
        }
      }
    }

    @Override
    public void onFrame(byte[] frame) {
      synchronized (ScriptedAgent.this) {
        switch (ToAgent.decode(frame)) {
          case ToAgent.Welcome welcome -> credit = welcome.credit();
          case ToAgent.Refused refused -> complaints.add(refused.cause());
          case ToAgent.Reject reject -> complaints.add(reject.cause());
          case ToAgent.Ack ack -> {
            ackedEvents.addAll(ack.events());
            ackedWindows.addAll(ack.windows());
            credit = ack.credit();
          }
          case ToAgent.Hint _,
              ToAgent.Upgrade _,
              ToAgent.Ease _,
              ToAgent.Spread _,
              ToAgent.Sighted _,
              ToAgent.News _,
              ToAgent.Expired _,
              ToAgent.Moved _,
              ToAgent.Nodes _,
              ToAgent.Stamp _,
              ToAgent.Mirrored _,
              ToAgent.Partner _,
              ToAgent.Page _,
              ToAgent.Holdings _,
              ToAgent.Nudge _,
              ToAgent.Pace _,
              ToAgent.Pong _ -> {}
        }
      }
      flush();
    }

    @Override
    public void onClose() {
      synchronized (ScriptedAgent.this) {
        closed = true;
      }
    }
  }
}
