package jigsaw.decide.settle;

import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.RangeSet;
import jigsaw.core.rule.Rule;
import jigsaw.core.verdict.EventRange;
import jigsaw.core.verdict.Evidence;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import jigsaw.decide.coverage.FleetCoverage;
import jigsaw.decide.coverage.Losses;
import jigsaw.decide.coverage.Offenders;
import jigsaw.decide.coverage.WindowProgress;
import jigsaw.decide.facts.BreachFinder;
import jigsaw.decide.facts.Violations;
import jigsaw.decide.gaps.Beginnings;
import jigsaw.decide.gaps.LostSpans;
import jigsaw.decide.gaps.ProvedRun;
import org.jspecify.annotations.Nullable;

/**
 * Gives one place's final records. Windows settle in order, once nobody blocks them: an agent that
 * blocks one window blocks all later ones until it is sealed.
 */
final class Settlement {
  private Rule rule;
  private final int place;
  private final FleetCoverage coverage;
  private final BreachFinder findings;
  private final LostSpans lost;
  private final DoubtedWindows doubted;
  private final Violations violations;
  private final OpenWindows open;
  private final ArchiveLoader archiveLoader;
  private final Resettlements reviews;

  private long settledTo;

  /**
   * Nobody blocked the windows before this one when last asked; they may wait for an archive read.
   */
  private long unblockedTo;

  private int blockingSquad = FleetCoverage.NO_SQUAD;
  private int likeliestSquad;

  Settlement(
      Rule rule,
      int place,
      FleetCoverage coverage,
      BreachFinder findings,
      LostSpans lost,
      DoubtedWindows doubted,
      Violations violations,
      OpenWindows open,
      ArchiveLoader archiveLoader) {
    this.rule = rule;
    this.place = place;
    this.coverage = coverage;
    this.findings = findings;
    this.lost = lost;
    this.doubted = doubted;
    this.violations = violations;
    this.open = open;
    this.archiveLoader = archiveLoader;
    settledTo = findings.firstWindow();
    reviews = new Resettlements(rule, place, coverage, findings.reserved());
  }

  void follow(Rule next) {
    rule = next;
    reviews.follow(next);
  }

  long settledTo() {
    return settledTo;
  }

  /**
   * Whether windows that nobody blocks wait for an archive read, or for a parked agent's marker.
   */
  boolean isBehind() {
    return unblockedTo > settledTo;
  }

  /** The squad whose coverage must change before more can settle, if any. */
  int blockingSquad() {
    return blockingSquad;
  }

  Resettlements reviews() {
    return reviews;
  }

  void settle(WindowProgress now, List<Verdict> out) {
    long cap = Math.min(now.ended(), findings.firstUnproved());
    FleetCoverage.Block block = coverage.firstBlock(rule, place, settledTo, cap, likeliestSquad);
    blockingSquad = block.squad();
    if (blockingSquad != FleetCoverage.NO_SQUAD) {
      likeliestSquad = blockingSquad;
    }
    unblockedTo = block.window();
    long to = doubted.readyTo(settledTo, Math.min(unblockedTo, archiveLoader.readyTo(settledTo)));
    noteTooCloseInMemory(settledTo, to);
    GapEffect gaps = doubted.weigh(settledTo, to);
    // The parked agent's marker may be on its way, as for the window in which its off ends.
    to = Math.min(to, gaps.parked().windows().nextPresent(Math.max(settledTo, now.overdue())));
    while (settledTo < to) {
      long from = settledTo;
      Losses losses = coverage.losses(rule, place, from);
      settledTo = Math.min(to, Math.min(losses.to(), open.nextChange(from, gaps)));
      conclude(from, settledTo, violations.at(from), losses, gaps, out);
    }
  }

