package jigsaw.robot.mavlink;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;

/**
 * One system of a finished log. A later picture's number shows whether a lost packet was one, so
 * lost packets are doubted only where none would, and never if the vehicle took no imagery.
 */
final class LoggedVehicle {
  private static final long SETTLE_MS = 60_000;

  private final Timeline timeline = new Timeline(SETTLE_MS);
  private final Vehicle vehicle;
  private final CaptureWatch watch;
  private final List<Event> events = new ArrayList<>();
  private final List<Event> doubts = new ArrayList<>();

  LoggedVehicle(String kind, long firstMs) {
    vehicle = new Vehicle(kind, firstMs, Set.of());
    watch = new CaptureWatch(Set.of(), true, firstMs);
  }

  void hear(Frame frame, long arrivalMs) {
    timeline.hear(frame, arrivalMs);
    timeline.take(arrivalMs).forEach(this::take);
  }

  /** Its events in time order, once the log has ended. */
  List<Event> track() {
    timeline.finish().forEach(this::take);
    events.addAll(vehicle.stopWaiting());
    if (events.stream().anyMatch(event -> event.type() != EventType.POSITION)) {
      doubts.removeIf(doubt -> vehicle.counts().wouldShowALossIn(doubt.timeMs(), doubt.value()));
      events.addAll(doubts);
    }
    events.sort(
        Comparator.comparingLong(Event::timeMs)
            .thenComparing(event -> event.type() == EventType.BLIND));
    Event last = Event.position(0, 0, 0);
    for (int i = 0; i < events.size(); i++) {
      Event event = events.get(i);
      last = event.type() == EventType.POSITION ? event : last;
      events.set(i, placed(event, last));
    }
    events.sort(Comparator.comparingLong(Event::timeMs));
    return events;
  }

  /**
   * Doubt about a camera with no fix would put the position in doubt too. So it begins at the last
   * position, as it does in an agent's log.
   */
  private static Event placed(Event event, Event last) {
    boolean moves =
        event.type() == EventType.BLIND
            && !event.hasFix()
            && !event.hidesPosition()
            && last.hasFix()
            && event.timeMs() - last.timeMs() <= RecentTrack.MAX_STEP_MS;
    return moves
        ? Event.blind(last.timeMs(), last.latE7(), last.lonE7(), event.value(), Concerns.of(event))
        : event;
  }

  private void take(DatedFrame dated) {
    events.addAll(vehicle.eventsOf(dated));
    watch.hear(dated);
    doubts.addAll(watch.release(dated.timeMs(), dated.timeMs()));
  }
}
