package jigsaw.robot.mavlink;

import io.dronefleet.mavlink.ardupilotmega.CameraFeedback;
import io.dronefleet.mavlink.common.CameraCaptureStatus;
import io.dronefleet.mavlink.common.CameraImageCaptured;
import io.dronefleet.mavlink.common.GlobalPositionInt;
import io.dronefleet.mavlink.common.Gps2Raw;
import io.dronefleet.mavlink.common.GpsRawInt;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;

/** Turns one MAVLink system's messages into events. */
public final class Vehicle {
  private static final int FIX_2D = 2;
  private static final long RECEIVER_SILENCE_MS = 5000;

  /** Cameras number their first image 0 or 1. */
  private static final int LAST_FIRST_INDEX = 1;

  private record Source(int component, Class<?> message, int id) {}

  private record Reading(long timeMs, int fixType) {}

  private record Capture(long timeMs, int index, boolean taken) {}

  /** A component's last count of its images, and that count with the captures heard since. */
  private record Count(long timeMs, int stated, int heard) {}

  private final String kind;
  private final Map<Integer, Count> counts = new HashMap<>();
  private final Map<Source, Reading> receivers = new HashMap<>();
  private final Map<Source, Capture> cameras = new HashMap<>();
  private long firstHeardMs = Long.MAX_VALUE;

  /** Each capture is a collection of this kind. */
  public Vehicle(String kind) {
    this.kind = kind;
  }

  public List<Event> eventsOf(Frame frame, long timeMs) {
    firstHeardMs = Math.min(firstHeardMs, timeMs);
    return switch (frame.message()) {
      case GlobalPositionInt at -> List.of(position(timeMs, at.lat(), at.lon()));
      case GpsRawInt gps -> reading(frame, new Reading(timeMs, gps.fixType().value()));
      case Gps2Raw gps -> reading(frame, new Reading(timeMs, gps.fixType().value()));
      case CameraImageCaptured image ->
          capture(
              source(frame, image.cameraId()),
              new Capture(timeMs, image.imageIndex(), image.captureResult() != 0),
              image.lat(),
              image.lon());
      case CameraFeedback image ->
          capture(
              source(frame, image.camIdx()),
              new Capture(timeMs, image.imgIdx(), true),
              image.lat(),
              image.lng());
      case CameraCaptureStatus status -> count(frame.component(), timeMs, status.imageCount());
      case null, default -> List.of();
    };
  }

  private List<Event> reading(Frame frame, Reading reading) {
    receivers.put(source(frame, 0), reading);
    return List.of();
  }

  /**
   * An autopilot goes on estimating after it loses its fix, so the receivers have the last word.
   */
  private Event position(long timeMs, int latE7, int lonE7) {
    int fixType =
        receivers.values().stream()
            .filter(reading -> timeMs - reading.timeMs() <= RECEIVER_SILENCE_MS)
            .mapToInt(Reading::fixType)
            .max()
            .orElse(0);
    boolean fixed =
        (receivers.isEmpty() || fixType >= FIX_2D)
            && Event.position(timeMs, latE7, lonE7).defect() == null;
    String quality = receivers.isEmpty() ? "" : "{\"gps_fix\":" + fixType + "}";
    return new Event(
        0, timeMs, EventType.POSITION, fixed ? latE7 : 0, fixed ? lonE7 : 0, 0, "", "", quality);
  }

  private List<Event> capture(Source camera, Capture capture, int latE7, int lonE7) {
    Capture last = cameras.get(camera);
    boolean numbered = capture.index() >= 0;
    List<Event> events = new ArrayList<>();
    if (numbered) {
      if (last != null && last.index() == capture.index() && last.taken()) {
        return List.of();
      }
      cameras.put(camera, capture);
      long expected =
          last == null || capture.index() < last.index() ? LAST_FIRST_INDEX : last.index() + 1L;
      if (capture.index() > expected) {
        long vouchedMs = Math.min(last == null ? firstHeardMs : last.timeMs(), capture.timeMs());
        events.add(Event.blind(vouchedMs, 0, 0, capture.timeMs()));
      }
    }
    if (capture.taken()) {
      counts.computeIfPresent(
          camera.component(),
          (_, count) -> new Count(count.timeMs(), count.stated(), count.heard() + 1));
      Event at = position(capture.timeMs(), latE7, lonE7);
      events.add(Event.collect(at.timeMs(), at.latE7(), at.lonE7(), kind, ""));
    }
    return events;
  }

  private List<Event> count(int component, long timeMs, int stated) {
    Count last = counts.get(component);
    // Formatting the camera's storage resets its count.
    int heard = last == null || stated < last.stated() ? stated : last.heard();
    counts.put(component, new Count(timeMs, stated, Math.max(heard, stated)));
    return last != null && stated > heard
        ? List.of(Event.blind(Math.min(last.timeMs(), timeMs), 0, 0, timeMs))
        : List.of();
  }

  private static Source source(Frame frame, int id) {
    return new Source(frame.component(), Objects.requireNonNull(frame.message()).getClass(), id);
  }
}
