package jigsaw.operator.proof;

import static jigsaw.operator.proof.RoamingFlight.AGENTS;
import static jigsaw.operator.proof.RoamingFlight.FIRST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongPredicate;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.Event;
import jigsaw.core.log.LateRecord;
import jigsaw.core.log.Marker;
import jigsaw.core.log.RecoveredSpan;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.Tolerance;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Evidence;
import jigsaw.core.verdict.Verdict;
import jigsaw.operator.proof.RoamingFlight.Faults;
import org.junit.jupiter.api.Test;

/** A bundle leaves out what cannot matter, and nothing else can be left out of one. */
class AbridgedProofTest {
  private static final int SEEDS = Integer.getInteger("seeds", 3);
  private static final int WINDOWS = 150;

  /** It calls every window Clear, so the logs alone must tell. */
  private static final Prover.Witness WITNESS = TestWitness.credulous(TestWitness.NODE);

  private final AtomicInteger linesRead = new AtomicInteger();
  private int secondTries;

  @Test
  void allThatWholeLogsProveIsStillProved() {
    int proofs = 0;
    for (int seed = 0; seed < SEEDS; seed++) {
      Random random = new Random(seed * 7919L);
      RoamingFlight flight = new RoamingFlight(random, WINDOWS, Faults.MENDED_LATER);
      for (int attempt = 0; attempt < 12; attempt++) {
        int from = FIRST + random.nextInt(WINDOWS);
        List<Verdict> runs = period(flight, attempt % 3, from, from + random.nextInt(1, 30));
        Optional<Verifier.Proved> whole =
            runs.stream().allMatch(run -> run.isAllClear() || run.answer() == Answer.VIOLATION)
                ? verify(whole(flight, runs))
                : Optional.empty();
        if (whole.isPresent()) {
          proofs++;
          assertThat(prove(flight, runs).tooClose())
              .as("seed %d, attempt %d", seed, attempt)
              .isEqualTo(whole.get().tooClose());
        }
      }
    }
    assertThat(proofs).isGreaterThan(4 * SEEDS);
    assertThat(secondTries).isZero();
  }

  @Test
  void noSkipMakesAClearOfAnotherAnswer() {
    int harmless = 0;
    for (int seed = 0; seed < SEEDS; seed++) {
      Random random = new Random(seed * 7919L);
      RoamingFlight flight = new RoamingFlight(random, WINDOWS / 2, Faults.PASSING);
      for (Verdict run : flight.truth) {
        long window = flight.mission.windowOf(random.nextLong(run.fromMs(), run.toMs()));
        for (int attempt = 0; attempt < 4 && run.rule() != Verdict.LIMITS; attempt++) {
          long last = window + 1 - random.nextInt(1 << (attempt + 1));
          long first = last - random.nextInt(random.nextBoolean() ? 4 : 40);
          // A close call passes on the node's word, but a skip must not make one of a Violation.
          boolean proved =
              verify(forged(flight, run.rule(), window, one -> one >= first && one <= last))
                  .filter(clear -> !clear.tooClose() || run.answer() == Answer.VIOLATION)
                  .isPresent();
          assertThat(!proved || run.isAllClear())
              .as("seed %d, window %d, without %d to %d: %s", seed, window, first, last, run)
              .isTrue();
          harmless += proved ? 1 : 0;
        }
      }
    }
    assertThat(harmless).isGreaterThan(2 * SEEDS);
  }

  @Test
  void aShortfallIsProvedByAllLogsInReachAndByNoFewer() {
    List<RuleSpec> rules =
        List.of(
            RoamingFlight.rule("occupancy-shortfall", 1, 0, List.of()),
            RoamingFlight.rule("budget-shortfall", 40, 6000, List.of()));
    RoamingFlight flight =
        new RoamingFlight(
            new Random(1),
            WINDOWS,
            Faults.NONE,
            mission -> mission.withRules(rules).withTolerance(Tolerance.NONE));
    List<Verdict> decided =
        flight.truth.stream().filter(run -> run.answer() != Answer.UNKNOWN).toList();

    assertThat(decided)
        .extracting(run -> run.rule() + " " + run.answer())
        .contains("0 CLEAR", "0 VIOLATION", "1 CLEAR", "1 VIOLATION");
    for (Verdict run : decided) {
      assertThat(prove(flight, List.of(run)).verdicts().getFirst().answer())
          .isEqualTo(run.answer());
    }
    for (Verdict clear : decided.stream().filter(Verdict::isAllClear).toList()) {
      Verdict forged = Verdict.violation(clear.subject(), Evidence.COMPLETE, List.of(), List.of());
      for (int agent = 0; agent < AGENTS; agent++) {
        int leftOut = agent;
        List<String> proof = new ArrayList<>();
        TestWitness.writeWhole(
            TestWitness.terms(flight.mission),
            (one, through) ->
                one == leftOut ? List.of() : flight.after(one, AbridgedLog.FROM_START, through),
            WITNESS,
            List.of(forged),
            proof::add);
        assertThat(verify(proof)).as("%s without agent %d", clear, agent).isEmpty();
      }
    }
  }

