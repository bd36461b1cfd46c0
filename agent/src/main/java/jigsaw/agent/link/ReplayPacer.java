package jigsaw.agent.link;

/**
 * Sizes replay's bursts so that a live event queues behind little of it. A ping follows each burst,
 * and the next burst waits for the pong, whose delay shows how long the link took to carry it.
 */
final class ReplayPacer {
  private static final int MIN_BURST_BYTES = 256;
  private static final int MAX_BURST_BYTES = 64 << 10;
  private static final long TARGET_QUEUE_MS = 40;

  private int burstBytes = 1024;
  private long leastRoundTripMs = Long.MAX_VALUE;
  private long carriedBytes;

  int burstBytes() {
    return burstBytes;
  }

  void sent(long bytes) {
    carriedBytes = bytes;
  }

  void ponged(long roundTripMs) {
    leastRoundTripMs = Math.min(leastRoundTripMs, roundTripMs);
    long queueMs = roundTripMs - leastRoundTripMs;
    // On a long link, shorter bursts than a round trip would leave it mostly idle.
    long targetMs = Math.max(TARGET_QUEUE_MS, leastRoundTripMs / 2);
    if (carriedBytes > 0) {
      long fitting = carriedBytes * targetMs / Math.max(1, queueMs);
      long next = Math.clamp(fitting, burstBytes / 2, 4 * Math.max(carriedBytes, burstBytes / 2));
      if (queueMs > targetMs || carriedBytes >= burstBytes) {
        burstBytes = Math.clamp(next, MIN_BURST_BYTES, MAX_BURST_BYTES);
      }
      carriedBytes = 0;
    }
  }
}
