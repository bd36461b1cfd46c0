package jigsaw.decide.settle;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.RangeSet;
import jigsaw.core.rule.PlaceState;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Missing;
import jigsaw.decide.facts.BreachFinder;

/**
 * Works out for each of one place's Unknown windows whether its blockers could break the rule. A
 * query cannot wait for the archive, so the answer is kept as a window's facts leave memory.
 */
final class Headroom {
  /** Beyond so many runs, the oldest count as at risk. */
  private static final int MOST_RUNS = 512;

  /** A longer stretch that is at risk is not taken apart down to single windows. */
  private static final int MOST_PARTS = 512;

  private final BreachFinder findings;
  private final DoubtedWindows doubted;
  private final LongSupplier fenceWindow;
  private final Mission mission;

  /** Whether the log of its agent has disproved the limits that would bound a gap. */
  private final Predicate<Missing> isDisproved;

  /** Windows that were not at risk when their facts were last at hand. */
  private final RangeSet safe = new RangeSet();

  /** The agents that were awaited then, each with the first window that it blocked. */
  private final NavigableMap<Integer, Long> assumed = new TreeMap<>();

  /** Only the mission's windows are read, which no change alters. */
  Headroom(
      Mission mission,
      BreachFinder findings,
      DoubtedWindows doubted,
      LongSupplier fenceWindow,
      Predicate<Missing> isDisproved) {
    this.isDisproved = isDisproved;
    this.mission = mission;
    this.findings = findings;
    this.doubted = doubted;
    this.fenceWindow = fenceWindow;
  }

  /** Whether any of the windows {@code [from, to)} is at risk, if they lack that much. */
  boolean anyAtRisk(long from, long to, List<Missing> missing, GapEffect gaps) {
    RangeSet atHand = doubted.atHand(from, to);
    for (int i = 0; i < atHand.rangeCount(); i++) {
      if (couldBreak(atHand.first(i), atHand.last(i) + 1, missing, gaps)) {
        return true;
      }
    }
    return !RangeSet.of(from, to - 1).minus(atHand).minus(remembered(from, to, missing)).isEmpty();
  }

  /**
   * The windows of {@code [from, to)} that are not at risk.
   *
   * @param missingAt what a window lacks, which is no less than any earlier one does
   */
  RangeSet safeAmong(long from, long to, LongFunction<List<Missing>> missingAt, GapEffect gaps) {
    RangeSet atHand = doubted.atHand(from, to);
    RangeSet absent = RangeSet.of(from, to - 1).minus(atHand);
    RangeSet found =
        absent.isEmpty()
            ? absent
            : remembered(from, to, missingAt.apply(absent.max())).minus(atHand);
    for (int i = 0; i < atHand.rangeCount(); i++) {
      search(atHand.first(i), atHand.last(i) + 1, MOST_PARTS, missingAt, gaps, found);
    }
    return found;
  }

  private void search(
      long from,
      long to,
      int parts,
      LongFunction<List<Missing>> missingAt,
      GapEffect gaps,
      RangeSet found) {
    List<Missing> missing = missingAt.apply(to - 1);
    if (!couldBreak(from, to, missing, gaps)) {
      found.add(from, to - 1);
    } else if (to - from > 1 && parts > 1) {
      List<Missing> atFirst = missingAt.apply(from);
      if (parts == MOST_PARTS && couldBreakUnaided(from, atFirst)) {
        return;
      }
      // Finding blockers is what costs most, and a long stretch seldom gains any.
      LongFunction<List<Missing>> within = atFirst.equals(missing) ? _ -> missing : missingAt;
      long middle = (from + to) >>> 1;
      search(from, middle, parts / 2, within, gaps, found);
      search(middle, to, parts / 2, within, gaps, found);
    }
  }

  private RangeSet remembered(long from, long to, List<Missing> missing) {
    long judgedTo = Math.min(Math.min(to, fenceWindow.getAsLong()), findings.nextUnjudged(from));
    boolean outdated =
        missing.stream()
            .anyMatch(
                gap ->
                    hasNoBound(gap)
                        || isDisproved.test(gap)
                        || gap.cause() == Missing.Cause.REVOKED_KEY);
    return outdated ? new RangeSet() : safe.within(from, judgedTo - 1);
  }

