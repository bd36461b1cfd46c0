package jigsaw.robot.mavlink;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import jigsaw.robot.mavlink.CameraReport.Counter;
import jigsaw.robot.mavlink.CameraReport.Picture;
import jigsaw.robot.mavlink.packet.Frame;

/** Follows a vehicle's picture numbers, to find its repeats and the pictures that went unheard. */
final class PictureCounts {
  private static final int REMEMBERED_PICTURES = 1024;

  /** A picture is dated by its own clock, and a total by its arrival. */
  private static final long CLOCK_SLACK_MS = 100;

  /** A camera may answer both forms of one question. */
  private static final long SAME_TOTAL_MS = 100;

  /** A span in which a picture may have been taken. */
  record Gap(long fromMs, long untilMs) {}

  private record Last(long index, int boots, long takenMs, long heardMs) {}

  /** A component's total has run ahead of its reports, by pictures from this span. */
  private record Owed(int component, Gap span, int pictures) {}

  /** A component's last total, and the pictures that are reported and were not in it. */
  private static final class Tally {
    long timeMs;

    /** That of the round of answers before. */
    long beforeMs;

    int first;
    int stated;
    int surplus;
    int sinceTotal;

    /** A picture from before then has been given up on, so its report stands for no later one. */
    long doubtedMs;
  }

  private final long firstHeardMs;
  private final LinkedHashSet<Picture> heard = new LinkedHashSet<>();
  private final Map<Counter, Last> lasts = new HashMap<>();
  private final Map<Integer, Tally> tallies = new HashMap<>();
  private final List<Owed> owed = new ArrayList<>();
  private final NavigableMap<Long, Long> restartsMs = new TreeMap<>();

  PictureCounts(long firstHeardMs) {
    this.firstHeardMs = firstHeardMs;
  }

  long firstHeardMs() {
    return firstHeardMs;
  }

  boolean isRepeat(Picture picture) {
    if (heard.size() > REMEMBERED_PICTURES) {
      heard.removeFirst();
    }
    boolean identifiable = picture.index() >= 0 || picture.bootMs() != 0 || picture.unixMs() != 0;
    if (!identifiable) {
      return false;
    }
    // ArduPilot repeats an idle camera's last picture with each of another's, so that is kept.
    boolean repeats = heard.contains(picture);
    heard.addLast(picture);
    return repeats;
  }

  /** Whether no picture of that one's series has been counted. */
  boolean isFirstHeard(Picture picture) {
    return !lasts.containsKey(picture.counter());
  }

  /** Takes a new picture, and returns the gap before it if numbers were skipped. */
  Optional<Gap> count(Picture picture, int boots, long takenMs, long heardMs) {
    Counter counter = picture.counter();
    if (picture.taken() && !counter.name().equals(Counter.TRIGGERS)) {
      tally(counter.component(), takenMs);
    }
    Last last = lasts.get(counter);
    if (picture.index() < 0 || (last != null && takenMs < last.takenMs)) {
      return Optional.empty();
    }
    lasts.put(counter, new Last(picture.index(), boots, takenMs, heardMs));
    // A camera numbers on from what its card held, and its totals show any picture since then.
    Tally tally = tallies.get(counter.component());
    boolean numbersOn = last == null && counter.component() != Frame.AUTOPILOT;
    long expected = counter.first() + (numbersOn && tally != null ? (long) tally.first : 0);
    if (last != null && last.boots == boots && picture.index() > last.index) {
      expected = last.index + 1;
    } else if (last != null) {
      restartsMs.merge(last.heardMs, heardMs, Math::max);
      expected = last.boots == boots && picture.index() == last.index ? last.index : expected;
    }
    return picture.index() > expected
        ? Optional.of(
            new Gap(Math.min(last == null ? firstHeardMs : last.takenMs, takenMs), takenMs))
        : Optional.empty();
  }

  /** Takes a component's total. */
  void total(int component, int stated, long timeMs) {
    Tally tally = tallies.get(component);
    if (tally != null && stated == tally.stated && timeMs - tally.timeMs < SAME_TOTAL_MS) {
      return;
    }
    // Formatting the camera's storage resets its total.
    if (tally == null || stated < tally.stated) {
      tally = new Tally();
      tally.first = stated;
      tally.beforeMs = timeMs;
      tally.doubtedMs = timeMs - 1;
      tallies.put(component, tally);
    } else {
      tally.beforeMs = timeMs - tally.timeMs < SAME_TOTAL_MS ? tally.beforeMs : tally.timeMs;
      int ahead = stated - tally.stated - tally.surplus;
      if (ahead > 0) {
        owed.add(new Owed(component, new Gap(Math.min(tally.beforeMs, timeMs), timeMs), ahead));
      }
      // A camera may report a picture just before it counts it, but not two totals before.
      tally.surplus = Math.clamp(-ahead, 0, tally.sinceTotal);
      tally.sinceTotal = 0;
    }
    tally.timeMs = timeMs;
    tally.stated = stated;
  }

  /** Gives up on the pictures that a total up to that time has counted, and nothing reported. */
  List<Gap> unreported(long throughMs) {
    List<Gap> gaps = new ArrayList<>();
    while (!owed.isEmpty() && owed.getFirst().span.untilMs <= throughMs) {
      Owed first = owed.removeFirst();
      Objects.requireNonNull(tallies.get(first.component)).doubtedMs = first.span.untilMs;
      gaps.add(first.span);
    }
    return gaps;
  }

  /** The earliest time of a picture that is counted and still awaited, or Long.MAX_VALUE. */
  long owedSinceMs() {
    return owed.stream().mapToLong(each -> each.span.fromMs).min().orElse(Long.MAX_VALUE);
  }

  private void tally(int component, long takenMs) {
    Tally tally = tallies.get(component);
    if (tally == null || takenMs <= tally.doubtedMs) {
      return;
    }
    // Only the span that holds it is paid, since another's picture may be a lost one.
    for (int i = owed.size() - 1; i >= 0; i--) {
      Owed each = owed.get(i);
      if (each.component == component && each.span.fromMs <= takenMs) {
        if (takenMs > each.span.untilMs + CLOCK_SLACK_MS) {
          break;
        }
        owed.set(i, new Owed(component, each.span, each.pictures - 1));
        owed.removeIf(any -> any.pictures == 0);
        return;
      }
    }
    // A total since may have counted it, and then it must not stand for a picture still to come.
    if (owed.stream().anyMatch(each -> each.component == component && takenMs < each.span.fromMs)) {
      return;
    }
    tally.surplus++;
    tally.sinceTotal++;
  }

  /** Whether every camera's later numbers would show a picture that was lost in this span. */
  boolean wouldShowALossIn(Set<Integer> cameras, long fromMs, long untilMs) {
    return lasts.keySet().stream().map(Counter::component).toList().containsAll(cameras)
        && lasts.values().stream().allMatch(last -> last.heardMs >= untilMs)
        && restartsMs.headMap(untilMs).values().stream().noneMatch(endMs -> endMs > fromMs);
  }
}
