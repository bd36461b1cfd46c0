package jigsaw.agent.link;

import jigsaw.wire.Timings;

/**
 * How long an agent's links may be silent, or acknowledge nothing. Giving a link up sends its items
 * again, so each time doubles the limit that it broke. All links share it, since a new link is no
 * reason to start afresh.
 */
final class Backoff {
  private static final int MOST_DOUBLINGS = 3;

  private int silences;
  private int stalls;

  long silenceMs() {
    return Timings.DEAD_MS << silences;
  }

  long stallMs() {
    return Timings.STALL_MS << Math.max(silences, stalls);
  }

  void onSilent() {
    silences = Math.min(silences + 1, MOST_DOUBLINGS);
  }

  /** A node that is too busy to acknowledge may be slow with its pongs too. */
  void onStalled() {
    onSilent();
    stalls = Math.min(stalls + 1, MOST_DOUBLINGS);
  }

  void onPromptPong() {
    silences = 0;
  }

  void onBacklogAnswered() {
    stalls = 0;
  }
}
