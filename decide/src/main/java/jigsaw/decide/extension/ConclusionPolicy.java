package jigsaw.decide.extension;

/**
 * What a decider may conclude at each place that it holds. It judges all of them alike, but may
 * have only a part of some places' evidence.
 */
public interface ConclusionPolicy {
  /** Whether it hears of every agent that can reach the place, and so may give any answer there. */
  boolean mayClearAt(int rule, int place);

  /** Whether it may show a Violation there. That is so wherever it may say Clear. */
  boolean mayProveAt(int rule, int place);
}
