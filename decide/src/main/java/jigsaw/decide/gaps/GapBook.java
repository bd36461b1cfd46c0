package jigsaw.decide.gaps;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.RangeSet;
import jigsaw.core.probe.RareBranch;
import jigsaw.core.report.DoubtTerms;
import jigsaw.core.rule.Rule;
import jigsaw.core.spec.Mission;
import org.jspecify.annotations.Nullable;

/**
 * One place's gaps, and which of its settled windows they have held. Books merge in any order and
 * any number of times, so an archived page is never rewritten.
 */
public final class GapBook {
  /** Beyond so many of one sort, the older ones are joined. That can only leave more doubt. */
  private static final int MOST_OF_A_SORT = 128;

  /** A joined amount counts in full for longer, so these are kept apart for longer. */
  private static final int MOST_AMOUNTS = 1024;

  /** By agent, in the order in which they came. */
  private final NavigableMap<Integer, List<Gap>> gaps = new TreeMap<>();

  /** Closures that may change gaps in the archive. */
  private final Set<GapClosure> closures = new LinkedHashSet<>(0);

  /** Settled windows whose record has named a gap. */
  private final RangeSet held = new RangeSet();

  /** Those whose evidence has since become complete, where the archive may have them as held. */
  private final RangeSet released = new RangeSet();

  /** What proves the held windows that are broken. A later record must name the same events. */
  private final List<ProvedRun> proofs = new ArrayList<>(0);

  /** No gap's times end earlier. It only saves looking at them all. */
  private long firstEndMs = Mission.NO_END;

  public boolean isEmpty() {
    return gaps.isEmpty()
        && closures.isEmpty()
        && held.isEmpty()
        && released.isEmpty()
        && proofs.isEmpty();
  }

  /** A list for each agent. */
  public Collection<List<Gap>> gaps() {
    return gaps.values();
  }

  public void add(Gap gap) {
    List<Gap> own = merge(gap);
    int most = gap.terms().amount() > 0 ? MOST_AMOUNTS : MOST_OF_A_SORT;
    if (own.size() > most
        && doubtsIn(own) > most
        && own.stream().filter(gap::isOfOneSortWith).count() > most) {
      RareBranch.SPELLS_ARE_JOINED.reached();
      joinOlder(own, gap, most);
    }
  }

  public int doubtsOf(int agent) {
    return doubtsIn(gaps.getOrDefault(agent, List.of()));
  }

  /** One doubt has a gap for each of its concerns, and those lie together. */
  private static int doubtsIn(List<Gap> own) {
    int count = 0;
    Gap before = null;
    for (Gap gap : own) {
      count += before != null && gap.isOfOneDoubtWith(before) ? 0 : 1;
      before = gap;
    }
    return count;
  }

  /** Returns its agent's gaps. */
  private List<Gap> merge(Gap gap) {
    firstEndMs = Math.min(firstEndMs, gap.times().max());
    List<Gap> own = gaps.computeIfAbsent(gap.agent(), _ -> new ArrayList<>(1));
    for (int i = own.size() - 1; i >= 0; i--) {
      if (gap.repeats(own.get(i))) {
        own.set(i, own.get(i).merged(gap));
        return own;
      }
    }
    own.add(gap);
    return own;
  }

  /**
   * Joins the older half by stretches of equal length, so that none grows much longer than the
   * rest.
   */
  private static void joinOlder(List<Gap> own, Gap sort, int most) {
    List<Gap> all =
        own.stream()
            .filter(sort::isOfOneSortWith)
            .sorted(Comparator.comparingLong(Gap::sinceMs))
            .toList();
    List<Gap> older = all.subList(0, all.size() - most / 2);
    long firstMs = older.getFirst().sinceMs();
    long stretchMs = 1 + (older.getLast().sinceMs() - firstMs) / (most / 4);
    Map<Long, Gap> joined = new TreeMap<>();
    for (Gap gap : older) {
      if (!gap.remaining().isEmpty()) {
        joined.merge((gap.sinceMs() - firstMs) / stretchMs, gap, Gap::joined);
      }
    }
    own.removeIf(sort::isOfOneSortWith);
    own.addAll(joined.values());
    own.addAll(all.subList(older.size(), all.size()));
  }

  public int size() {
    int count = 0;
    for (List<Gap> own : gaps.values()) {
      count += own.size();
    }
    return count;
  }

  public List<Gap> gapsOf(int agent) {
    return gaps.getOrDefault(agent, List.of());
  }

  public void replace(Gap before, Gap after) {
    List<Gap> own = gapsOf(before.agent());
    own.set(own.indexOf(before), after);
  }

  /** Narrows these agents' gaps of bundles. Returns the windows that they no longer block. */
  public RangeSet narrowBundles(IntPredicate agents, UnaryOperator<Gap> narrowed, Rule rule) {
    RangeSet changed = new RangeSet();
    for (List<Gap> own : gaps.values()) {
      for (int i = 0; i < own.size() && agents.test(own.get(i).agent()); i++) {
        Gap before = own.get(i);
        Gap after = narrowed.apply(before);
        if (!after.equals(before)) {
          own.set(i, after);
          changed.addAll(
              before
                  .windowsOf(before.remaining(), rule)
                  .minus(after.windowsOf(after.remaining(), rule)));
        }
      }
    }
    return changed;
  }

  /**
   * Whether so many agents were blind here at that time, closed or not, and this one is not among
   * them.
   */
  public boolean isCrowded(int agent, long timeMs, int crowd) {
    return gaps.size() >= crowd
        && !wasBlind(gaps.getOrDefault(agent, List.of()), timeMs)
        && gaps.values().stream().filter(own -> wasBlind(own, timeMs)).limit(crowd).count()
            == crowd;
  }

