package jigsaw.evidence.report;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import jigsaw.core.report.Fact;
import jigsaw.core.report.HotPlaces;
import jigsaw.core.report.Near;
import jigsaw.core.report.Report;
import jigsaw.core.report.ReportOutbox;

/**
 * An outbox whose facts leave newest window first. Near facts prove nothing, so they follow all
 * others. Then come breaches and doubts, and coverage is last.
 */
final class WindowedOutbox {
  /** Stands for every window, where the oldest one that may leave is asked for. */
  static final long ANY_WINDOW = Long.MIN_VALUE;

  /** A shard takes a report in one step, and one doubt may cost it milliseconds. */
  private static final int MOST_DOUBTS = 32;

  /** All but the facts. */
  final ReportOutbox rest = new ReportOutbox();

  private final WindowRanks windows;
  private final ReportOutbox near = new ReportOutbox();

  /**
   * By {@link WindowRanks#groupOf}, the newest first. An empty one is kept until another is needed.
   */
  private final NavigableMap<Long, ReportOutbox> groups = new TreeMap<>(Comparator.reverseOrder());

  // Nearly every fact is of the same group as the last one.
  private long lastGroup = ANY_WINDOW;
  private ReportOutbox lastUsed = near;

  WindowedOutbox(WindowRanks windows) {
    this.windows = windows;
  }

  void add(Fact fact) {
    if (fact instanceof Near) {
      near.fact(fact);
      return;
    }
    long group = windows.groupOf(fact);
    if (group != lastGroup) {
      if (!groups.containsKey(group)) {
        groups.values().removeIf(ReportOutbox::isEmpty);
      }
      lastGroup = group;
      lastUsed = groups.computeIfAbsent(group, _ -> new ReportOutbox());
    }
    lastUsed.fact(fact);
  }

  void addAll(Report report) {
    report.facts().forEach(this::add);
    rest.addAll(report.withFacts(List.of()));
  }

  int size() {
    return factsFrom(ANY_WINDOW) + near.size() + rest.size();
  }

  boolean isEmpty() {
    return size() == 0;
  }

  /** How many facts it has of that window and later ones, apart from near facts. */
  int factsFrom(long window) {
    int count = 0;
    for (ReportOutbox group : groups.headMap(window, true).values()) {
      count += group.size();
    }
    return count;
  }

  /** Removes up to so many of those facts, and returns how many there were. */
  int drainFacts(long fromWindow, int most, Consumer<Fact> taker) {
    int left = most;
    for (ReportOutbox group : groups.headMap(fromWindow, true).values()) {
      int taken = Math.min(left, group.size());
      group.drainFacts(taken, taker);
      left -= taken;
    }
    return most - left;
  }

  /** Removes up to so many items. Coverage leaves only once nothing else is left. */
  Report take(int mostItems) {
    List<Fact> facts = new ArrayList<>();
    drainFacts(ANY_WINDOW, mostItems, facts::add);
    near.drainFacts(mostItems - facts.size(), facts::add);
    int room = mostItems - facts.size();
    return rest.take(rest.doubtCount() > MOST_DOUBTS ? Math.min(room, MOST_DOUBTS) : room)
        .withFacts(ReportOutbox.sorted(facts));
  }

  /** Gives the facts of these places in the live windows, and keeps them too. */
  void copyLiveFacts(HotPlaces places, Consumer<Fact> taker) {
    for (ReportOutbox group : groups.headMap(windows.firstLive(), true).values()) {
      List<Fact> found = new ArrayList<>();
      group.drainFacts(places, found::add);
      found.forEach(group::fact);
      found.forEach(taker);
    }
  }

  /** Everything held, without removing it. */
  Report peek() {
    List<Fact> facts = new ArrayList<>();
    groups.values().forEach(group -> facts.addAll(group.peek().facts()));
    facts.addAll(near.peek().facts());
    return rest.peek().withFacts(facts);
  }

  void clear() {
    drainFacts(ANY_WINDOW, Integer.MAX_VALUE, _ -> {});
    near.take(near.size());
    rest.take(rest.size());
  }
}
