package jigsaw.robot.mavlink;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.Event;
import jigsaw.robot.mavlink.CameraReport.Abilities;
import jigsaw.robot.mavlink.CameraReport.Interval;
import jigsaw.robot.mavlink.CameraReport.MayRecord;
import jigsaw.robot.mavlink.CameraReport.Obeyed;
import jigsaw.robot.mavlink.CameraReport.Ordered;
import jigsaw.robot.mavlink.CameraReport.Picture;
import jigsaw.robot.mavlink.CameraReport.Shutter;
import jigsaw.robot.mavlink.CameraReport.Status;
import jigsaw.robot.mavlink.CameraReport.Streaming;
import jigsaw.robot.mavlink.CameraReport.StreamsTold;
import jigsaw.robot.mavlink.CameraReport.Total;

/** Turns what a vehicle's cameras report into collections, where and when they were made. */
final class Imagery {
  /** PX4 follows each trigger with two orders to the camera, which are the same picture. */
  private static final long SAME_SHUTTER_MS = 100;

  /** A camera's time since boot is taken for the autopilot's only if it is this recent by that. */
  private static final long SHARED_CLOCK_MS = 10_000;

  private static final long REPORT_SLACK_MS = 2000;

  /** A camera's report that is this prompt fixes the picture's time, whatever its clock. */
  private static final long PROMPT_MS = 500;

  /** Doubt that goes on is recorded in steps, well within the time for which events are held. */
  private static final long DOUBT_STEP_MS = 1000;

  /** Video collects at each position. In a longer gap between them it is doubt. */
  private static final long LONGEST_STEP_MS = 2000;

  private static final long NO_DOUBT = Long.MAX_VALUE;

  private final String kind;
  private final PictureCounts counts;
  private final RecentTrack track = new RecentTrack();

  private final Recordings recordings;
  private final Set<String> streams = new HashSet<>();
  private long doubtSinceMs = NO_DOUBT;
  private long doubtedMs;

  /** The time of the last frame, and of the last one that placed the video or found it off. */
  private long latestMs;

  private long placedMs;

  /** The times of pictures that state no place, and await the next position. */
  private final PriorityQueue<Long> unplacedMs = new PriorityQueue<>();

  private long lastFilmedMs;
  private long lastShutterMs = Long.MIN_VALUE;
  private long lastPictureMs = Long.MIN_VALUE;

  /** From the vehicle's UTC to the receiver's clock. Until it is stated, they are taken as one. */
  private long unixOffsetMs;

  Imagery(String kind, PictureCounts counts, Set<Integer> named) {
    recordings = new Recordings(named);
    this.kind = kind;
    this.counts = counts;
  }

  void setUnixOffset(long offsetMs) {
    unixOffsetMs = offsetMs;
  }

  /** The cameras, any of which may begin to film unheard. */
  List<Integer> toAsk() {
    return recordings.toAsk();
  }

  /** An earlier run may have heard what this one has not. */
  void resume() {
    recordings.resume();
  }

  /** Takes each frame, before all else. */
  void beforeFrame(DatedFrame dated, List<Event> out) {
    if (recordings.showsReboot(dated)) {
      giveUp(out);
      streams.clear();
    }
    recordings.hear(dated);
    if (latestMs == 0) {
      latestMs = dated.timeMs();
      placedMs = latestMs;
    }
    if (isFilming() && dated.timeMs() - placedMs > LONGEST_STEP_MS) {
      doubtSinceMs = Math.min(doubtSinceMs, Math.max(placedMs, doubtedMs));
    } else if (!recordings.notKnown().isEmpty()) {
      long sinceMs = Math.max(recordings.notKnownSinceMs(latestMs), doubtedMs);
      doubtSinceMs = Math.min(doubtSinceMs, sinceMs);
    }
    latestMs = Math.max(latestMs, dated.timeMs());
  }

