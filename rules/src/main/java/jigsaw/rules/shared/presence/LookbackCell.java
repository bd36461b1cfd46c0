package jigsaw.rules.shared.presence;

import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import jigsaw.core.log.RangeSet;
import jigsaw.core.report.Fact;
import jigsaw.core.report.FoldSink;
import jigsaw.core.rule.Outlook;
import jigsaw.core.rule.PlaceState;
import jigsaw.core.rule.Rule;
import jigsaw.core.rule.TolerantState;
import jigsaw.core.rule.UnplacedPiece;
import jigsaw.core.verdict.EventRange;
import jigsaw.rules.shared.presence.CellState.Visit;
import org.jspecify.annotations.Nullable;

/** A place whose rule weighs the stays of a whole lookback, by its {@link StayMeasure}. */
final class LookbackCell extends TolerantState<CellState> implements Outlook {

  private final int cell;
  private final StayMeasure measure;

  /** What a stretch of windows rests on, kept while one run after the other is judged. */
  private record Survey(long revision, long from, long to, Visits visits, RangeSet broken) {}

  private @Nullable Survey survey;

  /** The instants at which suspects could break the rule, kept while a stretch is taken apart. */
  private final class Risk {
    private List<Object> given = List.of();
    private RangeSet asked = new RangeSet();
    private RangeSet breakable = new RangeSet();

    boolean isIn(
        long fromMs,
        long toMs,
        List<Suspect> suspects,
        List<UnplacedPiece> unplaced,
        Supplier<List<Visit>> known) {
      List<Object> now =
          List.of(logged.revision(), near.revision(), List.copyOf(suspects), List.copyOf(unplaced));
      if (!now.equals(given) || !asked.containsAll(fromMs, toMs - 1)) {
        List<Visit> visits = known.get();
        for (Suspect suspect : suspects) {
          long sinceMs = Math.max(suspect.sinceMs(), fromMs - rule.withinMs());
          visits.addAll(supposed(suspect.agent(), 0, sinceMs, toMs));
        }
        given = now;
        asked = RangeSet.of(fromMs, toMs - 1);
        breakable = breaches(visits, fromMs, toMs);
      }
      return breakable.intersects(fromMs, toMs - 1);
    }
  }

  private final Risk loggedRisk = new Risk();
  private final Risk nearRisk = new Risk();

  LookbackCell(Rule rule, int cell, StayMeasure measure) {
    super(rule, new CellState(rule, cell, false), new CellState(rule, cell, true));
    this.cell = cell;
    this.measure = measure;
  }

  @Override
  public void merge(Fact fact, Span changed) {
    super.merge(fact, (fromMs, throughMs) -> changed.accept(fromMs, throughMs + rule.withinMs()));
  }

  @Override
  public @Nullable Finding judge(long window) {
    return judgeFrom(window, window + 1).finding();
  }

  @Override
  public long alikeTo(long window) {
    return window + 1;
  }

  /** To weigh a lookback costs as much as its stays, so that is done once for a whole stretch. */
  @Override
  public Run judgeFrom(long window, long end) {
    Survey known = survey;
    if (known == null
        || known.revision != logged.revision()
        || window < known.from
        || window >= known.to) {
      known = surveyOf(window, end);
    }
    long to = Math.min(end, known.to);
    long brokenMs =
        Math.min(known.broken.nextPresent(mission.startOf(window)), mission.startOf(to));
    Run run =
        brokenMs < mission.endOf(window)
            ? brokenRun(known, brokenMs, to)
            : new Run(null, mission.windowOf(brokenMs));
    survey = run.to() < known.to ? known : null;
    return run;
  }

  /** It ends where the hours change, since a long span has too many of those to list. */
  private Survey surveyOf(long from, long end) {
    long fromMs = mission.startOf(from);
    long to = Math.clamp(mission.windowOf(logged.nextChangeOfHoursMs(fromMs)), from + 1, end);
    long toMs = mission.startOf(to);
    Visits visits = new Visits(logged.provedVisits(fromMs - rule.withinMs(), toMs));
    return new Survey(logged.revision(), from, to, visits, breaches(visits, fromMs, toMs));
  }

  /**
   * One proof serves the broken windows that follow, for half a lookback or until another stay
   * begins. So a stay is in few proofs, and a proof has few stays that its first window lacks.
   */
  private Run brokenRun(Survey known, long firstMs, long end) {
    long limitMs =
        Math.min(
            mission.startOf(end) - 1,
            Math.max(
                firstMs + rule.withinMs() / 2,
                known.visits.nextBeginningMs(measure.restsToMs(firstMs)) - 1));
    long lastMs = firstMs;
    long to = mission.windowOf(firstMs) + 1;
    for (long nextMs = known.broken.nextPresent(mission.startOf(to));
        nextMs <= limitMs && nextMs < mission.endOf(to);
        nextMs = known.broken.nextPresent(mission.startOf(to))) {
      to = mission.windowOf(Math.min(limitMs, known.broken.nextAbsent(nextMs) - 1)) + 1;
      lastMs = Math.max(nextMs, mission.startOf(to - 1));
    }
    List<EventRange> events =
        behind(firstMs, lastMs, known.visits).stream()
            .map(one -> new EventRange(one.agent(), one.stay().firstSeq(), one.stay().lastSeq()))
            .toList();
    return new Run(new Proved(EventRange.joined(events)), to);
  }

  @Override
  public boolean atRisk(long fromMs, long toMs, List<Suspect> suspects) {
    return loggedRisk.isIn(
        fromMs, toMs, suspects, List.of(), () -> bearingOn(logged, fromMs, toMs));
  }

  @Override
  public boolean mayComeClose(long fromMs, long toMs, List<Suspect> suspects) {
    return mayComeClose(fromMs, toMs, suspects, List.of());
  }

