package jigsaw.swarm.generate;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.Collector;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import jigsaw.check.Checker;
import jigsaw.core.log.Event;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Tolerance;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Verdict;
import jigsaw.files.mission.MissionFiles;
import jigsaw.files.trace.TraceLine;
import jigsaw.files.trace.TraceReader;
import jigsaw.files.trace.TraceSource;
import jigsaw.swarm.generate.fleet.Preset;
import jigsaw.swarm.generate.fleet.Workload;
import jigsaw.swarm.generate.fleet.Zone;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScenarioTest {
  private static final long LIVE_MS = 1_799_128_800_000L;

  @Test
  void burstsHoldEachAgentsLinesAndKeepToTheirSlices() {
    Scenario scenario =
        new Scenario(
            Preset.named("demo").workload(1, LIVE_MS).withAgents(24).withDurationMs(60_000));
    List<TraceLine> bursts = linesOf(scenario.bursts(_ -> true, 500));
    assertThat(bursts).isSortedAccordingTo(Comparator.comparingLong(line -> line.timeMs() / 500));
    Collector<TraceLine, ?, Map<Integer, List<TraceLine>>> byAgent =
        Collectors.groupingBy(
            line -> line instanceof TraceLine.Recorded event ? event.agent() : -1);
    assertThat(bursts.stream().collect(byAgent))
        .isEqualTo(linesOf(scenario.trace()).stream().collect(byAgent))
        .containsKey(-1);
  }

  private static List<TraceLine> linesOf(TraceSource source) {
    return Stream.generate(() -> Optional.ofNullable(source.next()))
        .takeWhile(Optional::isPresent)
        .map(Optional::orElseThrow)
        .toList();
  }

  @ParameterizedTest
  @CsvSource({
    "demo, 1, 48, 5",
    "demo, 2, 24, 20",
    "standard, 3, 250, 4",
    "regions, 5, 120, 1",
    "region-replay, 4, 120, 1",
    "tenfold, 6, 250, 1",
    "long, 5, 48, 0.1"
  })
  void exactlyTheAttacksBreakRules(String preset, long seed, int agents, double rate) {
    Scenario scenario =
        new Scenario(
            Preset.named(preset).workload(seed, LIVE_MS).withAgents(agents).withEventsPerS(rate));
    List<Verdict> open = new ArrayList<>();
    Checker checker = new Checker(scenario.mission().withTolerance(Tolerance.NONE), open::add);
    TraceSource trace = scenario.trace();
    for (TraceLine line = trace.next(); line != null; line = trace.next()) {
      if (line instanceof TraceLine.Recorded(int agent, Event event)) {
        checker.accept(agent, event);
      }
    }
    checker.finish();

    open.removeIf(verdict -> verdict.answer() == Answer.CLEAR);

    assertThat(scenario.planted()).extracting(Planted::rule).contains(0, 1, 2);
    for (Planted task : scenario.planted()) {
      assertThat(open.stream().anyMatch(verdict -> isAbout(verdict, task)))
          .as("%s", task)
          .isEqualTo(task.attack());
      assertThat(
              task.agents().stream()
                  .map(agent -> scenario.mission().agents().get(agent).squad())
                  .distinct())
          .hasSizeGreaterThan(1);
    }
    for (Verdict verdict : open) {
      assertThat(verdict.answer()).isEqualTo(Answer.VIOLATION);
      assertThat(scenario.planted())
          .as("%s", verdict)
          .anyMatch(task -> task.attack() && (isAbout(verdict, task) || isEchoOf(verdict, task)));
    }
  }

  @Test
  void theStandardLoadHasItsPublishedSize() {
    Scenario scenario = new Scenario(Preset.STANDARD.workload(1, LIVE_MS));
    List<AgentSpec> agents = scenario.mission().agents();
    assertThat(agents).hasSize(6000);
    assertThat(agents.stream().map(AgentSpec::squad).distinct()).hasSize(150);
    assertThat(agents.stream().map(AgentSpec::region).distinct()).hasSize(12);
    assertThat(agents).filteredOn(agent -> agent.maxSpeedMps() == 3).hasSize(2400);
    assertThat(scenario.mission().rules())
        .extracting(rule -> rule.places().size())
        .containsExactly(2000, 240, 1200);
    Map<String, Long> tasks =
        scenario.planted().stream()
            .collect(
                Collectors.groupingBy(
                    task -> task.rule() + " " + task.attack(), Collectors.counting()));
    assertThat(tasks)
        .hasSize(6)
        .allSatisfy((kind, count) -> assertThat(count).as(kind).isGreaterThan(300));

    Outage dark = scenario.outages().getFirst();
    long backlog =
        lines(scenario.trace(dark.agents()::contains))
            .filter(line -> line.timeMs() < dark.toMs())
            .count();
    assertThat(backlog).isBetween(479_000L, 481_000L);
    long jammedMs =
        scenario.outages().stream()
            .filter(outage -> !outage.replay())
            .mapToLong(outage -> (outage.toMs() - outage.fromMs()) * outage.agents().size())
            .sum();
    assertThat(jammedMs / 6000.0 / 300_000).isBetween(0.019, 0.022);
  }

  @Test
  void theDemoOpensWithAnAttackAndAJam() {
    for (int seed = 0; seed < 50; seed++) {
      List<Planted> planted = new Scenario(Preset.DEMO.workload(seed, LIVE_MS)).planted();
      assertThat(planted.subList(0, 2))
          .allMatch(task -> task.attack() && task.atMs() < LIVE_MS + 10_000);
      assertThat(planted.subList(0, 2))
          .extracting(Planted::cover)
          .containsExactly(Planted.Cover.OPEN, Planted.Cover.JAMMED);
    }
  }

  @Test
  void aSubsetSeesItsOwnLinesOfTheWholeTrace() {
    Workload workload =
        Preset.LOSSY.workload(7, LIVE_MS).withAgents(60).withEventsPerS(2).withDurationMs(60_000);
    IntPredicate some = agent -> agent % 7 == 3;
    List<TraceLine> expected =
        lines(new Scenario(workload).trace())
            .map(
                line ->
                    line instanceof TraceLine.LinkChange link
                        ? link.withAgents(link.agents().stream().filter(some::test).toList())
                        : line)
            .filter(
                line ->
                    switch (line) {
                      case TraceLine.Recorded recorded -> some.test(recorded.agent());
                      case TraceLine.LinkChange link -> !link.agents().isEmpty();
                    })
            .toList();
    assertThat(expected).hasSizeGreaterThan(1000);
    assertThat(lines(new Scenario(workload).trace(some)).toList()).isEqualTo(expected);
  }

  @Test
  void itsFilesReadBackTheSame(@TempDir Path folder) {
    Scenario scenario = new Scenario(Preset.DEMO.workload(9, LIVE_MS));
    Mission mission = MissionFiles.read(scenario.writeMission(folder));
    scenario.writeTrace(folder.resolve("trace.jsonl.gz"));
    assertThat(mission).isEqualTo(scenario.mission());
    Scenario again = new Scenario(Workload.read(folder.resolve(Workload.FILE_NAME)));
    try (TraceSource read = TraceReader.open(folder.resolve("trace.jsonl.gz"), mission)) {
      assertThat(lines(read).toList()).isEqualTo(lines(again.trace()).toList());
    }
  }

  private static boolean isAbout(Verdict verdict, Planted task) {
    return verdict.rule() == task.rule()
        && verdict.place() == task.place()
        && verdict.fromMs() <= task.atMs()
        && task.atMs() < verdict.toMs();
  }

  /** Routine traffic can take a zone below its budget and back while an attack still counts. */
  private static boolean isEchoOf(Verdict verdict, Planted task) {
    return verdict.rule() == Planter.BUDGET
        && task.rule() == Planter.BUDGET
        && verdict.place() == task.place()
        && verdict.fromMs() > task.atMs()
        && verdict.toMs() <= task.atMs() + Zone.WITHIN_MS + Workload.WINDOW_MS;
  }

  private static Stream<TraceLine> lines(TraceSource trace) {
    return Stream.generate(() -> Optional.ofNullable(trace.next()))
        .takeWhile(Optional::isPresent)
        .map(Optional::orElseThrow);
  }
}
