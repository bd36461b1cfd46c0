package jigsaw.decide.settle;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.RangeSet;
import jigsaw.core.report.Disproof;
import jigsaw.core.rule.Rule;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.Roster;
import jigsaw.core.text.Unicode;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Awaited;
import jigsaw.core.verdict.Evidence;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import jigsaw.decide.coverage.FleetCoverage;
import jigsaw.decide.coverage.WindowProgress;
import jigsaw.decide.facts.BreachFinder;
import jigsaw.decide.facts.PendingRequest;
import jigsaw.decide.facts.Violations;
import jigsaw.decide.gaps.LostSpans;
import jigsaw.decide.gaps.ProvedRun;
import org.jspecify.annotations.Nullable;

/** Makes the records of one place's windows that are not settled, with their present blockers. */
final class OpenWindows {
  private Rule rule;
  private final int place;
  private final FleetCoverage coverage;
  private final BreachFinder findings;
  private final LostSpans lost;
  private final DoubtedWindows doubted;
  private final Violations violations;
  private final LongSupplier fenceWindow;
  private final Headroom headroom;

  private final ArchiveLoader archiveLoader;
  private Roster roster;
  private Mission mission;
  private final UnknownRepeats announcements = new UnknownRepeats();

  private long announcedTo;

  OpenWindows(
      Roster roster,
      Rule rule,
      int place,
      FleetCoverage coverage,
      BreachFinder findings,
      LostSpans lost,
      DoubtedWindows doubted,
      Violations violations,
      ArchiveLoader archiveLoader,
      LongSupplier fenceWindow) {
    this.roster = roster;
    this.archiveLoader = archiveLoader;
    this.fenceWindow = fenceWindow;
    this.rule = rule;
    this.place = place;
    this.coverage = coverage;
    this.findings = findings;
    this.lost = lost;
    this.doubted = doubted;
    this.violations = violations;
    mission = rule.mission();
    announcedTo = findings.firstWindow();
    headroom = new Headroom(mission, findings, doubted, fenceWindow, this::isDisproved);
  }

  /** Whether its agent has shown that it can add more to this rule than the roster says. */
  private boolean isDisproved(Missing gap) {
    Disproof disproof = coverage.of(gap.agent()).disproof();
    if (disproof.isEmpty() || rule.filter().reads().position()) {
      return false;
    }
    AgentSpec stated = mission.rosterHistory(gap.agent()).loosestSince(gap.sinceMs());
    AgentSpec shown = disproof.widen(stated, mission, gap.agent(), gap.sinceMs());
    return rule.spec().kinds().isEmpty()
        ? rule.filter().mostInAWindow(shown) > rule.filter().mostInAWindow(stated)
        : rule.spec().kinds().stream()
            .anyMatch(
                kind ->
                    Unicode.contains(shown.kinds(), kind)
                        && !Unicode.contains(stated.kinds(), kind));
  }

  Headroom headroom() {
    return headroom;
  }

  void follow(Rulebook next) {
    roster = next.roster();
    mission = next.mission();
    rule = next.rules().get(rule.index());
  }

  /** Adds the Violation of a window that has just begun, if it was proved beforehand. */
  void begin(long window, List<Verdict> out) {
    out.addAll(openViolations(window, window + 1));
  }

  /**
   * Adds the Violations of the windows {@code [from, to)}, which have just been proved. Until a
   * window has ended, every agent in reach blocks it. That list would say nothing, and the
   * Violation would have to wait for it, so it is left to {@link #announce}.
   */
  void showProved(long from, long to, long endedTo, List<Verdict> out) {
    if (to > endedTo) {
      long bareFrom = Math.max(from, Math.min(endedTo, announcedTo));
      describe(from, bareFrom, true, out::add);
      out.addAll(openViolations(bareFrom, to));
    } else {
      describe(from, to, true, out::add);
    }
  }

  /**
   * Adds a record with its blockers for each window that has become overdue: an Unknown, or its
   * Violation again. A place that has no more windows repeats its last record when the blockers
   * change.
   */
  void announce(WindowProgress now, long settledTo, List<Verdict> out) {
    endRemoved(out);
    boolean ended = now.overdue() >= endWindow();
    if (ended && announcedTo >= endWindow()) {
      repeatIfChanged(now, settledTo, out);
    } else if (ended || announcements.isDue(now.overdue(), settledTo, coverage.news())) {
      int before = out.size();
      describe(
          Math.max(announcedTo, settledTo),
          Math.min(now.overdue(), findings.endWindow()),
          !mission.isForeign(rule.index(), place),
          out::add);
      announcedTo = Math.min(now.overdue(), findings.endWindow());
      if (out.size() > before) {
        announcements.listed(
            mission, now.overdue(), settledTo, coverage.news(), out.getLast().missing());
      }
    }
  }

