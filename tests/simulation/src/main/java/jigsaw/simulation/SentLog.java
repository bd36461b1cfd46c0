package jigsaw.simulation;

import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import jigsaw.core.log.Event;
import jigsaw.core.log.Marker;
import jigsaw.core.log.RangeSet;
import jigsaw.core.spec.Mission;
import jigsaw.host.Dialer;
import jigsaw.host.Link;
import jigsaw.host.Loop;
import jigsaw.host.sim.World;
import jigsaw.wire.agent.FromAgent;
import jigsaw.wire.agent.ToAgent;
import org.jspecify.annotations.Nullable;

/** One agent's log as it went over the air, which is the truth, and what was acknowledged of it. */
final class SentLog {
  private final int agent;
  private final Mission mission;
  private final World world;
  private final InvariantChecker invariantChecker;
  private final Copies copies;
  private final NavigableMap<Long, Event> events = new TreeMap<>();
  private final NavigableMap<Long, Marker> markers = new TreeMap<>();
  private final RangeSet acknowledged = new RangeSet();
  private final AcknowledgementWaits waits = new AcknowledgementWaits();

  SentLog(
      int agent, Mission mission, World world, InvariantChecker invariantChecker, Copies copies) {
    this.agent = agent;
    this.mission = mission;
    this.world = world;
    this.invariantChecker = invariantChecker;
    this.copies = copies;
  }

  /** A dialer that shows this log every frame of its links. */
  Dialer tap(Dialer dialer) {
    return new Dialer() {
      @Override
      public Runnable dial(int node, Loop loop, Consumer<Link> opened, Link.Handler handler) {
        return dialer.dial(
            node,
            loop,
            link -> opened.accept(new TappedLink(link, SentLog.this)),
            new TappedHandler(handler, SentLog.this));
      }

      @Override
      public void learn(int node, String name, String host, int port) {
        dialer.learn(node, name, host, port);
      }
    };
  }

  NavigableMap<Long, Event> events() {
    return events;
  }

  NavigableMap<Long, Marker> markers() {
    return markers;
  }

  RangeSet acknowledged() {
    return acknowledged;
  }

  AcknowledgementWaits waits() {
    return waits;
  }

  private void sent(byte[] frame) {
    switch (FromAgent.decode(agent, frame)) {
      case FromAgent.Events sent -> sent.batch().events().forEach(this::sent);
      case FromAgent.Markers sent -> sent.markers().forEach(this::sent);
      default -> {}
    }
  }

  private void sent(Event event) {
    Event before = events.putIfAbsent(event.seq(), event);
    if (before == null) {
      waits.firstSent(Copies.Item.event(agent, event.seq()), world.wallMs());
      markers.values().forEach(marker -> checkOrder(event, marker));
      checkOrder(events.get(event.seq() - 1), event);
      checkOrder(event, events.get(event.seq() + 1));
    } else if (!before.equals(event)) {
      invariantChecker.broken(
          Invariant.NO_NUMBER_IS_REUSED, "agent %d sent %s and then %s", agent, before, event);
    }
  }

  private void sent(Marker marker) {
    Marker before = markers.putIfAbsent(marker.window(), marker);
    if (before == null) {
      waits.firstSent(Copies.Item.marker(agent, marker.window()), world.wallMs());
      events.values().forEach(event -> checkOrder(event, marker));
    } else if (!before.sameAccount(marker)) {
      invariantChecker.broken(
          Invariant.NO_NUMBER_IS_REUSED, "agent %d sent %s and then %s", agent, before, marker);
    }
  }

  private void checkOrder(Event event, Marker marker) {
    if ((event.seq() <= marker.lastSeq()) != (event.timeMs() < mission.endOf(marker.window()))) {
      invariantChecker.broken(Invariant.NOTHING_BEHIND_A_MARKER, "%s and %s", event, marker);
    }
  }

  private void checkOrder(@Nullable Event event, @Nullable Event next) {
    if (event != null && next != null && next.timeMs() < event.timeMs()) {
      invariantChecker.broken(
          Invariant.NOTHING_BEHIND_A_MARKER, "agent %d: %s, %s", agent, event, next);
    }
  }

  private void received(byte[] frame) {
    switch (ToAgent.decode(frame)) {
      case ToAgent.Ack ack -> checkDurable(ack.events(), ack.windows());
      case ToAgent.Expired expired -> {
        // The agent lets these go too, so they must have been durable, or a later marker must be.
        checkDurable(
            expired.events(), RangeSet.of(expired.sealedByWindow(), expired.sealedByWindow()));
        for (Copies.Item item : Copies.Item.all(agent, new RangeSet(), expired.windows())) {
          if (!copies.isReplaced(item, world.nowMicros())) {
            invariantChecker.broken(Invariant.ACKNOWLEDGED_IS_DURABLE, "%s has not expired", item);
          }
        }
        invariantChecker.note("an agent sends what has expired", agent);
      }
      default -> {}
    }
  }

  private void checkDurable(RangeSet numbers, RangeSet windows) {
    acknowledged.addAll(numbers);
    for (Copies.Item item : Copies.Item.all(agent, numbers, windows)) {
      waits.acknowledged(item, world.wallMs());
      if (copies.durableMicros(item) > world.nowMicros()) {
        invariantChecker.broken(
            Invariant.ACKNOWLEDGED_IS_DURABLE, "%s is %s", item, copies.describe(item));
      }
    }
  }

  private record TappedLink(Link link, SentLog log) implements Link {
    @Override
    public void send(byte[] frame) {
      log.sent(frame);
      link.send(frame);
    }

    @Override
    public long queuedBytes() {
      return link.queuedBytes();
    }

    @Override
    public byte[] binding() {
      return link.binding();
    }

    @Override
    public void close() {
      link.close();
    }
  }

  private record TappedHandler(Link.Handler handler, SentLog log) implements Link.Handler {
    @Override
    public void onReached() {
      handler.onReached();
    }

    @Override
    public void onFrame(byte[] frame) {
      log.received(frame);
      handler.onFrame(frame);
    }

    @Override
    public void onClose() {
      handler.onClose();
    }
  }
}