  @Test
  void aProofReadsNoMoreAtTenTimesTheAge() {
    RoamingFlight flight = new RoamingFlight(new Random(1), 1000, Faults.NONE);
    for (int rule = 0; rule < 3; rule++) {
      for (Answer answer : List.of(Answer.CLEAR, Answer.VIOLATION)) {
        Verdict last =
            period(flight, rule, FIRST + 500, FIRST + 1000).stream()
                .filter(run -> run.answer() == answer)
                .toList()
                .getLast();
        long window = flight.mission.windowOf(last.fromMs());
        linesRead.set(0);
        prove(flight, period(flight, rule, window, window + 1));
        // That is as many as the agents' first 30 windows have.
        assertThat(linesRead.get()).as("%s of rule %d", answer, rule).isLessThan(2 * AGENTS * 30);
      }
    }
  }

  @Test
  void anAgentThatIsFarAwayGivesOnlyAWindowNowAndThen() {
    RoamingFlight flight = new RoamingFlight(new Random(1), 300, Faults.NONE);
    Verdict longest =
        period(flight, 0, FIRST, FIRST + 300).stream()
            .filter(Verdict::isAllClear)
            .max(Comparator.comparingLong(run -> run.toMs() - run.fromMs()))
            .orElseThrow();
    long eventsInPeriod = AGENTS * (longest.toMs() - longest.fromMs()) / 1000;
    assertThat(prove(flight, List.of(longest)).events()).isLessThan(eventsInPeriod / 2);
  }

  @Test
  void markersThatSealNothingAreNeitherSkippedToNorKept() {
    RoamingFlight flight = new RoamingFlight(new Random(1), WINDOWS, Faults.NONE);
    for (long window = FIRST; window < FIRST + WINDOWS - 1; window += 3) {
      RestlessFlight.Leg leg = Objects.requireNonNull(flight.legs(0).get(window));
      Marker wrong =
          new Marker(0, window, leg.marker().lastSeq() + 1, new byte[32], true, new byte[0]);
      Marker bad =
          window % 2 == 0
              ? SignedFlight.signed(wrong, SignedFlight.key(0))
              : SignedFlight.signed(leg.marker(), SignedFlight.key(9));
      flight.legs(0).put(window, new RestlessFlight.Leg(leg.events(), bad));
    }
    List<Verdict> decided =
        flight.truth.stream().filter(run -> run.answer() != Answer.UNKNOWN).toList();
    assertThat(decided).hasSizeGreaterThan(6).allSatisfy(run -> prove(flight, List.of(run)));
    assertThat(secondTries).isZero();
  }

  /** Agent 0 is blind at once, records a large emission late, and then says that all is there. */
  @Test
  void aRecoveredClosuresNothingAcrossASkipThatCouldHideItsLateRecords() {
    Mission base = SignedFlight.MISSION;
    PlaceSpec zone =
        new PlaceSpec("zone", base.rules().getFirst().places().getFirst().shape(), 100);
    Mission mission =
        base.withRules(
            List.of(
                new RuleSpec(
                    "radio", "budget", RuleSpec.Scope.REACH, List.of(zone), 2000, List.of())));
    long fromMs = mission.startsMs() + 500;
    Event missed = Event.emit(fromMs + 1, SignedFlight.INSIDE, SignedFlight.LON, 150);
    SignedFlight flight =
        new SignedFlight(
            (_, _) -> false,
            event ->
                (switch ((int) event.seq()) {
                      case 1 ->
                          Event.blind(
                              fromMs, event.latE7(), event.lonE7(), fromMs + 900, Concerns.EMIT);
                      case 8 -> Objects.requireNonNull(LateRecord.holding(missed, event));
                      case 12 -> new RecoveredSpan(fromMs, fromMs + 900, Concerns.EMIT).at(event);
                      default -> event;
                    })
                    .stamped(event.seq(), event.timeMs()));
    List<String> proof = header(mission, 0, FIRST);
    for (int agent = 0; agent < SignedFlight.AGENTS; agent++) {
      proof.addAll(flight.lines(agent, FIRST).subList(0, 6));
      proof.add(Omissions.lineOf(flight.leg(agent, FIRST + 3).marker()));
      proof.addAll(flight.lines(agent, FIRST + 4));
    }
    assertThatThrownBy(() -> Verifier.verify(proof.iterator())).hasMessageContaining("blind");
  }

