package jigsaw.evidence.report;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import jigsaw.core.report.Fact;
import jigsaw.core.report.HotPlaces;
import jigsaw.core.report.ReportOutbox;

/** Facts that merge while they wait, and leave newest window first. */
final class FactsByWindow {
  /** Stands for every window, where the oldest one that may leave is asked for. */
  static final long ANY_WINDOW = Long.MIN_VALUE;

  private final WindowRanks windows;

  /**
   * By {@link WindowRanks#groupOf}, the newest first. An empty one is kept until another is needed.
   */
  private final NavigableMap<Long, ReportOutbox> groups = new TreeMap<>(Comparator.reverseOrder());

  private int size;

  // Nearly every fact is of the same group as the last one.
  private long lastGroup = ANY_WINDOW;
  private ReportOutbox lastUsed = new ReportOutbox();

  FactsByWindow(WindowRanks windows) {
    this.windows = windows;
  }

  void add(Fact fact) {
    long group = windows.groupOf(fact);
    if (group != lastGroup) {
      if (!groups.containsKey(group)) {
        groups.values().removeIf(ReportOutbox::isEmpty);
      }
      lastGroup = group;
      lastUsed = groups.computeIfAbsent(group, _ -> new ReportOutbox());
    }
    size -= lastUsed.size();
    lastUsed.fact(fact);
    size += lastUsed.size();
  }

  int size() {
    return size;
  }

  int liveCount() {
    return groups.headMap(windows.firstLive(), true).values().stream()
        .mapToInt(ReportOutbox::size)
        .sum();
  }

  /** Removes up to so many facts of that window and later ones. */
  void drain(long fromWindow, int most, Consumer<Fact> taker) {
    if (size == 0) {
      return;
    }
    int left = most;
    for (ReportOutbox group : groups.headMap(fromWindow, true).values()) {
      int taken = Math.min(left, group.size());
      group.drainFacts(taken, taker);
      left -= taken;
      size -= taken;
    }
  }

  /** Gives the facts of these places in the live windows, and keeps them too. */
  void copyLive(HotPlaces places, Consumer<Fact> taker) {
    for (ReportOutbox group : groups.headMap(windows.firstLive(), true).values()) {
      List<Fact> found = new ArrayList<>();
      group.drainFacts(places, found::add);
      found.forEach(group::fact);
      found.forEach(taker);
    }
  }

  void copyAllTo(List<Fact> facts) {
    groups.values().forEach(group -> facts.addAll(group.peek().facts()));
  }
}