  private static boolean hasNoBound(Missing gap) {
    return switch (gap.cause()) {
      case STRAYED, FOLDING, EXPIRED, TOO_CLOSE, PARKED -> true;
      default -> false;
    };
  }

  private boolean couldHoldAnything(Missing gap) {
    return hasNoBound(gap)
        || (gap.agent() < mission.agents().size() && mission.isDelegate(gap.agent()))
        || isDisproved.test(gap);
  }

  /** Whether what that window lacks puts it and all later ones at risk, whatever their facts. */
  private boolean couldBreakUnaided(long window, List<Missing> missing) {
    return missing.stream().anyMatch(this::couldHoldAnything)
        || findings.couldBreakUnaided(suspectsOf(missing), window);
  }

  private boolean couldBreak(long from, long to, List<Missing> missing, GapEffect gaps) {
    // Behind a fence, other agents and limits may yet apply.
    if (to > fenceWindow.getAsLong() || missing.stream().anyMatch(this::couldHoldAnything)) {
      return true;
    }
    long fromMs = mission.startOf(from);
    long toMs = mission.startOf(to);
    List<PlaceState.Suspect> all = suspectsOf(missing);
    all.removeIf(suspect -> !findings.mayCount(suspect, fromMs, toMs));
    return findings.state().atRisk(fromMs, toMs, all)
        || findings.state().nearMisses().mayComeClose(fromMs, toMs, all, gaps.pieces());
  }

  private static List<PlaceState.Suspect> suspectsOf(List<Missing> missing) {
    Map<Integer, PlaceState.Suspect> suspects = new TreeMap<>();
    for (Missing range : missing) {
      suspects.merge(
          range.agent(),
          new PlaceState.Suspect(range.agent(), range.sinceMs()),
          (held, next) -> next.sinceMs() < held.sinceMs() ? next : held);
    }
    return new ArrayList<>(suspects.values());
  }

  /** Keeps what {@link #safeAmong} gave. */
  void remember(RangeSet found) {
    safe.addAll(found);
    if (safe.rangeCount() > MOST_RUNS) {
      safe.remove(0, safe.last(safe.rangeCount() - MOST_RUNS - 1));
    }
  }

  /** These windows are at risk until they have been worked out again. */
  void forget(RangeSet windows) {
    safe.removeAll(windows);
  }

  /** Notes whom the windows from that one on were taken to await. */
  void assume(long from, List<Missing> awaited) {
    awaited.forEach(gap -> assumed.merge(gap.agent(), from, Math::min));
  }

  /**
   * Has the windows read back that may have been at risk only through an agent that is now heard.
   */
  void review(long settledTo, Supplier<List<Missing>> stillAwaited) {
    if (settledTo >= findings.residentFrom()) {
      assumed.clear();
    }
    if (!assumed.isEmpty()) {
      Map<Integer, Long> heard = new TreeMap<>(assumed);
      stillAwaited.get().forEach(gap -> heard.remove(gap.agent()));
      assumed.keySet().removeAll(heard.keySet());
      // With nobody left to await, they are about to be settled.
      if (!heard.isEmpty() && !assumed.isEmpty()) {
        long from = Math.max(settledTo, Collections.min(heard.values()));
        findings.judgeAgain(RangeSet.of(from, findings.residentFrom() - 1).minus(safe));
      }
    }
    if (!safe.isEmpty()) {
      safe.remove(0, Math.min(settledTo, findings.reserved().nextPresent(0)) - 1);
    }
  }

  void write(ByteWriter out) {
    safe.write(out);
    out.list(assumed.entrySet(), (entry, to) -> to.varint(entry.getKey()).varint(entry.getValue()));
  }

  void restore(ByteReader in) {
    safe.addAll(RangeSet.read(in));
    for (int left = in.count(); left > 0; left--) {
      assumed.put(in.index(), in.varint());
    }
  }
}