  /** Gives the settled record of windows that nobody blocks and that are all alike. */
  private void conclude(
      long from,
      long to,
      @Nullable ProvedRun proof,
      Losses possible,
      GapEffect gaps,
      List<Verdict> out) {
    Losses losses = proof == null ? possible : possible.besideViolation();
    Verdict.Subject about = open.subject(from, to);
    List<Missing> missing = open.lostAt(from, proof, gaps);
    if (losses.missing().isEmpty() && missing.stream().noneMatch(Settlement::isParked)) {
      findings.reserved().remove(from, to - 1);
    } else {
      findings.reserved().add(from, to - 1);
      losses.missing().forEach(gap -> reviews.namedAsLost().add(gap.agent(), gap.agent()));
      missing = Stream.concat(missing.stream(), losses.missing().stream().distinct()).toList();
    }

    if (missing.isEmpty()) {
      doubted.release(from, to);
    } else if (!gaps.at(from, proof != null).isEmpty() || doubted.held().intersects(from, to - 1)) {
      doubted.hold(from, to, proof);
    }
    if (proof != null) {
      Evidence evidence = missing.isEmpty() ? Evidence.COMPLETE : Evidence.LOST;
      out.add(violations.marked(from, Verdict.violation(about, evidence, proof.events(), missing)));
      if (proof.equals(violations.at(from))
          && proof.to() <= settledTo
          && !findings.reserved().intersects(proof.from(), proof.to() - 1)) {
        violations.remove(proof);
      }
    } else if (missing.isEmpty() && gaps.unmet().intersects(from, to - 1)) {
      assert false : "a shortfall is neither proved nor in doubt: " + about;
      doubted.hold(from, to, null);
      out.add(Verdict.unknown(about, Evidence.LOST, missing, true));
    } else if (missing.isEmpty()) {
      out.add(Verdict.clear(about, false));
    } else {
      List<Missing> lacking = missing;
      RangeSet safe = open.headroom().safeAmong(from, to, _ -> lacking, gaps);
      for (long first = from, end; first < to; first = end) {
        end = Math.min(to, safe.contains(first) ? safe.nextAbsent(first) : safe.nextPresent(first));
        out.add(
            Verdict.unknown(
                open.subject(first, end), Evidence.LOST, missing, !safe.contains(first)));
      }
    }
  }

  /** Leaves what {@link #conclude} would have, for windows that another decider has settled. */
  void adopt(long from, long to, List<Missing> missing) {
    if (from > settledTo) {
      throw new IllegalStateException("window " + from + " is settled before " + settledTo);
    }
    settledTo = Math.max(settledTo, to);
    reviews.due().remove(from, to - 1);
    findings.reserved().remove(from, to - 1);
    boolean promised =
        missing.stream().anyMatch(Settlement::isParked)
            || !findings.state().nearMisses().promisedWindows(from, to).isEmpty();
    if (missing.isEmpty()) {
      doubted.release(from, to);
    } else if (missing.stream().anyMatch(Settlement::isOfGap)
        || promised
        || doubted.suspect().intersects(from, to - 1)) {
      doubted.hold(from, to, violations.at(from));
    }
    for (Missing gap : missing) {
      if (isParked(gap)) {
        findings.reserved().add(from, to - 1);
      } else if (gap.cause().mayTurnUp()) {
        findings.reserved().add(from, to - 1);
        reviews.namedAsLost().add(gap.agent(), gap.agent());
      } else if (!isOfGap(gap) && !(promised && gap.cause() == Missing.Cause.TOO_CLOSE)) {
        lost.add(from, to, gap, Beginnings.of(gap.sinceMs(), to));
      }
    }
    if (!findings.reserved().contains(from)) {
      violations.remove(from, to);
    }
  }

  /** Such a window is reserved, so that the events of its Violation are kept until it is proved. */
  private static boolean isParked(Missing gap) {
    return gap.cause() == Missing.Cause.PARKED;
  }

  private static boolean isOfGap(Missing gap) {
    return gap.cause() == Missing.Cause.BLIND
        || gap.cause() == Missing.Cause.NO_FIX
        || gap.cause() == Missing.Cause.REVOKED_KEY
        || gap.cause() == Missing.Cause.UNKNOWN_ACTION;
  }

