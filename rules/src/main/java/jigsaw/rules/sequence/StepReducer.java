package jigsaw.rules.sequence;

import java.util.List;
import java.util.function.IntPredicate;
import jigsaw.core.geo.Places;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventView;
import jigsaw.core.report.FoldSink;
import jigsaw.core.report.Near;
import jigsaw.core.rule.Reducer;
import jigsaw.core.rule.Rule;
import jigsaw.core.rule.Track;

/** A squad keeps nothing for this rule. Its marks merge on their way to the shard. */
record StepReducer(Rule rule, StepFilter steps, FoldSink sink) implements Reducer {
  @Override
  public Track newTrack(int agent) {
    return (run, _, _) -> {
      for (int i = 0; i < run.actionCount(); i++) {
        fold(agent, run.action(i), _ -> true);
      }
    };
  }

  @Override
  public void foldPast(int agent, List<Event> events, IntPredicate added) {
    events.forEach(event -> fold(agent, event, added));
  }

  private void fold(int agent, EventView event, IntPredicate added) {
    int possible = steps.possible(agent, event);
    if (possible == 0) {
      return;
    }
    List<Deed> deed = List.of(new Deed(event.timeMs(), agent, event.seq()));
    int[] shown = rule.filter().placesOf(agent, event);
    for (int place : Places.only(rule.filter().placesBeside(agent, event, shown), added)) {
      report(deed, place, possible, 0);
    }
    for (int place : Places.only(shown, added)) {
      report(deed, place, possible, steps.certain(possible, event));
    }
  }

  private void report(List<Deed> deed, int place, int possible, int certain) {
    for (int step = 0; step < steps.count(); step++) {
      if ((possible >> step & 1) != 0) {
        Mark mark = new Mark(rule.index(), place, step, deed, rule.mission().changeNumber());
        sink.fact((certain >> step & 1) != 0 ? mark : new Near(mark));
      }
    }
  }
}
