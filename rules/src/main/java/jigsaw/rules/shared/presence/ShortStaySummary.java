package jigsaw.rules.shared.presence;

import java.util.List;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.report.Columns;
import jigsaw.core.report.Fact;
import jigsaw.core.report.FoldSink;
import jigsaw.core.report.Near;
import jigsaw.core.rule.PlaceState;
import jigsaw.core.rule.Reducer;
import jigsaw.core.rule.Rule;
import jigsaw.core.rule.Summary;
import jigsaw.core.rule.Urgency;
import jigsaw.core.rule.Watch;
import jigsaw.core.spec.AgentSpec;
import jigsaw.rules.shared.shortfall.PlaceHome;
import org.jspecify.annotations.Nullable;

/**
 * Finds the stays in cells that must hold enough presence. Beside the logged and the possible ones,
 * it reports the {@link SureStays} of the agents that count towards the number.
 *
 * @param prompt reports the stays of agents with a {@code when} tag, which can complete a proof
 * @param deferred reports the others, which can wait for their markers
 */
public record ShortStaySummary(
    Rule rule, StayMeasure measure, StaySummary prompt, StaySummary deferred) implements Summary {
  public static ShortStaySummary of(Rule rule, StayMeasure measure) {
    return new ShortStaySummary(
        rule, measure, StaySummary.over(rule, measure), StaySummary.atAnInstant(rule));
  }

  /** The shard cannot shorten a sure stay, so the stay allows for the clocks beforehand. */
  static long clockErrorMs(Rule rule, int cell) {
    return PlaceHome.of(rule, cell).clockErrorMs(rule.mission().tolerance().clockMs());
  }

  private AgentSpec loosestRowOf(int agent) {
    return rule.mission().rosterHistory(agent).loosestSince(0);
  }

  private boolean triggers(int agent) {
    return loosestRowOf(agent).hasAnyOf(rule.spec().when());
  }

  @Override
  public Watch newWatch(int agent) {
    return triggers(agent) ? prompt.newWatch(agent) : (_, _) -> Urgency.LATER;
  }

  @Override
  public Reducer newReducer(int squad, FoldSink sink) {
    Reducer ofTriggers = prompt.newReducer(squad, sink);
    Reducer ofOthers = deferred.newReducer(squad, sink);
    return agent -> (triggers(agent) ? ofTriggers : ofOthers).newTrack(agent);
  }

  @Override
  public PlaceState newPlaceState(int place) {
    return new ShortCell(rule, place, measure);
  }

  @Override
  public Fact readFact(int place, Columns columns, ByteReader in) {
    return prompt.readFact(place, columns, in);
  }

  @Override
  public Fact readNearFact(int place, Columns columns, ByteReader in) {
    Presence first = (Presence) readFact(place, columns, in);
    return first.stays().isEmpty() ? SurePresence.of(readFact(place, columns, in)) : first;
  }

  @Override
  public @Nullable List<? extends Fact> movedByUpTo(Fact fact, long byMs) {
    return fact instanceof Near(SurePresence _)
            && Math.abs(byMs) > rule.mission().tolerance().clockMs()
        ? null
        : prompt.movedByUpTo(fact, byMs);
  }

  @Override
  public long lastAffectedMs(long pieceMs) {
    return prompt.lastAffectedMs(pieceMs);
  }

  @Override
  public long owedFromMs(long changeMs) {
    return prompt.owedFromMs(changeMs);
  }
}
