package jigsaw.robot.mavlink;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.PriorityQueue;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.Event;
import jigsaw.core.log.Height;
import jigsaw.core.spec.Tolerance;
import jigsaw.robot.mavlink.CameraReport.Abilities;
import jigsaw.robot.mavlink.CameraReport.Card;
import jigsaw.robot.mavlink.CameraReport.Fault;
import jigsaw.robot.mavlink.CameraReport.Order;
import jigsaw.robot.mavlink.CameraReport.Picture;
import jigsaw.robot.mavlink.CameraReport.Recorded;
import jigsaw.robot.mavlink.CameraReport.Shutter;
import jigsaw.robot.mavlink.CameraReport.State;
import jigsaw.robot.mavlink.CameraReport.Total;
import jigsaw.robot.mavlink.CameraReport.Word;
import jigsaw.robot.mavlink.packet.DatedFrame;
import jigsaw.robot.mavlink.packet.Frame;

/** Turns what a vehicle's cameras report into collections, where and when they were made. */
final class Imagery {

  /** A camera's time since boot is taken for the autopilot's only if it is this recent by that. */
  private static final long SHARED_CLOCK_MS = 10_000;

  private static final long REPORT_SLACK_MS = 2000;

  /** A camera's report that is this prompt fixes the picture's time, whatever its clock. */
  private static final long PROMPT_MS = 500;

  private final String kind;
  private final PictureCounts counts;
  private final RecentTrack track = new RecentTrack();
  private final CameraStates cameras;
  private final Map<Integer, UnreportedCaptures> unreported = new HashMap<>();
  private long latestMs;

  /** The times of pictures that state no place, and await the next position. */
  private final PriorityQueue<Long> unplacedMs = new PriorityQueue<>();

  private long lastFilmedMs;
  private final Shutters shutters = new Shutters();
  private final WiredTotals wired = new WiredTotals();

  /** From UTC to the receiver's clock, by the vehicle's own word. */
  private OptionalLong statedOffsetMs = OptionalLong.empty();

  /** The same by the receiver's. A log's clock is taken as true. */
  private OptionalLong ownOffsetMs = OptionalLong.of(0);

  Imagery(String kind, PictureCounts counts, CameraStates cameras) {
    this.kind = kind;
    this.counts = counts;
    this.cameras = cameras;
  }

  void setUnixOffset(long offsetMs) {
    statedOffsetMs = OptionalLong.of(offsetMs);
  }

  void setClockError(OptionalLong aheadMs) {
    ownOffsetMs = aheadMs;
  }

  private OptionalLong unixOffsetMs() {
    return statedOffsetMs.isPresent() ? statedOffsetMs : ownOffsetMs;
  }

  /** Takes each frame, before all else. */
  void beforeFrame(DatedFrame dated) {
    latestMs = Math.max(latestMs, dated.timeMs());
    cameras.hear(dated);
  }

  /** Takes the end of each frame, and of the feed. */
  void afterFrame(boolean isLast, List<Event> out) {
    counts
        .unreported(isLast ? Long.MAX_VALUE : latestMs - REPORT_SLACK_MS)
        .forEach(gap -> out.add(doubt(gap.fromMs(), gap.untilMs())));
    cameras.recordDoubt(isLast, out);
  }

  /** The earliest time at which a later frame, or the lack of one, may put imagery in doubt. */
  long unsettledMs() {
    return Math.min(cameras.unsettledMs(), counts.owedSinceMs());
  }

  /**
   * Takes each position. A recording collects at every one. The way between them is not known, so
   * that is left to the doubt about a camera that is not idle.
   */
  void pass(Event position, List<Event> out) {
    track.add(position);
    place(position.timeMs(), out);
    if (cameras.anyRecords()) {
      out.add(collectAt(position));
      lastFilmedMs = position.timeMs();
    }
  }

