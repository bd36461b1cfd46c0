package jigsaw.robot.mavlink;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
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
    events.sort(Comparator.comparingLong(Event::timeMs));
    return events;
  }

  private void take(DatedFrame dated) {
    events.addAll(vehicle.eventsOf(dated));
    watch.hear(dated);
    doubts.addAll(watch.release(dated.timeMs(), dated.timeMs()));
  }
}
