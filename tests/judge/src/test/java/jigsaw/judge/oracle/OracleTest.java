package jigsaw.judge.oracle;

import static jigsaw.core.sample.Field.START_MS;
import static jigsaw.core.sample.Field.lat;
import static jigsaw.core.sample.Field.lon;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import jigsaw.core.log.Event;
import jigsaw.core.sample.Field;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.MissionHistory;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.ServicePeriod;
import jigsaw.core.spec.Tolerance;
import jigsaw.core.verdict.Limit;
import org.junit.jupiter.api.Test;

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
