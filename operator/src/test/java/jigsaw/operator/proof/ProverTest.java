package jigsaw.operator.proof;

import static jigsaw.operator.proof.SignedFlight.END;
import static jigsaw.operator.proof.SignedFlight.FIRST;
import static jigsaw.operator.proof.SignedFlight.MISSION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import jigsaw.core.change.Amendment;
import jigsaw.core.change.StandDownChanges;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.DigestChain;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventBatch;
import jigsaw.core.log.LogBase;
import jigsaw.core.log.Marker;
import jigsaw.core.log.RecoveredSpan;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.Tolerance;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Verdict;
import jigsaw.files.text.Json;
import jigsaw.files.trace.LogLines;
import jigsaw.files.verdict.VerdictJson;
import jigsaw.net.Authority;
import jigsaw.net.NodeIdentity;
import jigsaw.wire.keys.KeyRing;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.node.ObjectNode;

/** True verdicts can be proved from what a cluster stores. Agent 0 enters the cell once. */
class ProverTest {
  private static final int BROKEN = FIRST + 4;
  private static final ProofTerms TERMS = TestWitness.terms(MISSION);
  private static final Prover.Witness WITNESS = TestWitness.credulous(TestWitness.NODE);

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

      assertProves((agent, _) -> agent == 0 ? stored : flight.lines(agent, FIRST));
    }
  }

  @Test
  void aClearThatRestsOnALaterFixHasTheLogUpToThatFix() {
    SignedFlight away =
        new SignedFlight(
            (_, _) -> false,
            event ->
                event.seq() == 2
                    ? Event.position(0, 0, 0).stamped(2, event.timeMs())
                    : event.seq() == 3 ? SignedFlight.fix(3, event.timeMs(), 120_000) : event);
    List<String> proof = new ArrayList<>();
    TestWitness.writeWhole(
        TERMS,
        (agent, window) ->
            away.lines(agent, FIRST).stream().limit(2 * (window + 1 - FIRST)).toList(),
        WITNESS,
        List.of(away.truth(FIRST)),
        proof::add);

    assertThat(Verifier.verify(proof.iterator()).events()).isEqualTo(8);
    assertThatThrownBy(() -> Verifier.verify(proof.subList(0, proof.size() - 2).iterator()))
        .hasMessageContaining("had no fix");
  }

  @Test
  void aPeriodHasTheLogOfAnAgentThatIsLostWithinIt() {
    SignedFlight calm = new SignedFlight((_, _) -> false);
    Mission changed = Amendment.end(MISSION, "a1", MISSION.startOf(FIRST + 3), true).mission();
    Verdict clear = calm.truth(FIRST).over(MISSION.startOf(FIRST), MISSION.startOf(END), List.of());
    List<String> proof = new ArrayList<>();
    TestWitness.writeWhole(
        TestWitness.terms(changed),
        (agent, _) -> calm.lines(agent, FIRST).subList(0, agent == 0 ? 2 * (END - FIRST) : 6),
        WITNESS,
        List.of(clear),
        proof::add);

    assertThat(Verifier.verify(proof.iterator()).verdicts()).allMatch(Verdict::isAllClear);
  }

  @ParameterizedTest
  @CsvSource({"0, 1", "0, 3", "0, 6", "1, 1", "1, 3", "2, 3", "2, 6"})
  void anExpiredClearOfAnAgentThatIsLostSinceIsCalledExpired(int windowsKept, int lostAfter) {
    SignedFlight calm = new SignedFlight((_, _) -> false);
    Mission changed =
        Amendment.end(MISSION, "a1", MISSION.startOf(FIRST + lostAfter), true).mission();
    Prover.Logs logs =
        (agent, _) -> {
          if (agent == 0) {
            return calm.lines(agent, FIRST);
          }
          int kept = FIRST + 3 - windowsKept;
          List<String> lines = new ArrayList<>(calm.lines(agent, kept).subList(0, 2 * windowsKept));
          lines.addFirst(
              Witnesses.signedLine(
                  calm.leg(agent, kept - 1).trueBase(),
                  TestWitness.NODE.certificate(),
                  TestWitness.NODE.key()));
          return lines;
        };
    List<String> proof = new ArrayList<>();
    TestWitness.writeWhole(
        TestWitness.terms(changed), logs, WITNESS, List.of(calm.truth(FIRST)), proof::add);

    assertThatThrownBy(() -> Verifier.verify(proof.iterator()))
        .isInstanceOf(Verifier.ExpiredException.class);
  }

  @Test
  void aClearRestsOnlyOnABaseThatAWitnessHasSigned() {
    List<String> proof = assertProves(expired(TestWitness.NODE));
    assertThat(Verifier.verify(proof.iterator()).fingerprint())
        .isNotEqualTo(new ProofTerms(MISSION, KeyRing.NONE, null).fingerprint());

    LogBase moved =
        flight.leg(0, FIRST).base(SignedFlight.fix(2, MISSION.startsMs() + 1500, 40_000));
    ObjectNode altered = (ObjectNode) Json.MAPPER.readTree(proof.get(1));
    altered.set("base", Json.MAPPER.readTree(LogLines.of(moved)).get("base"));
    proof.set(1, altered.toString());
    assertThatThrownBy(() -> Verifier.verify(proof.iterator()))
        .hasMessageContaining("not as the cluster signed it");
    assertThatThrownBy(() -> assertProves(expired(TestWitness.AUTHORITY.issue("n3", "localhost"))))
        .hasMessageContaining("revoked");
    NodeIdentity stranger = Authority.create().issue("n1", "localhost");
    assertThatThrownBy(() -> assertProves(expired(stranger)))
        .hasMessageContaining("no node of the cluster");
  }

  @Test
  void aClearHasExpiredOnlyIfItsLogsKeepComingWithoutASignedBase() {
    Prover.Logs signed = expired(TestWitness.NODE);
    Prover.Logs unsigned =
        (agent, window) -> {
          List<String> lines = signed.signedLog(agent, window);
          lines.set(0, LogLines.of(LogBase.bare(flight.leg(agent, FIRST).marker())));
          return lines;
        };
    assertThatThrownBy(() -> assertProves(unsigned)).isInstanceOf(Verifier.ExpiredException.class);

    Set<Integer> asked = ConcurrentHashMap.newKeySet();
    assertProves(
        (agent, window) -> (asked.add(agent) ? unsigned : signed).signedLog(agent, window));
  }

  @Test
  void aClearNeedsTheWordOfAWitnessForThatMissionPlaceAndWindow() {
    NodeIdentity revoked = TestWitness.AUTHORITY.issue("n3", "localhost");
    NodeIdentity stranger = Authority.create().issue("n1", "localhost");
    assertRejected(TestWitness.credulous(revoked), "revoked");
    assertRejected(TestWitness.credulous(stranger), "no node of the cluster");
    assertRejected(
        (_, rule, place, from, to) -> WITNESS.clears("0", rule, place, from, to),
        "another mission");
    assertRejected(
        (print, _, place, from, to) -> WITNESS.clears(print, "r", place, from, to), "or place");
    assertRejected(
        (print, rule, _, from, to) -> WITNESS.clears(print, rule, "p", from, to), "or place");
    assertRejected(
        (print, rule, place, from, to) -> WITNESS.clears(print, rule, place, from, to - 2000),
        "no node has signed a Clear");
    assertRejected(
        (print, rule, place, from, to) ->
            ((ObjectNode) WITNESS.clears(print, rule, place, from, from + 1))
                .set("statement", WITNESS.clears(print, rule, place, from, to).get("statement")),
        "not as the cluster signed it");
  }

  @Test
  void ofAnEarlierReleasesProofsOnlyViolationsStillCount() {
    ProofTerms earlier = new ProofTerms(MISSION, KeyRing.NONE, null);
    for (Verdict claim : period) {
      ObjectNode header = Json.MAPPER.createObjectNode().put("jigsaw_proof", 1);
      earlier.addTo(header.set("verdict", new VerdictJson(MISSION).toJson(claim, null)));
      List<String> proof = new ArrayList<>(List.of(header.toString()));
      proof.addAll(flight.lines(0, FIRST));
      proof.addAll(flight.lines(1, FIRST));
      if (claim.isAllClear()) {
        assertThatThrownBy(() -> Verifier.verify(proof.iterator()))
            .hasMessageContaining("make the proof again");
      } else {
        assertThat(Verifier.verify(proof.iterator()).fingerprint())
            .isEqualTo(earlier.fingerprint());
      }
    }
  }

  @Test
  void aClearThatIsTooCloseForThisReleaseRestsOnTheNodeAndSaysSo() {
    SignedFlight calm = new SignedFlight((_, _) -> false);
    for (int fixM : List.of(5, 300)) {
      List<String> proof = new ArrayList<>();
      TestWitness.writeWhole(
          TestWitness.terms(slowly(MISSION).withTolerance(new Tolerance(0, fixM, 3000))),
          (agent, _) -> calm.lines(agent, FIRST),
          WITNESS,
          List.of(calm.truth(BROKEN)),
          proof::add);

      Verifier.Proved proved = Verifier.verify(proof.iterator());
      assertThat(proved.verdicts()).singleElement().matches(Verdict::isAllClear);
      assertThat(proved.tooClose()).isEqualTo(fixM == 300);
    }
  }

  /** Release 0.7.0 gave such Clears, and its proofs may hold the fixes that it passed over. */
  @Test
  void aClearThatOnlyAStoodDownAgentsFixBreaksIsRejectedWithThatCause() {
    Mission changed =
        new StandDownChanges(MISSION, MISSION.startOf(BROKEN), 0)
            .standDown(List.of(0))
            .orElseThrow()
            .mission();
    SignedFlight calm = new SignedFlight((_, _) -> false);
    for (Mission mission : List.of(changed, MISSION)) {
      String ending = mission.equals(changed) ? "what the Clear meant then" : "by a0 #9-10";
      List<String> honest = new ArrayList<>();
      TestWitness.writeWhole(
          TestWitness.terms(mission),
          (agent, _) -> calm.lines(agent, FIRST),
          WITNESS,
          List.of(calm.truth(BROKEN)),
          honest::add);
      List<String> proof = new ArrayList<>(honest.subList(0, 1));
      proof.addAll(flight.lines(0, FIRST));
      proof.addAll(flight.lines(1, FIRST));

      assertThatThrownBy(() -> Verifier.verify(proof.iterator()))
          .hasMessageContaining("its logs give another answer")
          .hasMessageNotContaining("\n")
          .hasMessageEndingWith(ending);
    }
  }

  private static Mission slowly(Mission mission) {
    return mission.withAgents(
        mission.agents().stream()
            .map(
                row ->
                    new AgentSpec(
                        row.name(),
                        row.squad(),
                        row.region(),
                        null,
                        1,
                        List.of(),
                        0,
                        AgentSpec.UNLIMITED,
                        AgentSpec.NO_AREA,
                        row.key()))
            .toList());
  }

  /** Agent 0 breaks the budget at once and keeps its whole log. Agent 1's has a later base. */
  @Test
  void aBreachBeforeTheBaseOfASquadMateHoldsUpNoLaterClear() {
    PlaceSpec zone =
        new PlaceSpec("zone", MISSION.rules().getFirst().places().getFirst().shape(), 100);
    Mission budget =
        MISSION.withRules(
            List.of(
                new RuleSpec(
                    "radio", "budget", RuleSpec.Scope.REACH, List.of(zone), 4000, List.of())));
    long atMs = MISSION.startsMs() + 500;
    Event emit = Event.emit(atMs, SignedFlight.INSIDE, SignedFlight.LON, 150).stamped(1, atMs);
    DigestChain chain = new DigestChain(MISSION.windowMs());
    chain.add(emit);
    Marker account = new Marker(0, END - 1, 1, chain.close(), true, new byte[0]);
    List<String> emitter =
        List.of(
            LogLines.of(new EventBatch(0, List.of(emit))),
            LogLines.of(SignedFlight.signed(account, SignedFlight.key(0))));
    Prover.Logs mate = expired(TestWitness.NODE);
    for (int window = FIRST + 3; window < END; window++) {
      List<String> proof = new ArrayList<>();
      TestWitness.writeWhole(
          TestWitness.terms(budget),
          (agent, asked) -> agent == 0 ? emitter : mate.signedLog(agent, asked),
          WITNESS,
          List.of(Verdict.clear(SignedFlight.about(window), false)),
          proof::add);

      assertThat(Verifier.verify(proof.iterator()).verdicts())
          .singleElement()
          .matches(Verdict::isAllClear);
    }
  }

  @Test
  void aZonesClearThatARecoveryGaveTakesTheMatesLogToTheEndOfItsSpan() {
    PlaceSpec zone =
        new PlaceSpec("zone", MISSION.rules().getFirst().places().getFirst().shape(), 100);
    Mission budget =
        MISSION.withRules(
            List.of(
                new RuleSpec(
                    "radio", "budget", RuleSpec.Scope.REACH, List.of(zone), 2000, List.of())));
    long fromMs = MISSION.startsMs() + 500;
    RecoveredSpan span = new RecoveredSpan(fromMs, fromMs + 7000, Concerns.EMIT);
    SignedFlight blind =
        new SignedFlight(
            (_, _) -> false,
            event ->
                switch ((int) event.seq()) {
                  case 1 ->
                      Event.blind(
                              fromMs, event.latE7(), event.lonE7(), span.untilMs(), Concerns.EMIT)
                          .stamped(1, fromMs);
                  case 12 -> span.at(event).stamped(12, event.timeMs());
                  default -> event;
                });
    SignedFlight mate = new SignedFlight((_, _) -> false);
    List<String> proof = new ArrayList<>();

    TestWitness.writeWhole(
        TestWitness.terms(budget),
        (agent, window) ->
            (agent == 0 ? blind : mate)
                .lines(agent, FIRST).stream().limit(2 * (window + 1 - FIRST)).toList(),
        WITNESS,
        List.of(Verdict.clear(SignedFlight.about(FIRST), false)),
        proof::add);

    assertThat(Verifier.verify(proof.iterator()).verdicts())
        .singleElement()
        .matches(Verdict::isAllClear);
    assertThat(proof)
        .contains(LogLines.of(mate.leg(1, FIRST + 3).marker()))
        .doesNotContain(LogLines.of(mate.leg(1, FIRST + 4).marker()));
  }

  private void assertRejected(Prover.Witness witness, String why) {
    List<String> proof = new ArrayList<>();
    TestWitness.writeWhole(
        TERMS, (agent, _) -> flight.lines(agent, FIRST), witness, period, proof::add);
    assertThatThrownBy(() -> Verifier.verify(proof.iterator())).hasMessageContaining(why);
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

  private List<String> assertProves(Prover.Logs logs) {
    List<String> proof = new ArrayList<>();
    TestWitness.writeWhole(TERMS, logs, WITNESS, period, proof::add);
    assertThat(Verifier.verify(proof.iterator()).verdicts())
        .map(Verdict::answer)
        .containsExactly(Answer.CLEAR, Answer.VIOLATION, Answer.CLEAR);
    return proof;
  }
}
