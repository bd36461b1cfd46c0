package jigsaw.rules.budget;

import java.util.List;
import java.util.stream.IntStream;
import jigsaw.core.report.Fact;
import jigsaw.core.report.Near;

/**
 * Copies of a guest's total in each second to which a hidden lag may move it. Each goes by a number
 * that no squad has. A copy counts only in the lookback's first second if it is later than its
 * total, and in the last if it is earlier. So a lookback that the total can reach counts it once.
 */
final class HiddenMoves {
  static final int MOST_SECONDS = 4;

  /** Above the numbers of {@link TotalSummary#movedByUpTo}. The lowest bit says which way. */
  private static final int FIRST_NUMBER = 5 * TotalSummary.STAND_IN_SQUADS;

  private HiddenMoves() {}

  static boolean isCopy(long squad) {
    return squad >= FIRST_NUMBER;
  }

  static boolean isCopy(long squad, boolean later) {
    return isCopy(squad) && (squad % 2 == 1) == later;
  }

  /** The fact is a total or an emitter, and {@code seconds} is negative for earlier ones. */
  static List<Near> of(Fact fact, int seconds) {
    return IntStream.rangeClosed(1, Math.abs(seconds))
        .mapToObj(step -> new Near(copy(fact, Integer.signum(seconds) * step)))
        .toList();
  }

  private static Fact copy(Fact fact, int bySeconds) {
    if (fact instanceof Near(Emitter named)) {
      return named.movedBy(bySeconds);
    }
    SquadTotal total = (SquadTotal) Near.unwrapped(fact);
    int source = 2 * total.squad() + (fact instanceof Near ? 1 : 0);
    int move = MOST_SECONDS * source + Math.abs(bySeconds) - 1;
    return total.movedBy(bySeconds, FIRST_NUMBER + 2 * move + (bySeconds > 0 ? 1 : 0));
  }
}