  /** Takes the end of each frame, and of the feed. */
  void afterFrame(boolean isLast, List<Event> out) {
    counts
        .unreported(isLast ? Long.MAX_VALUE : latestMs - REPORT_SLACK_MS)
        .forEach(gap -> out.add(doubt(gap.fromMs(), gap.untilMs())));
    boolean unplaced = isFilming() && latestMs - placedMs > LONGEST_STEP_MS;
    boolean goesOn = !isLast && (unplaced || !recordings.notKnown().isEmpty());
    if (doubtSinceMs <= latestMs - (goesOn ? DOUBT_STEP_MS : 1)) {
      out.add(Event.blind(doubtSinceMs, 0, 0, latestMs, Concerns.collect(kind)));
      doubtedMs = latestMs;
      doubtSinceMs = NO_DOUBT;
    }
    doubtSinceMs = goesOn ? Math.min(doubtSinceMs, latestMs) : NO_DOUBT;
    placedMs = isFilming() ? placedMs : latestMs;
  }

  /** The earliest time at which a later frame, or the lack of one, may put imagery in doubt. */
  long unsettledMs() {
    return Math.min(Math.min(unansweredMs(), doubtSinceMs), counts.owedSinceMs());
  }

  /** No answer will tell what the cameras have done since their last one. */
  void giveUp(List<Event> out) {
    if (unansweredMs() < latestMs) {
      out.add(Event.blind(unansweredMs(), 0, 0, latestMs, Concerns.collect(kind)));
      doubtedMs = latestMs;
    }
  }

  private long unansweredMs() {
    return Math.max(recordings.answeredMs(), doubtedMs);
  }

  private boolean isFilming() {
    return recordings.anyRecords() || !streams.isEmpty();
  }

  /** Takes each position. A recording collects at every one, and a stream may. */
  void pass(Event position, List<Event> out) {
    track.add(position);
    placedMs = Math.max(placedMs, position.timeMs());
    place(position.timeMs(), out);
    if (recordings.anyRecords()) {
      out.add(collectAt(position));
      lastFilmedMs = position.timeMs();
    } else if (!streams.isEmpty()) {
      out.add(
          Event.blind(
              position.timeMs(),
              position.latE7(),
              position.lonE7(),
              position.timeMs() + 1,
              Concerns.collect(kind)));
    }
  }

  /** Takes each other frame. {@code fixed} is false while the receivers deny a fix. */
  void hear(DatedFrame dated, boolean fixed, List<Event> out) {
    long nowMs = dated.timeMs();
    for (CameraReport report : CameraMessages.reportsIn(dated.frame())) {
      boolean datedByPacket =
          report instanceof Status || report instanceof Obeyed || report instanceof Shutter;
      if (datedByPacket && nowMs - dated.earliestMs() > RecentTrack.MAX_STEP_MS) {
        // It has waited in the link, and may be from any time of an outage.
        out.add(doubt(dated.earliestMs(), nowMs));
        continue;
      }
      switch (report) {
        case Picture picture -> picture(picture, dated, fixed, out);
        case Shutter _ -> shutter(nowMs);
        case Status status -> {
          long forMs =
              status.forMs() > 0 ? status.forMs() : nowMs - recordings.unseenSinceMs(dated);
          video(() -> recordings.status(dated, status.recording()), forMs, nowMs, out);
        }
        case Obeyed obeyed ->
            video(() -> recordings.obeyed(dated, obeyed.recording()), 0, nowMs, out);
        case MayRecord _ -> recordings.mayRecord(dated);
        case Ordered ordered -> recordings.ordered(ordered.component(), ordered.mayStart());
        case StreamsTold _ -> recordings.streamsTold(dated, streams.isEmpty());
        case Abilities can -> recordings.abilities(dated, can);
        case Streaming stream when stream.on() -> {
          long sinceMs = recordings.streamUnseenSinceMs(dated);
          if (streams.add(stream.source()) && sinceMs < nowMs) {
            out.add(doubt(sinceMs, nowMs));
          }
        }
        case Streaming stream -> streams.remove(stream.source());
        case Total total -> counts.total(dated.frame().component(), total.pictures(), nowMs);
        case Interval interval -> {
          long lengthMs = Math.clamp(interval.lengthMs(), 1, RecentTrack.LENGTH_MS);
          if (lastPictureMs < nowMs - lengthMs - REPORT_SLACK_MS) {
            out.add(doubt(nowMs, nowMs + lengthMs + REPORT_SLACK_MS));
          }
        }
      }
    }
    place(nowMs - RecentTrack.MAX_STEP_MS, out);
  }

