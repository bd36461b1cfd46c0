package jigsaw.summary.late;

import java.util.List;
import jigsaw.core.log.DecodedRun;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.log.EventView;
import jigsaw.core.rule.Reducer;
import jigsaw.core.rule.Rule;
import jigsaw.core.rule.Rulebook;

/**
 * One agent's collects that name a site. While another region's order may have changed that site,
 * nobody here can say what such a collect counts for. It then stands in the log like a gap: later
 * events still prove Violations, and nothing is sealed until it has been read back.
 */
public record NamingCollects(
    Rulebook rulebook, int agent, List<Reducer> reducers, LatePieces late) {

  public boolean isAnyAwaitedIn(DecodedRun run) {
    for (int i = 0; i < run.actionCount(); i++) {
      if (isAwaited(run.action(i))) {
        return true;
      }
    }
    Event held = run.late();
    return held != null && isAwaited(held);
  }

  /** Takes events that are read back. A sighting counts once, however often it is reported. */
  public void foldAgain(DecodedRun run) {
    for (int i = 0; i < run.actionCount(); i++) {
      if (mayWait(run.action(i))) {
        fold(run.action(i).toEvent());
      }
    }
    Event held = run.late();
    if (held != null && mayWait(held)) {
      fold(held);
      late.noteUnawaited(held);
    }
  }

  private void fold(Event collect) {
    for (Rule rule : rulebook.rules()) {
      if (rule.spec().hasSites()) {
        reducers.get(rule.index()).foldPast(agent, List.of(collect), _ -> true);
      }
    }
  }

  private boolean isAwaited(EventView event) {
    return mayWait(event)
        && rulebook.rules().stream().anyMatch(rule -> rule.filter().namesAwaitedPlace(event));
  }

  private boolean mayWait(EventView event) {
    return event.type() == EventType.COLLECT
        && rulebook.mission().homes().isSlice()
        && !event.site().isEmpty()
        && event.timeMs() >= rulebook.mission().countsFromMs(agent);
  }
}
