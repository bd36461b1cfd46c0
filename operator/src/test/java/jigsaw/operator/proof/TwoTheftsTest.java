package jigsaw.operator.proof;

import static jigsaw.operator.proof.SignedFlight.END;
import static jigsaw.operator.proof.SignedFlight.FIRST;
import static jigsaw.operator.proof.SignedFlight.MISSION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import jigsaw.core.change.KeyTheft;
import jigsaw.core.log.DigestChain;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventBatch;
import jigsaw.core.log.Marker;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Verdict;
import jigsaw.files.trace.LogLines;
import jigsaw.wire.keys.KeyRing;
import jigsaw.wire.keys.SigningKey;
import org.junit.jupiter.api.Test;

/** Two keys of agent 0 are stolen in turn, and its third has signed nothing. */
class TwoTheftsTest {
  private static final int FIRST_THEFT = FIRST + 2;
  private static final int SECOND_THEFT = FIRST + 6;
  private static final int BROKEN = FIRST + 4;
  private static final SigningKey FIRST_KEY = SignedFlight.key(0);
  private static final SigningKey SECOND_KEY = SignedFlight.key(8);

  private final SignedFlight flight =
      new SignedFlight((agent, window) -> agent == 0 && window == BROKEN);

  @Test
  void theSecondKeyProvesTheWindowsUpToItsOwnTheft() {
    List<String> log = new ArrayList<>();
    for (int window = FIRST; window < END; window++) {
      SignedFlight.Leg leg = flight.leg(0, window);
      log.add(LogLines.of(leg.events()));
      log.add(
          LogLines.of(
              SignedFlight.signed(leg.marker(), window < FIRST_THEFT ? FIRST_KEY : SECOND_KEY)));
    }

    for (int window = FIRST; window < SECOND_THEFT; window++) {
      assertThat(proved(log, flight.truth(window))).isEqualTo(flight.truth(window).answer());
    }
    assertNotProved(log, SECOND_THEFT);
  }

  @Test
  void anOffHoldsUntilTheTheftOfTheKeyThatSealedIt() {
    assertThat(proved(offSealedBy(FIRST_KEY), clear(FIRST_THEFT - 1))).isEqualTo(Answer.CLEAR);
    assertNotProved(offSealedBy(FIRST_KEY), FIRST_THEFT);

    assertThat(proved(offSealedBy(SECOND_KEY), clear(SECOND_THEFT - 1))).isEqualTo(Answer.CLEAR);
    assertNotProved(offSealedBy(SECOND_KEY), SECOND_THEFT);
  }

  private static List<String> offSealedBy(SigningKey key) {
    long atMs = MISSION.startsMs() + 500;
    Event off =
        Event.off(atMs, SignedFlight.OUTSIDE, SignedFlight.LON, MISSION.startOf(END))
            .stamped(1, atMs);
    DigestChain chain = new DigestChain(MISSION.windowMs());
    chain.add(off);
    Marker account = new Marker(0, FIRST, 1, chain.close(), true, new byte[0]);
    return List.of(
        LogLines.of(new EventBatch(0, List.of(off))),
        LogLines.of(SignedFlight.signed(account, key)));
  }

  private static Verdict clear(int window) {
    return Verdict.clear(SignedFlight.about(window), false);
  }

  private void assertNotProved(List<String> log, int window) {
    assertThatThrownBy(() -> proved(log, clear(window))).hasMessageContaining("awaits a0");
  }

  private Answer proved(List<String> log, Verdict claim) {
    Mission mission = MISSION;
    for (int theft : List.of(FIRST_THEFT, SECOND_THEFT)) {
      mission = new KeyTheft(0, MISSION.startOf(theft) + 700).amend(mission).mission();
    }
    List<KeyRing.Key> keys =
        List.of(
            KeyRing.Key.unlimited(SignedFlight.key(9).publicBase64()),
            new KeyRing.Key(SECOND_KEY.publicBase64(), 0, MISSION.startOf(SECOND_THEFT) + 700),
            new KeyRing.Key(FIRST_KEY.publicBase64(), 0, MISSION.startOf(FIRST_THEFT) + 700));
    List<String> proof = new ArrayList<>();
    TestWitness.writeWhole(
        new ProofTerms(
            mission, new KeyRing(Map.of(0, keys)), TestWitness.terms(mission).witnesses()),
        (agent, _) -> agent == 0 ? log : flight.lines(agent, FIRST),
        TestWitness.credulous(TestWitness.NODE),
        List.of(claim),
        proof::add);
    return Verifier.verify(proof.iterator()).verdicts().getFirst().answer();
  }
}
