package jigsaw.rules.separation;

import java.util.List;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.geo.Locator;
import jigsaw.core.report.Columns;
import jigsaw.core.report.Fact;
import jigsaw.core.report.FoldSink;
import jigsaw.core.report.Near;
import jigsaw.core.rule.PlaceState;
import jigsaw.core.rule.Reach;
import jigsaw.core.rule.Reducer;
import jigsaw.core.rule.Rule;
import jigsaw.core.rule.Summary;
import jigsaw.core.rule.Urgency;
import jigsaw.core.rule.Watch;
import jigsaw.core.spec.Roster;
import org.jspecify.annotations.Nullable;

/** Sums up where each agent was, second by second. */
final class MovementSummary implements Summary {
  final Rule rule;
  final Reach reach;
  private final List<Spacing> spacings;
  private volatile @Nullable Roster roster;

  MovementSummary(Rule rule) {
    this.rule = rule;
    reach = new Reach(rule.mission());
    spacings = rule.spec().places().stream().map(place -> Spacing.at(rule.spec(), place)).toList();
  }

  /** Only a shard asks, so the roster is indexed when it first does. */
  int squadOf(int agent) {
    Roster known = roster;
    if (known == null) {
      known = new Roster(rule.mission());
      roster = known;
    }
    return known.squadOf(agent);
  }

  Spacing spacing(int place) {
    return spacings.get(place);
  }

  /** An agent cannot know where the others are, so only a hint makes its fixes urgent. */
  @Override
  public Watch newWatch(int agent) {
    Locator locator = new Locator(rule.places());
    return (event, hot) ->
        !rule.concerns(rule.mission().agents().get(agent)) || locator.holding(event).length == 0
            ? Urgency.LATER
            : hot ? Urgency.NOW : Urgency.SOON;
  }

  @Override
  public Reducer newReducer(int squad, FoldSink sink) {
    return new MovementReducer(this, squad, sink);
  }

  @Override
  public PlaceState newPlaceState(int place) {
    return new SeparationState(rule, place);
  }

  @Override
  public Fact readFact(int place, Columns columns, ByteReader in) {
    return in.skipIfNext(Parking.FORM)
        ? Parking.read(rule.index(), place, columns, in)
        : Movement.read(rule.index(), place, columns, in);
  }

  /** A parked agent needs no allowance, since the legs on either side of its stay get one. */
  @Override
  public List<Near> movedByUpTo(Fact fact, long byMs) {
    return fact instanceof Movement movement
        ? List.of(new Near(movement.laggingBy(Math.abs(byMs))))
        : List.of();
  }

  /** A doubt ends just before the next fix, and a lost fix may have the same stamp as that. */
  @Override
  public long lastAffectedMs(long pieceMs) {
    return pieceMs + SeparationType.PAIRED_MS;
  }
}
