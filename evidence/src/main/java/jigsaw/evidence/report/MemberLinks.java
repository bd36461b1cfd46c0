package jigsaw.evidence.report;

import java.util.HashMap;
import java.util.Map;

/**
 * Which members of a shard answer a stripe's echoes promptly. Late commits alone cannot tell a slow
 * link from a leader that is behind, which a detour would not help.
 */
final class MemberLinks {
  private static final long PROMPT_MS = 500;
  private static final long EVERY_MS = 250;
  private static final long NEVER = Long.MIN_VALUE / 2;

  /** By member, when the last echo left that it answered promptly. */
  private final Map<Integer, Long> promptAtMs = new HashMap<>();

  private long askedMs = NEVER;
  private long askingSinceMs = NEVER;

  /** Whether a round of echoes is due. If so, it counts as sent. */
  boolean beginRound(long nowMs) {
    if (nowMs - askedMs < EVERY_MS) {
      return false;
    }
    askingSinceMs = nowMs - askedMs > 2 * PROMPT_MS ? nowMs : askingSinceMs;
    askedMs = nowMs;
    return true;
  }

  /** Returns whether the answer is prompt. */
  boolean onEcho(int member, long sentMs, long nowMs) {
    boolean prompt = sentMs <= nowMs && nowMs - sentMs < PROMPT_MS;
    if (prompt) {
      promptAtMs.merge(member, sentMs, Math::max);
    }
    return prompt;
  }

  /** Whether it has been asked for long enough, and has answered no recent echo promptly. */
  boolean isSlow(int member, long nowMs) {
    return nowMs - askingSinceMs >= PROMPT_MS
        && nowMs - promptAtMs.getOrDefault(member, NEVER) > PROMPT_MS + 2 * EVERY_MS;
  }
}
