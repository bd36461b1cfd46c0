package jigsaw.cli.mission;

import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Verdict;
import jigsaw.files.verdict.VerdictText;

/**
 * A finished check for a person: all that is not Clear in time order, then a line for each rule.
 */
final class CheckReport {
  private final Mission mission;
  private final List<Verdict> verdicts;

  CheckReport(Mission mission, List<Verdict> verdicts) {
    this.mission = mission;
    this.verdicts = verdicts;
  }

  static Answer rollUp(List<Verdict> verdicts) {
    Set<Answer> answers = verdicts.stream().map(CheckReport::shown).collect(Collectors.toSet());
    return Stream.of(Answer.VIOLATION, Answer.UNKNOWN)
        .filter(answers::contains)
        .findFirst()
        .orElse(Answer.CLEAR);
  }

  void print(Consumer<String> out) {
    VerdictText text = new VerdictText(mission);
    List<Verdict> findings =
        verdicts.stream()
            .filter(verdict -> shown(verdict) != Answer.CLEAR)
            .sorted(Comparator.comparingLong(Verdict::fromMs))
            .toList();
    findings.forEach(verdict -> out.accept(text.describe(verdict)));
    if (!findings.isEmpty()) {
      out.accept("");
    }
    for (int rule = 0; rule < mission.rules().size(); rule++) {
      RuleSpec spec = mission.rules().get(rule);
      List<Verdict> own = of(rule);
      out.accept(
          String.format(
              Locale.ROOT,
              "%-9s  %s: %,d Violation, %,d Unknown and %,d Clear windows over %s",
              rollUp(own),
              spec.name(),
              windows(own, Answer.VIOLATION),
              windows(own, Answer.UNKNOWN),
              windows(own, Answer.CLEAR),
              count(spec.places().size(), "place")));
    }
    List<Verdict> breaches = of(Verdict.LIMITS);
    long breakers = breaches.stream().map(Verdict::place).distinct().count();
    out.accept(
        String.format(
            Locale.ROOT,
            "%-9s  limits: broken by %,d of %s",
            rollUp(breaches),
            breakers,
            count(mission.agents().size(), "agent")));
  }

  private List<Verdict> of(int rule) {
    return verdicts.stream().filter(verdict -> verdict.rule() == rule).toList();
  }

  private long windows(List<Verdict> records, Answer answer) {
    return records.stream()
        .filter(verdict -> shown(verdict) == answer)
        .mapToLong(verdict -> (verdict.toMs() - verdict.fromMs()) / mission.windowMs())
        .sum();
  }

  /** A marked Clear must never read as all-clear. */
  private static Answer shown(Verdict verdict) {
    if (verdict.answer() != Answer.CLEAR || verdict.isAllClear()) {
      return verdict.answer();
    }
    return verdict.contradicted() ? Answer.VIOLATION : Answer.UNKNOWN;
  }

  private static String count(int count, String noun) {
    return String.format(Locale.ROOT, "%,d %s%s", count, noun, count == 1 ? "" : "s");
  }
}
