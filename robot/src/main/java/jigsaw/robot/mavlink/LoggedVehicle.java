package jigsaw.robot.mavlink;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;

/**
 * One system of a finished log. The next capture's index shows whether a lost packet was a capture,
 * so only those lost after the last capture are doubted, and none if it took no images.
 */
final class LoggedVehicle {
  private final Vehicle vehicle;
  private final CaptureWatch watch;
  private final List<Event> events = new ArrayList<>();
  private final List<Event> doubts = new ArrayList<>();
  private boolean captured;

  LoggedVehicle(String kind, long firstMs) {
    vehicle = new Vehicle(kind);
    watch = new CaptureWatch(Set.of(), firstMs);
  }

  void hear(Frame frame, long timeMs) {
    List<Event> heard = vehicle.eventsOf(frame, timeMs);
    events.addAll(heard);
    watch.hear(frame, timeMs, List.of());
    doubts.addAll(watch.release(timeMs));
    if (heard.stream().anyMatch(event -> event.type() == EventType.COLLECT)) {
      captured = true;
      doubts.clear();
    }
  }

  List<Event> track() {
    return captured ? Stream.concat(events.stream(), doubts.stream()).toList() : events;
  }
}
