package jigsaw.swarm.generate;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import jigsaw.check.Checker;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Tolerance;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Verdict;
import jigsaw.files.trace.TraceLine;
import jigsaw.files.trace.TraceSource;
import jigsaw.swarm.bench.TruthCheck;
import jigsaw.swarm.generate.fleet.Preset;
import org.junit.jupiter.api.Test;

class FieldTest {
  private static final Scenario FIELD =
      new Scenario(
          Preset.FIELD
              .workload(Long.getLong("seed", 1), 1_799_128_800_000L)
              .withAgents(250)
              .withEventsPerS(2)
              .withDurationMs(1_800_000));

  @Test
  void noTrueBreachIsClearThoughTheLogsAloneHideSome() {
    Mission mission = FIELD.mission();
    long clockMs = mission.tolerance().clockMs();
    List<TrueBreach> breaches = FIELD.trueBreaches();
    List<Verdict> verdicts = check(mission);
    TruthCheck truth = TruthCheck.of(mission, clockMs, breaches, verdicts);

    assertThat(breaches).extracting(TrueBreach::rule).contains(0, 1, 2);
    assertThat(truth.falseClears()).isEmpty();
    assertThat(truth.answers()).containsKeys(Answer.VIOLATION, Answer.UNKNOWN);
    assertThat(verdicts).noneMatch(verdict -> verdict.rule() == Verdict.LIMITS);

    List<Verdict> literal = check(mission.withTolerance(Tolerance.NONE));
    assertThat(TruthCheck.of(mission, clockMs, breaches, literal).falseClears()).isNotEmpty();
  }

  @Test
  void itsTraceHasWhatRealFleetsDo() {
    Set<TraceLine.Effect> effects = EnumSet.noneOf(TraceLine.Effect.class);
    List<Event> unusual = new ArrayList<>();
    TraceSource trace = FIELD.trace();
    for (TraceLine line = trace.next(); line != null; line = trace.next()) {
      if (line instanceof TraceLine.LinkChange change) {
        effects.add(change.effect());
      } else if (line instanceof TraceLine.Recorded(int _, Event event)
          && (!event.hasFix() || event.type() == EventType.OFF)) {
        unusual.add(event);
      }
    }
    assertThat(effects).contains(TraceLine.Effect.PAUSE, TraceLine.Effect.DOWN);
    assertThat(unusual)
        .anyMatch(event -> event.type() == EventType.OFF && event.value() == Event.NO_UNTIL)
        .anyMatch(event -> event.type() == EventType.BLIND)
        .anyMatch(event -> event.type() == EventType.EMIT);
    assertThat(FIELD.neverHeard()).hasSize(1);
  }

  private static List<Verdict> check(Mission mission) {
    List<Verdict> verdicts = new ArrayList<>();
    Checker checker = new Checker(mission, verdicts::add);
    TraceSource trace = FIELD.trace();
    for (TraceLine line = trace.next(); line != null; line = trace.next()) {
      if (line instanceof TraceLine.Recorded(int agent, Event event)) {
        checker.accept(agent, event);
      }
    }
    checker.finish();
    return verdicts;
  }
}
