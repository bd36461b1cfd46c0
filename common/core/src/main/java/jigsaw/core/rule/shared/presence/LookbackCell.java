package jigsaw.core.rule.shared.presence;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import jigsaw.core.log.RangeSet;
import jigsaw.core.report.Fact;
import jigsaw.core.report.FoldSink;
import jigsaw.core.rule.Outlook;
import jigsaw.core.rule.PlaceState;
import jigsaw.core.rule.Rule;
import jigsaw.core.rule.TolerantState;
import jigsaw.core.rule.UnplacedPiece;
import jigsaw.core.rule.shared.presence.CellState.Visit;
import jigsaw.core.verdict.EventRange;
import jigsaw.core.verdict.Missing;
import org.jspecify.annotations.Nullable;

/** A place whose rule weighs the stays of a whole lookback, by its {@link StayMeasure}. */
final class LookbackCell extends TolerantState<CellState> implements Outlook {

  private final int cell;
  private final StayMeasure measure;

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
    long fromMs = mission.startOf(window);
    long toMs = mission.endOf(window);
    List<Visit> visits = bearingOn(logged, fromMs, toMs);
    RangeSet broken = breaches(visits, fromMs, toMs);
    if (broken.isEmpty()) {
      return null;
    }
    return new Proved(
        EventRange.joined(
            behind(broken.first(0), broken.first(0), visits)
                .map(
                    one -> new EventRange(one.agent(), one.stay().firstSeq(), one.stay().lastSeq()))
                .toList()));
  }

  @Override
  public long alikeTo(long window) {
    return window + 1;
  }

  @Override
  public boolean atRisk(long fromMs, long toMs, List<Suspect> suspects) {
    return couldBreak(bearingOn(logged, fromMs, toMs), suspects, fromMs, toMs);
  }

  @Override
  public boolean mayComeClose(long fromMs, long toMs, List<Suspect> suspects) {
    return mayComeClose(fromMs, toMs, suspects, List.of());
  }

  @Override
  public boolean mayComeClose(
      long fromMs, long toMs, List<Suspect> suspects, List<UnplacedPiece> unplaced) {
    return couldBreak(possible(fromMs, toMs, unplaced), suspects, fromMs, toMs);
  }

  private boolean couldBreak(List<Visit> visits, List<Suspect> suspects, long fromMs, long toMs) {
    for (Suspect suspect : suspects) {
      visits.addAll(
          supposed(
              suspect.agent(), 0, Math.max(suspect.sinceMs(), fromMs - rule.withinMs()), toMs));
    }
    return !breaches(visits, fromMs, toMs).isEmpty();
  }

  @Override
  public void tooClose(long fromWindow, long toWindow, CloseWindows found) {
    tooClose(fromWindow, toWindow, List.of(), found);
  }

  @Override
  public void tooClose(
      long fromWindow, long toWindow, List<UnplacedPiece> unplaced, CloseWindows found) {
    List<Visit> visits = possible(mission.startOf(fromWindow), mission.startOf(toWindow), unplaced);
    RangeSet broken = breaches(visits, mission.startOf(fromWindow), mission.startOf(toWindow));
    for (long atMs = broken.nextPresent(0), toMs;
        atMs < mission.startOf(toWindow);
        atMs = broken.nextPresent(toMs)) {
      toMs = Math.min(broken.nextAbsent(atMs), mission.endOf(mission.windowOf(atMs)));
      List<Missing> pieces =
          behind(atMs, toMs - 1, visits)
              .map(
                  one ->
                      piece(
                          one.agent(),
                          one.stay().firstSeq(),
                          one.stay().lastSeq(),
                          one.stay().fromMs()))
              .toList();
      name(pieces, atMs, toMs - 1, fromWindow, toWindow, found);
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

  private Stream<Visit> behind(long firstBrokenMs, long lastBrokenMs, List<Visit> visits) {
    return visits.stream()
        .filter(
            one ->
                one.stay().toMs() > measure.restsFromMs(firstBrokenMs)
                    && one.stay().fromMs() < measure.restsToMs(lastBrokenMs));
  }

  private RangeSet breaches(List<Visit> visits, long fromMs, long toMs) {
    return visits.isEmpty()
        ? new RangeSet()
        : measure.breaches(byAgent(visits), rule.bound(cell), fromMs, toMs);
  }

  private static Collection<RangeSet> byAgent(List<Visit> visits) {
    Map<Integer, RangeSet> inside = new TreeMap<>();
    visits.forEach(
        one ->
            inside
                .computeIfAbsent(one.agent(), _ -> new RangeSet())
                .add(one.stay().fromMs(), one.stay().toMs() - 1));
    return inside.values();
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
    return measure.usage(byAgent(expected(nowMs, nowMs + 1)), rule.bound(cell), nowMs);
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
