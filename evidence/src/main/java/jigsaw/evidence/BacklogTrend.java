package jigsaw.evidence;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.LongSupplier;
import jigsaw.evidence.query.TierLag;

/** Follows one tier's backlog while it is behind, to tell when it will have caught up. */
final class BacklogTrend {
  private static final long SAMPLE_MS = 500;

  /** Long enough to even out the batches, and short enough to follow the end of a burst. */
  private static final long TREND_MS = 3000;

  private record Sample(long atMs, long waiting) {}

  private final String tier;
  private final Deque<Sample> samples = new ArrayDeque<>();
  private long behindMs;

  BacklogTrend(String tier) {
    this.tier = tier;
  }

  /** It counts the backlog only twice a second, and not at all while {@code lagMs} is 0. */
  void tick(long nowMs, long lagMs, LongSupplier waiting) {
    behindMs = lagMs;
    if (lagMs == 0) {
      samples.clear();
    } else if (samples.isEmpty() || nowMs - samples.getLast().atMs >= SAMPLE_MS) {
      samples.add(new Sample(nowMs, waiting.getAsLong()));
      while (samples.size() > 2 && nowMs - samples.getFirst().atMs > TREND_MS) {
        samples.removeFirst();
      }
    }
  }

  TierLag lag() {
    if (samples.isEmpty()) {
      return new TierLag(tier, 0, 0, 0);
    }
    Sample first = samples.getFirst();
    Sample last = samples.getLast();
    long done = first.waiting - last.waiting;
    long catchUpMs = done > 0 ? last.waiting * (last.atMs - first.atMs) / done : TierLag.NEVER;
    return new TierLag(tier, behindMs, last.waiting, catchUpMs);
  }
}
