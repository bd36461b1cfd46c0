package jigsaw.rules.shared.presence;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.IntToLongFunction;
import java.util.stream.Stream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.RangeSet;
import jigsaw.core.report.Fact;
import jigsaw.core.report.LaterOrders;
import jigsaw.core.report.Near;
import jigsaw.core.rule.Outlook;
import jigsaw.core.rule.PlaceState;
import jigsaw.core.rule.Rule;
import jigsaw.core.rule.Shortfall;
import jigsaw.core.rule.TolerantState;
import jigsaw.core.rule.UnplacedPiece;
import jigsaw.core.verdict.EventRange;
import jigsaw.core.verdict.Missing;
import jigsaw.rules.shared.presence.CellState.Visit;
import jigsaw.rules.shared.shortfall.DemandedTimes;
import org.jspecify.annotations.Nullable;

/**
 * A cell that must hold enough presence. It is weighed twice. For a Violation all possible presence
 * counts, and only proved presence triggers {@code when}. For a Clear it is the other way round.
 */
final class ShortCell extends TolerantState<CellState> implements Shortfall {
  private final int cell;
  private final StayMeasure measure;

  /** Holds the {@link SurePresence}s. A time is certain if it is here, and the log proves it. */
  private final CellState sure;

  ShortCell(Rule rule, int cell, StayMeasure measure) {
    super(rule, new CellState(rule, cell, false), new CellState(rule, cell, true));
    this.cell = cell;
    this.measure = measure;
    sure = new CellState(rule, cell, true);
  }

  /** The stays that bear on some windows. */
  private final class Survey {
    private final long fromMs;
    private final long toMs;
    private final long sinceMs;

    Survey(long fromWindow, long toWindow) {
      fromMs = mission.startOf(fromWindow);
      toMs = mission.startOf(toWindow);
      sinceMs = fromMs - rule.withinMs();
    }

    List<Visit> proved() {
      return logged.provedVisits(sinceMs, toMs);
    }

    /** With what offs only promise. */
    List<Visit> promised() {
      return logged.visits(sinceMs, toMs, Set.of());
    }

    List<Visit> possible(List<UnplacedPiece> unplaced, List<Suspect> suspects) {
      List<Visit> visits = new ArrayList<>(promised());
      visits.addAll(near.visits(sinceMs, toMs, Set.of()));
      visits.addAll(unseen(unplaced, suspects));
      return visits;
    }

    private List<Visit> unseen(List<UnplacedPiece> unplaced, List<Suspect> suspects) {
      long clockMs = mission.tolerance().clockMs();
      return Stream.concat(
              unplaced.stream()
                  .map(one -> visit(one.agent(), one.seq(), one.fromMs(), one.throughMs() + 1)),
              suspects.stream().map(one -> visit(one.agent(), 0, one.sinceMs() - clockMs, toMs)))
          .filter(one -> one.stay().fromMs() < one.stay().toMs())
          .toList();
    }

    private Visit visit(int agent, long seq, long firstMs, long endMs) {
      return new Visit(
          agent, new Stay(Math.max(firstMs, sinceMs), Math.min(endMs, toMs), seq, seq, false));
    }

    /** What is left of these logged stays in every history within the tolerance. */
    TimesInside certain(List<Visit> stays, List<UnplacedPiece> unplaced) {
      TimesInside inside = TimesInside.of(stays);
      if (!mission.tolerance().isNone()) {
        inside = inside.sharedWith(TimesInside.of(sure.visits(sinceMs, toMs, Set.of())));
      }
      return inside.minus(TimesInside.of(unseen(unplaced, List.of())));
    }

    /** The instants that fall short with the first presence, if the second triggers the rule. */
    RangeSet shortAt(TimesInside counted, List<Visit> triggering) {
      RangeSet demanded = DemandedTimes.of(rule, cell, sinceMs, toMs);
      if (!rule.spec().when().isEmpty()) {
        demanded =
            demanded.sharedWith(
                TimesInside.of(triggering).countedBy(rule.narrowing().ofTriggers(), cell).ofAny());
      }
      return demanded.isEmpty()
          ? demanded
          : measure
              .shortfalls(
                  counted.countedBy(rule.narrowing().ofCounted(), cell).ofEach(),
                  rule.bound(cell),
                  demanded)
              .within(fromMs, toMs - 1);
    }

    /** The instants at which what is certain does not keep the rule. */
    RangeSet unmetAt(List<UnplacedPiece> unplaced, List<Suspect> suspects) {
      return shortAt(certain(proved(), unplaced), possible(unplaced, suspects));
    }
  }

