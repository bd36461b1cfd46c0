package jigsaw.gateway;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Tells the gateway's operator what is wrong, so seldom that no robot and no fleet can flood the
 * log. Use it on one thread.
 */
final class Remarks {
  private static final long PERIOD_MS = 60_000;
  private static final int MOST_IN_A_PERIOD = 60;
  private static final int MOST_ABOUT_ONE = 3;
  private static final int MOST_CHARS = 500;

  private record Said(int count, String last) {}

  private final LongSupplier clockMs;
  private final Consumer<String> log;
  private final Map<String, Said> bySubject = new HashMap<>();
  private long periodEndsMs = Long.MIN_VALUE;
  private int said;

  Remarks(LongSupplier clockMs, Consumer<String> log) {
    this.clockMs = clockMs;
    this.log = log;
  }

  void about(String subject, String remark) {
    if (clockMs.getAsLong() >= periodEndsMs) {
      periodEndsMs = clockMs.getAsLong() + PERIOD_MS;
      bySubject.clear();
      said = 0;
    }
    Said before = bySubject.getOrDefault(subject, new Said(0, ""));
    if (said > MOST_IN_A_PERIOD || before.count >= MOST_ABOUT_ONE || before.last.equals(remark)) {
      return;
    }
    bySubject.put(subject, new Said(before.count + 1, remark));
    String line = subject + ": " + remark;
    log.accept(
        ++said > MOST_IN_A_PERIOD
            ? "Further remarks of this minute are left out."
            : line.length() > MOST_CHARS ? line.substring(0, MOST_CHARS) + "..." : line);
  }
}
