package jigsaw.judge;

import static jigsaw.core.sample.Field.START_MS;
import static jigsaw.core.sample.Field.lat;
import static jigsaw.core.sample.Field.lon;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import jigsaw.core.log.Event;
import jigsaw.core.log.LateRecord;
import jigsaw.core.sample.Field;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.MissionHistory;
import jigsaw.core.spec.ServicePeriod;
import jigsaw.core.spec.StandDown;
import jigsaw.core.spec.StandDowns;
import jigsaw.core.spec.Tolerance;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.EventRange;
import jigsaw.core.verdict.Evidence;
import jigsaw.core.verdict.Limit;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import jigsaw.judge.oracle.Closeness;
import jigsaw.judge.oracle.Hearing;
import jigsaw.judge.oracle.Held;
import jigsaw.judge.oracle.Oracle;
import jigsaw.judge.oracle.Seals;
import jigsaw.judge.oracle.Trace;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * One right run, written out, and each way of corrupting it. Agents x and y complete the near site
 * at 3 s. Agent z, by the far places, is jammed from 15 s to 33 s.
 */
class JudgeTest {
  private static final List<EventRange> PROOF =
      List.of(new EventRange(0, 1, 1), new EventRange(1, 1, 1));
  private static final Verdict VIOLATION = violation(0, 0, 0, PROOF);
  private static final Verdict LATE_CLEAR = Verdict.clear(about(2, 1, 1), false);

  private final Trace trace =
      new Trace(Field.mission(Field.agent("x", 30), Field.agent("y", -30), Field.agent("z", 4950)));
  private final LinkHistory links = new LinkHistory(3);
  private final List<Run.Seen> feed = new ArrayList<>();
  private final List<Verdict> finals = new ArrayList<>();
  private final List<Run.Poll> polls = new ArrayList<>();
  private final List<List<Run.Seen>> feeds = new ArrayList<>(List.of(feed));
  private final EvidenceAudit audit = new EvidenceAudit(trace, links.earliest());

  private Lapses lapses = new Lapses(List.of());

  @BeforeEach
  void recordARightRun() {
    trace.add(0, Event.collect(START_MS + 2000, lat(0), lon(30), "a", "near"));
    trace.add(1, Event.collect(START_MS + 3000, lat(0), lon(-30), "b", "near"));
    links.set(2, START_MS + 15_000, LinkHistory.State.JAM, 0);
    links.set(2, START_MS + 33_000, LinkHistory.State.UP, 0);
    for (int agent = 0; agent < 2; agent++) {
      audit.acknowledged(agent, 1, 1, START_MS + 4000);
      audit.stored(agent, trace.log(agent).event(1));
    }
    publish(3007, VIOLATION.over(START_MS, START_MS + 10_000, PROOF));
    publish(10_001, violation(0, 0, 1, PROOF));
    for (int window = 0; window < 4; window++) {
      for (int rule = 0; rule < 3; rule++) {
        for (int place = rule == 0 && window < 2 ? 1 : 0; place < 2; place++) {
          boolean jammed = place == 1 && (window == 1 || window == 2);
          publish(
              jammed ? 33_250 : window * 10_000 + 10_500,
              Verdict.clear(about(rule, place, window), false));
        }
      }
    }
  }

  @Test
  void passesTheRightRunAndTimesIt() {
    Judgement judgement = judge();
    assertThat(judgement.findings().lines()).isEmpty();
    assertThat(judgement.answers()).isEqualTo(Map.of(Answer.VIOLATION, 2L, Answer.CLEAR, 22L));
    assertThat(waits(judgement, Timing.Kind.LIVE)).containsExactly(7.0, 1.0);
    assertThat(waits(judgement, Timing.Kind.LATE_CLEAR)).hasSize(6).containsOnly(250.0);
    assertThat(judgement.timing().clears())
        .hasSize(16)
        .allMatch(clear -> clear.ms() > 0 && clear.ms() <= Timing.PROMPT_MS);
    assertThat(judgement.timing().decidable()).isEqualTo(18);
    assertThat(judgement.timing().decided()).isEqualTo(18);
  }

