package jigsaw.cli.agent;

import java.time.Duration;

/**
 * Keeps a robot's heap near what is in use. Java's serial collector would let old garbage fill the
 * largest heap first, and a lower bound on that would leave no room for a large mission.
 */
final class HeapKeeper {
  private static final Duration PERIOD = Duration.ofMillis(100);
  private static final long LEAST_GROWTH_BYTES = 6 << 20;

  private HeapKeeper() {}

  static void start() {
    Thread.ofPlatform().daemon().name("jigsaw-heap").start(HeapKeeper::keep);
  }

  private static void keep() {
    Runtime runtime = Runtime.getRuntime();
    long keptBytes = runtime.totalMemory();
    try {
      while (true) {
        Thread.sleep(PERIOD);
        if (runtime.totalMemory() - keptBytes > Math.max(LEAST_GROWTH_BYTES, keptBytes / 4)) {
          System.gc();
          keptBytes = runtime.totalMemory();
        }
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
