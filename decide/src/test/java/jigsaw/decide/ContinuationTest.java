package jigsaw.decide;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventBatch;
import jigsaw.core.log.EventSource;
import jigsaw.core.report.Breach;
import jigsaw.core.report.Coverage;
import jigsaw.core.report.Demands;
import jigsaw.core.report.Doubt;
import jigsaw.core.report.Fact;
import jigsaw.core.report.FoldSink;
import jigsaw.core.report.HotPlaces;
import jigsaw.core.report.Report;
import jigsaw.core.report.ReportOutbox;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.sample.Field;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Fix;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.verdict.Answer;
import jigsaw.rules.budget.SquadTotal;
import jigsaw.summary.SquadFold;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.locationtech.jts.geom.Geometry;

/** What a squad may hold back, and how a shard knows when to ask for it. */
class ContinuationTest implements FoldSink, EventSource {
  private static final int SITES = 0;
  private static final int ZONES = 1;
  private static final int CELLS = 2;
  private static final long LOOKBACK_MS = 60_000;
  private static final double OUTSIDE_M = -5;
  private static final double INSIDE_M = 5;

  private final Rulebook rulebook = new Rulebook(mission());
  private final Decider decider = new Decider(rulebook, (_, _) -> true);
  private final SquadFold fold = new SquadFold(rulebook, 0, this, this);
  private final ReportOutbox held = new ReportOutbox();
  private final long[] lastSeq = new long[3];

  private static Mission mission() {
    Geometry square = Field.square(0, -50, 100);
    List<AgentSpec> agents = new ArrayList<>();
    for (String name : List.of("a", "b", "c")) {
      Fix start = new Fix(Field.START_MS, Field.lat(0), Field.lon(0));
      agents.add(
          new AgentSpec(
              name,
              "squad",
              "region",
              start,
              20,
              List.of("x"),
              100,
              AgentSpec.UNLIMITED,
              AgentSpec.NO_AREA,
              ""));
    }
    List<RuleSpec> rules =
        List.of(
            rule("collection", new PlaceSpec("site", square, 0), LOOKBACK_MS, List.of("x", "y")),
            rule("budget", new PlaceSpec("zone", square, 100_000), LOOKBACK_MS, List.of()),
            rule("occupancy", new PlaceSpec("cell", square, 1), 0, List.of()));
    return new Mission(
        "test", 1, Field.START_MS, Mission.NO_END, 10_000, 30, agents, List.of(), rules);
  }

  private static RuleSpec rule(String type, PlaceSpec place, long withinMs, List<String> kinds) {
    return new RuleSpec(type, type, RuleSpec.Scope.REACH, List.of(place), withinMs, kinds);
  }

  private EventBatch next(int agent, long afterMs, Event event) {
    return new EventBatch(
        agent, List.of(event.stamped(++lastSeq[agent], Field.START_MS + afterMs)));
  }

  private void move(int agent, long afterMs, double eastM) {
    fold.fold(next(agent, afterMs, Event.position(0, Field.lat(0), Field.lon(eastM))));
  }

  private void emit(long afterMs, long amount) {
    fold.fold(next(0, afterMs, Event.emit(0, Field.lat(0), Field.lon(INSIDE_M), amount)));
  }

  private EventBatch sighting(int agent, long afterMs) {
    return next(agent, afterMs, Event.collect(0, Field.lat(0), Field.lon(OUTSIDE_M), "x", "site"));
  }

  private boolean isHot(int rule, long afterMs) {
    assertThat(decider.decide(Field.START_MS + afterMs))
        .noneMatch(v -> v.answer() == Answer.VIOLATION);
    return decider.hints().hotPlaces().contains(rule, 0);
  }

  @Test
  void aVisitThatEndedAsksForTheStayThatWasHeldBackBesideIt() {
    move(0, 1000, INSIDE_M);
    move(0, 5000, INSIDE_M);
    assertThat(isHot(CELLS, 5000)).isFalse();

    move(1, 2000, INSIDE_M);
    move(1, 3000, OUTSIDE_M);
    assertThat(isHot(CELLS, 6000)).isTrue();

    decider.accept(1, held.take(Integer.MAX_VALUE));
    assertThat(decider.decide(Field.START_MS + 6000))
        .anyMatch(v -> v.rule() == CELLS && v.answer() == Answer.VIOLATION);
  }

