package jigsaw.rules.budget;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The single seconds that {@link Subtotals} has read lately. Lookbacks begin and end within the
 * same few minutes, but at another second for each zone and window.
 */
final class SecondSums {
  private static final int MINUTE = 60;

  /** Enough for all the windows of a replay of ten minutes. */
  private static final int MOST_MINUTES = 16;

  /** By minute, the least recently used first, and then by agent and by second. */
  private final SequencedMap<Long, Map<Integer, long[][]>> minutes =
      new LinkedHashMap<>(MOST_MINUTES, 1, true);

  private long expiredThroughMs;
  private boolean inUse;
  private long checkedSecond;

  /** In the form of an agent's sums in {@link Subtotals}. Null if it has to be read. */
  long @Nullable [] of(int agent, long second) {
    inUse = true;
    long[][] seconds = minutes.getOrDefault(second / MINUTE, Map.of()).get(agent);
    return seconds == null ? null : seconds[(int) (second % MINUTE)];
  }

  void put(int agent, long second, long[] sums) {
    minutes.computeIfAbsent(second / MINUTE, _ -> new HashMap<>())
            .computeIfAbsent(agent, _ -> new long[MINUTE][])[(int) (second % MINUTE)] =
        sums;
    if (minutes.size() > MOST_MINUTES) {
      minutes.pollFirstEntry();
    }
  }

  void invalidate(int agent, long second) {
    long[][] seconds =
        minutes.isEmpty() ? null : minutes.getOrDefault(second / MINUTE, Map.of()).get(agent);
    if (seconds != null) {
      seconds[(int) (second % MINUTE)] = null;
    }
  }

  void noteExpiry(long throughMs) {
    if (throughMs != expiredThroughMs) {
      expiredThroughMs = throughMs;
      minutes.keySet().removeIf(minute -> minute * MINUTE * 1000 <= throughMs);
    }
  }

  /** Forgets all if the squad has emitted for a minute with no request. */
  void forgetIfIdle(long latestSecond) {
    if (latestSecond >= checkedSecond + MINUTE) {
      if (!inUse) {
        clear();
      }
      inUse = false;
      checkedSecond = latestSecond;
    }
  }

  void clear() {
    minutes.clear();
  }
}
