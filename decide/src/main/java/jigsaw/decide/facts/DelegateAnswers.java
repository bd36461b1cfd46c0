package jigsaw.decide.facts;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import jigsaw.core.report.EventRequest;
import jigsaw.core.report.EventResponse;
import jigsaw.core.rule.PlaceState;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.EventRange;
import jigsaw.decide.coverage.FleetCoverage;
import org.jspecify.annotations.Nullable;

/** A delegate's events are its seconds, so a place's totals answer event requests for it. */
record DelegateAnswers(Mission mission, FleetCoverage coverage, PlaceState state) {
  /** {@code open} is the request that is pending for the same window, if any. */
  List<EventResponse> to(EventRequest request, @Nullable PendingRequest open) {
    List<EventResponse> answers = new ArrayList<>(0);
    for (int squad : request.squads()) {
      int agent = coverage.firstMemberOf(squad);
      if (mission.isDelegate(agent)) {
        // The totals may have left memory since the request was made.
        long amount =
            Stream.ofNullable(open)
                .flatMap(pending -> pending.eventResponses().stream())
                .filter(held -> held.squad() == squad && held.toMs() == request.toMs())
                .mapToLong(EventResponse::amount)
                .reduce(state.amountOf(squad, request), Math::max);
        EventRange seconds =
            new EventRange(agent, request.fromMs() / 1000, request.toMs() / 1000 - 1);
        answers.add(
            new EventResponse(
                request.rule(),
                request.place(),
                request.window(),
                squad,
                amount,
                List.of(seconds),
                false,
                request.toMs()));
      }
    }
    return answers;
  }
}
