package jigsaw.operator.proof;

import static jigsaw.operator.proof.SignedFlight.AGENTS;
import static jigsaw.operator.proof.SignedFlight.END;
import static jigsaw.operator.proof.SignedFlight.FIRST;
import static jigsaw.operator.proof.SignedFlight.MISSION;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import jigsaw.core.log.DigestChain;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventBatch;
import jigsaw.core.log.LogBase;
import jigsaw.core.log.Marker;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Evidence;
import jigsaw.core.verdict.Verdict;
import jigsaw.files.text.Json;
import jigsaw.files.trace.LogLines;
import jigsaw.files.verdict.VerdictJson;
import jigsaw.net.NodeIdentity;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Somebody with no key alters a real proof at random. What still verifies must be true. */
class ProofForgeryTest {
  private static final JsonNode ALL_CLEAR =
      TestWitness.clears(window -> Verdict.clear(SignedFlight.about(window), false));

  @Test
  @Tag("slow")
  void whatStillVerifiesIsTrue() {
    int altered = 0;
    for (int seed = 0; seed < 100; seed++) {
      Random random = new Random(seed);
      SignedFlight flight = new SignedFlight(random);
      for (int attempt = 0; attempt < 30; attempt++) {
        int from = random.nextInt(FIRST, END);
        List<Verdict> claims =
            new ArrayList<>(
                IntStream.range(from, Math.min(END, from + random.nextInt(1, 4)))
                    .mapToObj(flight::truth)
                    .toList());
        List<List<String>> logs = new ArrayList<>();
        IntStream.range(0, AGENTS).forEach(agent -> logs.add(flight.lines(agent, FIRST)));
        if (attempt == 0) {
          assertThat(verify(claims, logs)).hasSameSizeAs(claims);
        }
        if (random.nextInt(4) > 0) {
          claims.set(0, opposite(claims.getFirst()));
        }
        for (int left = random.nextInt(1, 3); left > 0; left--) {
          int agent = random.nextInt(AGENTS);
          alter(flight, agent, logs.get(agent), from, random);
        }
        for (Verdict proved : verify(claims, logs)) {
          altered++;
          assertThat(proved.answer())
              .as("seed %d, attempt %d", seed, attempt)
              .isEqualTo(flight.truth(MISSION.windowOf(proved.fromMs())).answer());
        }
      }
    }
    assertThat(altered).as("harmless changes that still verify").isGreaterThan(50);
  }

  @Test
  @Tag("slow")
  void noCutOrSkipHidesAReturnOrALateRecord() {
    int altered = 0;
    for (int seed = 0; seed < 60; seed++) {
      Random random = new Random(seed);
      RestlessFlight flight = new RestlessFlight(random);
      JsonNode clears = TestWitness.clears(flight::truth);
      List<List<String>> whole =
          IntStream.range(0, AGENTS).mapToObj(agent -> linesOf(flight.legs(agent))).toList();
      for (int window = FIRST; window < END; window++) {
        Verdict truth = flight.truth(window);
        assertThat(verify(List.of(truth), clears, whole))
            .as("the whole logs of seed %d, window %d", seed, window)
            .hasSize(1);
        for (int attempt = 0; attempt < 4; attempt++) {
          List<List<String>> logs =
              IntStream.range(0, AGENTS)
                  .mapToObj(agent -> cut(flight.legs(agent), random))
                  .toList();
          assertThat(verify(List.of(opposite(truth)), clears, logs))
              .as("seed %d, window %d", seed, window)
              .isEmpty();
          altered += attempt == 0 ? verify(List.of(truth), clears, logs).size() : 0;
        }
      }
    }
    assertThat(altered).as("harmless cuts that still verify").isGreaterThan(50);
  }

  @Test
  void oneNodesKeyProvesNoClearThatALateRecordHasBroken() {
    NodeIdentity renewed = TestWitness.AUTHORITY.issue("n1", "localhost");
    int passOnOneWord = 0;
    for (int seed = 0; seed < 10; seed++) {
      RestlessFlight flight = new RestlessFlight(new Random(seed));
      JsonNode honest = seconded(TestWitness.clears(flight::truth, TestWitness.SECOND_NODE));
      JsonNode twice =
          seconded(StandingClears.signedAnew(ALL_CLEAR, renewed.certificate(), renewed.key()));
      for (int window = FIRST; window < END; window++) {
        Verdict truth = flight.truth(window);
        List<List<String>> cut = logsThrough(window + 1, flight);
        if (truth.answer() == Answer.CLEAR) {
          assertThat(passesTheFingerprint(truth, honest, logsThrough(Integer.MAX_VALUE, flight)))
              .isTrue();
        } else if (!verify(List.of(opposite(truth)), cut).isEmpty()) {
          passOnOneWord++;
          assertThat(List.of(ALL_CLEAR, twice, honest))
              .noneMatch(clears -> passesTheFingerprint(opposite(truth), clears, cut));
        }
      }
    }
    assertThat(passOnOneWord).isPositive();
  }

  private static JsonNode seconded(JsonNode second) {
    return ((ObjectNode) ALL_CLEAR.deepCopy()).set("second", second);
  }

  private static boolean passesTheFingerprint(
      Verdict claim, JsonNode clears, List<List<String>> logs) {
    return proved(List.of(claim), clears, logs)
        .filter(proved -> proved.fingerprint().equals(TestWitness.terms(MISSION).fingerprint()))
        .isPresent();
  }

  private static List<List<String>> logsThrough(int window, RestlessFlight flight) {
    return IntStream.range(0, AGENTS)
        .mapToObj(flight::legs)
        .map(legs -> linesOf(legs.stream().filter(leg -> leg.marker().window() <= window).toList()))
        .toList();
  }