  @Test
  void aCellDemandsTheInstantAtWhichItsLastAgentEntered() {
    long cell = HotPlaces.key(CELLS, 0);
    move(0, 1000, INSIDE_M);
    move(1, 2000, INSIDE_M);
    move(1, 2500, INSIDE_M);
    assertThat(isHot(CELLS, 2500)).isTrue();
    assertThat(decider.hints().demands().of(cell)).isEqualTo(Field.START_MS + 2000);

    move(1, 3000, OUTSIDE_M);
    move(1, 4000, INSIDE_M);
    assertThat(isHot(CELLS, 4000)).isTrue();
    assertThat(decider.hints().demands().of(cell)).isEqualTo(Field.START_MS + 4000);
  }

  @Test
  void aCellIsNamedForAsLongAsItIsFull() {
    move(0, 1000, INSIDE_M);
    decider.decide(Field.START_MS + 1000);
    assertThat(decider.hints().fullPlaces().contains(CELLS, 0)).isTrue();

    move(0, 2000, OUTSIDE_M);
    decider.decide(Field.START_MS + 2000);
    assertThat(decider.hints().fullPlaces().isEmpty()).isTrue();
  }

  @Test
  void aReturnInTheInstantOfLeavingIsAskedForUntilItEnds() {
    move(0, 1000, INSIDE_M);
    move(0, 1000, OUTSIDE_M);
    move(0, 1000, OUTSIDE_M);
    move(0, 1000, INSIDE_M);
    move(1, 2000, INSIDE_M);
    assertThat(isHot(CELLS, 2000)).isTrue();

    move(0, 1000, OUTSIDE_M);
    assertThat(isHot(CELLS, 2000)).isFalse();
  }

  @Test
  void aLateVisitAsksForTheMiddleOfAStayThatHasEnded() {
    move(0, 1000, INSIDE_M);
    move(0, 5000, INSIDE_M);
    move(0, 5000, INSIDE_M);
    move(0, 6000, OUTSIDE_M);
    move(1, 2000, INSIDE_M);
    move(1, 3000, OUTSIDE_M);
    assertThat(isHot(CELLS, 6000)).isTrue();

    decider.accept(1, held.take(Integer.MAX_VALUE));
    assertThat(decider.decide(Field.START_MS + 6000))
        .anyMatch(v -> v.rule() == CELLS && v.answer() == Answer.VIOLATION);
  }

  @Test
  void aBrokenWindowDoesNotEndTheAskingForTheOneBefore() {
    move(0, 1000, INSIDE_M);
    move(1, 9000, INSIDE_M);
    move(1, 9500, OUTSIDE_M);
    move(1, 10_100, INSIDE_M);
    move(2, 10_100, INSIDE_M);
    assertThat(decider.decide(Field.START_MS + 10_200))
        .anyMatch(v -> v.answer() == Answer.VIOLATION);

    assertThat(isHot(CELLS, 10_300)).isTrue();
  }

  @Test
  void aRepeatSightingWaitsOnlyWhileTheEarlierOneOutlastsTheWait() {
    fold.fold(sighting(0, 1000));
    move(1, 1000, OUTSIDE_M);
    EventBatch repeat = sighting(1, 2000);
    fold.fold(repeat);
    assertThat(held.take(Integer.MAX_VALUE).facts())
        .singleElement()
        .matches(fact -> fact.rule() == SITES);

    EventBatch renewal = sighting(1, 1000 + LOOKBACK_MS - LONGEST_DEFERRAL_MS);
    fold.fold(renewal);
    assertThat(held.isEmpty()).isTrue();
  }

  @Test
  void aRushOfSmallEmissionsMakesAZoneHotSoonerThanOneLargeEmission() {
    emit(1000, 60_000);
    assertThat(isHot(ZONES, 1000)).isFalse();

    for (int i = 0; i < 210; i++) {
      emit(2000 + i, 100);
    }
    assertThat(isHot(ZONES, 2500)).isTrue();
  }