  /**
   * Settled windows turn out broken: a lost spool has been found, or an agent has broken its
   * limits. A Clear stays on record.
   */
  void overturn(ProvedRun proof, Offenders offenders, List<Verdict> out) {
    long end = Math.min(proof.to(), settledTo);
    RangeSet reserved = findings.reserved();
    RangeSet held = doubted.held();
    GapEffect gaps = doubted.weigh(proof.from(), end);
    for (long from = proof.from(), to; from < end; from = to) {
      to = Math.min(end, Math.min(lost.nextChange(from), gaps.nextChange(from)));
      if (reserved.contains(from)) {
        Losses losses = coverage.losses(rule, place, from);
        to = Math.min(to, Math.min(losses.to(), reserved.nextAbsent(from)));
        violations.put(new ProvedRun(from, to, proof.events()));
        conclude(from, to, violations.at(from), losses, gaps, out);
        continue;
      }
      to = Math.min(to, reserved.nextPresent(from));
      if (held.contains(from)) {
        to = Math.min(to, held.nextAbsent(from));
        conclude(from, to, new ProvedRun(from, to, proof.events()), Losses.NONE, gaps, out);
        continue;
      }
      to = Math.min(to, held.nextPresent(from));
      Verdict.Subject about = open.subject(from, to);
      List<Missing> missing = lost.at(from);
      if (missing.isEmpty()) {
        out.add(Verdict.clear(about, true));
        offenders.contradicted(about, proof.events());
        if (rule.spec().isShortfall()) {
          // Or a later fact that makes up the number would turn this Clear into a marked Violation.
          violations.contradicted().add(from, to - 1);
        }
      } else {
        out.add(Verdict.violation(about, Evidence.LOST, proof.events(), missing));
      }
    }
  }

  /**
   * Later facts have made up the number of these shortfalls. Each stays a Violation, with a mark.
   */
  void contradict(RangeSet windows, List<Verdict> out) {
    RangeSet fresh = windows.minus(violations.contradicted());
    violations.contradicted().addAll(fresh);
    RangeSet settled = fresh.within(0, settledTo - 1);
    reviews.due().addAll(settled.sharedWith(findings.reserved()));
    doubted.closed().addAll(settled.sharedWith(doubted.held()));
    RangeSet closed = settled.minus(findings.reserved()).minus(doubted.held());
    for (long from = closed.nextPresent(0), to;
        closed.contains(from);
        from = closed.nextPresent(to)) {
      to = Math.min(closed.nextAbsent(from), lost.nextChange(from));
      List<Missing> missing = lost.at(from);
      Evidence evidence = missing.isEmpty() ? Evidence.COMPLETE : Evidence.LOST;
      List<EventRange> events =
          Objects.requireNonNull(findings.state().shortfall()).eventsOf(from, to);
      out.add(
          Verdict.violation(open.subject(from, to), evidence, events, missing).asContradicted());
    }
    RangeSet unsettled = fresh.minus(settled);
    for (int i = 0; i < unsettled.rangeCount(); i++) {
      open.describe(unsettled.first(i), unsettled.last(i) + 1, true, out::add);
    }
  }

  /** Settles anew the reserved windows for which a lost agent's evidence has been found. */
  void concludeReviewed(List<Verdict> out) {
    if (!reviews.due().isEmpty()) {
      concludeAgain(reviews.due(), findings.reserved().copy(), Long.MAX_VALUE, out);
    }
  }

  /** These windows waited for details, and so were passed over if they were due to settle anew. */
  void reviewOnceDecided(RangeSet windows) {
    RangeSet settled = windows.within(0, settledTo - 1);
    reviews.due().addAll(settled.sharedWith(findings.reserved()));
    doubted.closed().addAll(settled.sharedWith(doubted.suspect()));
  }

  /** Settles anew the windows whose doubt has been narrowed or closed. */
  void concludeClosed(WindowProgress now, List<Verdict> out) {
    if (!doubted.closed().isEmpty()) {
      concludeAgain(doubted.closed(), doubted.suspect().copy(), closableTo(now), out);
    }
  }

  /** Since they were settled, an agent may have strayed or lost its seals, or a fence been set. */
  private long closableTo(WindowProgress now) {
    RangeSet closedSpans = doubted.closed();
    return coverage
        .firstBlock(
            rule,
            place,
            closedSpans.first(0),
            Math.min(now.ended(), closedSpans.max() + 1),
            likeliestSquad)
        .window();
  }

