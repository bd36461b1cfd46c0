package jigsaw.operator.proof;

import static jigsaw.operator.proof.SignedFlight.END;
import static jigsaw.operator.proof.SignedFlight.FIRST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import jigsaw.core.log.Marker;
import jigsaw.core.log.ReportedActions;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.verdict.Verdict;
import jigsaw.files.trace.LogLines;
import org.junit.jupiter.api.Test;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.GeometryFactory;

/** A proof of a Clear needs markers that list the action, whatever the nodes say. */
class ListedActionsProofTest {
  private static final int REPORTED_FROM = FIRST + 3;
  private static final PlaceSpec ZONE =
      new PlaceSpec(
          "zone", new GeometryFactory().toGeometry(new Envelope(1, 10_000, 1, 10_000)), 9);
  private static final Mission MISSION =
      SignedFlight.MISSION.withRules(
          List.of(
              new RuleSpec(
                  "radio", "budget", RuleSpec.Scope.REACH, List.of(ZONE), 1000, List.of())));
  private static final long REPORTED_MS = MISSION.startOf(REPORTED_FROM);
  private static final ReportedActions LIST =
      ReportedActions.NONE.changedTo(Set.of("emit"), REPORTED_MS, REPORTED_MS);

  private final SignedFlight flight = new SignedFlight((_, _) -> false);

  @Test
  void aClearIsProvedOnlyFromWhenTheActionWasReported() {
    assertThat(Verifier.verify(proofOfClear(REPORTED_FROM + 1).iterator())).isNotNull();
    assertThatThrownBy(() -> Verifier.verify(proofOfClear(REPORTED_FROM - 1).iterator()))
        .isInstanceOf(Verifier.RejectedException.class)
        .hasMessageContaining("blind");
  }

  @Test
  void theListCannotBeTakenOutOfAMarker() {
    List<String> proof = proofOfClear(REPORTED_FROM - 1);
    proof.replaceAll(ListedActionsProofTest::withoutList);

    assertThatThrownBy(() -> Verifier.verify(proof.iterator()))
        .isInstanceOf(Verifier.RejectedException.class)
        .hasMessageContaining("sign");
  }

  private List<String> proofOfClear(int window) {
    List<String> proof = new ArrayList<>();
    TestWitness.writeWhole(
        TestWitness.terms(MISSION),
        (agent, _) -> logOf(agent),
        TestWitness.credulous(TestWitness.NODE),
        List.of(Verdict.clear(SignedFlight.about(window), false)),
        proof::add);
    return proof;
  }

  private List<String> logOf(int agent) {
    List<String> lines = new ArrayList<>();
    for (int window = FIRST; window < END; window++) {
      SignedFlight.Leg leg = flight.leg(agent, window);
      lines.add(LogLines.of(leg.events()));
      lines.add(
          LogLines.of(SignedFlight.signed(leg.marker().listing(LIST), SignedFlight.key(agent))));
    }
    return lines;
  }

  private static String withoutList(String line) {
    List<Marker> markers = new ArrayList<>();
    if (line.contains("\"marker\"")) {
      LogLines.read(line, SignedFlight.AGENTS, _ -> {}, markers::add, _ -> {});
    }
    return markers.stream()
        .map(
            one ->
                new Marker(
                    one.agent(), one.window(), one.lastSeq(), one.digest(), true, one.signature()))
        .map(LogLines::of)
        .findAny()
        .orElse(line);
  }
}