  /** Ends the Unknowns of windows from which the place has since been removed. */
  private void endRemoved(List<Verdict> out) {
    if (announcedTo <= findings.endWindow()) {
      return;
    }
    RangeSet removed =
        RangeSet.of(Math.max(findings.firstWindow(), findings.endWindow()), announcedTo - 1);
    announcedTo = findings.endWindow();
    String name = rule.spec().places().get(place).name();
    mission.rules().stream()
        .filter(version -> version.name().equals(rule.spec().name()))
        .flatMap(version -> version.places().stream())
        .filter(heir -> heir.name().equals(name))
        .map(PlaceSpec::span)
        .forEach(
            span ->
                removed.remove(mission.windowOf(span.fromMs()), mission.windowOf(span.toMs() - 1)));
    for (int i = 0; i < removed.rangeCount(); i++) {
      out.add(Verdict.ended(subject(removed.first(i), removed.last(i) + 1)));
    }
  }

  /** Another decider has given this Unknown, which is not settled. */
  void adopt(Verdict record) {
    announcedTo =
        record.awaits() == Awaited.NOTHING
            ? findings.endWindow()
            : Math.max(announcedTo, mission.windowOf(record.toMs()));
  }

  private void repeatIfChanged(WindowProgress now, long settledTo, List<Verdict> out) {
    long end = endWindow();
    long window = now.overdue() > mission.lastWindow() ? Long.MAX_VALUE : now.overdue();
    if (settledTo < end && announcements.mayHaveChanged(window, coverage.news())) {
      describe(
          end - 1,
          end,
          true,
          record -> {
            if (announcements.listed(
                mission, now.overdue(), settledTo, coverage.news(), record.missing())) {
              out.add(record);
            }
          });
    }
  }

  private long endWindow() {
    return Math.min(findings.endWindow(), mission.lastWindow() + 1);
  }

  /** The Violations among the unsettled windows {@code [from, to)}, without their blockers. */
  List<Verdict> openViolations(long from, long to) {
    List<Verdict> records = new ArrayList<>();
    for (long window = from; window < to; window = nextChange(window)) {
      ProvedRun proof = violations.at(window);
      if (proof != null) {
        Verdict.Subject about = subject(window, Math.min(to, nextChange(window)));
        records.add(
            violations.marked(
                window, Verdict.violation(about, Evidence.INCOMPLETE, proof.events(), List.of())));
      }
    }
    return records;
  }

  /** Gives the records of unsettled windows, with their blockers as they are now. */
  void describe(long from, long to, boolean withViolations, Consumer<Verdict> out) {
    GapEffect gaps = doubted.weigh(from, to);
    for (long end; from < to; from = end) {
      end = Math.min(to, runEnd(from, gaps));
      ProvedRun proof = violations.at(from);
      if (proof == null || withViolations) {
        long last = end - 1;
        Verdict.Subject about = subject(from, last + 1);
        List<Missing> missing = blockersAt(last);
        if (missing.isEmpty() && proof == null) {
          missing.addAll(proving(last));
        }
        boolean blocked = !missing.isEmpty();
        missing.addAll(coverage.knownLosses(rule, place, last));
        missing.addAll(lostAt(last, proof, gaps));
        if (blocked && rule.spec().isShortfall()) {
          // It is close only for want of what the blockers have yet to show.
          missing.removeIf(gap -> gap.cause() == Missing.Cause.TOO_CLOSE);
        }
        out.accept(
            proof != null
                ? violations.marked(
                    from, Verdict.violation(about, Evidence.INCOMPLETE, proof.events(), missing))
                : blocked
                    ? Verdict.unknown(
                        about, Evidence.INCOMPLETE, missing, atRisk(about, missing, gaps))
                    : Verdict.awaiting(
                        about, awaited(last), missing, atRisk(about, missing, gaps)));
      }
    }
  }

  /** The same, but no record has both windows that are at risk and windows that are not. */
  void describeByRisk(long from, long to, Consumer<Verdict> out) {
    RangeSet safe = safeAmong(from, to);
    for (long first = from, end; first < to; first = end) {
      boolean atRisk = !safe.contains(first);
      end = Math.min(to, atRisk ? safe.nextPresent(first) : safe.nextAbsent(first));
      describe(
          first,
          end,
          true,
          record ->
              out.accept(record.answer() == Answer.UNKNOWN ? record.withRisk(atRisk) : record));
    }
  }

