package jigsaw.core.rule;

/**
 * A marker's word that its agent has no further event for a while.
 *
 * @param markedMs the end of its window
 * @param untilMs the same, or the end of an off that it has sealed, which the next event can void
 * @param vouchedIn the version of the agent's latest revocation, if this lasts beyond the theft and
 *     a good key has signed it. Otherwise 0
 */
public record Promise(long markedMs, long untilMs, int vouchedIn) {
  public Promise endingBy(long timeMs) {
    return new Promise(Math.min(markedMs, timeMs), Math.min(untilMs, timeMs), vouchedIn);
  }
}
