package jigsaw.swarm.generate;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import jigsaw.check.Checker;
import jigsaw.core.log.Event;
import jigsaw.core.sample.Field;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Verdict;
import jigsaw.files.mission.MissionBundle;
import jigsaw.files.trace.TraceLine;
import jigsaw.files.trace.TraceSource;
import jigsaw.swarm.generate.fleet.Preset;
import jigsaw.swarm.generate.fleet.Workload;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RuleFormsTest {
  @ParameterizedTest
  @CsvSource({"RULES, 12", "SEPARATION, 4", "SEQUENCE, 4", "SHORTFALL, 5"})
  void eachFormsAttacksAreViolationsAndItsNearMissesAreNot(Preset preset, int rules) {
    Scenario scenario = new Scenario(new Workload(preset, 1, Field.START_MS, 300_000, 1000, 1));
    Mission mission = scenario.mission();
    List<Verdict> records = new ArrayList<>();
    Checker checker = new Checker(mission, records::add);
    try (TraceSource trace = scenario.trace()) {
      for (TraceLine line = trace.next(); line != null; line = trace.next()) {
        if (line instanceof TraceLine.Recorded(int agent, Event event)) {
          checker.accept(agent, event);
        }
      }
    }
    checker.finish();

    Set<String> seen = new HashSet<>();
    for (Planted task : scenario.planted()) {
      boolean broken =
          records.stream()
              .anyMatch(
                  one ->
                      one.rule() == task.rule()
                          && one.place() == task.place()
                          && one.answer() == Answer.VIOLATION
                          && one.fromMs() <= task.atMs()
                          && task.atMs() < one.toMs());
      assertThat(broken).as("%s", task).isEqualTo(task.attack());
      seen.add(mission.rules().get(task.rule()).name() + " " + task.attack());
    }
    assertThat(seen).hasSize(2 * rules);
    assertThat(records).noneMatch(one -> one.rule() == Verdict.LIMITS);
    assertThat(MissionBundle.read(MissionBundle.write(mission)).rules()).isEqualTo(mission.rules());
  }
}
