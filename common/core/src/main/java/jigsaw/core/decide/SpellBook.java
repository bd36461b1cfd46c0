package jigsaw.core.decide;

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
import jigsaw.core.decide.BreachFinder.Proof;
import jigsaw.core.log.RangeSet;
import jigsaw.core.probe.RareBranch;
import jigsaw.core.report.DoubtTerms;
import jigsaw.core.rule.Rule;
import jigsaw.core.spec.Mission;
import org.jspecify.annotations.Nullable;

/**
 * One place's spells, and which of its settled windows they have held. Books merge in any order and
 * any number of times, so an archived page is never rewritten.
 */
final class SpellBook {
  /** Beyond so many of one sort, the older ones are joined. That can only leave more doubt. */
  private static final int MOST_OF_A_SORT = 128;

  /** A joined amount counts in full for longer, so these are kept apart for longer. */
  private static final int MOST_AMOUNTS = 1024;

  /** By agent, in the order in which they came. */
  private final NavigableMap<Integer, List<Spell>> spells = new TreeMap<>();

  /** Lifts that may change spells in the archive. */
  private final Set<Lift> lifts = new LinkedHashSet<>(0);

  /** Settled windows whose record has named a spell. */
  private final RangeSet held = new RangeSet();

  /** Those whose evidence has since become complete, where the archive may have them as held. */
  private final RangeSet released = new RangeSet();

  /** What proves the held windows that are broken. A later record must name the same events. */
  private final List<Proof> proofs = new ArrayList<>(0);

  /** No spell's times end earlier. It only saves looking at them all. */
  private long firstEndMs = Mission.NO_END;

  boolean isEmpty() {
    return spells.isEmpty()
        && lifts.isEmpty()
        && held.isEmpty()
        && released.isEmpty()
        && proofs.isEmpty();
  }

  /** A list for each agent. */
  Collection<List<Spell>> spells() {
    return spells.values();
  }

  void add(Spell spell) {
    List<Spell> own = merge(spell);
    int most = spell.terms().amount() > 0 ? MOST_AMOUNTS : MOST_OF_A_SORT;
    if (own.size() > most
        && doubtsIn(own) > most
        && own.stream().filter(spell::isOfOneSortWith).count() > most) {
      RareBranch.SPELLS_ARE_JOINED.reached();
      joinOlder(own, spell, most);
    }
  }

  int doubtsOf(int agent) {
    return doubtsIn(spells.getOrDefault(agent, List.of()));
  }

  /** One doubt has a spell for each of its concerns, and those lie together. */
  private static int doubtsIn(List<Spell> own) {
    int count = 0;
    Spell before = null;
    for (Spell spell : own) {
      count += before != null && spell.isOfOneDoubtWith(before) ? 0 : 1;
      before = spell;
    }
    return count;
  }

  /** Returns its agent's spells. */
  private List<Spell> merge(Spell spell) {
    firstEndMs = Math.min(firstEndMs, spell.times().max());
    List<Spell> own = spells.computeIfAbsent(spell.agent(), _ -> new ArrayList<>(1));
    for (int i = own.size() - 1; i >= 0; i--) {
      if (spell.repeats(own.get(i))) {
        own.set(i, own.get(i).merged(spell));
        return own;
      }
    }
    own.add(spell);
    return own;
  }

  /**
   * Joins the older half by stretches of equal length, so that none grows much longer than the
   * rest.
   */
  private static void joinOlder(List<Spell> own, Spell sort, int most) {
    List<Spell> all =
        own.stream()
            .filter(sort::isOfOneSortWith)
            .sorted(Comparator.comparingLong(Spell::sinceMs))
            .toList();
    List<Spell> older = all.subList(0, all.size() - most / 2);
    long firstMs = older.getFirst().sinceMs();
    long stretchMs = 1 + (older.getLast().sinceMs() - firstMs) / (most / 4);
    Map<Long, Spell> joined = new TreeMap<>();
    for (Spell spell : older) {
      if (!spell.remaining().isEmpty()) {
        joined.merge((spell.sinceMs() - firstMs) / stretchMs, spell, Spell::joined);
      }
    }
    own.removeIf(sort::isOfOneSortWith);
    own.addAll(joined.values());
    own.addAll(all.subList(older.size(), all.size()));
  }

  int size() {
    int count = 0;
    for (List<Spell> own : spells.values()) {
      count += own.size();
    }
    return count;
  }

  List<Spell> spellsOf(int agent) {
    return spells.getOrDefault(agent, List.of());
  }

  void replace(Spell before, Spell after) {
    List<Spell> own = spellsOf(before.agent());
    own.set(own.indexOf(before), after);
  }