  /** Names by one agent each the squads that owe the events behind a total, up to that window. */
  private List<Missing> proving(long window) {
    PendingRequest pending = findings.firstPendingRequest();
    if (pending == null || pending.firstWindow() > window) {
      return List.of();
    }
    long sinceMs = Math.max(0, pending.eventRequest().fromMs());
    return pending.eventRequest().squads().stream()
        .map(
            squad ->
                new Missing(
                    roster.members(squad).getFirst(),
                    1,
                    Missing.OPEN,
                    sinceMs,
                    Missing.Cause.FOLDING))
        .toList();
  }

  /** For a window that no agent blocks. */
  private Awaited awaited(long window) {
    if (window >= fenceWindow.getAsLong()) {
      return Awaited.ORDER;
    }
    if (mission.endOf(window) > coverage.nowMs()) {
      return Awaited.WINDOW_END;
    }
    return archiveLoader.isWaiting() ? Awaited.ARCHIVE : Awaited.DECISION;
  }

  /** A window that the log breaks is no longer too close to call. */
  List<Missing> lostAt(long window, @Nullable ProvedRun proof, GapEffect gaps) {
    List<Missing> named = gaps.at(window, proof != null);
    List<Missing> others = lost.at(window);
    return others.isEmpty()
        ? named
        : Stream.concat(
                named.stream(), others.stream().filter(gap -> !isSuperseded(gap, proof, named)))
            .toList();
  }

  private static boolean isSuperseded(Missing gap, @Nullable ProvedRun proof, List<Missing> named) {
    return gap.cause() == Missing.Cause.TOO_CLOSE && (proof != null || named.contains(gap));
  }

  private boolean atRisk(Verdict.Subject about, List<Missing> missing, GapEffect gaps) {
    return headroom.anyAtRisk(
        mission.windowOf(about.fromMs()), mission.windowOf(about.toMs()), missing, gaps);
  }

  /** The unbroken windows of {@code [from, to)} that are not at risk. */
  private RangeSet safeAmong(long from, long to) {
    RangeSet safe = new RangeSet();
    GapEffect gaps = doubted.weigh(from, to);
    for (long first = from, end; first < to; first = end) {
      end = Math.min(to, runEnd(first, gaps));
      if (violations.at(first) == null) {
        safe.addAll(headroom.safeAmong(first, end, window -> missingAt(window, gaps), gaps));
      }
    }
    return safe;
  }

  private List<Missing> missingAt(long window, GapEffect gaps) {
    List<Missing> missing = blockersAt(window);
    missing.addAll(coverage.knownLosses(rule, place, window));
    missing.addAll(lostAt(window, null, gaps));
    return missing;
  }

  private List<Missing> blockersAt(long window) {
    List<Missing> missing = coverage.blockers(rule, place, window);
    missing.addAll(coverage.folding(rule, place, window));
    missing.addAll(coverage.shares().missing(rule, place, window));
    return missing;
  }

  /** The facts of these open windows are at hand, and about to leave memory. */
  void noteLeaving(RangeSet windows) {
    headroom.forget(windows);
    for (int i = 0; i < windows.rangeCount(); i++) {
      headroom.remember(safeAmong(windows.first(i), windows.last(i) + 1));
      headroom.assume(windows.first(i), blockersAt(windows.last(i)));
    }
  }

  /** See {@link Headroom#review}. */
  void reviewRisks(long settledTo) {
    headroom.review(
        settledTo, () -> blockersAt(Math.min(findings.residentFrom(), endWindow()) - 1));
  }

  /**
   * A run names what its last window lacks. An agent that has left may matter only to earlier ones.
   */
  private long runEnd(long window, GapEffect gaps) {
    return Math.min(nextChange(window, gaps), coverage.knownLossesTo(rule, place, window));
  }

  /** The first window after the given one with another proof or other lost evidence. */
  long nextChange(long window, GapEffect gaps) {
    return Math.min(gaps.nextChange(window), nextChange(window));
  }

  private long nextChange(long window) {
    return Math.min(lost.nextChange(window), violations.nextChange(window));
  }

  Verdict.Subject subject(long from, long to) {
    return new Verdict.Subject(rule.index(), place, mission.startOf(from), mission.startOf(to));
  }

  void write(ByteWriter out) {
    violations.write(out.varint(announcedTo));
    announcements.write(out);
  }

  void restore(ByteReader in) {
    announcedTo = in.varint();
    violations.restore(in);
    announcements.restore(in);
  }
}
