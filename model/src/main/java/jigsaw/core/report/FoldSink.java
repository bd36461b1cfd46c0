package jigsaw.core.report;

/** Takes what a squad's fold finds. Coverage must never overtake what was given before it. */
public interface FoldSink {
  /** A continuation is reported at most this long after its events' time. */
  long LONGEST_DEFERRAL_MS = 15_000;

  void fact(Fact fact);

  /**
   * A fact that only prolongs one given before. For {@link #LONGEST_DEFERRAL_MS} it can complete no
   * violation unless the earlier facts show its place to be near its limit, so it may be held back.
   * Some are {@linkplain Fact#heldUntilMs due} sooner.
   */
  default void continuation(Fact fact) {
    fact(fact);
  }

  /**
   * Whether it takes details along with their summaries, and so never asks for them. That suits a
   * decider in the same process, whose logs may not be at hand later. It changes no verdict.
   */
  default boolean takesDetails() {
    return false;
  }

  void doubt(Doubt doubt);

  void breach(Breach breach);

  void coverage(Coverage coverage);

  /** Coverage of the whole squad. A sink that takes every agent's own entry has no need of it. */
  default void outline(Outline outline) {}
}
