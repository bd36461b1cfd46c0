package jigsaw.decide.settle;

import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.RangeSet;
import jigsaw.core.probe.RareBranch;
import jigsaw.core.rule.Rule;
import jigsaw.core.verdict.Missing;
import jigsaw.decide.archive.ArchivedPages;
import jigsaw.decide.coverage.FleetCoverage;
import jigsaw.decide.facts.BreachFinder;
import jigsaw.decide.gaps.AwaitedClosures;
import jigsaw.decide.gaps.BlindBundles;
import jigsaw.decide.gaps.Gap;
import jigsaw.decide.gaps.GapBook;
import jigsaw.decide.gaps.GapClosure;
import jigsaw.decide.gaps.ProvedRun;
import org.jspecify.annotations.Nullable;

/**
 * Which of one place's windows its gaps block. Gaps are kept beside the facts, and weighed anew
 * whenever a record is made, so a settled window can be decided again once its doubt is closed. The
 * promises of parked agents are weighed in the same way.
 */
final class DoubtedWindows {
  private static final int MOST_RANGES = 64;

  /** Stored first if the gaps of bundles are to be narrowed. */
  private static final int STALE_BUNDLES = 0x5F;

  private Rule rule;
  private final BreachFinder findings;
  private final GapBook inMemory = new GapBook();
  private final AwaitedClosures awaited;
  private final BlindBundles bundles;

  /** What is left by now of a gap, if it stands for a bundle. */
  private final UnaryOperator<Gap> narrowed;

  private boolean hasStaleBundles;

  /** At least the held windows, and the open ones that gaps blocked as their facts left memory. */
  private final RangeSet suspect = new RangeSet();

  /** The agents that have gaps in the archive. */
  private final RangeSet archivedAgents = new RangeSet();

  /** Settled windows that closures have changed, and that have yet to be decided again. */
  private final RangeSet closed = new RangeSet();

  private boolean used;

  // These two differ from the usual during the one decision that follows an archive read.
  private GapBook atHand = inMemory;
  private ArchivedPages.@Nullable Results readBack;

  DoubtedWindows(
      Rule rule,
      int place,
      FleetCoverage coverage,
      BreachFinder findings,
      BlindBundles bundles,
      UnaryOperator<Gap> narrowed) {
    this.bundles = bundles;
    this.narrowed = narrowed;
    this.rule = rule;
    this.findings = findings;
    awaited = new AwaitedClosures(coverage, place);
  }

  void follow(Rule next) {
    rule = next;
  }

  AwaitedClosures awaited() {
    return awaited;
  }

  /** Not a copy. The caller takes each window out as it decides it. */
  RangeSet closed() {
    return closed;
  }

  /** Not a copy. */
  RangeSet suspect() {
    return suspect;
  }

  /** {@code open} has its windows that are not final. */
  void add(Gap gap, RangeSet open) {
    used = true;
    inMemory.add(gap);
    suspectAbsent(open);
  }

  /** The same for a bundle's gap that has grown. */
  void replace(Gap before, Gap after, RangeSet open) {
    inMemory.replace(before, after);
    suspectAbsent(open);
  }

  /** The gaps that have not gone to the archive, for reading only. */
  GapBook inMemory() {
    return inMemory;
  }

  private void suspectAbsent(RangeSet open) {
    RangeSet absent = open.within(0, findings.residentFrom() - 1);
    addSuspects(absent);
    findings.judgeAgain(absent);
  }

  /** Whether it may change anything here. Gaps that end by {@code savedTo} are in the archive. */
  boolean concerns(GapClosure closure, long savedTo) {
    for (Gap gap : inMemory.gapsOf(closure.agent())) {
      if (bundles.of(gap) == null && closure.changes(gap)) {
        return true;
      }
    }
    return concernsArchive(closure, savedTo);
  }

  private boolean concernsArchive(GapClosure closure, long savedTo) {
    return mayHaveArchived(closure.agent(), closure.fromMs(), savedTo);
  }

  private boolean mayHaveArchived(int agent, long sinceMs, long savedTo) {
    return archivedAgents.contains(agent)
        && rule.mission().windowOf(rule.lastAffectedMs(sinceMs)) < savedTo;
  }

  /** False only if no gap of the agent, closed or not, lasted to that time. */
  boolean mayHaveGapSince(int agent, long timeMs, long savedTo) {
    return inMemory.hasGapSince(agent, timeMs) || mayHaveArchived(agent, timeMs, savedTo);
  }

  /** Applies the closures that count by now, and says whether settled windows have changed. */
  boolean admitClosures(IntPredicate isNews, long settledTo, long savedTo) {
    return apply(awaited.takeSealed(rule, isNews), settledTo, savedTo);
  }

  /** The same for closures that wait for nothing. */
  boolean apply(List<GapClosure> closures, long settledTo, long savedTo) {
    RangeSet changed = new RangeSet();
    for (GapClosure closure : closures) {
      changed.addAll(inMemory.apply(closure, rule));
      if (concernsArchive(closure, savedTo)) {
        RareBranch.LIFT_REACHES_THE_ARCHIVE.reached();
        inMemory.keepForArchive(closure);
        changed.addAll(closure.windows(rule).within(0, savedTo - 1));
      }
    }
    changed.addAll(narrowBundlesFor(closures, settledTo));
    changed = changed.sharedWith(suspect).within(0, settledTo - 1);
    closed.addAll(changed);
    return !changed.isEmpty();
  }

