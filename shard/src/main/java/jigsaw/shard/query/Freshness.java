package jigsaw.shard.query;

import jigsaw.consensus.Group;

/**
 * Whether this member has lately had all that its shard has committed. Hearing a leader does not
 * show that: a member that cannot be heard still gets heartbeats, but no entries.
 */
final class Freshness {
  private static final long RENEW_AFTER_NANOS = 200_000_000;
  private static final long STALE_AFTER_NANOS = 4 * RENEW_AFTER_NANOS;

  private final Group group;
  private long confirmedAtNanos;
  private boolean renewing;

  Freshness(Group group) {
    this.group = group;
    confirmedAtNanos = group.loop().monotonicNanos() - STALE_AFTER_NANOS;
  }

  boolean isFresh() {
    return ageNanos() < STALE_AFTER_NANOS;
  }

  /**
   * Takes the time of an entry that has just been applied. One that was made a moment ago shows as
   * much as a read would, so a busy shard needs none.
   */
  void onEntry(long timeMs) {
    long ageMs = Math.abs(group.loop().wallMs() - timeMs);
    if (ageMs < Math.min(ageNanos(), RENEW_AFTER_NANOS) / 1_000_000) {
      confirmedAtNanos = group.loop().monotonicNanos() - ageMs * 1_000_000;
    }
  }

  /** All readers share one linearizable read. */
  void renew() {
    if (!renewing && ageNanos() >= RENEW_AFTER_NANOS) {
      renewing = true;
      group.read(
          current -> {
            renewing = false;
            confirmedAtNanos = current ? group.loop().monotonicNanos() : confirmedAtNanos;
          });
    }
  }

  private long ageNanos() {
    return group.loop().monotonicNanos() - confirmedAtNanos;
  }
}