  @Test
  void timesAMonitorOfViolationsAlikeAndCountsItsMistakes() {
    feed.removeIf(seen -> seen.verdict().answer() != Answer.VIOLATION);
    Run run = new Run(links.earliest(), links.latest(), START_MS, 5000, feeds, polls, List.of());
    Oracle oracle = new Oracle(trace);
    Judgement right = ViolationJudge.judge(oracle, run);
    assertThat(right.findings().lines()).isEmpty();
    assertThat(waits(right, Timing.Kind.LIVE)).containsExactly(7.0, 1.0);

    feed.clear();
    publish(2999, VIOLATION);
    publish(25_000, violation(0, 0, 2, PROOF));
    assertThat(ViolationJudge.judge(oracle, run).findings().faults())
        .containsExactlyInAnyOrder(
            Fault.EARLY_VIOLATION, Fault.MISSED_VIOLATION, Fault.FALSE_VIOLATION);
  }

  @Test
  void aSlowClearLowersTheShareDecided() {
    move(Verdict.clear(about(1, 0, 0), false), 12_001);
    assertThat(judge().timing().decided()).isEqualTo(17);
  }

  @Test
  void failsAnEmptyRun() {
    Trace empty = new Trace(trace.mission());
    Run run =
        new Run(
            links.earliest(), links.latest(), 0, 5000, List.of(List.of()), List.of(), List.of());
    assertThat(
            Judge.judge(new Oracle(empty), run, new EvidenceAudit(empty, links.earliest()))
                .findings()
                .faults())
        .containsExactly(Fault.EMPTY_RUN);
  }

  @Test
  void failsALostEvent() {
    trace.add(0, Event.position(START_MS + 39_000, lat(0), lon(30)));
    audit.acknowledged(0, 2, 2, START_MS + 39_500);
    assertFaults(Fault.EVENT_LOST);
  }

  @Test
  void failsADroppedEvent() {
    trace.add(0, Event.position(START_MS + 39_000, lat(0), lon(30)));
    assertFaults(Fault.EVENT_DROPPED);
  }

  @Test
  void failsAnEventStoredTwice() {
    audit.stored(0, trace.log(0).event(1));
    assertFaults(Fault.EVENT_STORED_TWICE);
  }

  @Test
  void failsAnAlteredEvent() {
    audit.stored(0, trace.log(0).event(1).stamped(1, START_MS + 2001));
    assertFaults(Fault.EVENT_ALTERED);
  }

  @Test
  void failsAnAcknowledgementBeforeTheEvent() {
    audit.acknowledged(0, 1, 1, START_MS + 1999);
    assertFaults(Fault.FALSE_ACKNOWLEDGEMENT);
  }

  @Test
  void failsARecordThatSplitsAWindow() {
    publish(50_000, LATE_CLEAR.over(START_MS, START_MS + 5000, List.of()));
    assertFaults(Fault.MALFORMED_RECORD);
  }

  @Test
  void failsAFalseViolation() {
    replace(Verdict.clear(about(0, 0, 2), false), violation(0, 0, 2, PROOF));
    assertFaults(Fault.FALSE_VIOLATION);
  }

  @Test
  void failsAFalseLimitsViolation() {
    publish(50_000, Verdict.limits(0, START_MS, START_MS + 10_000, Limit.SPEED, PROOF, List.of()));
    assertFaults(Fault.FALSE_VIOLATION);
  }

  @Test
  void failsAMissedViolation() {
    replace(VIOLATION, unknown(about(0, 0, 0), 0, true));
    assertFaults(Fault.MISSED_VIOLATION);
  }

  @Test
  void failsAMissedBreachOfLimits() {
    record(0, Event.collect(START_MS + 39_000, lat(0), lon(30), "c", ""));
    assertFaults(Fault.MISSED_VIOLATION);
  }

  @Test
  void failsAViolationThatLacksAPiece() {
    replace(VIOLATION, violation(0, 0, 0, PROOF.subList(0, 1)));
    assertFaults(Fault.UNPROVED_VIOLATION);
  }

  @Test
  void failsAViolationBeforeItsLastPiece() {
    move(VIOLATION, 2999);
    assertFaults(Fault.EARLY_VIOLATION);
  }

  @Test
  void timesAViolationFromTheJamThatCaughtItsPieceThoughAnotherEndedSooner() {
    links.set(0, START_MS + 2100, LinkHistory.State.JAM, 0);
    links.set(0, START_MS + 3900, LinkHistory.State.UP, 0);
    links.set(1, START_MS + 2900, LinkHistory.State.JAM, 0);
    links.set(1, START_MS + 3200, LinkHistory.State.UP, 0);
    move(VIOLATION, 3950);
    assertThat(waits(judge(), Timing.Kind.LATE_VIOLATION)).containsExactly(50.0);
  }

