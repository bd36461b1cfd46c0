package jigsaw.api.feed;

import jigsaw.core.spec.Mission;

/**
 * Chooses verdicts: those of the windows that overlap {@code [fromMs, toMs)}.
 *
 * @param rule an index, {@code Verdict.LIMITS} or {@link #EVERY_RULE}
 * @param place the name of a place (for limits, of an agent), or empty for every place
 * @param blockersToMs a window's end. Later open verdicts of places come without their blockers,
 *     which for a window that has not ended are all the agents in reach
 */
public record Selection(int rule, String place, long fromMs, long toMs, long blockersToMs) {
  public static final int EVERY_RULE = -2;
  public static final Selection ALL = new Selection(EVERY_RULE, "", 0, Mission.NO_END);

  public Selection(int rule, String place, long fromMs, long toMs) {
    this(rule, place, fromMs, toMs, Mission.NO_END);
  }

  public Selection withBlockersTo(long endMs) {
    return new Selection(rule, place, fromMs, toMs, endMs);
  }
}