  private RangeSet windowsOf(RangeSet instants) {
    return DemandedTimes.windowsOf(instants, mission);
  }

  @Override
  public Shortfall shortfall() {
    return this;
  }

  @Override
  public RangeSet shortWindows(
      long fromWindow, long toWindow, List<UnplacedPiece> unplaced, List<Suspect> suspects) {
    Survey stays = new Survey(fromWindow, toWindow);
    return windowsOf(
        stays.shortAt(TimesInside.of(stays.possible(unplaced, suspects)), stays.proved()));
  }

  @Override
  public RangeSet triggeredAsLogged(long fromWindow, long toWindow) {
    Survey stays = new Survey(fromWindow, toWindow);
    return rule.spec().when().isEmpty()
        ? new RangeSet()
        : windowsOf(stays.shortAt(TimesInside.of(stays.proved()), stays.proved()));
  }

  @Override
  public boolean counts(int agent, long sinceMs) {
    return rule.narrowing()
        .ofCounted()
        .isTagged(mission.rosterHistory(agent).loosestSince(sinceMs));
  }

  /** The stays of all who were there. Those that trigger the rule are among them. */
  @Override
  public List<EventRange> eventsOf(long fromWindow, long toWindow) {
    return EventRange.joined(
        new Survey(fromWindow, toWindow)
            .proved().stream()
                .map(
                    one -> new EventRange(one.agent(), one.stay().firstSeq(), one.stay().lastSeq()))
                .toList());
  }

  @Override
  public RangeSet promisedWindows(long fromWindow, long toWindow) {
    return windowsOf(new Survey(fromWindow, toWindow).unmetAt(List.of(), List.of()));
  }

  /**
   * Besides the windows that a parked trigger breaks, it gives those that a parked agent's promise
   * would keep, since both should wait for a marker that may be on its way.
   */
  @Override
  public void brokenIfParked(long fromWindow, long toWindow, CloseWindows found) {
    List<Visit> promises = logged.promises();
    if (promises.isEmpty()) {
      return;
    }
    Survey stays = new Survey(fromWindow, toWindow);
    List<Visit> possible = stays.possible(List.of(), List.of());
    RangeSet broken =
        windowsOf(stays.shortAt(TimesInside.of(possible), stays.promised()))
            .minus(shortWindows(fromWindow, toWindow, List.of(), List.of()));
    RangeSet kept =
        promisedWindows(fromWindow, toWindow)
            .minus(windowsOf(stays.shortAt(stays.certain(stays.promised(), List.of()), possible)));
    for (Visit one : promises) {
      Stay promise = one.stay().promised();
      if (triggers(one)) {
        name(promise, broken, promise.awaitedOf(one.agent()), found);
      }
      if (counts(one.agent(), promise.fromMs())) {
        name(promise, kept, pieceOf(new Visit(one.agent(), promise)), found);
      }
    }
  }

  private boolean triggers(Visit one) {
    return mission
        .rosterHistory(one.agent())
        .loosestSince(one.stay().fromMs())
        .hasAnyOf(rule.spec().when());
  }

  @Override
  public void tooClose(long fromWindow, long toWindow, CloseWindows found) {
    tooClose(fromWindow, toWindow, List.of(), found);
  }

  /** It names each stay around an unmet instant that may trigger the rule, or is not certain. */
  @Override
  public void tooClose(
      long fromWindow, long toWindow, List<UnplacedPiece> unplaced, CloseWindows found) {
    Survey stays = new Survey(fromWindow, toWindow);
    RangeSet unmet = stays.unmetAt(unplaced, List.of());
    if (unmet.isEmpty()) {
      return;
    }
    TimesInside certain = stays.certain(stays.proved(), unplaced);
    for (Visit one : stays.possible(unplaced, List.of())) {
      RangeSet times = RangeSet.of(one.stay().fromMs(), one.stay().toMs() - 1);
      times = triggers(one) ? times : times.minus(certain.of(one.agent()));
      for (int i = 0; i < times.rangeCount(); i++) {
        RangeSet affected =
            unmet.within(firstRestingOnMs(times.first(i)), times.last(i) + rule.withinMs());
        name(windowsOf(affected), pieceOf(one), found);
      }
    }
  }

  /** A lookback of whole seconds is judged at each instant of its last second. */
  private long firstRestingOnMs(long presenceMs) {
    return Math.min(presenceMs, 2 * presenceMs + 1 - measure.restsToMs(presenceMs));
  }