  /** Narrows these agents' spells of bundles. Returns the windows that they no longer block. */
  RangeSet narrowBundles(IntPredicate agents, UnaryOperator<Spell> narrowed, Rule rule) {
    RangeSet changed = new RangeSet();
    for (List<Spell> own : spells.values()) {
      for (int i = 0; i < own.size() && agents.test(own.get(i).agent()); i++) {
        Spell before = own.get(i);
        Spell after = narrowed.apply(before);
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
   * Whether so many agents were blind here at that time, lifted or not, and this one is not among
   * them.
   */
  boolean isCrowded(int agent, long timeMs, int crowd) {
    return spells.size() >= crowd
        && !wasBlind(spells.getOrDefault(agent, List.of()), timeMs)
        && spells.values().stream().filter(own -> wasBlind(own, timeMs)).limit(crowd).count()
            == crowd;
  }

  private static boolean wasBlind(List<Spell> own, long timeMs) {
    for (Spell spell : own) {
      // A joined spell also spans times at which its agent saw.
      if (spell.firstSeq() == spell.lastSeq()
          && spell.times().contains(timeMs)
          && (spell.bundle() == BlindBundle.NONE || !spell.lifted().contains(timeMs))
          && spell.isBlind()) {
        return true;
      }
    }
    return false;
  }

  boolean hasSpellSince(int agent, long timeMs) {
    for (Spell spell : spellsOf(agent).reversed()) {
      if (spell.times().max() >= timeMs) {
        return true;
      }
    }
    return false;
  }

  /** Returns the windows whose answer may have changed. */
  RangeSet apply(Lift lift, Rule rule) {
    RangeSet changed = new RangeSet();
    List<Spell> own = spells.getOrDefault(lift.agent(), List.of());
    for (int i = 0; i < own.size(); i++) {
      Spell before = own.get(i);
      if (lift.changes(before)) {
        Spell after = before.without(lift.fromMs(), lift.throughMs());
        own.set(i, after);
        RangeSet windows = before.windowsOf(before.remaining().minus(after.remaining()), rule);
        changed.addAll(
            after.isWeighed() ? windows : windows.minus(after.windowsOf(after.remaining(), rule)));
      }
    }
    return changed;
  }

  void keepForArchive(Lift lift) {
    lifts.add(lift);
  }

  RangeSet held() {
    return held.minus(released);
  }

  void hold(long from, long to, @Nullable Proof proof) {
    held.add(from, to - 1);
    if (proof != null) {
      boolean continues =
          !proofs.isEmpty()
              && proofs.getLast().to() == from
              && proofs.getLast().events().equals(proof.events());
      proofs.add(new Proof(continues ? proofs.removeLast().from() : from, to, proof.events()));
    }
  }

  void release(long from, long to) {
    released.add(from, to - 1);
  }

  @Nullable Proof proofAt(long window) {
    return proofs.stream()
        .filter(proof -> proof.from() <= window && window < proof.to())
        .findFirst()
        .orElse(null);
  }

  /** The first window after the given one at which a proof starts or ends. */
  long nextProofChange(long window) {
    return proofs.stream()
        .filter(proof -> proof.to() > window)
        .mapToLong(proof -> proof.from() > window ? proof.from() : proof.to())
        .reduce(Long.MAX_VALUE, Math::min);
  }

  /** A new book with all that both have, and each one's lifts applied to the other's spells. */
  SpellBook with(SpellBook other, Rule rule) {
    SpellBook both = new SpellBook();
    for (SpellBook book : List.of(this, other)) {
      book.spells.values().forEach(own -> own.forEach(both::merge));
      both.lifts.addAll(book.lifts);
      both.held.addAll(book.held);
      both.released.addAll(book.released);
      both.proofs.addAll(book.proofs);
    }
    both.lifts.forEach(lift -> both.apply(lift, rule));
    return both;
  }

  /** Removes what no window from the given one on needs. */
  SpellBook takeBefore(long window, Rule rule) {
    SpellBook taken = new SpellBook();
    if (rule.mission().windowOf(rule.lastAffectedMs(firstEndMs)) < window) {
      firstEndMs = Mission.NO_END;
      for (List<Spell> own : spells.values()) {
        own.stream().filter(spell -> spell.end(rule) <= window).forEach(taken::merge);
        own.removeIf(spell -> spell.end(rule) <= window);
        own.forEach(spell -> firstEndMs = Math.min(firstEndMs, spell.times().max()));
      }
      spells.values().removeIf(List::isEmpty);
    }
    taken.lifts.addAll(lifts);
    lifts.clear();
    taken.held.addAll(held.within(0, window - 1));
    held.remove(0, window - 1);
    taken.released.addAll(released.within(0, window - 1));
    released.remove(0, window - 1);
    for (Proof proof : proofs) {
      if (proof.from() < window) {
        taken.proofs.add(new Proof(proof.from(), Math.min(window, proof.to()), proof.events()));
      }
    }
    proofs.removeIf(proof -> proof.to() <= window);
    proofs.replaceAll(
        proof -> new Proof(Math.max(window, proof.from()), proof.to(), proof.events()));
    return taken;
  }

  /** The windows that it has anything to say of. */
  RangeSet windows(Rule rule) {
    RangeSet windows = held.copy();
    windows.addAll(released);
    spells.values().stream()
        .flatMap(List::stream)
        .forEach(spell -> windows.addAll(spell.windowsOf(spell.times(), rule)));
    lifts.forEach(lift -> windows.addAll(lift.windows(rule)));
    return windows;
  }

  void write(ByteWriter out) {
    out.list(spells.values().stream().flatMap(List::stream).toList(), Spell::write)
        .list(lifts, Lift::write)
        .list(proofs, Proof::write);
    held.write(out);
    released.write(out);
  }

  /** Adds what {@link #write} wrote. */
  void restore(ByteReader in) {
    Map<DoubtTerms, DoubtTerms> terms = new HashMap<>();
    Map<RangeSet, RangeSet> times = new HashMap<>();
    in.list(Spell::read).forEach(spell -> merge(spell.sharing(terms, times)));
    lifts.addAll(in.list(Lift::read));
    proofs.addAll(in.list(Proof::read));

    held.addAll(RangeSet.read(in));
    released.addAll(RangeSet.read(in));
  }
}