  private static boolean wasBlind(List<Gap> own, long timeMs) {
    for (Gap gap : own) {
      // A joined gap also spans times at which its agent saw.
      if (gap.firstSeq() == gap.lastSeq()
          && gap.times().contains(timeMs)
          && (gap.bundle() == BlindBundle.NONE || !gap.closed().contains(timeMs))
          && gap.isBlind()) {
        return true;
      }
    }
    return false;
  }

  public boolean hasGapSince(int agent, long timeMs) {
    for (Gap gap : gapsOf(agent).reversed()) {
      if (gap.times().max() >= timeMs) {
        return true;
      }
    }
    return false;
  }

  /** Returns the windows whose answer may have changed. */
  public RangeSet apply(GapClosure closure, Rule rule) {
    RangeSet changed = new RangeSet();
    List<Gap> own = gaps.getOrDefault(closure.agent(), List.of());
    for (int i = 0; i < own.size(); i++) {
      Gap before = own.get(i);
      if (closure.changes(before)) {
        Gap after = before.without(closure.fromMs(), closure.throughMs());
        own.set(i, after);
        RangeSet windows = before.windowsOf(before.remaining().minus(after.remaining()), rule);
        changed.addAll(
            after.isWeighed(rule)
                ? windows
                : windows.minus(after.windowsOf(after.remaining(), rule)));
      }
    }
    return changed;
  }

  public void keepForArchive(GapClosure closure) {
    closures.add(closure);
  }

  public RangeSet held() {
    return held.minus(released);
  }

  public void hold(long from, long to, @Nullable ProvedRun proof) {
    held.add(from, to - 1);
    if (proof != null) {
      boolean continues =
          !proofs.isEmpty()
              && proofs.getLast().to() == from
              && proofs.getLast().events().equals(proof.events());
      proofs.add(new ProvedRun(continues ? proofs.removeLast().from() : from, to, proof.events()));
    }
  }

  public void release(long from, long to) {
    released.add(from, to - 1);
  }

  public @Nullable ProvedRun proofAt(long window) {
    return proofs.stream()
        .filter(proof -> proof.from() <= window && window < proof.to())
        .findFirst()
        .orElse(null);
  }

  /** The first window after the given one at which a proof starts or ends. */
  public long nextProofChange(long window) {
    return proofs.stream()
        .filter(proof -> proof.to() > window)
        .mapToLong(proof -> proof.from() > window ? proof.from() : proof.to())
        .reduce(Long.MAX_VALUE, Math::min);
  }

  /** A new book with all that both have, and each one's closures applied to the other's gaps. */
  public GapBook with(GapBook other, Rule rule) {
    GapBook both = new GapBook();
    for (GapBook book : List.of(this, other)) {
      book.gaps.values().forEach(own -> own.forEach(both::merge));
      both.closures.addAll(book.closures);
      both.held.addAll(book.held);
      both.released.addAll(book.released);
      both.proofs.addAll(book.proofs);
    }
    both.closures.forEach(closure -> both.apply(closure, rule));
    return both;
  }

  /** Removes what no window from the given one on needs. */
  public GapBook takeBefore(long window, Rule rule) {
    GapBook taken = new GapBook();
    if (rule.mission().windowOf(rule.lastAffectedMs(firstEndMs)) < window) {
      firstEndMs = Mission.NO_END;
      for (List<Gap> own : gaps.values()) {
        own.stream().filter(gap -> gap.end(rule) <= window).forEach(taken::merge);
        own.removeIf(gap -> gap.end(rule) <= window);
        own.forEach(gap -> firstEndMs = Math.min(firstEndMs, gap.times().max()));
      }
      gaps.values().removeIf(List::isEmpty);
    }
    taken.closures.addAll(closures);
    closures.clear();
    taken.held.addAll(held.within(0, window - 1));
    held.remove(0, window - 1);
    taken.released.addAll(released.within(0, window - 1));
    released.remove(0, window - 1);
    for (ProvedRun proof : proofs) {
      if (proof.from() < window) {
        taken.proofs.add(new ProvedRun(proof.from(), Math.min(window, proof.to()), proof.events()));
      }
    }
    proofs.removeIf(proof -> proof.to() <= window);
    proofs.replaceAll(
        proof -> new ProvedRun(Math.max(window, proof.from()), proof.to(), proof.events()));
    return taken;
  }

  /** The windows that it has anything to say of. */
  public RangeSet windows(Rule rule) {
    RangeSet windows = held.copy();
    windows.addAll(released);
    gaps.values().stream()
        .flatMap(List::stream)
        .forEach(gap -> windows.addAll(gap.windowsOf(gap.times(), rule)));
    closures.forEach(closure -> windows.addAll(closure.windows(rule)));
    return windows;
  }

  public void write(ByteWriter out) {
    out.list(gaps.values().stream().flatMap(List::stream).toList(), Gap::write)
        .list(closures, GapClosure::write)
        .list(proofs, ProvedRun::write);
    held.write(out);
    released.write(out);
  }

  /** Adds what {@link #write} wrote. */
  public void restore(ByteReader in) {
    Map<DoubtTerms, DoubtTerms> terms = new HashMap<>();
    Map<RangeSet, RangeSet> times = new HashMap<>();
    in.list(Gap::read).forEach(gap -> merge(gap.sharing(terms, times)));
    closures.addAll(in.list(GapClosure::read));
    proofs.addAll(in.list(ProvedRun::read));

    held.addAll(RangeSet.read(in));
    released.addAll(RangeSet.read(in));
  }
}