  /** Keeps a beginning of the log, and may skip from there to one of its later markers. */
  private static List<String> cut(List<RestlessFlight.Leg> legs, Random random) {
    int kept = random.nextInt(legs.size() + 1);
    List<String> log = new ArrayList<>(linesOf(legs.subList(0, kept)));
    if (kept < legs.size() && random.nextBoolean()) {
      int base = random.nextInt(kept, legs.size());
      log.add(LogLines.of(LogBase.bare(legs.get(base).marker())));
      log.addAll(linesOf(legs.subList(base + 1, random.nextInt(base, legs.size()) + 1)));
    }
    return log;
  }

  private static List<String> linesOf(List<RestlessFlight.Leg> legs) {
    return legs.stream().flatMap(leg -> leg.lines().stream()).toList();
  }

  @Test
  void aLogThatStopsAtAnOffProvesNoStayAfterIt() {
    long offMs = MISSION.startOf(FIRST) + 1500;
    Event off = Event.off(offMs, SignedFlight.INSIDE, SignedFlight.LON, offMs + 600_000);
    EventBatch parked = new EventBatch(0, List.of(off.stamped(1, offMs)));
    DigestChain chain = new DigestChain(MISSION.windowMs());
    parked.events().forEach(chain::add);
    List<String> log = new ArrayList<>(List.of(LogLines.of(parked), markerOf(FIRST, chain)));

    assertThat(verify(violationIn(FIRST), List.of(log))).hasSize(1);
    assertThat(verify(violationIn(FIRST + 1), List.of(log))).isEmpty();
    log.add(markerOf(FIRST + 1, chain));
    assertThat(verify(violationIn(FIRST + 1), List.of(log))).hasSize(1);
  }

  private static String markerOf(int window, DigestChain chain) {
    Marker account = new Marker(0, window, 1, chain.close(), true, new byte[0]);
    return LogLines.of(SignedFlight.signed(account, SignedFlight.key(0)));
  }

  private static List<Verdict> violationIn(int window) {
    return List.of(
        Verdict.violation(SignedFlight.about(window), Evidence.COMPLETE, List.of(), List.of()));
  }

  private static void alter(
      SignedFlight flight, int agent, List<String> log, int claimed, Random random) {
    if (log.isEmpty()) {
      return;
    }
    int at = random.nextInt(log.size());
    int window = random.nextBoolean() ? random.nextInt(FIRST, END) : Math.max(FIRST, claimed - 1);
    SignedFlight.Leg leg = flight.leg(agent, window);
    Event madeUp = madeUp(leg.events().events().getLast(), random);
    switch (random.nextInt(10)) {
      case 0 -> log.remove(at);
      case 1 -> log.subList(at, log.size()).clear();
      case 2 -> log.add(random.nextInt(log.size()), log.get(at));
      case 3 -> Collections.swap(log, at, random.nextInt(log.size()));
      case 4 -> log.set(at, withAnotherCharacter(log.get(at), random));
      case 5 ->
          Collections.replaceAll(
              log,
              LogLines.of(leg.events()),
              LogLines.of(new EventBatch(agent, List.of(leg.events().first(), madeUp))));
      default -> {
        int kept =
            random.nextBoolean() ? 0 : Math.min(log.size(), 2 * random.nextInt(window - FIRST + 1));
        log.subList(kept, log.size()).clear();
        log.add(LogLines.of(leg.base(madeUp)));
        log.addAll(random.nextBoolean() ? flight.lines(agent, window + 1) : List.of());
      }
    }
  }

  private static Event madeUp(Event real, Random random) {
    int latE7 = random.nextBoolean() ? SignedFlight.INSIDE : SignedFlight.OUTSIDE;
    return random.nextBoolean()
        ? SignedFlight.fix(real.seq(), real.timeMs(), latE7)
        : Event.off(real.timeMs(), latE7, SignedFlight.LON, real.timeMs() + 1_000_000)
            .stamped(real.seq(), real.timeMs());
  }

  private static String withAnotherCharacter(String line, Random random) {
    char[] text = line.toCharArray();
    text[random.nextInt(text.length)] = "ABgz019+".charAt(random.nextInt(8));
    return new String(text);
  }

  private static Verdict opposite(Verdict claim) {
    return claim.answer() == Answer.CLEAR
        ? Verdict.violation(claim.subject(), Evidence.COMPLETE, List.of(), List.of())
        : Verdict.clear(claim.subject(), false);
  }

  /** With a node's word for any Clear, so that the logs alone must tell. */
  private static List<Verdict> verify(List<Verdict> claims, List<List<String>> logs) {
    return verify(claims, ALL_CLEAR, logs);
  }

  /** Nothing if it is rejected. */
  private static List<Verdict> verify(
      List<Verdict> claims, JsonNode clears, List<List<String>> logs) {
    return proved(claims, clears, logs).map(Verifier.Proved::verdicts).orElse(List.of());
  }

  private static Optional<Verifier.Proved> proved(
      List<Verdict> claims, JsonNode clears, List<List<String>> logs) {
    ObjectNode header = Json.MAPPER.createObjectNode().put("jigsaw_proof", 3).set("clears", clears);
    ArrayNode listed = header.putArray("verdicts");
    claims.forEach(claim -> listed.add(new VerdictJson(MISSION).toJson(claim, null)));
    TestWitness.terms(MISSION).addTo(header);
    List<String> lines = new ArrayList<>(List.of(header.toString()));
    logs.forEach(lines::addAll);
    try {
      return Optional.of(Verifier.verify(lines.iterator()));
    } catch (Verifier.RejectedException e) {
      return Optional.empty();
    }
  }
}