  @Test
  void aWaitIsOwedInFullUnlessAJamMayHaveCaughtItsPiece() {
    move(VIOLATION, 8500);
    jamY(5000, 9000);
    assertThat(judge().timing().waits())
        .filteredOn(Timing.Wait::opensBreach)
        .extracting(Timing.Wait::owedMs)
        .containsExactly(5500.0);
  }

  @Test
  void noneOfAWaitIsOwedWhileTheJamThatMayHaveCaughtItsPieceLasts() {
    move(VIOLATION, 8500);
    jamY(3007, 9000);
    assertThat(judge().timing().waits())
        .filteredOn(Timing.Wait::opensBreach)
        .extracting(Timing.Wait::owedMs)
        .containsExactly(-500.0);
  }

  @Test
  void failsAViolationAfterFiveSeconds() {
    move(VIOLATION, 8001);
    assertFaults(Fault.LATE_VIOLATION);
  }

  @Test
  void aPieceThatAJamHeldBackIsDueFiveSecondsAfterItsAcknowledgement() {
    jamY(2500, 4000);
    lapses.backlogs().acknowledged(trace, links.latest(), PROOF.getLast(), START_MS + 6000);
    move(VIOLATION, 11_000);
    assertFaults();
    move(VIOLATION, 11_001);
    assertFaults(Fault.LATE_VIOLATION);
  }

  /** Jams begin just after the third window. Only that of x caught a marker. */
  @ParameterizedTest
  @CsvSource({"true, 100", "false, 6100"})
  void timesAClearFromTheReturnOfACaughtMarkerOnlyIfItsAgentWasNamed(boolean named, double ms) {
    Verdict clear = Verdict.clear(about(2, 0, 2), false);
    links.set(0, START_MS + 30_100, LinkHistory.State.JAM, 0);
    links.set(0, START_MS + 39_000, LinkHistory.State.UP, 0);
    jamY(30_100, 45_000);
    Trace near =
        new Trace(Field.mission(Field.agent("x", 30), Field.agent("y", -30), Field.agent("z", 0)));
    publish(31_500, unknown(clear.subject(), named ? 0 : 2, false));
    move(clear, 39_100);

    Run run = new Run(links.earliest(), links.latest(), START_MS, 5000, feeds, polls, finals);
    assertThat(Judge.judgeVerdicts(new Oracle(near), run).timing().waits())
        .filteredOn(wait -> wait.rule() == 2 && wait.place() == 0)
        .filteredOn(wait -> wait.window() == clear.fromMs() / 10_000)
        .extracting(Timing.Wait::ms)
        .containsExactly(ms);
  }

  @Test
  void aLapseStartsTheFiveSecondsAgain() {
    lapseUntil(7000);
    move(VIOLATION, 12_000);
    assertFaults();
    move(VIOLATION, 12_001);
    assertFaults(Fault.LATE_VIOLATION);
  }

  @Test
  void aPieceThatALapseLeftWithAJammedAgentIsDueFiveSecondsAfterTheJam() {
    lapseUntil(7000);
    jamY(5000, 9000);
    move(VIOLATION, 14_000);
    assertFaults();
    move(VIOLATION, 14_001);
    assertFaults(Fault.LATE_VIOLATION);
  }

  @Test
  void aJamExcusesNoPieceThatWasAcknowledgedDuringTheLapse() {
    lapseUntil(7000);
    jamY(5000, 9000);
    lapses.acknowledged(1, 1, 1, START_MS + 4000);
    move(VIOLATION, 12_001);
    assertFaults(Fault.LATE_VIOLATION);
  }

  @Test
  void aJamExcusesNoPieceThatArrivedBeforeTheLapse() {
    lapses = new Lapses(List.of(new Run.Lapse(START_MS + 4500, START_MS + 7000)));
    jamY(5000, 9000);
    move(VIOLATION, 12_001);
    assertFaults(Fault.LATE_VIOLATION);
  }

  @Test
  void aJamExcusesNothingUnlessItCoversTheLapsesEnd() {
    lapseUntil(7000);
    jamY(5000, 6900);
    jamY(8500, 9900);
    move(VIOLATION, 12_001);
    assertFaults(Fault.LATE_VIOLATION);
  }

  private void lapseUntil(long afterMs) {
    lapses = new Lapses(List.of(new Run.Lapse(START_MS + 2500, START_MS + afterMs)));
  }

  private void jamY(long fromMs, long toMs) {
    links.set(1, START_MS + fromMs, LinkHistory.State.JAM, 0);
    links.set(1, START_MS + toMs, LinkHistory.State.UP, 0);
  }