  /** Has the facts read back for the first windows that wait for nothing else. */
  void wantFacts(WindowProgress now) {
    if (isBehind()) {
      archiveLoader.wantFacts(RangeSet.of(settledTo, unblockedTo - 1));
    }
    archiveLoader.wantFacts(reviews.due());
    if (!doubted.closed().isEmpty()) {
      archiveLoader.wantFacts(doubted.closed().within(0, closableTo(now) - 1));
    }
  }

  /**
   * Takes from {@code due} the windows that are not eligible, and those before the limit that are
   * at hand.
   */
  private void concludeAgain(RangeSet due, RangeSet eligible, long limit, List<Verdict> out) {
    due.removeAll(due.minus(eligible));
    for (long from = due.nextPresent(0); from < limit; from = due.nextPresent(from)) {
      long end = Math.min(limit, due.nextAbsent(from));
      long to = doubted.readyTo(from, Math.min(end, archiveLoader.readyTo(from)));
      due.remove(from, to - 1);
      concludeAgain(from, to, out);
      // What is in memory need not wait for the earlier windows to be read back.
      from = from < findings.residentFrom() ? Math.min(end, findings.residentFrom()) : end;
    }
  }

  private void concludeAgain(long first, long end, List<Verdict> out) {
    RangeSet unfinished = doubted.held();
    unfinished.addAll(findings.reserved());
    noteTooCloseInMemory(first, end);
    GapEffect gaps = doubted.weigh(first, end);
    for (long from = unfinished.nextPresent(first), to;
        from < end;
        from = unfinished.nextPresent(to)) {
      RangeSet reserved = findings.reserved();
      boolean isReserved = reserved.contains(from);
      Losses losses = isReserved ? coverage.losses(rule, place, from) : Losses.NONE;
      ProvedRun proof = isReserved ? violations.at(from) : doubted.proofAt(from);
      // A window whose total is reached waits for its proof, and is settled when that comes.
      long unproved = findings.nextUnproved(from);
      to =
          LongStream.of(
                  unfinished.nextAbsent(from),
                  isReserved ? reserved.nextAbsent(from) : reserved.nextPresent(from),
                  doubted.nextProofChange(from),
                  losses.to(),
                  open.nextChange(from, gaps),
                  unproved)
              .reduce(end, Math::min);
      to = Math.max(from + 1, to);
      if (unproved > from && (proof != null || !archiveLoader.isBroken(from))) {
        conclude(from, to, proof, losses, gaps, out);
      }
    }
  }

  /** The facts of these windows are at hand, and may not be when they are settled. */
  void noteLeaving(RangeSet windows) {
    noteTooClose(windows);
    doubted.noteBlocked(windows.minus(RangeSet.of(0, settledTo - 1).minus(findings.reserved())));
    open.noteLeaving(windows.within(settledTo, findings.endWindow() - 1));
  }

  /** Is called as windows are settled. Facts that come later read them back. */
  private void noteTooCloseInMemory(long from, long to) {
    long first = Math.max(from, findings.residentFrom());
    if (first < to) {
      noteTooClose(RangeSet.of(first, to - 1));
    }
  }

  private void noteTooClose(RangeSet windows) {
    RangeSet closed =
        RangeSet.of(0, settledTo - 1).minus(findings.reserved()).minus(doubted.held());
    RangeSet open =
        findings.withoutBroken(windows).minus(closed).within(0, findings.endWindow() - 1);
    if (!open.isEmpty()) {
      // What rests on a promise may go away, so it is weighed anew for each record.
      open.removeAll(findings.state().nearMisses().promisedWindows(open.first(0), open.max() + 1));
    }
    for (int i = 0; i < open.rangeCount(); i++) {
      findings.state().nearMisses().tooClose(open.first(i), open.last(i) + 1, lost::add);
    }
  }

  void write(ByteWriter out) {
    out.varint(blockingSquad + 1L).varint(likeliestSquad).varint(settledTo);
  }

  void restore(ByteReader in, int squads) {
    blockingSquad = in.index(squads + 1) - 1;
    likeliestSquad = in.index(Math.max(1, squads));
    settledTo = in.varint();
  }

  void writePending(ByteWriter out) {
    reviews.due().write(out.varint(unblockedTo));
  }

  void restorePending(ByteReader in) {
    unblockedTo = in.varint();
    reviews.due().addAll(RangeSet.read(in));
  }
}
