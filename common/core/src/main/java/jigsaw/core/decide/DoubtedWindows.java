package jigsaw.core.decide;

import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.FormatChange;
import jigsaw.core.decide.BreachFinder.Proof;
import jigsaw.core.log.RangeSet;
import jigsaw.core.probe.RareBranch;
import jigsaw.core.rule.Rule;
import jigsaw.core.verdict.Missing;
import org.jspecify.annotations.Nullable;

/**
 * Which of one place's windows its spells block. Spells are kept beside the facts, and weighed anew
 * whenever a record is made, so a settled window can be decided again once its doubt is lifted. The
 * promises of parked agents are weighed in the same way.
 */
final class DoubtedWindows {
  private static final int MOST_RANGES = 64;

  /** Stored first if the spells of bundles are to be narrowed. */
  private static final int STALE_BUNDLES = 0x5F;

  private Rule rule;
  private final BreachFinder findings;
  private final SpellBook inMemory = new SpellBook();
  private final AwaitedLifts awaited;
  private final BlindBundles bundles;

  /** What is left by now of a spell, if it stands for a bundle. */
  private final UnaryOperator<Spell> narrowed;

  private boolean hasStaleBundles;

  /**
   * At least the held windows, and the open ones that spells blocked as their facts left memory.
   */
  private final RangeSet suspect = new RangeSet();

  /** The agents that have spells in the archive. */
  private final RangeSet archivedAgents = new RangeSet();

  /** Settled windows that lifts have changed, and that have yet to be decided again. */
  private final RangeSet lifted = new RangeSet();

  private boolean used;

  // These two differ from the usual during the one decision that follows a recall.
  private SpellBook atHand = inMemory;
  private ArchivedPages.@Nullable Results recalled;

  DoubtedWindows(
      Rule rule,
      int place,
      FleetCoverage coverage,
      BreachFinder findings,
      BlindBundles bundles,
      UnaryOperator<Spell> narrowed) {
    this.bundles = bundles;
    this.narrowed = narrowed;
    this.rule = rule;
    this.findings = findings;
    awaited = new AwaitedLifts(coverage, place);
  }

  void follow(Rule next) {
    rule = next;
  }

  AwaitedLifts awaited() {
    return awaited;
  }

  /** Not a copy. The caller takes each window out as it decides it. */
  RangeSet lifted() {
    return lifted;
  }

  /** Not a copy. */
  RangeSet suspect() {
    return suspect;
  }

  /** {@code open} has its windows that are not final. */
  void add(Spell spell, RangeSet open) {
    used = true;
    inMemory.add(spell);
    suspectAbsent(open);
  }

  /** The same for a bundle's spell that has grown. */
  void replace(Spell before, Spell after, RangeSet open) {
    inMemory.replace(before, after);
    suspectAbsent(open);
  }

  /** The spells that have not gone to the archive, for reading only. */
  SpellBook inMemory() {
    return inMemory;
  }

  private void suspectAbsent(RangeSet open) {
    RangeSet absent = open.within(0, findings.residentFrom() - 1);
    addSuspects(absent);
    findings.judgeAgain(absent);
  }

  /** Whether it may change anything here. Spells that end by {@code savedTo} are in the archive. */
  boolean concerns(Lift lift, long savedTo) {
    for (Spell spell : inMemory.spellsOf(lift.agent())) {
      if (bundles.of(spell) == null && lift.changes(spell)) {
        return true;
      }
    }
    return concernsArchive(lift, savedTo);
  }

  private boolean concernsArchive(Lift lift, long savedTo) {
    return mayHaveArchived(lift.agent(), lift.fromMs(), savedTo);
  }

  private boolean mayHaveArchived(int agent, long sinceMs, long savedTo) {
    return archivedAgents.contains(agent)
        && rule.mission().windowOf(rule.lastAffectedMs(sinceMs)) < savedTo;
  }

