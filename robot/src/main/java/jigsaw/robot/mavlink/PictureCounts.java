package jigsaw.robot.mavlink;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import jigsaw.robot.mavlink.CameraReport.Counter;
import jigsaw.robot.mavlink.CameraReport.Picture;

/** Follows a vehicle's picture numbers, to find its repeats and the pictures that went unheard. */
final class PictureCounts {
  private static final int REMEMBERED_PICTURES = 1024;

  /** A span in which a picture may have been taken. */
  record Gap(long fromMs, long untilMs) {}

  private record Last(long index, int boots, long takenMs, long heardMs) {}

  /** A component's last total, and that total with the pictures heard since. */
  private record Tally(long timeMs, int stated, int heard) {}

  private final long firstHeardMs;
  private final LinkedHashSet<Picture> heard = new LinkedHashSet<>();
  private final Map<Counter, Last> lasts = new HashMap<>();
  private final Map<Integer, Tally> tallies = new HashMap<>();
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
    return identifiable && !heard.add(picture);
  }

  /** Takes a new picture, and returns the gap before it if numbers were skipped. */
  Optional<Gap> count(Picture picture, int boots, long takenMs, long heardMs) {
    Counter counter = picture.counter();
    if (picture.taken() && !counter.name().equals(Counter.TRIGGERS)) {
      tallies.computeIfPresent(
          counter.component(),
          (_, tally) -> new Tally(tally.timeMs, tally.stated, tally.heard + 1));
    }
    Last last = lasts.get(counter);
    if (picture.index() < 0 || (last != null && takenMs < last.takenMs)) {
      return Optional.empty();
    }
    lasts.put(counter, new Last(picture.index(), boots, takenMs, heardMs));
    long expected = counter.first();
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

  /** Takes a component's total, and returns the gap since its last if it has run ahead. */
  Optional<Gap> total(int component, int stated, long timeMs) {
    Tally last = tallies.get(component);
    // Formatting the camera's storage resets its total.
    int known = last == null || stated < last.stated ? stated : last.heard;
    tallies.put(component, new Tally(timeMs, stated, Math.max(known, stated)));
    return last != null && stated > known
        ? Optional.of(new Gap(Math.min(last.timeMs, timeMs), timeMs))
        : Optional.empty();
  }

  /** Whether every camera's later numbers would show a picture that was lost in this span. */
  boolean wouldShowALossIn(long fromMs, long untilMs) {
    return !lasts.isEmpty()
        && lasts.values().stream().allMatch(last -> last.heardMs >= untilMs)
        && restartsMs.headMap(untilMs).values().stream().noneMatch(endMs -> endMs > fromMs);
  }
}
