package jigsaw.robot.mavlink;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;

/**
 * Holds a vehicle's events back until no capture before them can have been missed, and records as
 * blind each span in which one may have been.
 *
 * <p>A component numbers all its packets in one sequence, so a packet that follows on from the last
 * proves that nothing was lost between them. The agent signs no marker beyond its last event, so a
 * span that is held here is never sealed.
 */
public final class CaptureWatch {
  /** Longer than a heartbeat's period, and well short of the silence that the library doubts. */
  public static final long MAX_HOLD_MS = 1500;

  private static final int NO_SEQUENCE = -1;

  private record Held(Event event, long order) {}

  /** A component that may report captures: its last packet, and how far it is accounted for. */
  private record Sender(int sequence, long accountedMs) {}

  private final boolean named;
  private final long startedMs;
  private final Map<Integer, Sender> senders = new HashMap<>();
  private final PriorityQueue<Held> held =
      new PriorityQueue<>(
          Comparator.comparingLong((Held each) -> each.event.timeMs())
              .thenComparingLong(Held::order));
  private long count;
  private long releasedMs;

  /**
   * @param components those that report captures, or none to watch each one that could
   */
  public CaptureWatch(Set<Integer> components, long nowMs) {
    named = !components.isEmpty();
    startedMs = nowMs;
    releasedMs = nowMs;
    components.forEach(component -> senders.put(component, new Sender(NO_SEQUENCE, nowMs)));
  }

  /** Takes each of the vehicle's frames, with the events that it gave. */
  public void hear(Frame frame, long nowMs, List<Event> events) {
    Sender last = senders.get(frame.component());
    if (last == null && (frame.isOfCamera() || (!named && frame.couldReportCaptures()))) {
      last = new Sender(NO_SEQUENCE, releasedMs);
    }
    if (last != null && frame.sequence() != last.sequence) {
      if (last.sequence == NO_SEQUENCE
          || frame.sequence() != (last.sequence + 1) % Frame.SEQUENCES
          || nowMs - last.accountedMs > MAX_HOLD_MS) {
        doubt(last.accountedMs, nowMs);
      }
      senders.put(frame.component(), new Sender(frame.sequence(), nowMs));
    }
    events.forEach(this::hold);
  }

  /** The events that may be recorded now, in order. Call it often, also while nothing is heard. */
  public List<Event> release(long nowMs) {
    giveUpOnSendersBefore(nowMs - MAX_HOLD_MS, nowMs);
    // A camera's first heartbeat may still be on its way.
    return nowMs - startedMs < MAX_HOLD_MS ? List.of() : accountedFor(nowMs);
  }

  /** All that is still held when the feed ends. */
  public List<Event> finish(long nowMs) {
    giveUpOnSendersBefore(nowMs, nowMs);
    return accountedFor(nowMs);
  }

  private void giveUpOnSendersBefore(long limitMs, long nowMs) {
    senders.replaceAll(
        (_, sender) -> {
          if (sender.accountedMs >= limitMs) {
            return sender;
          }
          doubt(sender.accountedMs, nowMs);
          return new Sender(NO_SEQUENCE, nowMs);
        });
  }

  private List<Event> accountedFor(long nowMs) {
    releasedMs = senders.values().stream().mapToLong(Sender::accountedMs).min().orElse(nowMs);
    List<Event> events = new ArrayList<>();
    List<Event> remainders = new ArrayList<>();
    while (!held.isEmpty() && held.element().event.timeMs() <= releasedMs) {
      Event event = held.remove().event;
      if (event.type() == EventType.BLIND && event.value() > releasedMs) {
        // The whole span would let the agent mark past events that are still held.
        remainders.add(Event.blind(releasedMs, 0, 0, event.value()));
        if (event.timeMs() < releasedMs) {
          events.add(Event.blind(event.timeMs(), 0, 0, releasedMs));
        }
      } else {
        events.add(event);
      }
    }
    remainders.forEach(this::hold);
    return events;
  }

  private void doubt(long fromMs, long untilMs) {
    // Packets can be lost between two that arrive within one millisecond.
    hold(Event.blind(fromMs, 0, 0, Math.max(untilMs, fromMs + 1)));
  }

  private void hold(Event event) {
    held.add(new Held(event, count++));
  }
}
