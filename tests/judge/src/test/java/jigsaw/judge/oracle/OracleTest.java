package jigsaw.judge.oracle;

import static jigsaw.core.sample.Field.START_MS;
import static jigsaw.core.sample.Field.lat;
import static jigsaw.core.sample.Field.lon;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.Event;
import jigsaw.core.log.RecoveredSpan;
import jigsaw.core.sample.Field;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.MissionHistory;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.ServicePeriod;
import jigsaw.core.spec.Tolerance;
import jigsaw.core.verdict.Limit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Cases worked out from the contract's words. */
class OracleTest {
  private final Trace trace = new Trace(Field.mission(Field.agent("x", 0), Field.agent("y", 0)));

  @Test
  void aSightingCountsThroughExactlyItsLookback() {
    trace.add(0, Event.collect(START_MS, lat(0), lon(0), "a", "near"));
    trace.add(1, Event.collect(START_MS + 10_000, lat(0), lon(0), "b", ""));
    trace.add(0, Event.collect(START_MS + 20_001, lat(0), lon(0), "a", "near"));
    assertThat(new Oracle(trace).broken(0, 0).stream()).containsExactly(1);
  }

  @Test
  void aBudgetIsSummedAtWholeSecondsThatBelongToTheWindowBefore() {
    trace.add(0, Event.emit(START_MS + 5000, lat(0), lon(0), 60));
    trace.add(1, Event.emit(START_MS + 9999, lat(0), lon(0), 40));
    trace.add(0, Event.emit(START_MS + 24_999, lat(0), lon(0), 60));
    trace.add(1, Event.emit(START_MS + 29_000, lat(0), lon(0), 40));
    assertThat(new Oracle(trace).broken(1, 0).stream()).containsExactly(0);
  }

  @Test
  void aStayEndsJustBeforeTheNextEventAndNeedsIt() {
    trace.add(0, Event.position(START_MS + 1000, lat(0), lon(0)));
    trace.add(0, Event.position(START_MS + 5000, lat(0), lon(20)));
    trace.add(1, Event.position(START_MS + 5000, lat(0), lon(0)));
    trace.add(0, Event.position(START_MS + 12_000, lat(0), lon(0)));
    trace.add(1, Event.position(START_MS + 20_000, lat(0), lon(20)));
    Oracle oracle = new Oracle(trace);
    assertThat(oracle.broken(2, 0).stream()).containsExactly(1);
    long window = oracle.markers().firstWindow() + 1;
    Held withoutExit =
        new Held() {
          @Override
          public boolean event(int agent, int seq) {
            return agent == 0 || seq == 1;
          }

          @Override
          public boolean marker(int agent, long markedWindow) {
            return agent == 0;
          }
        };
    assertThat(oracle.pieces(2).broken(0, window, window, withoutExit).isEmpty()).isTrue();
  }

  /** Seed 22007100222, with regions. */
  @ParameterizedTest
  @CsvSource({"500, true", "501, false"})
  void anActionJustBeforeTheStartMayHaveHappenedAfterIt(long earlyMs, boolean close) {
    Trace tolerant = new Trace(trace.mission().withTolerance(new Tolerance(500, 0, 60_000, 0)));
    tolerant.add(0, Event.collect(START_MS - earlyMs, lat(0), lon(0), "a", "near"));
    tolerant.add(1, Event.collect(START_MS + 2000, lat(0), lon(0), "b", "near"));
    Closeness closeness = new Oracle(tolerant).closeness(0);

    assertThat(closeness.witnessed(0).get(0)).isEqualTo(close);
    assertThat(closeness.suspects(0, trace.mission().firstWindow()).anyMatch(agent -> agent == 0))
        .isEqualTo(close);
  }

  /** Seeds 22007100286 and 22007100446, with regions. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRecoveryAfterTheEndLiftsOnlyOnceItsOwnMarkerHasCome(boolean marked) {
    long lastWindow = trace.mission().lastWindow();
    Event landed = Event.position(trace.mission().endsMs() + 1000, lat(0), lon(0));
    trace.add(0, Event.blind(START_MS + 1000, lat(0), lon(0), START_MS + 2000, Concerns.COLLECT));
    trace.add(0, new RecoveredSpan(START_MS + 1000, START_MS + 2000, Concerns.ALL).at(landed));
    Held held =
        new Held() {
          @Override
          public boolean event(int agent, int seq) {
            return true;
          }

          @Override
          public boolean marker(int agent, long window) {
            return marked || window <= lastWindow;
          }
        };

    assertThat(new Oracle(trace).blockers(0).mayDoubt(0, trace.mission().firstWindow(), held))
        .filteredOn(loss -> loss.seq() == 1)
        .matches(losses -> losses.isEmpty() == marked);
  }

  @Test
  void smallStepsThatAddUpBreakTheSpeedLimit() {
    for (int i = 1; i <= 3; i++) {
      trace.add(0, Event.position(START_MS + i * 100L, lat(0), lon(i * 3)));
    }
    assertThat(new Oracle(trace).breaches(0))
        .containsExactly(new Limits.Breach(Limit.SPEED, 3, trace.mission().firstWindow(), true));
  }

  @Test
  void anUnplacedAgentMayLoiterOnlyFromWhenItJoins() {
    List<PlaceSpec> yard = List.of(new PlaceSpec("yard", Field.square(0, 0, 20), 0));
    RuleSpec loitering =
        new RuleSpec("loitering", "occupancy", RuleSpec.Scope.REACH, yard, 15_000, List.of());
    Mission stated =
        Field.mission(Field.agent("x", 0).withStart(null))
            .withRules(List.of(loitering))
            .withTolerance(Tolerance.DEFAULT);
    ServicePeriod late = ServicePeriod.joining(START_MS + 10_000, ServicePeriod.FIRST_LOG);
    MissionHistory history = new MissionHistory(List.of(), Map.of(0, late), Map.of());
    Trace joining =
        new Trace(stated)
            .withRowsOf(stated.withContent(stated.agents(), List.of(), stated.rules(), history));

    assertThat(new Oracle(new Trace(stated)).closeness(0).witnessed(0).stream())
        .containsExactly(1, 2, 3);
    assertThat(new Oracle(joining).closeness(0).witnessed(0).stream()).containsExactly(2, 3);
  }
}