  /** The earliest time at which a collection is still to come, or Long.MAX_VALUE. */
  long awaitedMs() {
    return unplacedMs.isEmpty() ? Long.MAX_VALUE : unplacedMs.element();
  }

  /** Places the pictures that the track has reached. Others up to that time get no fix. */
  void place(long throughMs, List<Event> out) {
    while (!unplacedMs.isEmpty() && (awaitedMs() <= throughMs || track.reaches(awaitedMs()))) {
      out.add(collectAt(track.at(unplacedMs.remove())));
    }
  }

  private void picture(Picture picture, DatedFrame dated, boolean fixed, List<Event> out) {
    if (counts.isRepeat(picture)) {
      return;
    }
    Event stated = Event.position(0, picture.latE7(), picture.lonE7());
    Event place = stated.defect() == null ? stated : Event.position(0, 0, 0);
    long takenMs = track.timeAt(place, possibleTimesMs(picture, dated));
    int boots = dated.ownClock() && dated.epoch() != null ? dated.epoch().boots : 0;
    counts
        .count(picture, boots, takenMs, dated.timeMs())
        .ifPresent(gap -> out.add(doubt(gap.fromMs(), gap.untilMs())));
    if (!picture.taken()) {
      return;
    }
    lastPictureMs = dated.timeMs();
    if (place.hasFix()) {
      out.add(collectAt(fixed ? place.stamped(0, takenMs) : Event.position(takenMs, 0, 0)));
    } else if (!dated.ownClock() && picture.unixMs() == 0 && takenMs < dated.timeMs() - PROMPT_MS) {
      // Either the report is late or the camera booted later, and no place tells which.
      out.add(Event.blind(takenMs, 0, 0, dated.timeMs() + 1, Concerns.collect(kind)));
    } else {
      lastShutterMs = dated.timeMs();
      unplacedMs.add(takenMs);
    }
  }

  /** The likeliest first, and last the time of the report itself. */
  private List<Long> possibleTimesMs(Picture picture, DatedFrame dated) {
    long nowMs = dated.timeMs();
    List<Long> timesMs = new ArrayList<>();
    if (picture.unixMs() > 0) {
      timesMs.add(picture.unixMs() + unixOffsetMs);
    }
    if (picture.bootMs() > 0 && dated.epoch() != null) {
      long timeMs = dated.epoch().timeOf(picture.bootMs());
      if (dated.ownClock()) {
        timesMs.addFirst(timeMs);
      } else if (timeMs > nowMs - SHARED_CLOCK_MS) {
        timesMs.add(timeMs);
      }
    }
    timesMs.removeIf(timeMs -> timeMs > nowMs || timeMs < nowMs - RecentTrack.LENGTH_MS);
    timesMs.add(nowMs);
    return timesMs;
  }

  private void shutter(long nowMs) {
    if (lastShutterMs < nowMs - SAME_SHUTTER_MS) {
      lastShutterMs = nowMs;
      unplacedMs.add(nowMs);
    }
  }

  private void video(Runnable change, long forMs, long nowMs, List<Event> out) {
    boolean wasOff = !recordings.anyRecords();
    change.run();
    if (wasOff && recordings.anyRecords()) {
      shutter(nowMs);
      long beganMs = Math.max(nowMs - forMs, Math.max(counts.firstHeardMs(), lastFilmedMs));
      if (beganMs < nowMs - SAME_SHUTTER_MS) {
        out.add(doubt(beganMs, nowMs));
      }
    }
  }

  private Event collectAt(Event position) {
    return Event.collect(position.timeMs(), position.latE7(), position.lonE7(), kind, "");
  }

  /** A span in which imagery may have been taken. */
  static Event doubt(long fromMs, long untilMs) {
    // Packets can be lost between two that arrive within one millisecond.
    return Event.blind(fromMs, 0, 0, Math.max(untilMs, fromMs + 1), Concerns.COLLECT);
  }
}