  private void name(Stay stay, RangeSet windows, Missing piece, CloseWindows found) {
    long lastMs = stay.toMs() - 1 + rule.withinMs();
    name(windows.within(mission.windowOf(stay.fromMs()), mission.windowOf(lastMs)), piece, found);
  }

  private static void name(RangeSet windows, Missing piece, CloseWindows found) {
    for (int i = 0; i < windows.rangeCount(); i++) {
      found.accept(windows.first(i), windows.last(i) + 1, piece);
    }
  }

  private static Missing pieceOf(Visit one) {
    return piece(one.agent(), one.stay().firstSeq(), one.stay().lastSeq(), one.stay().fromMs());
  }

  @Override
  public boolean atRisk(long fromMs, long toMs, List<Suspect> suspects) {
    return mayComeClose(fromMs, toMs, suspects, List.of());
  }

  @Override
  public boolean mayComeClose(long fromMs, long toMs, List<Suspect> suspects) {
    return mayComeClose(fromMs, toMs, suspects, List.of());
  }

  @Override
  public boolean mayComeClose(
      long fromMs, long toMs, List<Suspect> suspects, List<UnplacedPiece> unplaced) {
    Survey stays = new Survey(mission.windowOf(fromMs), mission.windowOf(toMs));
    return !stays.unmetAt(unplaced, suspects).isEmpty();
  }

  @Override
  public @Nullable Finding judge(long window) {
    return null;
  }

  @Override
  public Run judgeFrom(long window, long end) {
    return new Run(null, end);
  }

  @Override
  public Outlook outlook() {
    return Outlook.NONE;
  }

  @Override
  public Usage usage(long nowMs) {
    long inside = logged.openVisits().filter(one -> counts(one.agent(), nowMs)).count();
    return new Usage(inside, rule.bound(cell).breaksAt(), false);
  }

  @Override
  public @Nullable PlaceState preview(List<Fact> unmerged, long nowMs) {
    return null;
  }

  @Override
  public void merge(Fact fact, Span changed) {
    Span withLookback = (fromMs, throughMs) -> changed.accept(fromMs, throughMs + rule.withinMs());
    if (fact instanceof Near(SurePresence(Presence times))) {
      sure.merge(times, withLookback);
    } else {
      super.merge(fact, withLookback);
    }
  }

  @Override
  public boolean knows(Fact fact) {
    return fact instanceof Near(SurePresence(Presence times))
        ? sure.knows(times)
        : super.knows(fact);
  }

  @Override
  public boolean knowsForGood(Fact fact) {
    return fact instanceof Near(SurePresence(Presence times))
        ? sure.knowsForGood(times)
        : super.knowsForGood(fact);
  }

  @Override
  public void findPromisesSettledBy(Fact fact, Span ended, Span proved) {
    if (fact instanceof Near(SurePresence(Presence times))) {
      sure.findPromisesSettledBy(times, ended, proved);
    } else {
      super.findPromisesSettledBy(fact, ended, proved);
    }
  }

  @Override
  public void endPromises(IntToLongFunction sealedSeqs, Span ended) {
    super.endPromises(sealedSeqs, ended);
    sure.endPromises(sealedSeqs, ended);
  }

  @Override
  public void follow(Rule next) {
    super.follow(next);
    sure.follow(next);
  }

  @Override
  public boolean withdraw(LaterOrders laterOrders, int changeNumber) {
    boolean withdrawn = sure.withdraw(laterOrders.ignoringKeys(), changeNumber);
    return super.withdraw(laterOrders, changeNumber) || withdrawn;
  }

  @Override
  public boolean endServices() {
    boolean shortened = sure.endServices();
    return super.endServices() || shortened;
  }

  @Override
  public List<Fact> facts(int ruleIndex, int place, long fromMs, long toMs) {
    List<Fact> facts = new ArrayList<>(super.facts(ruleIndex, place, fromMs, toMs));
    sure.facts(ruleIndex, place, fromMs, toMs)
        .forEach(times -> facts.add(new Near(SurePresence.of(times))));
    return facts;
  }

  @Override
  public void forget(long fromMs, long toMs) {
    super.forget(fromMs, toMs - rule.withinMs());
    sure.forget(fromMs, toMs - rule.withinMs());
  }

  @Override
  public void forEachEarlierPiece(long timeMs, EarlierPieces pieces) {
    logged.forEachEarlierPiece(timeMs - rule.lookbackMs(), pieces);
    logged.forEachEarlierPiece(timeMs, pieces);
  }

  @Override
  public void write(ByteWriter out) {
    super.write(out);
    sure.write(out);
  }

  @Override
  public void restore(ByteReader in) {
    super.restore(in);
    sure.restore(in);
  }
}
