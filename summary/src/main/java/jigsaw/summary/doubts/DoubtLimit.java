package jigsaw.summary.doubts;

import java.util.Arrays;
import jigsaw.core.report.Doubt;
import jigsaw.core.report.DoubtTerms;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the doubts of one agent under each rule, since a shard holds each against all its places.
 * No sound agent comes near these bounds. They are not saved: after a restart they only let a few
 * more through.
 */
final class DoubtLimit {
  private static final int MOST_EACH_SECOND = 100;

  private final @Nullable Doubt[] coverByRule;
  private long second;
  private final int[] inSecondByRule;

  DoubtLimit(int ruleCount) {
    coverByRule = new Doubt[ruleCount];
    inSecondByRule = new int[ruleCount];
  }

  /**
   * The doubt, or beyond the bound one that lasts to the second's end, whose reach holds that of
   * the later ones. Null if an earlier one covers it so.
   */
  @Nullable Doubt admit(Doubt doubt, long atMs) {
    if (atMs / 1000 > second) {
      second = atMs / 1000;
      Arrays.fill(inSecondByRule, 0);
    }
    if (inSecondByRule[doubt.rule()] < MOST_EACH_SECOND) {
      inSecondByRule[doubt.rule()]++;
      return doubt;
    }
    Doubt cover = coverByRule[doubt.rule()];
    if (cover != null
        && !doubt.late()
        && cover.fromMs() <= doubt.fromMs()
        && doubt.throughMs() <= cover.throughMs()) {
      return null;
    }
    long throughMs = doubt.throughMs() / 1000 * 1000 + 999;
    cover =
        doubt
            .renumbered(doubt.rule(), doubt.agent(), Doubt.ANY_PLACE)
            .through(throughMs, new DoubtTerms.Lasting());
    coverByRule[doubt.rule()] = cover;
    return cover;
  }
}
