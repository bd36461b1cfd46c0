package jigsaw.robot.mavlink;

import io.dronefleet.mavlink.common.GlobalPositionInt;
import io.dronefleet.mavlink.common.Gps2Raw;
import io.dronefleet.mavlink.common.GpsRawInt;
import io.dronefleet.mavlink.common.SystemTime;
import io.dronefleet.mavlink.common.TerrainReport;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.Stream;
import jigsaw.core.geo.Geo;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.log.Height;
import jigsaw.core.spec.Tolerance;
import jigsaw.robot.mavlink.packet.BootClock;
import jigsaw.robot.mavlink.packet.DatedFrame;
import jigsaw.robot.mavlink.packet.Frame;
import jigsaw.robot.mavlink.packet.Question;
import jigsaw.robot.mavlink.packet.ReplayCheck;
import org.jspecify.annotations.Nullable;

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

  private final Map<Receiver, ReceiverFix> receivers = new HashMap<>();
  private final PictureCounts counts;
  private final CameraStates cameras;
  private final Imagery imagery;

  /** The component that sends positions. */
  private int locator = Frame.AUTOPILOT;

  private @Nullable TerrainReport terrain;

  /** That report's ground, plus the height above it that the vehicle gives itself there. */
  private StatedHeight aboveTerrain = new StatedHeight(Double.NaN);

  private Event estimate = Event.position(0, 0, 0);
  private boolean believesEstimates;
  private boolean heightWasDenied;
  private boolean groundWasDenied;
  private @Nullable Quality firstWord;

  /**
   * Whether the link's delay is known, and it is no recording. Without that, nothing has a time.
   */
  private boolean timed = true;

  private @Nullable ReplayCheck freshness;
  private long positionMs;
  private long latestMs;

  /** Each capture is a collection of this kind. */
  Vehicle(String kind, long firstHeardMs, CameraStates cameras) {
    this.cameras = cameras;
    counts = new PictureCounts(firstHeardMs);
    imagery = new Imagery(kind, counts, cameras);
  }

  /** Keeps positions that no receiver vouches for. The caller doubts them. */
  void believeEstimates() {
    believesEstimates = true;
  }

  void requireFreshness() {
    freshness = new ReplayCheck();
  }

  /** Takes a log's frame as it arrives, before those that wait to be dated. */
  void foresee(Frame frame, long arrivalMs) {
    if (firstWord == null && frame.message() instanceof GpsRawInt gps) {
      firstWord = new Quality(arrivalMs, gps.fixType().value());
    }
  }

  List<Event> eventsOf(DatedFrame dated) {
    List<Event> events = new ArrayList<>();
    long timeMs = dated.timeMs();
    int component = dated.frame().component();
    latestMs = Math.max(latestMs, timeMs);
    if (freshness != null) {
      freshness.hear(dated);
    }
    imagery.beforeFrame(dated);
    switch (dated.frame().message()) {
      case GlobalPositionInt at when dated.reading() != BootClock.Reading.OLD -> {
        doubtIfUntimed(dated, events);
        compareWithOthers(at, timeMs);
        boolean stale = dated.reading() == BootClock.Reading.STALE;
        Event position = position(timeMs, stale ? 0 : at.lat(), stale ? 0 : at.lon());
        position = position.hasFix() && hasHeight(timeMs) ? position.at(heightOf(at)) : position;
        noteDenials(position);
        locator = component;
        imagery.pass(position, events);
        events.add(position);
      }
      case TerrainReport report when report.spacing() > 0 -> {
        terrain = report;
        // A sender that does not know its own height leaves that at 0.
        aboveTerrain =
            new StatedHeight(
                report.currentHeight() == 0
                    ? Double.NaN
                    : (double) report.terrainHeight() + report.currentHeight());
      }
      case GpsRawInt gps ->
          receivers.merge(
              new Receiver(component, 1),
              new ReceiverFix(
                  Event.position(timeMs, gps.lat(), gps.lon()), gps.fixType().value(), gps.alt()),
              ReceiverFix::followedBy);
      case Gps2Raw gps ->
          receivers.merge(
              new Receiver(component, 2),
              new ReceiverFix(
                  Event.position(timeMs, gps.lat(), gps.lon()), gps.fixType().value(), gps.alt()),
              ReceiverFix::followedBy);
      case SystemTime time
          when dated.ownClock() && dated.epoch() != null && time.timeUnixUsec().signum() > 0 ->
          imagery.setUnixOffset(
              dated.epoch().timeOf(time.timeBootMs()) - time.timeUnixUsec().longValue() / 1000);
      case null, default -> imagery.hear(dated, isFixed(timeMs), events);
    }
    imagery.afterFrame(false, events);
    return events;
  }

  /**
   * Its {@code relative_alt} is the height above take-off, which says nothing of the ground here.
   */
  private Height heightOf(GlobalPositionInt at) {
    double amslM = StatedHeight.metres(at.alt());
    // A report is of one point. Its spacing is the map's, and does not say how flat the ground is.
    // Older ArduPilot corrects its own height for the error that it saw at take-off, and not the
    // ground's. That is wrong after a start from a roof, so where the two differ, neither is sure.
    double groundM =
        terrain != null
                && aboveTerrain.agrees()
                && Geo.distanceM(terrain.lat(), terrain.lon(), at.lat(), at.lon())
                    <= Tolerance.DEFAULT.fixM()
            ? terrain.terrainHeight()
            : Double.NaN;
    return new Height(amslM - groundM, amslM).rounded();
  }

  /**
   * After a jam an autopilot goes on reckoning for a while, though its receiver has a fix again.
   */
  private void compareWithOthers(GlobalPositionInt at, long timeMs) {
    Event before = estimate;
    estimate =
        Event.position(timeMs, at.lat(), at.lon())
            .at(Height.aboveSea(StatedHeight.metres(at.alt())));
    Event from =
        before.hasFix() && timeMs - before.timeMs() <= RecentTrack.MAX_STEP_MS ? before : estimate;
    receivers
        .values()
        .forEach(
            fix ->
                fix.compare(from, estimate, Math.hypot(at.vx(), at.vy()) / 100, at.vz() / 100.0));
    aboveTerrain.compare(from.height().amslM(), estimate.height().amslM(), 0);
  }

  /** Whether a receiver with a 3D fix bears out the estimated height. */
  private boolean hasHeight(long timeMs) {
    return recentFixes(timeMs)
        .anyMatch(fix -> fix.type() > FIX_2D && fix.agrees() && fix.agreesOnHeight());
  }

  private void noteDenials(Event position) {
    if (position.hasFix()) {
      heightWasDenied |= fixType(position.timeMs()) > FIX_2D && !hasHeight(position.timeMs());
      groundWasDenied |= !aboveTerrain.agrees();
    }
  }

  void setClockError(OptionalLong aheadMs) {
    imagery.setClockError(aheadMs);
    if (freshness != null) {
      aheadMs.ifPresent(freshness::setClockError);
    }
  }

  private void doubtIfUntimed(DatedFrame position, List<Event> out) {
    boolean wasTimed = timed;
    long timeMs = position.timeMs();
    timed = position.epoch() == null || position.epoch().knowsDelay();
    timed &= freshness == null || freshness.holdsFor(position);
    if (!wasTimed || !timed) {
      long fromMs = Math.clamp(positionMs, timeMs - RecentTrack.MAX_STEP_MS, timeMs);
      out.add(Event.blind(fromMs, 0, 0, timeMs + 1, Concerns.ALL));
    }
    positionMs = timeMs;
  }

  List<Question> questions(long nowMs) {
    List<Question> questions = new ArrayList<>();
    for (int camera : cameras.components()) {
      questions.add(new Question(camera, Question.About.CAMERA, nowMs));
      // An autopilot keeps no reports to send again.
      if (camera != Frame.AUTOPILOT && cameras.mayLackTotals(camera)) {
        questions.add(
            new Question(
                camera, Question.About.PICTURE, nowMs, imagery.unreportedBy(camera).ask()));
      }
    }
    if (receivers.values().stream().noneMatch(last -> latestMs - last.timeMs() < STREAMED_MS)) {
      questions.add(new Question(locator, Question.About.GPS, nowMs));
    }
    questions.add(new Question(locator, Question.About.TIME, nowMs));
    return questions;
  }

  /** Each doubt about its place that will last until its operator acts, and what to do. */
  List<String> advice() {
    List<String> advice = new ArrayList<>();
    if (positionMs == 0) {
      advice.add("it sends no GLOBAL_POSITION_INT, so it could be anywhere");
    } else if (receivers.isEmpty()) {
      advice.add("it sends no GPS_RAW_INT, so nothing vouches for its positions");
    }
    if (heightWasDenied) {
      advice.add(
          "its estimated height has been over 5 m from its receiver's, and is left out while it is");
    }
    if (groundWasDenied) {
      advice.add(
          "its TERRAIN_REPORT has been over 5 m from its estimated height, and gives no agl while it is");
    }
    if (!timed && freshness != null) {
      advice.add(
          "its packets do not show the present time, so they may be a recording. Stream SYSTEM_TIME"
              + " each second and check --link-delay, or leave that out");
    } else if (!timed) {
      advice.add(
          "it answers no TIMESYNC, so nothing that it sends can be dated. Let this agent's packets"
              + " reach it, or give --link-delay");
    }
    return advice;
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
    cameras.giveUp(events);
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
    boolean isAboutToVouch =
        receivers.isEmpty()
            && firstWord != null
            && firstWord.fixType() >= FIX_2D
            && firstWord.timeMs() - timeMs <= FIRST_WORD_MS;
    return timed
        && (believesEstimates
            || isAboutToVouch
            || recentFixes(timeMs).anyMatch(fix -> fix.type() >= FIX_2D && fix.agrees()));
  }

  private int fixType(long timeMs) {
    return recentFixes(timeMs).mapToInt(ReceiverFix::type).max().orElse(0);
  }

  private Stream<ReceiverFix> recentFixes(long timeMs) {
    return receivers.values().stream().filter(fix -> timeMs - fix.timeMs() <= RECEIVER_SILENCE_MS);
  }
}
