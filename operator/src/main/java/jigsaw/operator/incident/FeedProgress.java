package jigsaw.operator.incident;

import java.util.HashMap;
import java.util.Map;
import jigsaw.api.feed.Feed;

/**
 * Tells when a reader of the feed has reached the present. Each shard has a history of its own
 * length, so one's news says nothing of another's.
 */
final class FeedProgress {
  static final long STALE_AFTER_MS = 5000;

  /** A shard with records left brings the next within this time, or counts as unavailable. */
  private static final long QUIET_MS = 1000;

  /** For each shard that may have more of its history to come, when that was last so. */
  private final Map<Integer, Long> behindAtMs = new HashMap<>();

  FeedProgress(int shards, long nowMs) {
    for (int shard = 0; shard < shards; shard++) {
      behindAtMs.put(shard, nowMs);
    }
  }

  /** Takes each page as it comes. True if every shard that is heard has given all its history. */
  boolean reachesThePresent(Feed.Page page, long nowMs) {
    for (Feed.Part part : page.parts()) {
      if (nowMs - part.block().decidedMs() < STALE_AFTER_MS) {
        behindAtMs.remove(part.shard());
      } else {
        behindAtMs.put(part.shard(), nowMs);
      }
    }
    page.unavailableShards().forEach(shard -> behindAtMs.computeIfPresent(shard, (_, _) -> nowMs));
    behindAtMs.values().removeIf(atMs -> nowMs - atMs >= QUIET_MS);
    return page.unavailableShards().containsAll(behindAtMs.keySet());
  }
}
