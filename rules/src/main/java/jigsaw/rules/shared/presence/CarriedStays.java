package jigsaw.rules.shared.presence;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import jigsaw.core.log.EventView;
import jigsaw.core.report.Doubt;
import jigsaw.core.report.FoldSink;
import jigsaw.core.report.Near;
import jigsaw.core.spec.StandDowns;
import jigsaw.core.spec.Tolerance;

/**
 * Finds the stays of an agent that is stood down. Its fixes count like any other's. But it may be
 * switched off and carried away at any moment, so only a next event that comes promptly proves that
 * it stayed. No marker does, and an off promises nothing.
 */
final class CarriedStays {
  private final StaySummary summary;
  private final int agent;
  private final FoldSink sink;
  private final StandDowns standDowns;
  private final Tolerance tolerance;

  CarriedStays(StaySummary summary, int agent, FoldSink sink) {
    this.summary = summary;
    this.agent = agent;
    this.sink = sink;
    standDowns = summary.rule().mission().service(agent).standDowns();
    tolerance = summary.rule().mission().tolerance();
  }

  /** By cell, the stays that these consecutive events prove while the agent is stood down. */
  Map<Integer, List<Stay>> proved(
      List<? extends EventView> events, Function<EventView, int[]> cellsOf) {
    Map<Integer, List<Stay>> byCell = new TreeMap<>();
    for (int i = 0; i < events.size(); i++) {
      EventView event = events.get(i);
      boolean last = i + 1 == events.size();
      EventView next = last ? event : events.get(i + 1);
      boolean stayed = isPrompt(event, next) && !event.hidesPosition();
      long toMs = Math.max(event.timeMs() + 1, stayed ? next.timeMs() : 0);
      Stay whole = new Stay(event.timeMs(), toMs, event.seq(), next.seq(), last);
      for (int cell : cellsOf.apply(event)) {
        for (Stay part : whole.whileStoodDown(standDowns)) {
          Stay.addTo(byCell.computeIfAbsent(cell, _ -> new ArrayList<>()), part);
        }
      }
    }
    return byCell;
  }

  /** Reports where the tolerance allows it to have been, apart from its silences. */
  void foldNear(List<? extends EventView> events) {
    NearStays walk = new NearStays(summary, this::reportNear);
    for (int from = 0, to = 1; from < events.size() && !tolerance.isNone(); to++) {
      if (to == events.size() || !isPrompt(events.get(to - 1), events.get(to))) {
        walk.fold(agent, List.copyOf(events.subList(from, to)), 0, false);
        from = to;
      }
    }
  }

  /** No Clear has waited for the agent, so the shard is told to look at those that it has given. */
  void reportNear(Presence whole) {
    List<Stay> stays = new ArrayList<>();
    for (Stay stay : whole.stays()) {
      stay.whileStoodDown(standDowns).forEach(part -> Stay.addTo(stays, part));
    }
    if (!stays.isEmpty()) {
      Presence near = Presence.of(summary.rule(), whole.place(), agent, stays);
      sink.fact(new Near(near));
      sink.doubt(
          Doubt.ofLatePiece(
              near.rule(),
              near.place(),
              agent,
              stays.getLast().lastSeq(),
              near.fromMs(),
              near.throughMs()));
    }
  }

  private boolean isPrompt(EventView event, EventView next) {
    long gapMs = next.timeMs() - event.timeMs();
    return gapMs >= 0 && gapMs <= tolerance.longestPromptGapMs();
  }
}
