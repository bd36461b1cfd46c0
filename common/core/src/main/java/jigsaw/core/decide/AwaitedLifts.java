package jigsaw.core.decide;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.RangeSet;
import jigsaw.core.report.DoubtTerms;
import jigsaw.core.rule.Rule;
import jigsaw.core.spec.Mission;

/** One place's lifts that do not count yet, since coverage has still to show them sealed. */
final class AwaitedLifts {
  /** Only a log that never seals has more. A lift that is dropped merely leaves its doubt. */
  private static final int MOST = 4096;

  private static final int MOST_REMEMBERED = 4;

  private final FleetCoverage coverage;
  private final int place;
  private final Set<Lift> awaited = new LinkedHashSet<>(0);

  /** Whose they are. Every report asks that of every place. */
  private final RangeSet agents = new RangeSet();

  /**
   * By agent, its latest recoveries that have counted. The first stands for all earlier ones too.
   */
  private final NavigableMap<Integer, List<Lift>> recoveries = new TreeMap<>();

  AwaitedLifts(FleetCoverage coverage, int place) {
    this.coverage = coverage;
    this.place = place;
  }

  boolean isEmpty() {
    return awaited.isEmpty();
  }

  void add(Lift lift) {
    agents.add(lift.agent(), lift.agent());
    if (lift.isNoticeOfRecovery()) {
      // It holds recoveries back, so it must not be dropped.
      Lift earlier = noticeOfRecovery(lift.agent()).orElse(lift);
      awaited.remove(earlier);
      awaited.add(earlier.spanning(lift));
    } else if (awaited.size() < MOST) {
      awaited.add(lift);
    }
  }

  /** Within its span, what the agent's bundles have as recovered does not count here yet. */
  Optional<Lift> noticeOfRecovery(int agent) {
    return awaited.stream()
        .filter(lift -> lift.agent() == agent && lift.isNoticeOfRecovery())
        .findAny();
  }

  Stream<Lift> stream() {
    return awaited.stream();
  }

  IntStream agents() {
    return awaited.stream().mapToInt(Lift::agent);
  }

  boolean mayHaveAnyOf(IntPredicate wanted) {
    for (long agent = agents.nextPresent(0);
        agent != Long.MAX_VALUE;
        agent = agents.nextPresent(agent + 1)) {
      if (wanted.test((int) agent)) {
        return true;
      }
    }
    return false;
  }

  /** Removes those that count by now, among the lifts of the agents that there is news of. */
  List<Lift> takeSealed(Rule rule, IntPredicate isNews) {
    List<Lift> sealed = new ArrayList<>(0);
    for (Iterator<Lift> all = awaited.iterator(); all.hasNext(); ) {
      Lift lift = all.next();
      if (isNews.test(lift.agent())
          && coverage.anyViewOf(lift.agent(), view -> shows(view, lift, rule))) {
        all.remove();
        sealed.add(lift);
        remember(lift);
      }
    }
    if (!sealed.isEmpty()) {
      listAgents();
    }
    return sealed;
  }

  private void listAgents() {
    agents.remove(0, Integer.MAX_VALUE);
    awaited.forEach(lift -> agents.add(lift.agent(), lift.agent()));
  }

  private boolean shows(SquadView view, Lift lift, Rule rule) {
    return lift.isSealedIn(view)
        && (rule.summary().unnamedMs() == 0
            || lift.terms() instanceof DoubtTerms.LaterFix
            || hasWholeTotals(view, lift, rule));
  }

  /**
   * A shard keeps the largest of the replicas' totals. So one replica must have counted the late
   * records, those of earlier recoveries, and all else that its squad emitted here at that time.
   */
  private boolean hasWholeTotals(SquadView view, Lift lift, Rule rule) {
    Mission mission = rule.mission();
    long to = mission.windowOf(lift.throughMs()) + 1;
    long horizonMs = Math.max(coverage.horizonMs(), mission.startOf(to));
    return view.agents().stream()
            .allMatch(
                entry ->
                    of(entry.agent()).stream()
                        .allMatch(earlier -> earlier.seq() <= entry.sealedSeq()))
        && view.firstBlocked(rule, place, to - 1, to, horizonMs) == to;
  }

  private List<Lift> of(int agent) {
    return recoveries.getOrDefault(agent, List.of());
  }

  private void remember(Lift lift) {
    if (lift.terms() instanceof DoubtTerms.LaterFix || of(lift.agent()).contains(lift)) {
      return;
    }
    List<Lift> latest = recoveries.computeIfAbsent(lift.agent(), _ -> new ArrayList<>(1));
    latest.add(lift);
    if (latest.size() > MOST_REMEMBERED) {
      latest.sort(Comparator.comparingLong(Lift::seq));
      Lift first = latest.removeFirst();
      latest.set(0, first.spanning(latest.getFirst()));
    }
  }

  /** At least the windows that rest on what the agent has recovered from that time on. */
  RangeSet recoveredSince(int agent, long timeMs, Rule rule) {
    RangeSet windows = new RangeSet();
    of(agent).stream()
        .filter(lift -> lift.terms().stampMs() >= timeMs)
        .forEach(lift -> windows.addAll(lift.windows(rule)));
    return windows;
  }

  void write(ByteWriter out) {
    out.list(awaited, Lift::write)
        .list(recoveries.values().stream().flatMap(List::stream).toList(), Lift::write);
  }

  void restore(ByteReader in) {
    awaited.addAll(in.list(Lift::read));
    listAgents();
    in.list(Lift::read).forEach(this::remember);
  }
}
