package jigsaw.judge;

import java.util.List;

/**
 * How promptly the first reader learned the verdicts.
 *
 * @param clears for each Clear that an ideal monitor has within 2 s, the wait from its window's end
 * @param decidable the verdicts that an ideal monitor decides within 2 s of their window's end
 * @param decided those of them that the reader had by then
 */
public record Timing(List<Wait> waits, List<Wait> clears, long decidable, long decided) {
  public static final long PROMPT_MS = 2000;
  static final Timing NONE = new Timing(List.of(), List.of(), 0, 0);

  /** What a wait was for. */
  public enum Kind {
    /** A Violation, from the moment that enough evidence could first have arrived. */
    LIVE,
    /** A Violation that a jam held back, from the link's return. */
    LATE_VIOLATION,
    /** A Clear that a jam held back beyond 2 s, from the return of its last blocker. */
    LATE_CLEAR,
    /** Any other Clear, from its window's end. */
    CLEAR
  }

  /**
   * One verdict's wait.
   *
   * @param opensBreach it is a Violation, and the window before it is not broken
   * @param certainMs as {@code fromMs}, or later if a jam may have caught evidence that was
   *     recorded just before it
   */
  public record Wait(
      Kind kind,
      int rule,
      int place,
      long window,
      boolean opensBreach,
      long fromMs,
      double ms,
      long certainMs) {
    /** The part for which no jam can be to blame. Promises are about this. */
    public double owedMs() {
      return ms - (double) (certainMs - fromMs);
    }
  }

  static Timing sum(List<Timing> parts) {
    return new Timing(
        parts.stream().flatMap(part -> part.waits.stream()).toList(),
        parts.stream().flatMap(part -> part.clears.stream()).toList(),
        parts.stream().mapToLong(Timing::decidable).sum(),
        parts.stream().mapToLong(Timing::decided).sum());
  }
}
