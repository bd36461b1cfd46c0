package jigsaw.swarm.bench;

import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Verdict;
import jigsaw.swarm.generate.TrueBreach;

/**
 * Holds final verdicts against what the robots really did.
 *
 * @param answers how the windows of true breaches ended
 * @param falseClears a line for each that ended as Clear
 */
public record TruthCheck(Map<Answer, Integer> answers, List<String> falseClears) {
  private record Place(int rule, int place) {}

  /**
   * Looks up each window of each breach.
   *
   * @param clockMs a breach that begins this close to its window's end may show in the next
   */
  public static TruthCheck of(
      Mission mission, long clockMs, List<TrueBreach> breaches, List<Verdict> finals) {
    Map<Place, List<Verdict>> byPlace =
        finals.stream()
            .collect(Collectors.groupingBy(verdict -> new Place(verdict.rule(), verdict.place())));
    TruthCheck check = new TruthCheck(new EnumMap<>(Answer.class), new ArrayList<>());
    for (TrueBreach breach : breaches) {
      List<Verdict> own = byPlace.getOrDefault(new Place(breach.rule(), breach.place()), List.of());
      for (long window = mission.windowOf(breach.fromMs());
          window <= mission.windowOf(breach.throughMs());
          window++) {
        long atMs = Math.max(breach.fromMs(), mission.startOf(window));
        Answer answer = answerAt(own, atMs);
        answer = answer == Answer.CLEAR ? answerAt(own, atMs + clockMs) : answer;
        check.answers.merge(answer, 1, Integer::sum);
        if (answer == Answer.CLEAR) {
          RuleSpec rule = mission.rules().get(breach.rule());
          check.falseClears.add(
              "%s was really broken at %s at %s, and is Clear"
                  .formatted(
                      rule.name(),
                      rule.places().get(breach.place()).name(),
                      Instant.ofEpochMilli(atMs)));
        }
      }
    }
    return check;
  }

  private static Answer answerAt(List<Verdict> verdicts, long timeMs) {
    return verdicts.stream()
        .filter(verdict -> verdict.fromMs() <= timeMs && timeMs < verdict.toMs())
        .reduce((_, later) -> later)
        .map(Verdict::answer)
        .orElse(Answer.UNKNOWN);
  }
}