  /**
   * A backlog's closures come all at once, so open windows leave that work to their place's turn.
   */
  private RangeSet narrowBundlesFor(List<GapClosure> closures, long settledTo) {
    BitSet due = new BitSet();
    for (GapClosure closure : closures) {
      if (inMemory.gapsOf(closure.agent()).stream().anyMatch(gap -> bundles.of(gap) != null)) {
        if (rule.mission().windowOf(closure.fromMs()) < settledTo) {
          due.set(closure.agent());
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
        inMemory.gaps().stream().flatMap(List::stream).anyMatch(gap -> bundles.of(gap) != null);
  }

  /** Is called before more windows settle. */
  void narrowBundles(long settledTo) {
    if (hasStaleBundles) {
      hasStaleBundles = false;
      closed.addAll(
          inMemory
              .narrowBundles(_ -> true, narrowed, rule)
              .sharedWith(suspect)
              .within(0, settledTo - 1));
    }
  }

  void setReadBack(ArchivedPages.@Nullable Results results) {
    readBack = results;
    atHand = results == null ? inMemory : results.gaps().with(inMemory, rule);
    if (results != null) {
      atHand.narrowBundles(_ -> true, narrowed, rule);
    }
  }

  /**
   * The windows of {@code [from, to)} whose facts and gaps are in memory, or have just been read
   * back.
   */
  RangeSet atHand(long from, long to) {
    RangeSet windows =
        readBack == null ? new RangeSet() : readBack.slice().judged().within(from, to - 1);
    windows.add(Math.max(from, findings.residentFrom()), to - 1);
    return windows;
  }

  /** The first window in {@code [from, to]} that cannot be weighed without an archive read. */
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

  /** What the gaps at hand do to the windows {@code [from, to)}. It changes nothing. */
  GapEffect weigh(long from, long to) {
    if (from >= to || !hasAnyToWeigh(from, to)) {
      return GapEffect.NOTHING;
    }
    RangeSet judged = findings.withoutBroken(atHand(from, to));
    return GapEffect.of(atHand.gaps(), rule, findings.state().nearMisses(), from, to, judged);
  }

  private boolean hasAnyToWeigh(long from, long to) {
    return !atHand.gaps().isEmpty()
        || !findings.state().nearMisses().promisedWindows(from, to).isEmpty();
  }

  /** The facts of these windows, which may be settled later, are about to leave memory. */
  void noteBlocked(RangeSet windows) {
    for (int i = 0; i < windows.rangeCount(); i++) {
      if (!hasAnyToWeigh(windows.first(i), windows.last(i) + 1)) {
        continue;
      }
      GapEffect gapEffect = weigh(windows.first(i), windows.last(i) + 1);
      addSuspects(gapEffect.unmet());
      addSuspects(gapEffect.parked().windows());
      addSuspects(gapEffect.closeIfParked().windows());
      addSuspects(gapEffect.hidden().windows().sharedWith(windows));
      addSuspects(gapEffect.unplaced().windows());
    }
  }

  private void addSuspects(RangeSet windows) {
    used |= !windows.isEmpty();
    suspect.addAll(windows);
    if (suspect.rangeCount() > MOST_RANGES) {
      suspect.add(suspect.first(0), suspect.last(suspect.rangeCount() - MOST_RANGES));
    }
  }

  /** The windows {@code [from, to)} have been settled with a record that names gaps. */
  void hold(long from, long to, @Nullable ProvedRun proof) {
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

  private List<GapBook> books() {
    return readBack == null ? List.of(inMemory) : List.of(inMemory, atHand);
  }

  /** The settled windows at hand that gaps have kept from being complete. */
  RangeSet held() {
    return atHand.held();
  }

  /** What proves a held window broken, if it is. */
  @Nullable ProvedRun proofAt(long window) {
    return atHand.proofAt(window);
  }

  long nextProofChange(long window) {
    return atHand.nextProofChange(window);
  }

  /**
   * The windows that this doubt would block, had closures not ended it there. A replica may repeat
   * it.
   */
  RangeSet closedFrom(Missing doubt) {
    RangeSet all = new RangeSet();
    RangeSet left = new RangeSet();
    for (Gap gap : atHand.gaps().stream().flatMap(List::stream).toList()) {
      if (gap.isWeighed(rule)) {
        continue;
      }
      if (gap.agent() == doubt.agent()
          && gap.cause() == doubt.cause()
          && gap.firstSeq() == doubt.first()) {
        all.addAll(gap.windowsOf(gap.times(), rule));
      }
      left.addAll(gap.windowsOf(gap.remaining(), rule));
    }
    return all.minus(left);
  }

  /** Removes what can go to the archive, if there is any. */
  @Nullable GapBook takeBefore(long window) {
    if (inMemory.isEmpty()) {
      return null;
    }
    GapBook taken = inMemory.takeBefore(window, rule);
    taken.gaps().forEach(own -> archivedAgents.add(own.getFirst().agent(), own.getFirst().agent()));
    return taken.isEmpty() ? null : taken;
  }

  void write(ByteWriter out) {
    if (hasStaleBundles) {
      out.u8(STALE_BUNDLES);
    }
    out.bool(used);
    if (used) {
      inMemory.write(out);
      awaited.write(out);
      List.of(suspect, archivedAgents, closed).forEach(set -> set.write(out));
    }
  }

  void restore(ByteReader in) {
    hasStaleBundles = in.skipIfNext(STALE_BUNDLES);
    used = in.bool();
    if (used) {
      inMemory.restore(in);
      awaited.restore(in);
      List.of(suspect, archivedAgents, closed).forEach(set -> set.addAll(RangeSet.read(in)));
    }
  }
}
