package jigsaw.agent.link;

/**
 * Sizes replay's bursts so that a live event queues behind little of it. A ping goes before each
 * burst and one after, and the next burst waits for both pongs. The second one's extra delay is
 * what the link took to carry the burst. A busy node delays both alike, and small bursts would only
 * add to its work.
 */
final class ReplayPacer {
  private static final int MIN_BURST_BYTES = 256;
  private static final int MAX_BURST_BYTES = 64 << 10;
  private static final long TARGET_QUEUE_MS = 40;

  private int burstBytes = 1024;
  private long leastRoundTripMs = Long.MAX_VALUE;
  private long carriedBytes;
  private boolean awaitsFirstPong;
  private long firstRoundTripMs;

  int burstBytes() {
    return burstBytes;
  }

  void sent(long bytes) {
    carriedBytes = bytes;
    awaitsFirstPong = true;
  }

  void ponged(long roundTripMs) {
    leastRoundTripMs = Math.min(leastRoundTripMs, roundTripMs);
    if (awaitsFirstPong) {
      awaitsFirstPong = false;
      firstRoundTripMs = roundTripMs;
      return;
    }
    long queueMs = roundTripMs - firstRoundTripMs;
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
