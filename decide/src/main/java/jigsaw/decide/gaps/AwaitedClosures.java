package jigsaw.decide.gaps;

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
import jigsaw.decide.coverage.FleetCoverage;
import jigsaw.decide.coverage.SquadView;

/** One place's closures that do not count yet, since coverage has still to show them sealed. */
public final class AwaitedClosures {
  /** Only a log that never seals has more. A closure that is dropped merely leaves its doubt. */
  private static final int MOST = 4096;

  private static final int MOST_REMEMBERED = 4;

  private final FleetCoverage coverage;
  private final int place;
  private final Set<GapClosure> awaited = new LinkedHashSet<>(0);

  /** Whose they are. Every report asks that of every place. */
  private final RangeSet agents = new RangeSet();

  /**
   * By agent, its latest recoveries that have counted. The first stands for all earlier ones too.
   */
  private final NavigableMap<Integer, List<GapClosure>> recoveries = new TreeMap<>();

  public AwaitedClosures(FleetCoverage coverage, int place) {
    this.coverage = coverage;
    this.place = place;
  }

  public boolean isEmpty() {
    return awaited.isEmpty();
  }

  public void add(GapClosure closure) {
    agents.add(closure.agent(), closure.agent());
    if (closure.isNoticeOfRecovery()) {
      // It holds recoveries back, so it must not be dropped.
      GapClosure earlier = noticeOfRecovery(closure.agent()).orElse(closure);
      awaited.remove(earlier);
      awaited.add(earlier.spanning(closure));
    } else if (awaited.size() < MOST) {
      awaited.add(closure);
    }
  }

  /** Within its span, what the agent's bundles have as recovered does not count here yet. */
  public Optional<GapClosure> noticeOfRecovery(int agent) {
    return awaited.stream()
        .filter(closure -> closure.agent() == agent && closure.isNoticeOfRecovery())
        .findAny();
  }

  public Stream<GapClosure> stream() {
    return awaited.stream();
  }

  public IntStream agents() {
    return awaited.stream().mapToInt(GapClosure::agent);
  }

  public boolean mayHaveAnyOf(IntPredicate wanted) {
    for (long agent = agents.nextPresent(0);
        agent != Long.MAX_VALUE;
        agent = agents.nextPresent(agent + 1)) {
      if (wanted.test((int) agent)) {
        return true;
      }
    }
    return false;
  }

  /** Removes those that count by now, among the closures of the agents that there is news of. */
  public List<GapClosure> takeSealed(Rule rule, IntPredicate isNews) {
    List<GapClosure> sealed = new ArrayList<>(0);
    for (Iterator<GapClosure> all = awaited.iterator(); all.hasNext(); ) {
      GapClosure closure = all.next();
      if (isNews.test(closure.agent())
          && coverage.anyViewOf(closure.agent(), view -> shows(view, closure, rule))) {
        all.remove();
        sealed.add(closure);
        remember(closure);
      }
    }
    if (!sealed.isEmpty()) {
      listAgents();
    }
    return sealed;
  }

  private void listAgents() {
    agents.remove(0, Integer.MAX_VALUE);
    awaited.forEach(closure -> agents.add(closure.agent(), closure.agent()));
  }

  private boolean shows(SquadView view, GapClosure closure, Rule rule) {
    return closure.isSealedIn(view)
        && (rule.summary().unnamedMs() == 0
            || closure.terms() instanceof DoubtTerms.LaterFix
            || hasWholeTotals(view, closure, rule));
  }

  /**
   * A shard keeps the largest of the replicas' totals. So one replica must have counted the late
   * records, those of earlier recoveries, and all else that its squad emitted here at that time.
   */
  private boolean hasWholeTotals(SquadView view, GapClosure closure, Rule rule) {
    Mission mission = rule.mission();
    long to = mission.windowOf(closure.throughMs()) + 1;
    long horizonMs = Math.max(coverage.horizonMs(), mission.startOf(to));
    return view.agents().stream()
            .allMatch(
                entry ->
                    of(entry.agent()).stream()
                        .allMatch(earlier -> earlier.seq() <= entry.sealedSeq()))
        && view.firstBlocked(rule, place, to - 1, to, horizonMs) == to;
  }

  private List<GapClosure> of(int agent) {
    return recoveries.getOrDefault(agent, List.of());
  }

  private void remember(GapClosure closure) {
    if (closure.terms() instanceof DoubtTerms.LaterFix || of(closure.agent()).contains(closure)) {
      return;
    }
    List<GapClosure> latest = recoveries.computeIfAbsent(closure.agent(), _ -> new ArrayList<>(1));
    latest.add(closure);
    if (latest.size() > MOST_REMEMBERED) {
      latest.sort(Comparator.comparingLong(GapClosure::seq));
      GapClosure first = latest.removeFirst();
      latest.set(0, first.spanning(latest.getFirst()));
    }
  }

  /** At least the windows that rest on what the agent has recovered from that time on. */
  public RangeSet recoveredSince(int agent, long timeMs, Rule rule) {
    RangeSet windows = new RangeSet();
    of(agent).stream()
        .filter(closure -> closure.terms().stampMs() >= timeMs)
        .forEach(closure -> windows.addAll(closure.windows(rule)));
    return windows;
  }

  public void write(ByteWriter out) {
    out.list(awaited, GapClosure::write)
        .list(recoveries.values().stream().flatMap(List::stream).toList(), GapClosure::write);
  }

  public void restore(ByteReader in) {
    awaited.addAll(in.list(GapClosure::read));
    listAgents();
    in.list(GapClosure::read).forEach(this::remember);
  }
}