  /** Takes each other frame. {@code fixed} is false while the receivers deny a fix. */
  void hear(DatedFrame dated, boolean fixed, List<Event> out) {
    long nowMs = dated.timeMs();
    int from = dated.frame().component();
    // What has waited so long in the link may be from any time of an outage.
    boolean waited = nowMs - dated.earliestMs() > RecentTrack.MAX_STEP_MS;
    for (CameraReport report : CameraMessages.reportsIn(dated.frame())) {
      switch (report) {
        case Picture picture -> picture(picture, dated, fixed, out);
        case Shutter _, CameraReport.Accepted _ when waited ->
            out.add(doubt(dated.earliestMs(), nowMs));
        case Shutter shutter -> shutters.sign(nowMs, dated.frame().camera(), shutter.again());
        case CameraReport.Accepted _ -> shutters.answer(nowMs, dated.frame().camera());
        case Word word when waited -> {
          out.add(doubt(dated.earliestMs(), nowMs));
          boolean ends = word.state() == State.IDLE || word.state() == State.STOPPED;
          cameras.ordered(from, new Order(from, word.activity(), !ends));
        }
        case Word word -> {
          boolean wasOff = !cameras.anyRecords();
          cameras.said(from, word);
          if (wasOff && cameras.anyRecords()) {
            unplacedMs.add(nowMs);
          }
        }
        case Recorded recorded -> {
          long beganMs =
              Math.max(nowMs - recorded.forMs(), Math.max(counts.firstHeardMs(), lastFilmedMs));
          if (!cameras.anyRecords() && beganMs < cameras.unsettledMs() - Shutters.SAME_MS) {
            out.add(doubt(beganMs, nowMs));
          }
        }
        case Card card -> {
          long sinceMs = unreportedBy(from).sinceMs(card, nowMs);
          if (sinceMs <= nowMs) {
            out.add(doubt(sinceMs, nowMs));
          }
        }
        case Order order -> cameras.ordered(from, order);
        case Abilities can -> cameras.able(from, can);
        case Fault _ -> cameras.failed(from);
        case Total total -> {
          int stated = total.pictures();
          counts.total(
              from,
              from == Frame.AUTOPILOT ? wired.with(stated, dated.frame(), nowMs) : stated,
              nowMs);
          cameras.counted(from, total);
          unreportedBy(from).counted(total.pictures(), nowMs);
        }
      }
    }
    place(nowMs - RecentTrack.MAX_STEP_MS, out);
  }

  /** The earliest time at which a collection is still to come, or Long.MAX_VALUE. */
  long awaitedMs() {
    return Math.min(
        shutters.awaitedMs(), unplacedMs.isEmpty() ? Long.MAX_VALUE : unplacedMs.element());
  }

  /** Places the pictures that the track has reached. Others up to that time get no fix. */
  void place(long throughMs, List<Event> out) {
    for (Shutters.Unreported sign : shutters.takeUnreported(Math.max(latestMs, throughMs))) {
      if (sign.mayHaveFailed()) {
        out.add(doubt(sign.timeMs(), sign.timeMs() + Shutters.LAG_MS));
      } else {
        unplacedMs.add(sign.timeMs());
      }
    }
    while (!unplacedMs.isEmpty()
        && (unplacedMs.element() <= throughMs || track.reaches(unplacedMs.element()))) {
      out.add(collectAt(track.at(unplacedMs.remove())));
    }
  }

  private void picture(Picture picture, DatedFrame dated, boolean fixed, List<Event> out) {
    if (unreportedBy(dated.frame().component()).isNeedlessAnswer(picture.index(), dated.timeMs())
        || counts.isRepeat(picture)) {
      return;
    }
    Event stated = Event.position(0, picture.latE7(), picture.lonE7());
    Event place = stated.defect() == null ? stated : Event.position(0, 0, 0);
    if (dated.ownClock() && place.hasFix() && takeIfOld(picture, place, dated, out)) {
      return;
    }
    List<Long> timesMs = possibleTimesMs(picture, dated);
    long takenMs = track.timeAt(place, timesMs);
    boolean isDatedNow = timesMs.size() > 1 && timesMs.getFirst() >= dated.timeMs() - PROMPT_MS;
    if (unreportedBy(dated.frame().component())
        .mayBeOld(picture.index(), isDatedNow, dated.timeMs())) {
      out.add(doubt(Math.min(counts.firstHeardMs(), takenMs), dated.timeMs()));
      return;
    }
    counts
        .count(picture, bootsOf(dated), takenMs, dated.timeMs())
        .ifPresent(gap -> out.add(doubt(gap.fromMs(), gap.untilMs())));
    if (!picture.taken()) {
      if (cameras.components().size() == 1) {
        shutters.report(takenMs);
      } else {
        shutters.fail(takenMs, dated.frame().component());
      }
      return;
    }
    cameras.reportedPicture(dated.frame().component());
    if (picture.counter().name().equals(CameraReport.Counter.TRIGGERS) && dated.ownClock()) {
      shutters.trigger(takenMs);
      return;
    }
    if (cameras.mayBeEchoedBy(dated.frame().component())) {
      shutters.echo(takenMs);
      return;
    }
    Long countedMs = shutters.report(takenMs);
    if (countedMs != null) {
      // It has been counted at its order's place, from which a site may have been out of range.
      if (Math.abs(countedMs - takenMs) > Tolerance.DEFAULT.clockMs()
          || !track.wasAt(place.hasFix() ? place : track.at(takenMs), countedMs)) {
        out.add(doubt(takenMs, takenMs + 1));
      }
      return;
    }
    if (place.hasFix()) {
      boolean believed = fixed && !track.wasLostAt(takenMs);
      out.add(collectAt(believed ? place.stamped(0, takenMs) : Event.position(takenMs, 0, 0)));
    } else if (!dated.ownClock() && picture.unixMs() == 0 && takenMs < dated.timeMs() - PROMPT_MS) {
      // Either the report is late or the camera booted later, and no place tells which.
      out.add(Event.blind(takenMs, 0, 0, dated.timeMs() + 1, Concerns.collect(kind)));
    } else if (!dated.ownClock()
        && picture.unixMs() > 0
        && unixOffsetMs().isEmpty()
        && !isDatedNow) {
      // Nothing tells how late the report is.
      out.add(
          doubt(
              Math.max(counts.firstHeardMs(), dated.timeMs() - RecentTrack.LENGTH_MS),
              dated.timeMs() + 1));
    } else {
      unplacedMs.add(takenMs);
    }
  }

