package jigsaw.robot.mavlink;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * One picture may show as an order, its answer, a trigger and a report. The best of those stands
 * for it, so the lesser ones wait here for a better.
 */
final class Shutters {
  /** PX4 follows each trigger with two orders to the camera, which are the same picture. */
  static final long SAME_MS = 100;

  /** How far apart a picture and a sign of it may be. */
  static final long LAG_MS = 500;

  /** How long a sign waits for its report. Events are held a little longer anyway. */
  private static final long WAIT_MS = 3000;

  private static final long REPEAT_MS = 2000;

  /** In place of a sign's camera: it may be that of a picture that has failed. */
  private static final int MAY_HAVE_FAILED = -1;

  record Unreported(long timeMs, boolean mayHaveFailed) {}

  /** The camera of each sign, or 0 if it names none. */
  private final NavigableMap<Long, Integer> signs = new TreeMap<>();

  private final NavigableSet<Long> signsMs = signs.navigableKeySet();
  private final NavigableSet<Long> triggersMs = new TreeSet<>();
  private final NavigableSet<Long> untriggeredMs = new TreeSet<>();
  private final NavigableSet<Long> picturesMs = new TreeSet<>();
  private final NavigableSet<Long> unechoedMs = new TreeSet<>();
  private final NavigableSet<Long> unpairedEchoesMs = new TreeSet<>();
  private final NavigableSet<Long> givenUpMs = new TreeSet<>();
  private long unansweredMs = Long.MIN_VALUE;
  private long lastKeptMs = Long.MIN_VALUE;
  private long lastSignMs = Long.MIN_VALUE;

  /** Takes a sign with no number. An order that is sent again counts if the first went unheard. */
  void sign(long timeMs, int camera, boolean again) {
    boolean repeats = again && lastSignMs >= timeMs - REPEAT_MS;
    lastSignMs = timeMs;
    unansweredMs = timeMs;
    if (!repeats && lastKeptMs < timeMs - SAME_MS && around(picturesMs, timeMs).isEmpty()) {
      lastKeptMs = timeMs;
      signs.put(timeMs, camera);
    } else if (!repeats) {
      signs.computeIfPresent(
          lastKeptMs,
          (keptMs, first) ->
              first == camera || first == MAY_HAVE_FAILED || keptMs < timeMs - SAME_MS ? first : 0);
    }
  }

  /** A camera's answer is a sign only if its order went unheard. */
  void answer(long timeMs, int camera) {
    if (unansweredMs < timeMs - LAG_MS) {
      sign(timeMs, camera, false);
    }
    unansweredMs = Long.MIN_VALUE;
  }

  /** Triggers are numbered, so each is a picture, and a report stands for only one. */
  void trigger(long timeMs) {
    if (unpairedEchoesMs.subSet(timeMs - SAME_MS, true, timeMs + LAG_MS, true).pollFirst()
        == null) {
      unechoedMs.add(timeMs);
      awaitReport(timeMs);
    }
  }

  /**
   * Takes an autopilot's report of a picture that it has ordered, which says no more than a
   * trigger.
   */
  void echo(long timeMs) {
    if (unechoedMs.subSet(timeMs - LAG_MS, true, timeMs + SAME_MS, true).pollLast() == null) {
      unpairedEchoesMs.add(timeMs);
      awaitReport(timeMs);
    }
  }

  private void awaitReport(long timeMs) {
    if (untriggeredMs.subSet(timeMs - SAME_MS, true, timeMs + LAG_MS, true).pollFirst() == null) {
      triggersMs.add(timeMs);
    }
    picture(timeMs);
  }

  /** Takes a report. Returns the time of a lesser sign that has been given up for it, if any. */
  @Nullable Long report(long takenMs) {
    Long countedMs = null;
    if (triggersMs.subSet(takenMs - LAG_MS, true, takenMs + SAME_MS, true).pollLast() == null) {
      untriggeredMs.add(takenMs);
      countedMs = around(givenUpMs, takenMs).pollFirst();
    }
    picture(takenMs);
    return countedMs;
  }

  /** Takes the failure of one of several cameras. */
  void fail(long takenMs, int camera) {
    NavigableMap<Long, Integer> near = signs.subMap(takenMs - LAG_MS, true, takenMs + LAG_MS, true);
    near.values().removeIf(named -> named == camera);
    near.replaceAll((_, named) -> named == 0 ? MAY_HAVE_FAILED : named);
  }

  /** The earliest that waits, or Long.MAX_VALUE. */
  long awaitedMs() {
    return Math.min(
        signsMs.isEmpty() ? Long.MAX_VALUE : signsMs.first(),
        triggersMs.isEmpty() ? Long.MAX_VALUE : triggersMs.first());
  }

  /** Gives up the times of the pictures of which nothing better has told by now. */
  List<Unreported> takeUnreported(long nowMs) {
    List<Unreported> pictures = new ArrayList<>();
    for (NavigableSet<Long> waiting : List.of(signsMs, triggersMs)) {
      NavigableSet<Long> due = waiting.headSet(nowMs - WAIT_MS, true);
      for (long timeMs : due) {
        pictures.add(new Unreported(timeMs, signs.getOrDefault(timeMs, 0) == MAY_HAVE_FAILED));
      }
      due.clear();
    }
    pictures.stream().filter(one -> !one.mayHaveFailed).forEach(one -> givenUpMs.add(one.timeMs));
    if (!givenUpMs.isEmpty()) {
      givenUpMs.headSet(givenUpMs.last() - RecentTrack.LENGTH_MS).clear();
    }
    return pictures;
  }

  private void picture(long timeMs) {
    around(signsMs, timeMs).clear();
    picturesMs.add(timeMs);
    for (NavigableSet<Long> past :
        List.of(picturesMs, untriggeredMs, unechoedMs, unpairedEchoesMs)) {
      past.headSet(timeMs - RecentTrack.LENGTH_MS).clear();
    }
  }

  private static NavigableSet<Long> around(NavigableSet<Long> timesMs, long timeMs) {
    return timesMs.subSet(timeMs - LAG_MS, true, timeMs + LAG_MS, true);
  }
}