  /** Agent x collects a kind that it does not carry, far from the place, and is then jammed. */
  @ParameterizedTest
  @CsvSource({"30, 0, true", "10, 0, true", "10, 2, false"})
  void aStrayMustBlockUntilItIsStoodDown(int standsDownS, int window, boolean blocks) {
    Mission plain = trace.mission();
    ServicePeriod service =
        ServicePeriod.WHOLE.with(
            new StandDowns(List.of(StandDown.from(START_MS + 1000L * standsDownS))));
    Trace strayed =
        new Trace(
            plain.withContent(
                plain.agents(),
                plain.areas(),
                plain.rules(),
                new MissionHistory(List.of(), Map.of(0, service), Map.of())));
    strayed.add(0, Event.collect(START_MS + 1000, lat(0), lon(30), "c", ""));
    links.set(0, START_MS + 8000, LinkHistory.State.JAM, 0);
    Oracle oracle = new Oracle(strayed);

    IntStream awaited =
        oracle
            .blockers(2)
            .mustAwait(
                1,
                plain.firstWindow() + window,
                new Seals(oracle, links.earliest(), true),
                START_MS + 40_000,
                new Hearing(oracle, links.latest()));
    assertThat(awaited.anyMatch(agent -> agent == 0)).isEqualTo(blocks);
  }

  @Test
  void failsAFalseClear() {
    replace(VIOLATION, Verdict.clear(about(0, 0, 0), false));
    move(Verdict.clear(about(0, 0, 0), false), 10_500);
    assertFaults(Fault.FALSE_CLEAR);
  }

  @Test
  void failsATrueClearGivenWhileABlockerWasJammed() {
    move(LATE_CLEAR, 32_999);
    assertFaults(Fault.EARLY_CLEAR);
  }

  @Test
  void failsAClearBeforeItsWindowEnds() {
    move(Verdict.clear(about(1, 0, 0), false), 9999);
    assertFaults(Fault.EARLY_CLEAR);
  }

  @Test
  void failsAClearOverLostEvidence() {
    record(2, Event.blind(START_MS + 38_000, lat(0), lon(4995), START_MS + 40_000));
    assertFaults(Fault.EARLY_CLEAR);
  }

  @Test
  void failsAContradictionThatNothingExplains() {
    replace(LATE_CLEAR, Verdict.clear(LATE_CLEAR.subject(), true));
    assertFaults(Fault.WRONG_CONTRADICTION);
  }

  @Test
  void failsAMarkThatNothingLateExplainsThoughItIsTakenBack() {
    Missing blind = new Missing(2, 1, 1, START_MS, Missing.Cause.BLIND);
    Verdict marked = Verdict.questionedClear(LATE_CLEAR.subject(), List.of(blind));
    polls.add(new Run.Poll(START_MS + 34_000, START_MS + 34_000, (_, _) -> false, List.of(marked)));
    assertFaults(Fault.WRONG_BLOCKERS, Fault.NOT_FINAL);
  }

  /** Agent x parks in the near cell until 40 s and is seen outside at 13 s. Then y enters. */
  @ParameterizedTest
  @ValueSource(longs = {13_100, 16_000, 19_000})
  void failsACrowdThatRestsOnAnOffAfterTheReturn(long entersMs) {
    record(0, Event.off(START_MS + 8000, lat(0), lon(5), START_MS + 40_000));
    record(0, Event.position(START_MS + 13_000, lat(0), lon(30)));
    record(1, Event.position(START_MS + entersMs, lat(0), lon(-5)));
    List<EventRange> crowd = List.of(new EventRange(0, 2, 2), new EventRange(1, 2, 2));
    move(Verdict.clear(about(2, 0, 1), false), entersMs + 10);
    replace(Verdict.clear(about(2, 0, 1), false), violation(2, 0, 1, crowd));
    assertThat(judge().findings().faults()).contains(Fault.FALSE_VIOLATION);
  }

  /** Agent z is carried to the near places at 5 s, and is sealed there before its jam. */
  @Test
  void failsAClearThatRestsOnAnAnchorFromBeforeAJump() {
    record(2, Event.position(START_MS + 5000, lat(0), lon(40)));
    assertThat(judge().findings().faults()).contains(Fault.EARLY_CLEAR);
  }

  /** Agent z jumps just before a jam. That is heard of before the second window ends. */
  @ParameterizedTest
  @CsvSource({"4960, false", "9000, true"})
  void failsAClearBesideAnUnsealedJump(int eastM, boolean fails) {
    record(2, Event.position(START_MS + 12_000, lat(0), lon(eastM)));
    assertThat(fails(Fault.EARLY_CLEAR)).isEqualTo(fails);
  }

