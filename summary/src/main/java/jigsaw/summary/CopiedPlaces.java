package jigsaw.summary;

import java.util.function.IntPredicate;
import jigsaw.core.log.DecodedRun;
import jigsaw.core.log.Event;
import jigsaw.core.report.Breach;
import jigsaw.core.report.Coverage;
import jigsaw.core.report.Doubt;
import jigsaw.core.report.Fact;
import jigsaw.core.report.FoldSink;
import jigsaw.core.rule.Reach;
import jigsaw.core.rule.Rule;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.rule.Track;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.summary.late.LatePieces;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link Lookback} owes to copies of other regions' places. Unlike a place that an order
 * adds, a copy may begin in the past. It then needs the stays since, and the notices of late
 * pieces, for which its owner may have to mark Clears. A place whose rule looks back at presence
 * needs its past stays too.
 */
final class CopiedPlaces implements FoldSink {
  private final Rulebook rulebook;
  private final int agent;
  private final Lookback.Task task;
  private final FoldSink sink;
  private final Track[] ofCells;
  private final AgentTracks stays;

  private CopiedPlaces(Rulebook rulebook, int agent, Lookback.Task task, FoldSink sink) {
    this.rulebook = rulebook;
    this.agent = agent;
    this.task = task;
    this.sink = sink;
    int squad = rulebook.roster().squadOf(agent);
    ofCells =
        rulebook.rules().stream()
            .<Track>map(
                rule ->
                    rule.filter().reads().position()
                        ? rule.summary().newReducer(squad, this).newTrack(agent)
                        : (_, _, _) -> {})
            .toArray(Track[]::new);
    stays = new AgentTracks(rulebook, agent, ofCells);
  }

  /** Null if the task has no such copy. */
  static @Nullable CopiedPlaces of(
      Rulebook rulebook, int agent, Lookback.Task task, FoldSink sink) {
    for (Rule rule : rulebook.rules()) {
      if (rule.placesAfter(task.afterChangeNumber()).anyMatch(place -> isCopy(rule, place, task))) {
        return new CopiedPlaces(rulebook, agent, task, sink);
      }
    }
    return null;
  }

  /** Whether every place that came after that version is a copy outside the agent's bound. */
  static boolean areAllBeyond(Rulebook rulebook, int changeNumber, int agent) {
    AgentSpec row = rulebook.mission().rosterHistory(agent).loosestSince(0);
    for (Rule rule : rulebook.rules()) {
      IntPredicate isBeyond =
          place ->
              rulebook.mission().isForeign(rule.index(), place)
                  && rule.spec().scope() != RuleSpec.Scope.FLEET
                  && rulebook.reach().earliestMs(row, null, rule, place, Event.MAX_TIME_MS)
                      == Reach.NEVER;
      if (!rule.placesAfter(changeNumber).allMatch(isBeyond)) {
        return false;
      }
    }
    return true;
  }

  private static boolean isCopy(Rule rule, int place, Lookback.Task task) {
    return task.adds(rule, place)
        && (rule.mission().isForeign(rule.index(), place)
            || (rule.withinMs() > 0 && rule.filter().reads().position()));
  }

  /**
   * Takes an event, with the next one if that is owed too.
   *
   * @param carried the fix that earlier events with no word on the position have carried up to it
   */
  void fold(@Nullable Event carried, Event event, @Nullable Event next) {
    if (carried != null) {
      stays.bridge(carried, event);
    }
    DecodedRun run = DecodedRun.of(agent, event);
    stays.fold(run, null, next);
    stays.flush();
    Event held = run.late();
    if (held != null && held.timeMs() >= rulebook.mission().countsFromMs(agent)) {
      for (Track track : ofCells) {
        track.foldLate(DecodedRun.of(agent, held));
      }
      LatePieces.announce(rulebook, agent, held, event.timeMs(), ofCells, this);
    }
  }

  @Override
  public void fact(Fact fact) {
    if (isCopy(rulebook.rules().get(fact.rule()), fact.place(), task)) {
      sink.fact(fact);
    }
  }

  @Override
  public void doubt(Doubt doubt) {
    if (doubt.place() != Doubt.ANY_PLACE
        && isCopy(rulebook.rules().get(doubt.rule()), doubt.place(), task)) {
      sink.doubt(doubt);
    }
  }

  @Override
  public void breach(Breach breach) {}

  @Override
  public void coverage(Coverage coverage) {}
}