  /** False only if no spell of the agent, lifted or not, lasted to that time. */
  boolean mayHaveSpellSince(int agent, long timeMs, long savedTo) {
    return inMemory.hasSpellSince(agent, timeMs) || mayHaveArchived(agent, timeMs, savedTo);
  }

  /** Applies the lifts that count by now, and says whether settled windows have changed. */
  boolean admitLifts(IntPredicate isNews, long settledTo, long savedTo) {
    return apply(awaited.takeSealed(rule, isNews), settledTo, savedTo);
  }

  /** The same for lifts that wait for nothing. */
  boolean apply(List<Lift> lifts, long settledTo, long savedTo) {
    RangeSet changed = new RangeSet();
    for (Lift lift : lifts) {
      changed.addAll(inMemory.apply(lift, rule));
      if (concernsArchive(lift, savedTo)) {
        RareBranch.LIFT_REACHES_THE_ARCHIVE.reached();
        inMemory.keepForArchive(lift);
        changed.addAll(lift.windows(rule).within(0, savedTo - 1));
      }
    }
    changed.addAll(narrowBundlesFor(lifts, settledTo));
    changed = changed.sharedWith(suspect).within(0, settledTo - 1);
    lifted.addAll(changed);
    return !changed.isEmpty();
  }

  /** A backlog's lifts come all at once, so open windows leave that work to their place's turn. */
  private RangeSet narrowBundlesFor(List<Lift> lifts, long settledTo) {
    BitSet due = new BitSet();
    for (Lift lift : lifts) {
      if (inMemory.spellsOf(lift.agent()).stream().anyMatch(spell -> bundles.of(spell) != null)) {
        if (rule.mission().windowOf(lift.fromMs()) < settledTo) {
          due.set(lift.agent());
        } else {
          hasStaleBundles = true;
        }
      }
    }
    return due.isEmpty() ? new RangeSet() : inMemory.narrowBundles(due::get, narrowed, rule);
  }

  /** An order has ended or paused a service. */
  void suspectBundles() {
    hasStaleBundles |=
        inMemory.spells().stream()
            .flatMap(List::stream)
            .anyMatch(spell -> bundles.of(spell) != null);
  }

  /** Is called before more windows settle. */
  void narrowBundles(long settledTo) {
    if (hasStaleBundles) {
      hasStaleBundles = false;
      lifted.addAll(
          inMemory
              .narrowBundles(_ -> true, narrowed, rule)
              .sharedWith(suspect)
              .within(0, settledTo - 1));
    }
  }

  void setRecalled(ArchivedPages.@Nullable Results results) {
    recalled = results;
    atHand = results == null ? inMemory : results.spells().with(inMemory, rule);
    if (results != null) {
      atHand.narrowBundles(_ -> true, narrowed, rule);
    }
  }

  /**
   * The windows of {@code [from, to)} whose facts and spells are in memory, or have just been
   * recalled.
   */
  RangeSet atHand(long from, long to) {
    RangeSet windows =
        recalled == null ? new RangeSet() : recalled.slice().judged().within(from, to - 1);
    windows.add(Math.max(from, findings.residentFrom()), to - 1);
    return windows;
  }

  /** The first window in {@code [from, to]} that cannot be weighed without a recall. */
  long readyTo(long from, long to) {
    return from >= findings.residentFrom() || from >= to
        ? to
        : Math.min(
            to,
            suspect
                .within(from, to - 1)
                .minus(atHand(from, to))
                .minus(findings.abandoned())
                .nextPresent(0));
  }

  /** What the spells at hand do to the windows {@code [from, to)}. It changes nothing. */
  Weighing weigh(long from, long to) {
    if (from >= to || !hasAnyToWeigh(from, to)) {
      return Weighing.NOTHING;
    }
    RangeSet judged = findings.withoutBroken(atHand(from, to));
    return Weighing.of(atHand.spells(), rule, findings.state().nearMisses(), from, to, judged);
  }

