package jigsaw.simulation;

import java.util.List;
import java.util.Set;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;

/** Whether the verdicts say all that they can, once some of the agents have been heard in full. */
final class ProgressCheck {
  private final Mission mission;
  private final Set<Integer> heard;
  private List<Verdict> verdicts = List.of();
  private String awaited = "no node answers for every shard";

  ProgressCheck(Mission mission, Set<Integer> heard) {
    this.mission = mission;
    this.heard = heard;
  }

  /** Empty once an answer has had every window, and none that waits for an agent that is heard. */
  String awaited() {
    return awaited;
  }

  List<Verdict> verdicts() {
    return verdicts;
  }

  void take(List<Verdict> answer) {
    if (awaited.isEmpty()) {
      return;
    }
    verdicts = answer;
    long places =
        mission.rules().stream()
            .flatMap(rule -> rule.places().stream())
            .filter(place -> place.span().holds(mission.startOf(mission.lastWindow())))
            .count();
    long endMs = mission.endOf(mission.lastWindow());
    long ended =
        answer.stream().filter(v -> v.rule() != Verdict.LIMITS && v.toMs() == endMs).count();
    awaited =
        answer.stream()
            .filter(this::waitsNeedlessly)
            .findFirst()
            .map(verdict -> "still " + verdict)
            .orElse(ended == places ? "" : "the last window has not begun");
  }

  private boolean waitsNeedlessly(Verdict verdict) {
    return verdict.rule() != Verdict.LIMITS
        && (!verdict.settled() || awaitsServingPeriod(verdict, Set.of()) || awaitsParked(verdict))
        && verdict.missing().stream().allMatch(missing -> heard.contains(missing.agent()));
  }

  static boolean awaitsParked(Verdict verdict) {
    return verdict.missing().stream().anyMatch(gap -> gap.cause() == Missing.Cause.PARKED);
  }

  /**
   * Whether it lacks the end of a serving period, of an agent whose log is not among those that are
   * gone.
   */
  static boolean awaitsServingPeriod(Verdict verdict, Set<Integer> gone) {
    return verdict.missing().stream()
        .anyMatch(gap -> gap.cause() == Missing.Cause.STOOD_DOWN && !gone.contains(gap.agent()));
  }
}
