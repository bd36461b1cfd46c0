package jigsaw.robot.mavlink;

import io.dronefleet.mavlink.common.GlobalPositionInt;
import io.dronefleet.mavlink.common.Gps2Raw;
import io.dronefleet.mavlink.common.GpsRawInt;
import io.dronefleet.mavlink.common.SystemTime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;

/** Turns one MAVLink system's dated frames into events, which need not come in order. */
final class Vehicle {
  private static final int FIX_2D = 2;
  private static final long RECEIVER_SILENCE_MS = 5000;

  /** A receiver that has spoken within this need not be asked. */
  private static final long STREAMED_MS = 900;

  /** A log's first position may come a stream's period before its receiver's first word. */
  private static final long FIRST_WORD_MS = 1000;

  private record Receiver(int component, int number) {}

  private record Quality(long timeMs, int fixType) {}

  private final Map<Receiver, Quality> receivers = new HashMap<>();
  private final PictureCounts counts;
  private final Imagery imagery;

  /** The component that sends positions. */
  private int locator = Frame.AUTOPILOT;

  /** The first position that was taken for a fix before any receiver had spoken. */
  private long believedSinceMs = Long.MAX_VALUE;

  private boolean expectsReceiver;
  private long latestMs;

  /** Each capture is a collection of this kind. */
  Vehicle(String kind, long firstHeardMs, Set<Integer> namedCameras) {
    counts = new PictureCounts(firstHeardMs);
    imagery = new Imagery(kind, counts, namedCameras);
  }

  /** Takes a frame as it arrives, before those that wait to be dated. */
  void foresee(Frame frame) {
    expectsReceiver |= frame.message() instanceof GpsRawInt || frame.message() instanceof Gps2Raw;
  }

  List<Event> eventsOf(DatedFrame dated) {
    List<Event> events = new ArrayList<>();
    long timeMs = dated.timeMs();
    int component = dated.frame().component();
    latestMs = Math.max(latestMs, timeMs);
    imagery.beforeFrame(dated, events);
    switch (dated.frame().message()) {
      case GlobalPositionInt at when dated.reading() != BootClock.Reading.OLD -> {
        boolean stale = dated.reading() == BootClock.Reading.STALE;
        Event position = position(timeMs, stale ? 0 : at.lat(), stale ? 0 : at.lon());
        locator = component;
        if (receivers.isEmpty() && position.hasFix()) {
          believedSinceMs = Math.min(believedSinceMs, timeMs);
        }
        imagery.pass(position, events);
        events.add(position);
      }
      case GpsRawInt gps ->
          hear(new Receiver(component, 1), new Quality(timeMs, gps.fixType().value()), events);
      case Gps2Raw gps ->
          hear(new Receiver(component, 2), new Quality(timeMs, gps.fixType().value()), events);
      case SystemTime time
          when dated.ownClock() && dated.epoch() != null && time.timeUnixUsec().signum() > 0 ->
          imagery.setUnixOffset(
              dated.epoch().timeOf(time.timeBootMs()) - time.timeUnixUsec().longValue() / 1000);
      case null, default -> imagery.hear(dated, isFixed(timeMs), events);
    }
    imagery.afterFrame(false, events);
    return events;
  }

  List<Question> questions() {
    List<Question> questions = new ArrayList<>();
    imagery.toAsk().forEach(id -> questions.add(new Question(id, Question.About.CAMERA)));
    boolean told =
        receivers.values().stream().anyMatch(last -> latestMs - last.timeMs() < STREAMED_MS);
    if (!told) {
      questions.add(new Question(locator, Question.About.GPS));
    }
    return questions;
  }

  private void hear(Receiver receiver, Quality quality, List<Event> out) {
    // A fix may only just have returned, so it says nothing of the estimates before it.
    boolean vouches =
        quality.fixType() >= FIX_2D
            && !expectsReceiver
            && quality.timeMs() - believedSinceMs <= FIRST_WORD_MS;
    if (receivers.isEmpty() && !vouches && believedSinceMs <= quality.timeMs()) {
      out.add(Event.blind(believedSinceMs, 0, 0, quality.timeMs() + 1, Concerns.ALL));
    }
    receivers.put(receiver, quality);
  }

  /** An earlier run may have heard what this one has not. */
  void resume() {
    imagery.resume();
  }

  /** The earliest time of an event that awaits the next position, or Long.MAX_VALUE. */
  long awaitedMs() {
    return imagery.awaitedMs();
  }

  /** The earliest time at which doubt may still have to begin, or Long.MAX_VALUE. */
  long unsettledMs() {
    return imagery.unsettledMs();
  }

  /** That doubt, when the link is taken for dead. */
  List<Event> giveUp() {
    List<Event> events = new ArrayList<>();
    imagery.giveUp(events);
    return events;
  }

  /** The awaited events, and any doubt so far, when no frame is to be expected. */
  List<Event> stopWaiting() {
    List<Event> events = new ArrayList<>();
    imagery.place(Long.MAX_VALUE, events);
    imagery.afterFrame(true, events);
    return events;
  }

  PictureCounts counts() {
    return counts;
  }

  private Event position(long timeMs, int latE7, int lonE7) {
    boolean fixed = isFixed(timeMs) && Event.position(timeMs, latE7, lonE7).defect() == null;
    String quality = receivers.isEmpty() ? "" : "{\"gps_fix\":" + fixType(timeMs) + "}";
    return new Event(
        0, timeMs, EventType.POSITION, fixed ? latE7 : 0, fixed ? lonE7 : 0, 0, "", "", quality);
  }

  /**
   * An autopilot goes on estimating after it loses its fix, so the receivers have the last word.
   */
  private boolean isFixed(long timeMs) {
    return (receivers.isEmpty() && !expectsReceiver) || fixType(timeMs) >= FIX_2D;
  }

  private int fixType(long timeMs) {
    return receivers.values().stream()
        .filter(quality -> timeMs - quality.timeMs() <= RECEIVER_SILENCE_MS)
        .mapToInt(Quality::fixType)
        .max()
        .orElse(0);
  }
}
