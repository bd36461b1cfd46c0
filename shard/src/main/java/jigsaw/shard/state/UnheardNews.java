package jigsaw.shard.state;

import java.util.function.IntPredicate;
import jigsaw.core.log.RangeSet;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;

/**
 * What an old epoch may have known of one place, and this shard does not yet. A settled Unknown is
 * not final: a later fix or a {@code recovered} can lift it, and a late record can prove a breach.
 *
 * @param windows see {@code DeciderView.revisableWindows}
 * @param isUnheard the opposite of {@code DeciderView.hasHeard}
 */
public record UnheardNews(Mission mission, RangeSet windows, IntPredicate isUnheard) {
  /** Whether it is an Unknown that only such news could change. */
  public static boolean concerns(Verdict record) {
    return record.answer() == Answer.UNKNOWN
        && record.settled()
        && record.rule() != Verdict.LIMITS
        && record.missing().stream().noneMatch(gap -> gap.cause().mayTurnUp());
  }

  /** An agent can lift its doubt from anywhere, so it counts also beyond the place's reach. */
  public boolean mayChange(Verdict record) {
    return concerns(record)
        && (windows.intersects(
                mission.windowOf(record.fromMs()), mission.windowOf(record.toMs() - 1))
            || record.missing().stream()
                .anyMatch(gap -> mayBeLifted(gap.cause()) && isUnheard.test(gap.agent())));
  }

  private static boolean mayBeLifted(Missing.Cause cause) {
    return cause == Missing.Cause.BLIND
        || cause == Missing.Cause.NO_FIX
        || cause == Missing.Cause.UNKNOWN_ACTION;
  }
}
