package jigsaw.decide;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.RangeSet;
import jigsaw.core.report.Breach;
import jigsaw.core.report.NeededEvidence;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Limit;
import jigsaw.core.verdict.Verdict;
import jigsaw.decide.coverage.Ownership;
import jigsaw.decide.coverage.WindowProgress;

/** The built-in limits rule: one Violation for each agent and window with a breach. */
final class LimitsDecider {
  private Mission mission;
  private Ownership ownership;
  private final NavigableMap<Integer, RangeSet> breachedWindows = new TreeMap<>();

  /** By agent, the windows of its breaches that came after it had been Clear in them. */
  private final NavigableMap<Integer, RangeSet> overturned = new TreeMap<>();

  /** By agent, the windows that had ended when a change put it in a squad or a region for them. */
  private final NavigableMap<Integer, RangeSet> backdated = new TreeMap<>();

  private final List<Breach> unpublished = new ArrayList<>();
  private long decidedTo;

  LimitsDecider(Mission mission, Ownership ownership) {
    this.mission = mission;
    this.ownership = ownership;
  }

  /** Drops the unpublished breaches that were found by limits which this version has changed. */
  void follow(Mission next, Ownership nextOwnership) {
    mission = next;
    ownership = nextOwnership;
    for (Breach breach : unpublished) {
      if (breach.isOutdatedIn(next)) {
        Objects.requireNonNull(breachedWindows.get(breach.agent()))
            .remove(breach.window(), breach.window());
      }
    }
    unpublished.removeIf(breach -> breach.isOutdatedIn(next));
  }

  boolean owns(int agent) {
    return ownership.owns(Verdict.LIMITS, agent);
  }

  /** Whether it is no breach after all, by the mission as it now stands. */
  boolean exempts(Breach breach) {
    // A log that runs on breaks no limit while its agent serves under a later one.
    return breach.isOutdatedIn(mission)
        || (breach.limit() == Limit.RETIRED
            && isReplacedAt(breach.agent(), mission.startOf(breach.window())));
  }

  private boolean isReplacedAt(int log, long timeMs) {
    return mission.history().services().entrySet().stream()
        .filter(
            later -> later.getValue().earlierLog() == log && later.getValue().joinsMs() <= timeMs)
        .anyMatch(
            later -> !later.getValue().isOverBy(timeMs) || isReplacedAt(later.getKey(), timeMs));
  }

  /** Whether it would give no new record. */
  boolean knows(Breach breach) {
    RangeSet windows = breachedWindows.get(breach.agent());
    return breach.window() > mission.lastWindow()
        || breach.isOfEarlyFix(mission)
        || exempts(breach)
        || (windows != null && windows.contains(breach.window()));
  }

  /** {@code clearToMs} is how far readers can have seen the agent as Clear. */
  void accept(Breach breach, long clearToMs) {
    if (!knows(breach)) {
      add(breachedWindows, breach.agent(), breach.window(), breach.window());
      unpublished.add(breach);
      if (mission.endOf(breach.window()) <= clearToMs) {
        add(overturned, breach.agent(), breach.window(), breach.window());
      }
    }
  }

  private static void add(Map<Integer, RangeSet> windows, int agent, long first, long last) {
    windows.computeIfAbsent(agent, _ -> new RangeSet()).add(first, last);
  }

  /** Adds the events that records will name and the feed does not yet. */
  void addNeeds(NeededEvidence needs) {
    unpublished.forEach(breach -> breach.events().forEach(needs::keep));
  }

  /**
   * The agent has joined a squad or a region at that time. The windows before {@code endedTo} had
   * ended.
   */
  void backdate(int agent, long fromMs, long endedTo) {
    if (mission.windowOf(fromMs) < endedTo) {
      add(backdated, agent, mission.windowOf(fromMs), endedTo - 1);
    }
  }

  RangeSet backdated(int agent) {
    return backdated.getOrDefault(agent, new RangeSet()).copy();
  }

  RangeSet overturned(int agent) {
    RangeSet windows = backdated(agent);
    windows = windows.minus(windows.minus(breachedWindows.getOrDefault(agent, new RangeSet())));
    windows.addAll(overturned.getOrDefault(agent, new RangeSet()));
    return windows;
  }

  /** The start of the agent's first window whose breach waits to be published, if any. */
  long unpublishedFromMs(int agent) {
    return unpublished.stream()
        .filter(breach -> breach.agent() == agent)
        .mapToLong(breach -> mission.startOf(breach.window()))
        .reduce(Mission.NO_END, Math::min);
  }

  /** The window after the last one with a published breach. */
  long decidedTo() {
    return decidedTo;
  }

  void decide(WindowProgress now, List<Verdict> out) {
    for (Breach breach : unpublished) {
      if (breach.window() < now.begun() && owns(breach.agent())) {
        long window = breach.window();
        out.add(
            Verdict.limits(
                breach.agent(),
                mission.startOf(window),
                mission.endOf(window),
                breach.limit(),
                breach.events(),
                List.of()));
      }
    }
    notePublished(breach -> breach.window() < now.begun());
  }

  /** See {@link Decider#adopt}. Other shards give the records of the agents that they own. */
  void adopt(WindowProgress now, List<Verdict> records) {
    for (Verdict record : records) {
      if (record.rule() == Verdict.LIMITS && record.contradicts().isEmpty()) {
        long window = mission.windowOf(record.fromMs());
        add(breachedWindows, record.place(), window, window);
        decidedTo = Math.max(decidedTo, window + 1);
        notePublished(breach -> breach.agent() == record.place() && breach.window() == window);
      }
    }
    notePublished(breach -> breach.window() < now.begun() && !owns(breach.agent()));
  }

  private void notePublished(Predicate<Breach> published) {
    for (Breach breach : unpublished) {
      decidedTo = Math.max(decidedTo, published.test(breach) ? breach.window() + 1 : 0);
    }
    unpublished.removeIf(published);
  }

  void write(ByteWriter out) {
    for (Map<Integer, RangeSet> windows : List.of(breachedWindows, overturned, backdated)) {
      out.list(
          windows.entrySet(), (entry, to) -> entry.getValue().write(to.varint(entry.getKey())));
    }
    out.list(unpublished, Breach::write).varint(decidedTo);
  }

  void restore(ByteReader in) {
    for (Map<Integer, RangeSet> windows : List.of(breachedWindows, overturned, backdated)) {
      for (int left = in.count(); left > 0; left--) {
        windows.put(in.index(), RangeSet.read(in));
      }
    }
    unpublished.addAll(Breach.readAll(in));
    decidedTo = in.varint();
  }
}
