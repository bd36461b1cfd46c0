package jigsaw.robot.mavlink;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.TreeMap;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.robot.mavlink.packet.DatedFrame;
import jigsaw.robot.mavlink.packet.Frame;
import jigsaw.robot.mavlink.packet.PacketNumbers;
import org.jspecify.annotations.Nullable;

/**
 * Holds a vehicle's events back until no capture before them can have been missed, and records as
 * blind each span in which one may have been.
 *
 * <p>A component numbers all its packets in one sequence, so a packet that follows on from the last
 * proves that nothing was lost between them. The agent signs no marker beyond its last event, so a
 * span that is held here is never sealed.
 */
final class CaptureWatch {
  static final long MAX_HOLD_MS = PacketNumbers.MOST_SILENT_MS;

  /** A sender that is never heard, and so is always given up on. No component has this id. */
  private static final int OTHER_SENSORS = -1;

  private record Held(Event event, long order) {}

  /**
   * A component that may report captures: whether it is being heard, and how far it is accounted
   * for.
   */
  private record Sender(boolean heard, long accountedMs) {}

  private final boolean watchesAny;
  private final long startedMs;
  private final Map<Integer, Sender> senders = new HashMap<>();
  private final Map<Integer, PacketNumbers> numbers = new HashMap<>();
  private final PriorityQueue<Held> held =
      new PriorityQueue<>(
          Comparator.comparingLong((Held each) -> each.event.timeMs())
              .thenComparingLong(Held::order));

  /**
   * For the times that were given to frames which had waited, how early they may have been sent.
   */
  private final NavigableMap<Long, Long> earliestMs = new TreeMap<>();

  private Concerns unreported = Concerns.COLLECT;
  private long count;
  private long releasedMs;

  /**
   * @param components those that report captures
   * @param expected whether, if none is named, to watch each one that could
   */
  CaptureWatch(Set<Integer> components, boolean expected, long nowMs) {
    watchesAny = expected && components.isEmpty();
    startedMs = nowMs;
    releasedMs = nowMs;
    components.forEach(component -> senders.put(component, new Sender(false, nowMs)));
  }

  /** From now on the vehicle can also collect this, if anything, and no message need tell of it. */
  void doubtAlways(@Nullable Concerns concerns) {
    if (concerns == null) {
      senders.remove(OTHER_SENSORS);
    } else {
      unreported = concerns;
      senders.putIfAbsent(OTHER_SENSORS, new Sender(false, releasedMs));
    }
  }

  long startedMs() {
    return startedMs;
  }

  boolean isWatching() {
    return watchesAny || !senders.isEmpty();
  }

  /** Takes each of the vehicle's frames. */
  void hear(DatedFrame dated) {
    long sentMs = dated.timeMs();
    if (dated.earliestMs() < sentMs) {
      earliestMs.merge(sentMs, dated.earliestMs(), Math::min);
      earliestMs.headMap(sentMs - RecentTrack.LENGTH_MS).clear();
    }
    hear(dated.frame(), sentMs);
  }

  void hear(Frame frame, long sentMs) {
    Sender last = senders.get(frame.component());
    if (last == null && (frame.isOfCamera() || (watchesAny && frame.couldReportCaptures()))) {
      last = new Sender(false, releasedMs);
    }
    if (last != null) {
      boolean skips =
          numbers.computeIfAbsent(frame.component(), _ -> new PacketNumbers()).skips(frame, sentMs);
      if (last.heard ? skips : sentMs > startedMs) {
        hold(Imagery.doubt(last.accountedMs, sentMs));
      }
      senders.put(frame.component(), new Sender(true, Math.max(sentMs, last.accountedMs)));
    }
  }

  /** Takes an event. One from before those already released goes next, as a late record. */
  void hold(Event event) {
    // Doubt since a frame begins as early as that can have been sent.
    boolean sinceFrame = event.type() == EventType.BLIND && !event.hasFix();
    Long fromMs = sinceFrame ? earliestMs.get(event.timeMs()) : null;
    keep(fromMs == null ? event : event.stamped(0, fromMs));
  }

  private void keep(Event event) {
    held.add(new Held(event, count++));
  }

  /**
   * The events that may be recorded, in order.
   *
   * @param nowMs a component that has been silent for too long by then is given up on
   * @param horizonMs no later event is released
   */
  List<Event> release(long nowMs, long horizonMs) {
    giveUpOnSendersBefore(nowMs - MAX_HOLD_MS, nowMs);
    // A camera's first heartbeat may still be on its way.
    return isWatching() && nowMs - startedMs < MAX_HOLD_MS ? List.of() : accountedFor(horizonMs);
  }

  /** All that is still held when the feed ends. */
  List<Event> finish(long nowMs) {
    giveUpOnSendersBefore(nowMs, nowMs);
    senders.clear();
    return accountedFor(Long.MAX_VALUE);
  }

  /** The same when the vehicle goes on unheard, and may yet report a capture of that time. */
  List<Event> abandon(long nowMs) {
    if (isWatching()) {
      keep(Imagery.doubt(Math.min(releasedMs, nowMs), nowMs));
    }
    return finish(nowMs);
  }

  private void giveUpOnSendersBefore(long limitMs, long nowMs) {
    senders.replaceAll(
        (component, sender) -> {
          if (sender.accountedMs >= limitMs) {
            return sender;
          }
          Concerns concerns = component == OTHER_SENSORS ? unreported : Concerns.COLLECT;
          hold(Event.blind(sender.accountedMs, 0, 0, nowMs, concerns));
          return new Sender(false, nowMs);
        });
  }

  private List<Event> accountedFor(long horizonMs) {
    long accountedMs =
        senders.values().stream().mapToLong(Sender::accountedMs).reduce(horizonMs, Math::min);
    releasedMs = Math.max(releasedMs, accountedMs);
    List<Event> events = new ArrayList<>();
    List<Event> remainders = new ArrayList<>();
    while (!held.isEmpty() && held.element().event.timeMs() <= releasedMs) {
      Event event = held.remove().event;
      if (event.type() == EventType.BLIND && event.value() - 1 > releasedMs) {
        // The whole span would let the agent mark past events that are still held.
        remainders.add(part(event, releasedMs, event.value()));
        if (event.timeMs() < releasedMs) {
          events.add(part(event, event.timeMs(), releasedMs));
        }
      } else {
        events.add(event);
      }
    }
    remainders.forEach(this::keep);
    return events;
  }

  private static Event part(Event blind, long fromMs, long untilMs) {
    return new Event(0, fromMs, EventType.BLIND, 0, 0, untilMs, blind.label(), "", "");
  }
}
