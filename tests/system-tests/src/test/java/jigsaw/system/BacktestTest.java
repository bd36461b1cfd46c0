package jigsaw.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import jigsaw.check.Checker;
import jigsaw.core.log.DigestChain;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventBatch;
import jigsaw.core.log.Marker;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Tolerance;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Verdict;
import jigsaw.files.trace.LogLines;
import jigsaw.judge.oracle.Trace;
import jigsaw.judge.sample.RandomLog;
import jigsaw.judge.sample.RandomMission;
import jigsaw.judge.sample.RandomTerms;
import jigsaw.operator.proof.Backtest;
import jigsaw.operator.proof.ProofTerms;
import jigsaw.wire.keys.KeyRing;
import org.junit.jupiter.api.Test;

/** Stored logs, read one after another, give what {@code check} gives for their trace. */
class BacktestTest {
  @Test
  void anyPeriodIsJudgedAsTheWholeTraceIs() {
    Set<Answer> seen = EnumSet.noneOf(Answer.class);
    for (int seed = 0; seed < Integer.getInteger("seeds", 100); seed++) {
      Random random = new Random(new SplittableRandom(seed).nextLong());
      Mission plain =
          RandomMission.of(random)
              .withTolerance(seed % 2 == 0 ? Tolerance.NONE : RandomMission.tolerance(random));
      Mission stated =
          seed % 3 == 0 ? plain : RandomTerms.inOtherForms(RandomTerms.of(plain, random), random);
      Mission ran =
          stated
              .withRules(plain.rules())
              .withAgents(stated.agents().stream().map(row -> row.withTags(List.of())).toList());
      Trace trace = RandomLog.trace(stated, random, true);
      long from = random.nextLong(stated.firstWindow(), stated.lastWindow() + 1);
      long last = random.nextLong(from, stated.lastWindow() + 1);

      List<Verdict> given =
          new Backtest(
                  new ProofTerms(ran, KeyRing.NONE, null),
                  stated,
                  stated.startOf(from),
                  stated.endOf(last))
              .run(agent -> stored(trace, agent), Map.of());

      assertThat(byWindow(given, stated, stated.firstWindow(), stated.lastWindow()))
          .as("seed " + seed)
          .containsExactlyInAnyOrderElementsOf(byWindow(checked(trace), stated, from, last));
      given.forEach(record -> seen.add(record.answer()));
    }
    assertThat(seen).contains(Answer.values());
  }

  private static List<String> stored(Trace trace, int agent) {
    Mission mission = trace.mission();
    Deque<Event> events = new ArrayDeque<>(trace.log(agent).events());
    DigestChain chain = new DigestChain(mission.windowMs());
    List<String> lines = new ArrayList<>();
    long seq = 0;
    for (long window = mission.firstWindow(); window <= mission.lastWindow(); window++) {
      while (!events.isEmpty() && events.getFirst().timeMs() < mission.endOf(window)) {
        Event next = events.removeFirst();
        Event event = next.stamped(++seq, next.timeMs());
        chain.add(event);
        lines.add(LogLines.of(new EventBatch(agent, List.of(event))));
      }
      lines.add(
          LogLines.of(
              new Marker(
                  agent, window, seq, chain.close(), true, new byte[Marker.SIGNATURE_BYTES])));
    }
    return lines;
  }

  private static List<Verdict> checked(Trace trace) {
    List<Verdict> records = new ArrayList<>();
    Checker checker = new Checker(trace.mission(), records::add);
    IntStream.range(0, trace.mission().agents().size())
        .boxed()
        .flatMap(agent -> trace.log(agent).events().stream().map(event -> Map.entry(agent, event)))
        .sorted(Comparator.comparingLong(line -> line.getValue().timeMs()))
        .forEachOrdered(line -> checker.accept(line.getKey(), line.getValue()));
    checker.finish();
    return records;
  }

  private static List<String> byWindow(
      List<Verdict> records, Mission mission, long from, long last) {
    return records.stream()
        .flatMap(
            run ->
                LongStream.range(mission.windowOf(run.fromMs()), mission.windowOf(run.toMs()))
                    .filter(window -> window >= from && window <= last)
                    .mapToObj(
                        window ->
                            "%d/%d at %d: %s %s"
                                .formatted(
                                    run.rule(), run.place(), window, run.answer(), run.evidence())))
        .toList();
  }
}
