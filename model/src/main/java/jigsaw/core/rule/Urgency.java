package jigsaw.core.rule;

/** How soon an event should leave its agent. It never changes what the event means. */
public enum Urgency {
  /** It cannot complete a violation. */
  LATER,
  /**
   * It is a piece, and within its agent's {@link BatchLeeway}: a hint would call for it in time.
   */
  ON_HINT,
  /** It could be a piece. */
  SOON,
  /** It changes what the agent's partial state could prove. */
  NOW
}
