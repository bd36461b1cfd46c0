package jigsaw.summary.doubts;

import jigsaw.core.log.LogBase;
import jigsaw.core.report.Disproof;
import jigsaw.core.report.Doubt;
import jigsaw.core.report.FoldSink;
import jigsaw.core.rule.Rule;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.verdict.Missing;

/**
 * What keeps a fold that has not seen a log's expired part from completing any verdict that needs
 * it.
 */
public final class ExpiredDoubt {
  private ExpiredDoubt() {}

  /** It changes no window that is settled, and only settled windows' evidence expires. */
  public static void raise(Rulebook rulebook, LogBase base, FoldSink sink) {
    Mission mission = rulebook.mission();
    long fromMs = mission.countsFromMs(base.agent());
    long throughMs = Math.max(base.throughMs(), mission.endOf(base.marker().window()) - 1);
    if (base.lastSeq() == 0 || throughMs < fromMs) {
      return;
    }
    Disproof disproof = Disproof.of(base, mission);
    AgentSpec stated = mission.rosterHistory(base.agent()).loosestSince(fromMs);
    for (Rule rule : rulebook.rules()) {
      if (rule.concerns(disproof.widen(stated, mission, base.agent(), fromMs))
          || rule.spec().scope() == RuleSpec.Scope.FLEET) {
        sink.doubt(
            new Doubt(
                rule.index(),
                base.agent(),
                base.lastSeq(),
                Missing.Cause.EXPIRED,
                fromMs,
                throughMs,
                null));
      }
    }
  }
}