  /** A steady rate, then three seconds at the most that may be held, then another squad's total. */
  @ParameterizedTest
  @ValueSource(longs = {0, 30_000})
  void aZoneDemandsItsHeldTotalsWhileTheyCouldBreakIt(long spare) {
    long total = 0;
    for (long afterMs = 0; afterMs < 10_000; afterMs += 100) {
      emit(afterMs, 100);
      total += 100;
    }
    decider.accept(1, held.take(Integer.MAX_VALUE));
    for (long afterMs = 10_000; afterMs < 13_000; afterMs += 100) {
      emit(afterMs, 199);
      total += 199;
    }
    assertThat(heldTotals()).hasSize(3);
    decider.accept(
        1,
        Report.of(
            List.of(
                new SquadTotal(ZONES, 0, 1, Field.START_MS / 1000, 100_000 - total - spare, 0))));

    decider.decide(Field.START_MS + 12_999);
    long demand = decider.hints().demands().of(HotPlaces.key(ZONES, 0));
    assertThat(demand).isEqualTo(spare == 0 ? Demands.SQUADS_ONLY : Demands.NO_DEMAND);
  }

  /** A burst earns its shares only three seconds later, when no fact makes the shard look again. */
  @ParameterizedTest
  @ValueSource(longs = {3000, 4000, 5000, 6000})
  void aZoneThatIsQuietAfterABurstStillDemandsWhatCouldBeHeldOfTheNext(long pauseMs) {
    for (int i = 0; i < 800; i++) {
      emit(1000 + i, 100);
    }
    for (long afterMs = 1900; afterMs <= 1000 + pauseMs; afterMs += 100) {
      decider.decide(Field.START_MS + afterMs);
      var _ = decider.hints().demands();
    }
    for (int i = 0; i < 200; i++) {
      emit(1000 + pauseMs, 100);
    }

    assertThat(heldTotals()).hasSize(1);
    assertThat(decider.hints().demands().places().contains(ZONES, 0)).isTrue();
  }

  @Test
  void aZoneDemandsItsTotalsWhileAFewMoreLargeEmissionsWouldBreakIt() {
    emit(1000, 30_000);
    long zone = HotPlaces.key(ZONES, 0);
    decider.decide(Field.START_MS + 1000);
    assertThat(decider.hints().demands().of(zone)).isEqualTo(Demands.SQUADS_ONLY);
    decider.decide(Field.START_MS + 15_000);
    assertThat(decider.hints().demands().of(zone)).isEqualTo(Demands.NO_DEMAND);
  }

  @Test
  void aZoneWhoseNextWindowIsSureToBeBrokenAsksNothingOfItsAgents() {
    emit(1000, 100_000);
    decider.decide(Field.START_MS + 9500);
    assertThat(decider.hints().hotPlaces().isEmpty()).isTrue();
  }

  @Test
  void aTotalThatPassesItsShareOrHasALargeEmissionIsNotHeld() {
    for (long afterMs = 0; afterMs < 7000; afterMs += 1000) {
      emit(afterMs, 50);
    }
    held.take(Integer.MAX_VALUE);
    emit(7000, 100);
    emit(8000, 200);
    assertThat(heldTotals()).isEmpty();
    emit(9000, 99);
    assertThat(heldTotals()).hasSize(1);
  }

  private List<Fact> heldTotals() {
    return held.peek().facts().stream().filter(fact -> fact.rule() == ZONES).toList();
  }

  @Override
  public void fact(Fact fact) {
    decider.accept(1, new Report(List.of(fact), List.of(), List.of(), List.of()));
  }

  @Override
  public void continuation(Fact fact) {
    held.fact(fact);
  }

  @Override
  public void doubt(Doubt doubt) {
    fail("every event has a fix");
  }

  @Override
  public void breach(Breach breach) {
    fail("the agents keep their limits, but: " + breach);
  }

  @Override
  public void coverage(Coverage coverage) {
    held.coverage(coverage);
  }

  @Override
  public EventBatch read(int agent, long fromSeq, long throughSeq) {
    return fail("the logs have no gaps");
  }

  @Override
  public void scan(int agent, long fromMs, long toMs, Consumer<EventBatch> batches) {
    fail("no budget is reached");
  }
}
