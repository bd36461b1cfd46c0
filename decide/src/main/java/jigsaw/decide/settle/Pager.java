package jigsaw.decide.settle;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.RangeSet;
import jigsaw.core.report.Fact;
import jigsaw.core.report.LaterOrders;
import jigsaw.core.rule.PlaceState;
import jigsaw.core.rule.Rule;
import jigsaw.core.spec.Mission;
import jigsaw.decide.archive.ArchivedPages;
import jigsaw.decide.coverage.WindowProgress;
import jigsaw.decide.facts.BreachFinder;
import jigsaw.decide.gaps.GapBook;
import jigsaw.decide.gaps.LostSpans;
import org.jspecify.annotations.Nullable;

/**
 * Moves one place's state from memory to its {@link ArchivedPages}: once every marker has passed
 * it, and also, since some agent is always dark, once it is merely old.
 */
final class Pager {
  /** A window that is still open stays in memory for this many more, which most jams are within. */
  private static final int OPEN_WINDOWS_HELD = 64;

  private static final int LEAST_WINDOWS_IN_A_PAGE = 8;
  private static final long LONGEST_PAGE_MS = 1_800_000;

  private Rule rule;
  private Mission mission;
  private final int place;
  private final BreachFinder breaches;
  private final LostSpans lost;
  private final DoubtedWindows doubted;
  private final ArchivedPages past;
  private final long lookbackWindows;
  private final long pageWindows;

  /** A position holds until the next event, so it can lie across a cut. An action cannot. */
  private final boolean piecesLast;

  /** All that ends before this window is in the archive, or in {@link #late}. */
  private long savedTo;

  /** What has come for earlier windows since. A state of its own joins and thins it. */
  private @Nullable PlaceState late;

  private long latestWindow;

  /** The windows at whose start retention may cut. A stay across one remains in memory. */
  private RangeSet cuts = new RangeSet();

  Pager(
      Rule rule,
      int place,
      BreachFinder breaches,
      LostSpans lost,
      DoubtedWindows doubted,
      ArchivedPages past) {
    this.rule = rule;
    this.mission = rule.mission();
    this.place = place;
    this.breaches = breaches;
    this.lost = lost;
    this.doubted = doubted;
    this.past = past;
    piecesLast = rule.filter().reads().position();
    lookbackWindows = rule.spec().withinMs() / mission.windowMs();
    pageWindows =
        Math.max(
            LEAST_WINDOWS_IN_A_PAGE,
            Math.min(lookbackWindows, LONGEST_PAGE_MS / mission.windowMs()));
  }

  void follow(Rule next) {
    rule = next;
    mission = next.mission();
    if (late != null) {
      late.follow(next);
    }
  }

  long savedTo() {
    return savedTo;
  }

  /** Returns false if the fact is late, or so far on that older state may have to be paged out. */
  boolean merge(Fact fact) {
    long savedToMs = mission.startOf(savedTo);
    boolean old = fact.firstThroughMs() < savedToMs;
    if (old && breaches.state().knows(fact)) {
      return false;
    }
    noteInputAt(fact.fromMs());
    if (breaches.merge(fact) < savedToMs || old) {
      keepLate(fact);
      return false;
    }
    return latestWindow - breaches.residentFrom() <= OPEN_WINDOWS_HELD + pageWindows + 1;
  }

  /** A replay of old evidence must not be paged out for being old, so age counts from the input. */
  void noteInputAt(long timeMs) {
    if (timeMs >= mission.endOf(latestWindow)) {
      latestWindow = mission.windowOf(timeMs);
    }
  }

  /** For when pieces in memory have changed other than by a fact. */
  void saveAgain() {
    breaches
        .state()
        .facts(rule.index(), place, 0, mission.startOf(savedTo))
        .forEach(this::keepLate);
  }

  /**
   * See {@link PlaceState#withdraw}. What is in the archive is held against it when it is read
   * back.
   */
  void withdraw(LaterOrders laterOrders, int changeNumber) {
    if (late != null) {
      late.withdraw(laterOrders, changeNumber);
    }
  }

  private void keepLate(Fact fact) {
    if (late == null) {
      late = rule.summary().newPlaceState(place);
    }
    late.merge(fact, (_, _) -> {});
  }

  /** The first window that {@link #pageOut} would leave to be judged from memory. */
  long horizon(WindowProgress now) {
    long horizon =
        Math.min(
            now.ended(),
            Math.max(breaches.keptFrom(), Math.min(now.ended(), latestWindow) - OPEN_WINDOWS_HELD));
    // A state forgets nothing within its lookback, so that much may be left unsaved.
    long reached = horizon >= savedTo + pageWindows ? horizon : savedTo + lookbackWindows;
    return Math.max(breaches.residentFrom(), Math.min(horizon, reached));
  }

  /** {@code readBack} says that old state has come back, and can be dropped again. */
  void pageOut(long horizon, boolean readBack) {
    boolean changed = readBack || horizon > breaches.residentFrom() || late != null;
    if (late != null) {
      save(late.facts(rule.index(), place, 0, Mission.NO_END));
      late = null;
    }
    if (horizon >= savedTo + pageWindows) {
      long fromMs = mission.startOf(savedTo);
      savedTo = horizon;
      save(breaches.state().facts(rule.index(), place, fromMs, mission.startOf(savedTo)));
    }
    if (lost.anyEndsBy(savedTo) || breaches.isAnyBrokenBefore(savedTo)) {
      past.saveResults(breaches.takeBrokenBefore(savedTo), lost.takeEndingBy(savedTo));
    }
    GapBook gaps = doubted.takeBefore(savedTo);
    if (gaps != null) {
      past.saveGaps(gaps, savedTo);
    }
    if (moveCuts() || changed) {
      breaches.dropBefore(horizon, cuts);
    }
  }

  private void save(List<Fact> facts) {
    List<Fact> inForce = new ArrayList<>(facts);
    inForce.removeIf(fact -> fact.fromMs() >= rule.span(place).toMs());
    inForce.replaceAll(fact -> fact.under(mission.changeNumber()));
    past.saveFacts(inForce, savedTo);
  }

  /** A new cut in the archived past is judged again, which brings back the stays across it. */
  private boolean moveCuts() {
    if (!piecesLast) {
      return false;
    }
    RangeSet next = breaches.cuts();
    if (next.equals(cuts)) {
      return false;
    }
    breaches.judgeAgain(next.minus(cuts).within(0, breaches.residentFrom() - 1));
    cuts = next;
    return true;
  }

  void addNeeds(LongConsumer nearby) {
    if (past.asked() != null) {
      nearby.accept(0);
    }
  }

  void write(ByteWriter out) {
    cuts.write(out.varint(savedTo).varint(latestWindow));
    out.bool(late != null);
    if (late != null) {
      late.write(out);
    }
    past.write(out);
  }

  void restore(ByteReader in) {
    savedTo = in.varint();
    latestWindow = in.varint();
    cuts = RangeSet.read(in);
    if (in.bool()) {
      late = rule.summary().newPlaceState(place);
      late.restore(in);
    }
    past.restore(in);
  }
}
