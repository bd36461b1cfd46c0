package jigsaw.robot.mavlink;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.Event;
import jigsaw.robot.mavlink.CameraReport.Interval;
import jigsaw.robot.mavlink.CameraReport.Picture;
import jigsaw.robot.mavlink.CameraReport.Shutter;
import jigsaw.robot.mavlink.CameraReport.Total;
import jigsaw.robot.mavlink.CameraReport.Video;

/** Turns what a vehicle's cameras report into collections, where and when they were made. */
final class Imagery {
  /** PX4 follows each trigger with two orders to the camera, which are the same picture. */
  private static final long SAME_SHUTTER_MS = 100;

  /** A camera's time since boot is taken for the autopilot's only if it is this recent by that. */
  private static final long SHARED_CLOCK_MS = 10_000;

  private static final long REPORT_SLACK_MS = 2000;

  private final String kind;
  private final PictureCounts counts;
  private final RecentTrack track = new RecentTrack();

  /** The videos that are on, and whether each is kept. */
  private final Map<String, Boolean> videos = new HashMap<>();

  /** The times of pictures that state no place, and await the next position. */
  private final PriorityQueue<Long> unplacedMs = new PriorityQueue<>();

  private long lastShutterMs = Long.MIN_VALUE;
  private long lastPictureMs = Long.MIN_VALUE;

  /** From the vehicle's UTC to the receiver's clock. Until it is stated, they are taken as one. */
  private long unixOffsetMs;

  Imagery(String kind, PictureCounts counts) {
    this.kind = kind;
    this.counts = counts;
  }

  void setUnixOffset(long offsetMs) {
    unixOffsetMs = offsetMs;
  }

  /** Takes each position. A recording collects at every one, and a stream may. */
  void pass(Event position, List<Event> out) {
    track.add(position);
    place(position.timeMs(), out);
    if (videos.containsValue(true)) {
      out.add(collectAt(position));
    } else if (!videos.isEmpty()) {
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
      switch (report) {
        case Picture picture -> picture(picture, dated, fixed, out);
        case Shutter _ -> shutter(nowMs);
        case Video video -> video(video, nowMs, out);
        case Total total ->
            counts
                .total(dated.frame().component(), total.pictures(), nowMs)
                .ifPresent(gap -> out.add(doubt(gap.fromMs(), gap.untilMs())));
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

  private void video(Video video, long nowMs, List<Event> out) {
    boolean wasOff = !videos.containsValue(true);
    if (!video.on()) {
      videos.remove(video.source());
    } else if (videos.put(video.source(), video.kept()) == null && video.kept() && wasOff) {
      shutter(nowMs);
      if (video.forMs() > SAME_SHUTTER_MS) {
        out.add(
            doubt(Math.min(nowMs, Math.max(counts.firstHeardMs(), nowMs - video.forMs())), nowMs));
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
