package jigsaw.rules.separation;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.log.Event;
import jigsaw.core.log.RangeSet;
import jigsaw.core.report.EventRequest;
import jigsaw.core.report.EventResponse;
import jigsaw.core.report.FoldSink;
import jigsaw.core.rule.Reducer;
import jigsaw.core.rule.Rule;
import jigsaw.core.rule.Track;
import jigsaw.core.verdict.EventRange;

/** A squad keeps nothing for this rule. It reads the stored events when it is asked for details. */
record MovementReducer(MovementSummary summary, int squad, FoldSink sink) implements Reducer {
  @Override
  public Track newTrack(int agent) {
    Rule rule = summary.rule;
    return rule.concerns(rule.mission().rosterHistory(agent).loosestSince(0))
        ? new MovementTrack(summary, agent, sink)
        : (_, _, _) -> {};
  }

  @Override
  public Reading prepare(EventRequest request, FoldedEvents folded) {
    return () ->
        !wanted(request, folded).keySet().stream()
            .allMatch(agent -> folded.isAtHand(agent, request.fromMs(), request.toMs()));
  }

  /** What is neither found nor known to have expired stays unanswered, and is asked for again. */
  @Override
  public EventResponse respondTo(EventRequest request, FoldedEvents folded) {
    if (request.place() >= summary.rule.places().count()) {
      throw new MalformedException("rule " + request.rule() + " has no place " + request.place());
    }
    wanted(request, folded)
        .forEach(
            (agent, seqs) -> {
              Map<Long, Event> found = new TreeMap<>();
              folded.scan(
                  agent,
                  request.fromMs(),
                  request.toMs(),
                  batch ->
                      batch.events().stream()
                          .filter(event -> seqs.contains(event.seq()))
                          .forEach(event -> found.put(event.seq(), event)));
              new Legs(summary, agent)
                  .detail(request.place(), List.copyOf(found.values()), sink::fact);
              reportExpired(request, agent, seqs.sharedWith(folded.expiredOf(agent)));
            });
    return new EventResponse(
        request.rule(), request.place(), request.window(), squad, 0, List.of());
  }

  /** The stamps have gone with the events, so each second that was asked about is told. */
  private void reportExpired(EventRequest request, int agent, RangeSet seqs) {
    RangeSet steps = new RangeSet();
    for (int i = 0; i < seqs.rangeCount(); i++) {
      steps.add(2 * seqs.first(i) - 1, 2 * seqs.last(i) + 1);
    }
    for (long second = request.fromMs() / 1000;
        1000 * second < request.toMs() && !steps.isEmpty();
        second++) {
      sink.fact(
          new Movement(
              request.rule(),
              request.place(),
              agent,
              second,
              0,
              null,
              List.of(),
              Movement.NO_STEPS,
              steps,
              List.of()));
    }
  }

  private static Map<Integer, RangeSet> wanted(EventRequest request, FoldedEvents folded) {
    Map<Integer, RangeSet> byAgent = new TreeMap<>();
    for (EventRange range : request.events()) {
      if (folded.members().contains(range.agent())) {
        byAgent
            .computeIfAbsent(range.agent(), _ -> new RangeSet())
            .add(range.first(), range.last());
      }
    }
    return byAgent;
  }
}
