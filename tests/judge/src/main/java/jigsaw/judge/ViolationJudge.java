package jigsaw.judge;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.verdict.Answer;
import jigsaw.judge.oracle.Hearing;
import jigsaw.judge.oracle.Oracle;
import jigsaw.judge.oracle.Seals;

/**
 * Judges another monitor, which reports only Violations and names no events. Its waits are timed
 * exactly as the product's are.
 */
public final class ViolationJudge {
  private ViolationJudge() {}

  /** Reads the run's first feed, and neither its polls nor its final verdicts. */
  public static Judgement judge(Oracle oracle, Run run) {
    Findings findings = new Findings();
    Seals earliest = new Seals(oracle, run.earliest(), true);
    // Such a monitor checks no limits, so every agent's word is taken.
    Seals latest = new Seals(oracle, run.latest(), true);
    Seals received = run.lapses().received(latest);
    Seals replayed = run.lapses().backlogs().received(received);
    Hearing hearing = new Hearing(oracle, run.heard());
    List<Case> cases = new ArrayList<>();
    List<RuleSpec> rules = oracle.mission().rules();
    for (int rule = 0; rule < rules.size(); rule++) {
      for (int place = 0; place < rules.get(rule).places().size(); place++) {
        cases.add(
            new Case(
                oracle, run, earliest, latest, received, replayed, hearing, findings, rule, place));
      }
    }
    Map<Readings.Key, List<Run.Seen>> feed =
        run.feeds().getFirst().stream()
            .collect(
                Collectors.groupingBy(
                    seen -> new Readings.Key(seen.verdict().rule(), seen.verdict().place())));
    Map<Answer, Long> answers = new ConcurrentHashMap<>();
    List<Timing> timings =
        cases.parallelStream()
            .map(
                one ->
                    judgePlace(
                        one,
                        feed.getOrDefault(new Readings.Key(one.rule(), one.place()), List.of()),
                        answers))
            .toList();
    return new Judgement(findings, answers, Timing.sum(timings));
  }

  private static Timing judgePlace(Case subject, List<Run.Seen> feed, Map<Answer, Long> answers) {
    BitSet broken = subject.oracle().broken(subject.rule(), subject.place());
    BitSet reported = new BitSet();
    feed.forEach(seen -> Arrays.stream(subject.offsets(seen.verdict())).forEach(reported::set));
    answers.merge(Answer.VIOLATION, (long) reported.cardinality(), Long::sum);
    for (int i = 0; i < subject.oracle().windowCount(); i++) {
      if (broken.get(i) && !reported.get(i)) {
        subject.report(
            Fault.MISSED_VIOLATION, subject.firstWindow() + i, "broken, but not reported");
      } else if (reported.get(i) && !broken.get(i)) {
        subject.report(
            Fault.FALSE_VIOLATION, subject.firstWindow() + i, "reported, but not broken");
      }
    }
    Timing timing = new Stopwatch(subject).measure(feed, broken);
    timing.waits().stream()
        .filter(wait -> wait.ms() < 0)
        .forEach(
            wait ->
                subject.report(Fault.EARLY_VIOLATION, wait.window(), "reported before its proof"));
    return timing;
  }
}