  /**
   * With each picture, ArduPilot reports the last one of every camera, however old. An old time
   * alone does not prove that, since clocks can be wrong. It also takes a place that the vehicle
   * has left. With only one of the two signs, the picture is in doubt.
   *
   * @return false if the report is of a new picture
   */
  private boolean takeIfOld(Picture picture, Event place, DatedFrame dated, List<Event> out) {
    long nowMs = dated.timeMs();
    long watchedMs = Math.min(counts.firstHeardMs(), track.firstMs());
    long statedMs = statedTimesMs(picture, dated).stream().max(Long::compare).orElse(nowMs);
    boolean isFirst = counts.isFirstHeard(picture);
    boolean isPast = isFirst && statedMs < watchedMs - RecentTrack.MAX_STEP_MS;
    // By a clock that is ahead, a picture may be of any age, so only its place tells.
    boolean isAhead = isFirst && statedMs > nowMs + RecentTrack.MAX_STEP_MS;
    if (!isPast && !isAhead && statedMs >= nowMs - RecentTrack.LENGTH_MS) {
      return false;
    }
    boolean isElsewhere = track.isFarFrom(place, nowMs);
    if (isAhead && !isElsewhere) {
      return false;
    }
    if (!isFirst && !isElsewhere) {
      // The series has moved on since its last report, so it is the clock that is wrong.
      return false;
    }
    Optional<PictureCounts.Gap> skipped =
        counts.count(picture, bootsOf(dated), isPast && isElsewhere ? statedMs : nowMs, nowMs);
    if (isPast && isElsewhere) {
      // The time before the first packet is in doubt already, or an earlier run has recorded it.
      return true;
    }
    // Numbers that a past picture skips are from before the first packet too.
    skipped.filter(_ -> !isPast).ifPresent(gap -> out.add(doubt(gap.fromMs(), gap.untilMs())));
    long fromMs = isPast ? track.timeAt(place, List.of(nowMs)) - PROMPT_MS : statedMs;
    out.add(doubt(isAhead ? watchedMs : Math.max(watchedMs, fromMs), nowMs + 1));
    return true;
  }

  private static int bootsOf(DatedFrame dated) {
    return dated.ownClock() && dated.epoch() != null ? dated.epoch().boots : 0;
  }

  /** The likeliest first, and last the time of the report itself. */
  private List<Long> possibleTimesMs(Picture picture, DatedFrame dated) {
    long nowMs = dated.timeMs();
    List<Long> timesMs = statedTimesMs(picture, dated);
    timesMs.removeIf(timeMs -> timeMs > nowMs || timeMs < nowMs - RecentTrack.LENGTH_MS);
    timesMs.add(nowMs);
    return timesMs;
  }

  /** The picture's own, by the receiver's clock. */
  private List<Long> statedTimesMs(Picture picture, DatedFrame dated) {
    long nowMs = dated.timeMs();
    List<Long> timesMs = new ArrayList<>();
    if (picture.unixMs() > 0) {
      unixOffsetMs().ifPresent(offsetMs -> timesMs.add(picture.unixMs() + offsetMs));
    }
    if (picture.bootMs() > 0 && dated.epoch() != null) {
      long timeMs = dated.epoch().timeOf(picture.bootMs());
      if (dated.ownClock()) {
        timesMs.addFirst(timeMs);
      } else if (timeMs > nowMs - SHARED_CLOCK_MS) {
        timesMs.add(timeMs);
      }
    }
    return timesMs;
  }

  UnreportedCaptures unreportedBy(int camera) {
    return unreported.computeIfAbsent(camera, _ -> new UnreportedCaptures());
  }

  private Event collectAt(Event position) {
    return Event.collect(position.timeMs(), position.latE7(), position.lonE7(), kind, "")
        .at(position.hasFix() ? track.expectedAt(position.timeMs()).height() : Height.UNKNOWN);
  }

  /** A span in which imagery may have been taken. */
  static Event doubt(long fromMs, long untilMs) {
    // Packets can be lost between two that arrive within one millisecond.
    return Event.blind(fromMs, 0, 0, Math.max(untilMs, fromMs + 1), Concerns.COLLECT);
  }
}
