package jigsaw.operator.proof;

import static jigsaw.operator.proof.SignedFlight.END;
import static jigsaw.operator.proof.SignedFlight.FIRST;
import static jigsaw.operator.proof.SignedFlight.MISSION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import jigsaw.core.change.Amendment;
import jigsaw.core.log.LogBase;
import jigsaw.core.log.Marker;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Verdict;
import jigsaw.files.text.Json;
import jigsaw.files.trace.LogLines;
import jigsaw.net.Authority;
import jigsaw.net.NodeIdentity;
import jigsaw.wire.keys.KeyRing;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.node.ObjectNode;

/** True verdicts can be proved from what a cluster stores. Agent 0 enters the cell once. */
class ProverTest {
  private static final int BROKEN = FIRST + 4;
  private static final ProofTerms PLAIN = new ProofTerms(MISSION, KeyRing.NONE, null);

  private final SignedFlight flight =
      new SignedFlight((agent, window) -> agent == 0 && window == BROKEN);
  private final List<Verdict> period =
      IntStream.rangeClosed(BROKEN - 1, BROKEN + 1).mapToObj(flight::truth).toList();

  @Test
  void markersThatSealNothingAreLeftOut() {
    Marker good = flight.leg(0, FIRST + 1).marker();
    Marker wrongDigest =
        new Marker(0, good.window(), good.lastSeq(), new byte[32], true, new byte[0]);
    for (Marker bad :
        List.of(
            SignedFlight.signed(wrongDigest, SignedFlight.key(0)),
            SignedFlight.signed(good, SignedFlight.key(9)))) {
      List<String> stored = flight.lines(0, FIRST);
      stored.set(3, LogLines.of(bad));

      assertProves(PLAIN, (agent, _) -> agent == 0 ? stored : flight.lines(agent, FIRST));
    }
  }

  @Test
  void aPeriodHasTheLogOfAnAgentThatIsLostWithinIt() {
    SignedFlight calm = new SignedFlight((_, _) -> false);
    Mission changed = Amendment.end(MISSION, "a1", MISSION.startOf(FIRST + 3), true).mission();
    Verdict clear = calm.truth(FIRST).over(MISSION.startOf(FIRST), MISSION.startOf(END), List.of());
    List<String> proof = new ArrayList<>();
    Prover.write(
        new ProofTerms(changed, KeyRing.NONE, null),
        (agent, _) -> calm.lines(agent, FIRST).subList(0, agent == 0 ? 2 * (END - FIRST) : 6),
        List.of(clear),
        proof::add);

    assertThat(Verifier.verify(proof.iterator()).verdicts()).allMatch(Verdict::isAllClear);
  }

  @Test
  void aClearRestsOnlyOnABaseThatAWitnessHasSigned() {
    Authority authority = Authority.create();
    Witnesses witnesses =
        new Witnesses(authority.trust().certificate().getPublicKey(), List.of("n3"));
    ProofTerms terms = new ProofTerms(MISSION, KeyRing.NONE, witnesses);
    NodeIdentity node = authority.issue("n1", "localhost");

    List<String> proof = assertProves(terms, expired(node));
    assertThat(Verifier.verify(proof.iterator()).fingerprint()).isNotEqualTo(PLAIN.fingerprint());

    LogBase moved =
        flight.leg(0, FIRST).base(SignedFlight.fix(2, MISSION.startsMs() + 1500, 40_000));
    ObjectNode altered = (ObjectNode) Json.MAPPER.readTree(proof.get(1));
    altered.set("base", Json.MAPPER.readTree(LogLines.of(moved)).get("base"));
    proof.set(1, altered.toString());
    assertThatThrownBy(() -> Verifier.verify(proof.iterator()))
        .hasMessageContaining("not as the cluster signed it");
    assertThatThrownBy(() -> assertProves(PLAIN, expired(node)))
        .hasMessageContaining("the cluster has not signed");
    assertThatThrownBy(() -> assertProves(terms, expired(authority.issue("n3", "localhost"))))
        .hasMessageContaining("revoked");
    NodeIdentity stranger = Authority.create().issue("n1", "localhost");
    assertThatThrownBy(() -> assertProves(terms, expired(stranger)))
        .hasMessageContaining("no node of the cluster");
  }

  @Test
  void aClearHasExpiredOnlyIfItsLogsKeepComingWithoutASignedBase() {
    Authority authority = Authority.create();
    Witnesses witnesses = new Witnesses(authority.trust().certificate().getPublicKey(), List.of());
    ProofTerms terms = new ProofTerms(MISSION, KeyRing.NONE, witnesses);
    Prover.Logs signed = expired(authority.issue("n1", "localhost"));
    Prover.Logs unsigned =
        (agent, window) -> {
          List<String> lines = signed.signedLog(agent, window);
          lines.set(0, LogLines.of(LogBase.bare(flight.leg(agent, FIRST).marker())));
          return lines;
        };
    assertThatThrownBy(() -> assertProves(terms, unsigned))
        .isInstanceOf(Verifier.ExpiredException.class);

    Set<Integer> asked = new HashSet<>();
    assertProves(
        terms, (agent, window) -> (asked.add(agent) ? unsigned : signed).signedLog(agent, window));
  }

  /** Logs whose first window has expired. */
  private Prover.Logs expired(NodeIdentity signer) {
    return (agent, _) -> {
      List<String> lines = flight.lines(agent, FIRST + 1);
      lines.addFirst(
          Witnesses.signedLine(
              flight.leg(agent, FIRST).trueBase(), signer.certificate(), signer.key()));
      return lines;
    };
  }

  private List<String> assertProves(ProofTerms terms, Prover.Logs logs) {
    List<String> proof = new ArrayList<>();
    Prover.write(terms, logs, period, proof::add);
    assertThat(Verifier.verify(proof.iterator()).verdicts())
        .map(Verdict::answer)
        .containsExactly(Answer.CLEAR, Answer.VIOLATION, Answer.CLEAR);
    return proof;
  }
}