  private boolean hasAnyToWeigh(long from, long to) {
    return !atHand.spells().isEmpty()
        || !findings.state().nearMisses().promisedWindows(from, to).isEmpty();
  }

  /** The facts of these windows, which may be settled later, are about to leave memory. */
  void noteBlocked(RangeSet windows) {
    for (int i = 0; i < windows.rangeCount(); i++) {
      if (!hasAnyToWeigh(windows.first(i), windows.last(i) + 1)) {
        continue;
      }
      Weighing weighing = weigh(windows.first(i), windows.last(i) + 1);
      addSuspects(weighing.parked().windows());
      addSuspects(weighing.closeIfParked().windows());
      addSuspects(weighing.hidden().windows().sharedWith(windows));
      addSuspects(weighing.unplaced().windows());
    }
  }

  private void addSuspects(RangeSet windows) {
    used |= !windows.isEmpty();
    suspect.addAll(windows);
    if (suspect.rangeCount() > MOST_RANGES) {
      suspect.add(suspect.first(0), suspect.last(suspect.rangeCount() - MOST_RANGES));
    }
  }

  /** The windows {@code [from, to)} have been settled with a record that names spells. */
  void hold(long from, long to, @Nullable Proof proof) {
    addSuspects(RangeSet.of(from, to - 1));
    books().forEach(book -> book.hold(from, to, proof));
  }

  /** They have been settled with complete evidence. */
  void release(long from, long to) {
    if (suspect.intersects(from, to - 1)) {
      suspect.remove(from, to - 1);
      books().forEach(book -> book.release(from, to));
    }
  }

  private List<SpellBook> books() {
    return recalled == null ? List.of(inMemory) : List.of(inMemory, atHand);
  }

  /** The settled windows at hand that spells have kept from being complete. */
  RangeSet held() {
    return atHand.held();
  }

  /** What proves a held window broken, if it is. */
  @Nullable Proof proofAt(long window) {
    return atHand.proofAt(window);
  }

  long nextProofChange(long window) {
    return atHand.nextProofChange(window);
  }

  /**
   * The windows that this doubt would block, had lifts not ended it there. A replica may repeat it.
   */
  RangeSet liftedFrom(Missing doubt) {
    RangeSet all = new RangeSet();
    RangeSet left = new RangeSet();
    for (Spell spell : atHand.spells().stream().flatMap(List::stream).toList()) {
      if (spell.isWeighed()) {
        continue;
      }
      if (spell.agent() == doubt.agent()
          && spell.cause() == doubt.cause()
          && spell.firstSeq() == doubt.first()) {
        all.addAll(spell.windowsOf(spell.times(), rule));
      }
      left.addAll(spell.windowsOf(spell.remaining(), rule));
    }
    return all.minus(left);
  }

  /** Removes what can go to the archive, if there is any. */
  @Nullable SpellBook takeBefore(long window) {
    if (inMemory.isEmpty()) {
      return null;
    }
    SpellBook taken = inMemory.takeBefore(window, rule);
    taken
        .spells()
        .forEach(own -> archivedAgents.add(own.getFirst().agent(), own.getFirst().agent()));
    return taken.isEmpty() ? null : taken;
  }

  void write(ByteWriter out) {
    if (hasStaleBundles && FormatChange.BLIND_BUNDLES.isInUse()) {
      out.u8(STALE_BUNDLES);
    }
    out.bool(used);
    if (used) {
      inMemory.write(out);
      awaited.write(out);
      List.of(suspect, archivedAgents, lifted).forEach(set -> set.write(out));
    }
  }

  void restore(ByteReader in) {
    hasStaleBundles = in.skipIfNext(STALE_BUNDLES);
    used = in.bool();
    if (used) {
      inMemory.restore(in);
      awaited.restore(in);
      List.of(suspect, archivedAgents, lifted).forEach(set -> set.addAll(RangeSet.read(in)));
    }
  }
}
