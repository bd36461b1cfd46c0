package jigsaw.evidence.query;

/** Something wrong with an agent's input, last seen at {@code atMs}; the detail is for a person. */
public record AgentProblem(Cause cause, String detail, long atMs) {
  /** The kinds of problem that {@code status} names. */
  public enum Cause {
    BAD_SIGNATURE,
    OTHER_MISSION,
    WRONG_DIGEST,
    FUTURE_DATED,
    CONFLICT,
    MALFORMED,
    FLOODING
  }
}
