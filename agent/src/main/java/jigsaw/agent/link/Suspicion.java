package jigsaw.agent.link;

/**
 * How long an agent's links may leave a ping unanswered before they count as jammed. Replicas that
 * are only slow get slower with each resend and each new handshake, so this doubles with every
 * resend until the agent has caught up.
 */
final class Suspicion {
  static final long LEAST_MS = 400;

  private static final int MAX_DOUBLINGS = 4;

  private int doublings;

  long afterMs() {
    return LEAST_MS << doublings;
  }

  void resent() {
    doublings = Math.min(doublings + 1, MAX_DOUBLINGS);
  }

  void caughtUp() {
    doublings = 0;
  }
}
