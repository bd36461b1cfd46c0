package jigsaw.decide.facts;

import java.util.List;
import java.util.Map;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.RangeSet;
import jigsaw.core.report.EventRequest;
import jigsaw.core.report.EventResponse;
import jigsaw.core.rule.PlaceState;
import jigsaw.core.spec.Mission;
import jigsaw.decide.coverage.FleetCoverage;

/** What a {@link BreachFinder} keeps because other regions' agents can reach its place. */
final class GuestEvidence {
  final ForeignProofs proofs = new ForeignProofs();

  final SpareRequests spares = new SpareRequests();

  private final FleetCoverage coverage;
  private final PlaceState state;

  /** The finder's own, by the last window of each. */
  private final Map<Long, PendingRequest> pendingRequests;

  GuestEvidence(
      FleetCoverage coverage, PlaceState state, Map<Long, PendingRequest> pendingRequests) {
    this.coverage = coverage;
    this.state = state;
    this.pendingRequests = pendingRequests;
  }

  /** Drops the proofs of windows that are found broken, unless a request still waits for them. */
  void forgetProofs(RangeSet found, long shownTo) {
    if (!proofs.isEmpty()) {
      RangeSet unproved = new RangeSet();
      pendingRequests.forEach((last, pending) -> unproved.add(pending.firstWindow(), last));
      proofs.forget(found.minus(unproved), shownTo);
    }
  }

  boolean areAskedBy(EventRequest request) {
    return request.squads().stream().anyMatch(coverage::isGuest);
  }

  List<EventResponse> delegatesAnswersTo(Mission mission, EventRequest request) {
    return new DelegateAnswers(mission, coverage, state)
        .to(request, pendingRequests.get(request.window()));
  }

  /** The totals of these windows are at hand, and about to leave memory. */
  void noteSpares(RangeSet windows) {
    pendingRequests.forEach(
        (window, pending) -> {
          if (windows.contains(window) && areAskedBy(pending.eventRequest())) {
            spares.note(window, state, coverage.guestSquadsByHome());
          }
        });
  }

  void write(Mission mission, ByteWriter out) {
    if (mission.homes().isSlice()) {
      proofs.write(out);
      spares.write(out);
    }
  }

  void restore(Mission mission, ByteReader in) {
    if (mission.homes().isSlice()) {
      proofs.restore(in);
      spares.restore(in);
    }
  }
}
