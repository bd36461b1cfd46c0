package jigsaw.robot.mavlink;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * One picture may show as an order, its answer, a trigger and a report. The best of those stands
 * for it, so the lesser ones wait here for a better.
 */
final class Shutters {
  /** PX4 follows each trigger with two orders to the camera, which are the same picture. */
  static final long SAME_MS = 100;

  /** How far apart a picture and a sign of it may be. */
  private static final long LAG_MS = 500;

  /** How long a sign waits for its report. Events are held a little longer anyway. */
  private static final long WAIT_MS = 3000;

  private static final long REPEAT_MS = 2000;

  private final NavigableSet<Long> signsMs = new TreeSet<>();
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
  void sign(long timeMs, boolean again) {
    boolean repeats = again && lastSignMs >= timeMs - REPEAT_MS;
    lastSignMs = timeMs;
    unansweredMs = timeMs;
    if (!repeats && lastKeptMs < timeMs - SAME_MS && around(picturesMs, timeMs).isEmpty()) {
      lastKeptMs = timeMs;
      signsMs.add(timeMs);
    }
  }

  /** A camera's answer is a sign only if its order went unheard. */
  void answer(long timeMs) {
    if (unansweredMs < timeMs - LAG_MS) {
      sign(timeMs, false);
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

  /** Takes a report. The caller records it, unless a lesser sign has been given up for it. */
  boolean report(long takenMs) {
    boolean isNew = true;
    if (triggersMs.subSet(takenMs - LAG_MS, true, takenMs + SAME_MS, true).pollLast() == null) {
      untriggeredMs.add(takenMs);
      isNew = around(givenUpMs, takenMs).pollFirst() == null;
    }
    picture(takenMs);
    return isNew;
  }

  /** The earliest that waits, or Long.MAX_VALUE. */
  long awaitedMs() {
    return Math.min(
        signsMs.isEmpty() ? Long.MAX_VALUE : signsMs.first(),
        triggersMs.isEmpty() ? Long.MAX_VALUE : triggersMs.first());
  }

  /** Gives up the times of the pictures of which nothing better has told by now. */
  List<Long> takeUnreported(long nowMs) {
    List<Long> timesMs = new ArrayList<>();
    for (NavigableSet<Long> waiting : List.of(signsMs, triggersMs)) {
      NavigableSet<Long> due = waiting.headSet(nowMs - WAIT_MS, true);
      timesMs.addAll(due);
      due.clear();
    }
    givenUpMs.addAll(timesMs);
    if (!givenUpMs.isEmpty()) {
      givenUpMs.headSet(givenUpMs.last() - RecentTrack.LENGTH_MS).clear();
    }
    return timesMs;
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