  @Test
  void aLogMayNotEndWithASkipOverTheClaim() {
    SignedFlight flight = new SignedFlight((agent, window) -> agent == 0 && window == FIRST + 2);
    List<String> proof = header(SignedFlight.MISSION, 0, FIRST + 2);
    proof.addAll(flight.lines(1, FIRST));
    proof.add(Omissions.lineOf(flight.leg(0, FIRST + 3).marker()));
    assertThatThrownBy(() -> Verifier.verify(proof.iterator()))
        .hasMessage("it leaves out events of a0 that could matter");
  }

  private Verifier.Proved prove(RoamingFlight flight, List<Verdict> runs) {
    AbridgedLog.Parts parts =
        (agent, after, through) -> {
          List<String> lines = flight.after(agent, after, through);
          linesRead.addAndGet(lines.size());
          return lines;
        };
    Prover prover =
        new Prover(
            TestWitness.terms(flight.mission),
            (agent, through) -> parts.after(agent, AbridgedLog.FROM_START, through),
            parts,
            WITNESS);
    while (true) {
      List<String> proof = new ArrayList<>();
      prover.write(runs, proof::add);
      try {
        return Verifier.verify(proof.iterator());
      } catch (Verifier.RejectedException e) {
        if (!prover.canMend(e)) {
          throw e;
        }
        secondTries++;
      }
    }
  }

  private static List<String> whole(RoamingFlight flight, List<Verdict> runs) {
    List<String> proof = new ArrayList<>();
    TestWitness.writeWhole(
        TestWitness.terms(flight.mission),
        (agent, through) -> flight.after(agent, AbridgedLog.FROM_START, through),
        WITNESS,
        runs,
        proof::add);
    return proof;
  }

  /** A claim of Clear, with every log but for those windows. */
  private static List<String> forged(
      RoamingFlight flight, int rule, long window, LongPredicate leftOut) {
    List<String> proof = header(flight.mission, rule, window);
    for (int agent = 0; agent < AGENTS; agent++) {
      for (RestlessFlight.Leg leg : flight.legs(agent).headMap(window + 3).values()) {
        if (!leftOut.test(leg.marker().window())) {
          proof.addAll(leg.lines());
        } else if (!leftOut.test(leg.marker().window() + 1)) {
          proof.add(Omissions.lineOf(leg.marker()));
        }
      }
    }
    return proof;
  }

  private static List<String> header(Mission mission, int rule, long window) {
    Verdict.Subject about =
        new Verdict.Subject(rule, 0, mission.startOf(window), mission.endOf(window));
    List<String> proof = new ArrayList<>();
    TestWitness.writeWhole(
        TestWitness.terms(mission),
        (_, _) -> List.of(),
        WITNESS,
        List.of(Verdict.clear(about, false)),
        proof::add);
    return proof;
  }

  private static List<Verdict> period(
      RoamingFlight flight, int rule, long fromWindow, long toWindow) {
    long fromMs = flight.mission.startOf(fromWindow);
    long toMs = flight.mission.startOf(toWindow);
    return flight.truth.stream()
        .filter(run -> run.rule() == rule && run.fromMs() < toMs && run.toMs() > fromMs)
        .map(
            run ->
                run.over(Math.max(fromMs, run.fromMs()), Math.min(toMs, run.toMs()), run.events()))
        .toList();
  }

  private static Optional<Verifier.Proved> verify(List<String> proof) {
    try {
      return Optional.of(Verifier.verify(proof.iterator()));
    } catch (Verifier.RejectedException e) {
      return Optional.empty();
    }
  }
}
