package jigsaw.operator.alert;

import java.util.HashMap;
import java.util.Map;

/**
 * When one region may be paged about risks. It earns a page every 12.5 minutes and can save up two,
 * so no hour has more than six, and nothing waits for longer than that interval.
 */
final class PageAllowance {
  static final long INTERVAL_MS = 750_000;
  private static final long REMEMBERED_MS = 10 * INTERVAL_MS;

  private final Map<String, Long> pagedMs = new HashMap<>();

  void spend(String page, long atMs) {
    pagedMs.put(page, atMs);
  }

  /** News that nobody can act on never takes the page that was saved up. */
  boolean allows(boolean canAct, long nowMs) {
    // A page that a wrong clock dated ahead must not silence the region.
    pagedMs.values().removeIf(atMs -> atMs < nowMs - REMEMBERED_MS);
    pagedMs.replaceAll((_, atMs) -> Math.min(atMs, nowMs));
    long latestMs = nowMs - REMEMBERED_MS;
    long repaidMs = latestMs;
    for (long atMs : pagedMs.values().stream().sorted().toList()) {
      latestMs = atMs;
      repaidMs = Math.max(repaidMs, atMs) + INTERVAL_MS;
    }
    return nowMs - latestMs >= INTERVAL_MS || (canAct && repaidMs - nowMs <= INTERVAL_MS);
  }
}
