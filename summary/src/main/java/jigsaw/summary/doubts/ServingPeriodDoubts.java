package jigsaw.summary.doubts;

import java.util.ArrayList;
import java.util.List;
import jigsaw.core.log.RangeSet;
import jigsaw.core.report.Doubt;
import jigsaw.core.report.ServingTimes;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.Fix;
import jigsaw.core.spec.StandDowns;
import jigsaw.core.verdict.Missing;

/** Fits one agent's doubts to its serving periods. */
public final class ServingPeriodDoubts {
  private ServingPeriodDoubts() {}

  /**
   * What the agent may have done unrecorded, and wherever it may have been, gives way to the
   * operator's word that it was stood down. Each serving period's part spreads from that serving
   * period's own anchor. An action that the log has stays, and may have been made anywhere.
   */
  public static List<Doubt> partsOf(Doubt doubt, Rulebook rulebook) {
    StandDowns standDowns = rulebook.mission().service(doubt.agent()).standDowns();
    if (standDowns.isEmpty()) {
      return List.of(doubt);
    }
    if (standDowns.holds(doubt.fromMs())
        && doubt.cause() != Missing.Cause.BLIND
        && !rulebook.rules().get(doubt.rule()).filter().reads().position()) {
      Fix own =
          doubt.anchor() != null && doubt.anchor().timeMs() == doubt.fromMs()
              ? doubt.anchor()
              : null;
      return List.of(doubt.part(doubt.fromMs(), doubt.throughMs(), own, List.of(), true));
    }
    RangeSet serving =
        ServingTimes.among(RangeSet.of(doubt.fromMs(), doubt.throughMs()), standDowns);
    List<Doubt> parts = new ArrayList<>();
    for (int i = 0; i < serving.rangeCount(); i++) {
      long fromMs = serving.first(i);
      List<Fix> earlier =
          doubt.earlierAnchors().stream()
              .filter(fix -> !standDowns.separate(fix.timeMs(), fromMs))
              .toList();
      parts.add(
          doubt.part(
              fromMs,
              serving.last(i),
              standDowns.anchorAt(fromMs, doubt.anchor()),
              earlier,
              doubt.late()));
    }
    return parts;
  }
}
