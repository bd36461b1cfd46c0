package jigsaw.rules.budget;

import java.util.List;
import java.util.stream.Stream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.geo.Locator;
import jigsaw.core.geo.Places;
import jigsaw.core.log.EventView;
import jigsaw.core.report.Columns;
import jigsaw.core.report.DoubtTerms;
import jigsaw.core.report.Fact;
import jigsaw.core.report.FoldSink;
import jigsaw.core.report.LaterOrders;
import jigsaw.core.report.Near;
import jigsaw.core.rule.BatchLeeway;
import jigsaw.core.rule.PlaceState;
import jigsaw.core.rule.Reducer;
import jigsaw.core.rule.Rule;
import jigsaw.core.rule.Summary;
import jigsaw.core.rule.Urgency;
import jigsaw.core.rule.Watch;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Tolerance;
import org.jspecify.annotations.Nullable;

/** Adds up the amounts of a zone's pieces within the lookback, by whole seconds. */
record TotalSummary(Rule rule, WarnShare warn) implements Summary {
  /** More than any mission has. */
  static final int STAND_IN_SQUADS = 1 << 21;

  /** An emission of this share of a budget is urgent by itself. */
  static final int LARGE_SHARE_DIVISOR = 500;

  /**
   * Totals of one squad merge by their maximum, so a moved one goes by a number that no squad has.
   * It then counts twice in most lookbacks, which errs towards too close to call.
   */
  @Override
  public @Nullable List<? extends Fact> movedByUpTo(Fact fact, long byMs) {
    long beyondMs = Math.abs(byMs) - spareMs();
    if (beyondMs <= 0) {
      return withoutInset(fact);
    }
    long seconds = Long.signum(byMs) * Math.ceilDiv(beyondMs, 1000);
    if (Math.abs(byMs) > rule.withinMs()) {
      return null;
    }
    if (fact instanceof Near(Emitter named)) {
      return List.of(new Near(named.movedBy(seconds)));
    }
    SquadTotal total = (SquadTotal) Near.unwrapped(fact);
    int standIn =
        total.squad() + STAND_IN_SQUADS * ((byMs > 0 ? 1 : 2) + (fact instanceof Near ? 2 : 0));
    return Stream.concat(
            withoutInset(fact).stream(), Stream.of(new Near(total.movedBy(seconds, standIn))))
        .toList();
  }

  @Override
  public List<? extends Fact> forHiddenLag(Fact fact, long byMs) {
    long seconds =
        Math.clamp(Math.ceilDiv(Math.abs(byMs) - spareMs(), 1000), 0, HiddenMoves.MOST_SECONDS);
    List<Near> copies = HiddenMoves.of(fact, Long.signum(byMs) * (int) seconds);
    return Stream.concat(withoutInset(fact).stream(), copies.stream()).toList();
  }

  @Override
  public boolean isMoved(Fact fact) {
    return fact instanceof Near(SquadTotal total) && HiddenMoves.isCopy(total.squad());
  }

  /** With no inset a total is moved by whole seconds, which is further than agents' clocks need. */
  long spareMs() {
    Tolerance tolerance = rule.mission().tolerance();
    return 1000 * tolerance.clockSeconds() - tolerance.clockMs();
  }

  static List<Fact> withoutInset(Fact fact) {
    return fact instanceof SquadTotal total && !total.inset().isNone()
        ? List.of(total.with(Inset.NONE))
        : List.of();
  }

  @Override
  public long lastAffectedMs(long pieceMs) {
    return pieceMs / 1000 * 1000 + rule.withinMs() - 1;
  }

  @Override
  public DoubtTerms.Unplaced weigh(EventView emit) {
    return new DoubtTerms.Unplaced(0, rule.filter().amountOf(emit));
  }

  @Override
  public long unnamedMs() {
    return rule.withinMs();
  }

  /** A change takes back the totals in which the roster has a say. */
  @Override
  public long owedFromMs(long changeMs) {
    return rule.narrowing().narrowsAny() ? changeMs : Mission.NO_END;
  }

  @Override
  public Watch newWatch(int agent) {
    Locator locator = new Locator(rule.places());
    return (event, hot) -> {
      int[] zones = rule.filter().takes(event) ? locator.holding(event) : Places.NONE;
      if (zones.length > 0 && rule.narrowing().narrowsAny()) {
        zones = rule.filter().placesOf(agent, event);
      }
      for (int zone : zones) {
        if (hot || isLarge(rule, event, zone)) {
          return Urgency.NOW;
        }
      }
      return zones.length == 0 ? Urgency.LATER : Urgency.SOON;
    };
  }

  @Override
  public TotalPrecheck precheck() {
    return new TotalPrecheck(rule);
  }

  @Override
  public Reducer newReducer(int squad, FoldSink sink) {
    return new EmissionReducer(rule, squad, sink);
  }

  @Override
  public PlaceState newPlaceState(int place) {
    return !rule.hasUncertainPieces(place)
        ? new ZoneState(rule, place)
        : new TolerantZone(rule, place);
  }

  @Override
  public BatchLeeway newLeeway(int agent) {
    return rule.withinMs() < ZoneLeeway.LEAST_LOOKBACK_MS ? BatchLeeway.NONE : new ZoneLeeway(rule);
  }

  @Override
  public Fact readFact(int place, Columns columns, ByteReader in) {
    int squad = columns.source.readIndex(in);
    long second = columns.second.read(in);
    return readTotal(place, squad, second, in.varint(), in);
  }

  @Override
  public Fact readNearFact(int place, Columns columns, ByteReader in) {
    int source = columns.source.readIndex(in);
    long second = columns.second.read(in);
    long flagged = in.varint();
    return flagged == Emitter.NO_TOTAL
        ? Emitter.readRest(rule.index(), place, source, second, columns, in)
        : readTotal(place, source, second, flagged, in);
  }

  private Fact readTotal(int place, int squad, long second, long flagged, ByteReader in) {
    long total = flagged >>> 1;
    long large = (flagged & 1) == 0 ? 0 : in.varint();
    Inset inset = Inset.NONE;
    if ((flagged & 1) != 0 && large == SquadTotal.INSET_FOLLOWS) {
      inset = Inset.read(total, in);
      large = in.varint();
    }
    return new SquadTotal(
        rule.index(),
        place,
        squad,
        second,
        total,
        Math.clamp(large, 0, total),
        rule.narrowing().narrows(place) ? LaterOrders.readVersion(in) : LaterOrders.NOT_STATED,
        inset);
  }

  static boolean isLarge(Rule rule, EventView emit, int zone) {
    return rule.filter().amountOf(emit) >= rule.bound(zone).breaksAt() / LARGE_SHARE_DIVISOR;
  }
}