  @Override
  public boolean mayComeClose(
      long fromMs, long toMs, List<Suspect> suspects, List<UnplacedPiece> unplaced) {
    return nearRisk.isIn(fromMs, toMs, suspects, unplaced, () -> possible(fromMs, toMs, unplaced));
  }

  @Override
  public void tooClose(long fromWindow, long toWindow, CloseWindows found) {
    tooClose(fromWindow, toWindow, List.of(), found);
  }

  @Override
  public void tooClose(
      long fromWindow, long toWindow, List<UnplacedPiece> unplaced, CloseWindows found) {
    List<Visit> visits = possible(mission.startOf(fromWindow), mission.startOf(toWindow), unplaced);
    nameBreaches(visits, fromWindow, toWindow, found);
  }

  @Override
  public RangeSet promisedWindows(long fromWindow, long toWindow) {
    return new PromisedStays(rule, logged, near).windows(fromWindow, toWindow);
  }

  @Override
  public void brokenIfParked(long fromWindow, long toWindow, CloseWindows found) {
    new PromisedStays(rule, logged, near)
        .nameParked(fromWindow, toWindow, this::nameBreaches, found);
  }

  private void nameBreaches(List<Visit> all, long fromWindow, long toWindow, CloseWindows found) {
    Visits visits = new Visits(all);
    RangeSet broken = breaches(visits, mission.startOf(fromWindow), mission.startOf(toWindow));
    for (int i = 0; i < broken.rangeCount(); i++) {
      for (Visit one : behind(broken.first(i), broken.last(i), visits)) {
        Stay stay = one.stay();
        name(
            List.of(piece(one.agent(), stay.firstSeq(), stay.lastSeq(), stay.fromMs())),
            Math.max(broken.first(i), stay.fromMs()),
            Math.min(broken.last(i), measure.lastRestingOnMs(stay.toMs())),
            fromWindow,
            toWindow,
            found);
      }
    }
  }

  /** Every stay that some history within the tolerance could have. */
  private List<Visit> possible(long fromMs, long toMs, List<UnplacedPiece> unplaced) {
    List<Visit> visits = bearingOn(near, fromMs, toMs);
    visits.addAll(bearingOn(logged, fromMs, toMs));
    for (UnplacedPiece one : unplaced) {
      visits.addAll(
          supposed(
              one.agent(),
              one.seq(),
              Math.max(one.fromMs(), fromMs - rule.withinMs()),
              Math.min(one.throughMs() + 1, toMs)));
    }
    return visits;
  }

  private List<Visit> supposed(int agent, long seq, long fromMs, long toMs) {
    return fromMs >= toMs
        ? List.of()
        : logged.counted(
            List.of(new Visit(agent, new Stay(fromMs, toMs, seq, seq, false))), fromMs, toMs);
  }

  private List<Visit> bearingOn(CellState stays, long fromMs, long toMs) {
    return stays.visits(fromMs - rule.withinMs(), toMs, Set.of());
  }

  private List<Visit> behind(long firstBrokenMs, long lastBrokenMs, Visits visits) {
    return visits.during(measure.restsFromMs(firstBrokenMs), measure.restsToMs(lastBrokenMs));
  }

  private RangeSet breaches(List<Visit> visits, long fromMs, long toMs) {
    return visits.isEmpty() ? new RangeSet() : breaches(new Visits(visits), fromMs, toMs);
  }

  private RangeSet breaches(Visits visits, long fromMs, long toMs) {
    Collection<RangeSet> inside = visits.inside();
    return inside.isEmpty()
        ? new RangeSet()
        : measure.breaches(inside, rule.bound(cell), fromMs, toMs);
  }

  @Override
  public Outlook outlook() {
    return this;
  }

  /**
   * The rest of a stay may be held back, so a breach may have happened unseen as well as be due.
   */
  @Override
  public boolean nearLimit(long nowMs) {
    long fromMs = nowMs - FoldSink.LONGEST_DEFERRAL_MS;
    long toMs = nowMs + StaySummary.NOTICE_MS;
    RangeSet due = breaches(expected(fromMs, toMs), fromMs, toMs);
    return !due.isEmpty()
        && !due.minus(breaches(bearingOn(logged, fromMs, toMs), fromMs, toMs)).isEmpty();
  }

  /** The stays, if whoever was last seen inside is there until that time. */
  private List<Visit> expected(long fromMs, long toMs) {
    List<Visit> visits = bearingOn(logged, fromMs, toMs);
    logged
        .openVisits()
        .forEach(
            one ->
                visits.addAll(
                    supposed(
                        one.agent(),
                        0,
                        Math.max(one.stay().toMs(), fromMs - rule.withinMs()),
                        toMs)));
    return visits;
  }

  @Override
  public Usage usage(long nowMs) {
    return measure.usage(new Visits(expected(nowMs, nowMs + 1)).inside(), rule.bound(cell), nowMs);
  }

  @Override
  public @Nullable PlaceState preview(List<Fact> unmerged, long nowMs) {
    LookbackCell ahead = new LookbackCell(rule, cell, measure);
    logged.copyInto(ahead.logged, nowMs - PREVIEW_MS - rule.withinMs());
    unmerged.forEach(fact -> ahead.merge(fact, (_, _) -> {}));
    return ahead;
  }

  @Override
  public void forget(long fromMs, long toMs) {
    super.forget(fromMs, toMs - rule.withinMs());
  }

  @Override
  public void forEachEarlierPiece(long timeMs, EarlierPieces pieces) {
    // A stay that ends within the lookback is named whole, and so is one that lies across the time.
    logged.forEachEarlierPiece(timeMs - rule.lookbackMs(), pieces);
    logged.forEachEarlierPiece(timeMs, pieces);
  }
}
