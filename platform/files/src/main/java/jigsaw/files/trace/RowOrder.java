package jigsaw.files.trace;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import jigsaw.core.geo.Geo;
import jigsaw.core.log.Event;
import jigsaw.core.spec.Tolerance;
import jigsaw.files.trace.RivalColumn.Numbered;

/**
 * How a table lists an agent's rows that share a time. The last of them is where the agent stays,
 * perhaps for long.
 */
public enum RowOrder {
  OLDEST_FIRST,
  NEWEST_FIRST;

  /** A table runs one way if at most one step in so many goes the other, as late rows do. */
  private static final int STEPS_A_STRAY = 10;

  /** A way that is this much shorter than the other is the one that the agent took. */
  private static final double SHORTER = 0.7;

  /** Fewer legs than this may be shorter by chance. */
  private static final int TELLING_LEGS = 4;

  /** How often the time rises, and how often it falls, from one row of an agent to its next. */
  record Steps(long rises, long falls) {
    static Steps of(List<Numbered> listed) {
      long rises = 0;
      long falls = 0;
      for (int i = 1; i < listed.size(); i++) {
        long stepMs = listed.get(i).event().timeMs() - listed.get(i - 1).event().timeMs();
        rises += stepMs > 0 ? 1 : 0;
        falls += stepMs < 0 ? 1 : 0;
      }
      return new Steps(rises, falls);
    }

    Steps plus(Steps other) {
      return new Steps(rises + other.rises, falls + other.falls);
    }

    /** Empty if the rows run neither way. */
    Optional<RowOrder> direction() {
      if (STEPS_A_STRAY * falls <= rises) {
        return Optional.of(OLDEST_FIRST);
      }
      return STEPS_A_STRAY * rises <= falls ? Optional.of(NEWEST_FIRST) : Optional.empty();
    }
  }

  /** Puts an agent's rows in time order. */
  void sort(List<Numbered> track) {
    Comparator<Numbered> listed = Comparator.comparingInt(Numbered::row);
    track.sort(
        Comparator.<Numbered>comparingLong(each -> each.event().timeMs())
            .thenComparing(this == OLDEST_FIRST ? listed : Collections.reverseOrder(listed)));
  }

  /** A time at which the agent's rows, which are in time order, leave it in different states. */
  static Optional<Long> firstClashMs(List<Numbered> track) {
    for (List<Numbered> rows : byTime(track)) {
      Event first = rows.getFirst().event();
      if (rows.stream().anyMatch(row -> differ(first, row.event()))) {
        return Optional.of(first.timeMs());
      }
    }
    return Optional.empty();
  }

  /**
   * Whether the sorted track would be much shorter with the rows of each time reversed. A
   * spreadsheet that sorts by time leaves those as they were, whichever way the others then run.
   */
  boolean isBelied(List<Numbered> track) {
    List<List<Numbered>> times = byTime(track);
    double sortedM = 0;
    double reversedM = 0;
    int legs = 0;
    for (int i = 1; i < times.size(); i++) {
      List<Numbered> before = times.get(i - 1);
      List<Numbered> after = times.get(i);
      if (before.size() + after.size() > 2) {
        legs++;
        sortedM += metres(before.getLast().event(), after.getFirst().event());
        reversedM += metres(before.getFirst().event(), after.getLast().event());
      }
    }
    // A logger writes the oldest row first, so it takes more to doubt that.
    return reversedM < SHORTER * sortedM && (this == NEWEST_FIRST || legs >= TELLING_LEGS);
  }

  private static List<List<Numbered>> byTime(List<Numbered> track) {
    List<List<Numbered>> times = new ArrayList<>();
    for (int first = 0, end = 1; end <= track.size(); end++) {
      if (end == track.size()
          || track.get(end).event().timeMs() != track.get(first).event().timeMs()) {
        times.add(track.subList(first, end));
        first = end;
      }
    }
    return times;
  }

  private static boolean differ(Event one, Event other) {
    return one.hasFix() != other.hasFix()
        || metres(one, other) > Tolerance.DEFAULT.fixM()
        || Math.abs(one.height().aglM() - other.height().aglM()) > Tolerance.DEFAULT.heightM()
        || Math.abs(one.height().amslM() - other.height().amslM()) > Tolerance.DEFAULT.heightM();
  }

  private static double metres(Event one, Event other) {
    return one.hasFix() && other.hasFix()
        ? Geo.distanceM(one.latE7(), one.lonE7(), other.latE7(), other.lonE7())
        : 0;
  }
}