  /** Agent z is off until 40 s, and its far places are Clear on that word while it is jammed. */
  @ParameterizedTest
  @CsvSource({"16000, false", "12000, true"})
  void failsAClearThatRestsOnAnOffAfterTheReturnWasHeardOf(long returnsMs, boolean fails) {
    record(2, Event.off(START_MS + 8000, lat(0), lon(5005), START_MS + 40_000));
    record(2, Event.position(START_MS + returnsMs, lat(0), lon(5005)));
    move(LATE_CLEAR, 20_500);
    assertThat(fails(Fault.EARLY_CLEAR)).isEqualTo(fails);
  }

  /** Agent y enters the near cell at 6 s. A late fix had put x in it, or beside it, at 5 s. */
  @ParameterizedTest
  @CsvSource({"15, false", "5, true"})
  void failsAClearThatALateFixMayHaveCrowded(int eastM, boolean fails) {
    record(1, Event.position(START_MS + 6000, lat(0), lon(-5)));
    recordLate(0, Event.position(START_MS + 5000, lat(0), lon(eastM)), 12_000);
    assertThat(fails(Fault.DOUBTFUL_CLEAR)).isEqualTo(fails);
  }

  /** Agents x and y pass within the tolerance of the near cell, and z reports a fix late. */
  @Test
  void findsNoLatePieceAtAPlaceThatTheRecordIsFarFrom() {
    Trace close = new Trace(trace.mission().withTolerance(Tolerance.DEFAULT));
    close.add(0, Event.position(START_MS + 5000, lat(0), lon(11)));
    close.add(1, Event.position(START_MS + 5000, lat(0), lon(-11)));
    close.add(2, late(Event.position(START_MS + 5000, lat(0), lon(4995)), 12_000, 4950));
    Closeness crowding = new Oracle(close).closeness(2);
    long window = trace.mission().firstWindow();

    assertThat(crowding.suspects(0, window)).contains(0, 1);
    assertThat(crowding.hasLatePiece(0, window, Held.EVERYTHING)).isFalse();
    assertThat(crowding.hasLatePiece(1, window, Held.EVERYTHING)).isTrue();
    assertThat(crowding.hasLatePiece(1, window, Held.NOTHING)).isFalse();
  }

  /** A late collect of x completes the near site again at 25 s. Agent y jumps only afterwards. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void failsABreachThatIsBlamedForWhatALateRecordDid(boolean blamesY) {
    record(1, Event.collect(START_MS + 25_000, lat(0), lon(-30), "b", "near"));
    record(1, Event.position(START_MS + 36_000, lat(0), lon(-2000)));
    recordLate(0, Event.collect(START_MS + 25_000, lat(0), lon(30), "a", "near"), 36_000);
    List<EventRange> proof = List.of(new EventRange(0, 2, 2), new EventRange(1, 2, 3));
    Verdict.Subject clear = about(0, 0, 2);
    publish(36_100, Verdict.contradictedClear(clear, proof));
    publish(
        36_100,
        Verdict.limits(
            1,
            START_MS + 30_000,
            START_MS + 40_000,
            Limit.SPEED,
            proof,
            blamesY ? List.of(clear) : List.of()));
    assertThat(fails(Fault.WRONG_CONTRADICTION)).isEqualTo(blamesY);
  }

  /**
   * Agent y completes it from beyond its range, and the proof's range holds an idle late record.
   */
  @Test
  void failsALateRecordThatIsBlamedForWhatABreachDid() {
    record(0, Event.collect(START_MS + 25_000, lat(0), lon(30), "a", "near"));
    recordLate(0, Event.position(START_MS + 24_000, lat(0), lon(30)), 26_000);
    record(1, Event.collect(START_MS + 25_000, lat(0), lon(-2000), "b", "near"));
    List<EventRange> proof = List.of(new EventRange(0, 2, 3), new EventRange(1, 2, 2));
    publish(36_100, Verdict.contradictedClear(about(0, 0, 2), proof));
    assertThat(fails(Fault.WRONG_CONTRADICTION)).isTrue();
  }

  private void recordLate(int agent, Event held, long stampedAfterMs) {
    record(agent, late(held, stampedAfterMs, 30));
  }

  private static Event late(Event held, long stampedAfterMs, int eastM) {
    return Objects.requireNonNull(
        LateRecord.holding(held, Event.position(START_MS + stampedAfterMs, lat(0), lon(eastM))));
  }

