package jigsaw.rules.shared.presence;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import jigsaw.core.log.RangeSet;
import jigsaw.core.rule.NearMisses.CloseWindows;
import jigsaw.core.rule.Rule;
import jigsaw.core.spec.Mission;
import jigsaw.rules.shared.presence.CellState.Visit;

/**
 * What the offs in one cell have promised, and no later marker or event has proved. A robot that
 * has left early in a jam has signed just what one that stayed has, so a promise proves nothing.
 */
record PromisedStays(Rule rule, CellState logged, CellState near) {
  /** Finds the windows that these visits break, with each agent that takes part. */
  interface Measure {
    void name(List<Visit> visits, long fromWindow, long toWindow, CloseWindows found);
  }

  /** See {@link jigsaw.core.rule.NearMisses#promisedWindows}. */
  RangeSet windows(long fromWindow, long toWindow) {
    RangeSet windows = new RangeSet();
    for (List<Visit> promises : List.of(logged.promises(), near.promises())) {
      promises.forEach(visit -> windows.addAll(windowsOf(visit.stay(), fromWindow, toWindow)));
    }
    return windows;
  }

  private RangeSet windowsOf(Stay stay, long fromWindow, long toWindow) {
    Mission mission = rule.mission();
    return RangeSet.of(
        Math.max(fromWindow, mission.windowOf(stay.provedToMs())),
        Math.min(toWindow - 1, mission.windowOf(stay.toMs() - 1 + rule.lookbackMs())));
  }

  /** See {@link jigsaw.core.rule.NearMisses#brokenIfParked}. */
  void nameParked(long fromWindow, long toWindow, Measure measure, CloseWindows found) {
    // Another region may have sent a logged promise as a near one. See Presence.countedByRoster.
    List<Visit> promises =
        Stream.concat(
                logged.promises().stream(),
                near.promises().stream().filter(visit -> visit.stay().open()))
            .map(visit -> new Visit(visit.agent(), visit.stay().promised()))
            .toList();
    if (promises.isEmpty()) {
      return;
    }
    long fromMs = rule.mission().startOf(fromWindow) - rule.withinMs();
    long toMs = rule.mission().startOf(toWindow);
    List<Visit> visits = new ArrayList<>(logged.provedVisits(fromMs, toMs));
    visits.addAll(logged.counted(promises, fromMs, toMs));
    measure.name(
        visits,
        fromWindow,
        toWindow,
        (from, to, piece) -> {
          for (Visit promise : promises) {
            RangeSet windows = windowsOf(promise.stay(), from, to);
            if (promise.agent() == piece.agent() && !windows.isEmpty()) {
              found.accept(
                  windows.first(0), windows.max() + 1, promise.stay().awaitedOf(promise.agent()));
            }
          }
        });
  }
}
