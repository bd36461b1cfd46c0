package jigsaw.rules.budget;

import java.util.List;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.log.EventView;
import jigsaw.core.report.Columns;
import jigsaw.core.report.DoubtTerms;
import jigsaw.core.report.Fact;
import jigsaw.core.report.FoldSink;
import jigsaw.core.rule.PlaceState;
import jigsaw.core.rule.Reducer;
import jigsaw.core.rule.Summary;
import jigsaw.core.rule.Urgency;
import jigsaw.core.rule.Watch;
import org.jspecify.annotations.Nullable;

/** The usual totals, for a zone whose total must reach a number. */
record ShortTotalSummary(TotalSummary totals) implements Summary {
  /** No action brings a shortfall nearer. */
  @Override
  public Watch newWatch(int agent) {
    return (_, _) -> Urgency.LATER;
  }

  @Override
  public Reducer newReducer(int squad, FoldSink sink) {
    return totals.newReducer(squad, sink);
  }

  @Override
  public PlaceState newPlaceState(int place) {
    return new ShortZone(totals.rule(), place);
  }

  @Override
  public Fact readFact(int place, Columns columns, ByteReader in) {
    return totals.readFact(place, columns, in);
  }

  @Override
  public Fact readNearFact(int place, Columns columns, ByteReader in) {
    return totals.readNearFact(place, columns, in);
  }

  @Override
  public DoubtTerms.Unplaced weigh(EventView piece) {
    return totals.weigh(piece);
  }

  /** No fact can take a total out of its second, so a move beyond the rounding is doubt. */
  @Override
  public @Nullable List<? extends Fact> movedByUpTo(Fact fact, long byMs) {
    return Math.abs(byMs) <= totals.spareMs() ? totals.movedByUpTo(fact, byMs) : null;
  }

  @Override
  public List<? extends Fact> forHiddenLag(Fact fact, long byMs) {
    return TotalSummary.withoutInset(fact);
  }

  @Override
  public long lastAffectedMs(long pieceMs) {
    return totals.lastAffectedMs(pieceMs);
  }

  @Override
  public long unnamedMs() {
    return totals.unnamedMs();
  }

  @Override
  public long owedFromMs(long changeMs) {
    return totals.owedFromMs(changeMs);
  }
}