  private boolean fails(Fault fault) {
    return judge().findings().faults().contains(fault);
  }

  @Test
  void failsAnUnknownThatNobodyBlocks() {
    replace(LATE_CLEAR, unknown(LATE_CLEAR.subject(), 2, true));
    assertFaults(Fault.STUCK);
  }

  @Test
  void failsAnUnknownThatNamesTheWrongAgent() {
    links.set(2, START_MS + 36_000, LinkHistory.State.JAM, 0);
    for (int rule = 0; rule < 3; rule++) {
      replace(Verdict.clear(about(rule, 1, 3), false), unknown(about(rule, 1, 3), 2, true));
    }
    assertFaults();
    replace(unknown(about(0, 1, 3), 2, true), unknown(about(0, 1, 3), 0, true));
    assertFaults(Fault.WRONG_BLOCKERS);
  }

  @Test
  void failsABrokenWindowThatWasCalledSafe() {
    feed.addFirst(new Run.Seen(START_MS + 1000, unknown(about(0, 0, 0), 0, false)));
    assertFaults(Fault.WRONG_AT_RISK);
  }

  @Test
  void failsAFeedThatTakesAVerdictBack() {
    feed.add(new Run.Seen(START_MS + 50_000, unknown(LATE_CLEAR.subject(), 2, true)));
    feed.add(new Run.Seen(START_MS + 51_000, LATE_CLEAR));
    assertFaults(Fault.NOT_FINAL);
  }

  @Test
  void failsAPollThatIsOlderThanTheFeed() {
    polls.add(new Run.Poll(START_MS + 3000, START_MS + 3010, (rule, place) -> true, List.of()));
    assertFaults();
    polls.add(new Run.Poll(START_MS + 3008, START_MS + 3010, (rule, place) -> true, List.of()));
    assertFaults(Fault.NOT_FINAL);
  }

  @Test
  void failsASecondReaderThatMissesARecord() {
    feeds.add(feed.subList(1, feed.size()));
    assertFaults(Fault.FEED_GAP);
  }

  private void assertFaults(Fault... expected) {
    Findings findings = judge().findings();
    assertThat(findings.faults()).as(findings.toString()).containsExactlyInAnyOrder(expected);
  }

  private Judgement judge() {
    Run run =
        new Run(
            links.earliest(),
            links.latest(),
            START_MS,
            Run.PROMISED_WAIT_MS,
            feeds,
            polls,
            finals,
            lapses);
    return Judge.judge(new Oracle(trace), run, audit);
  }

  private void record(int agent, Event event) {
    trace.add(agent, event);
    int seq = trace.log(agent).size();
    audit.acknowledged(agent, seq, seq, event.timeMs());
    audit.stored(agent, trace.log(agent).event(seq));
  }

  private void publish(long afterMs, Verdict verdict) {
    feed.add(new Run.Seen((double) (START_MS + afterMs), verdict));
    finals.add(verdict);
  }

  private void move(Verdict verdict, long afterMs) {
    feed.replaceAll(
        seen ->
            seen.verdict().equals(verdict)
                ? new Run.Seen((double) (START_MS + afterMs), verdict)
                : seen);
  }

  private void replace(Verdict old, Verdict wrong) {
    UnaryOperator<Verdict> swap = verdict -> verdict.equals(old) ? wrong : verdict;
    feed.replaceAll(seen -> new Run.Seen(seen.atMs(), swap.apply(seen.verdict())));
    finals.replaceAll(swap);
  }

  private static List<Double> waits(Judgement judgement, Timing.Kind kind) {
    return judgement.timing().waits().stream()
        .filter(w -> w.kind() == kind)
        .map(Timing.Wait::ms)
        .toList();
  }

  private static Verdict.Subject about(int rule, int place, long window) {
    return new Verdict.Subject(
        rule, place, START_MS + window * 10_000, START_MS + window * 10_000 + 10_000);
  }

  private static Verdict violation(int rule, int place, int window, List<EventRange> events) {
    return Verdict.violation(about(rule, place, window), Evidence.COMPLETE, events, List.of());
  }

  private static Verdict unknown(Verdict.Subject about, int agent, boolean atRisk) {
    Missing missing = new Missing(agent, 1, Missing.OPEN, START_MS, Missing.Cause.SILENT);
    return Verdict.unknown(about, Evidence.INCOMPLETE, List.of(missing), atRisk);
  }
}
