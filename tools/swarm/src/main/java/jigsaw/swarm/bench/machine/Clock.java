package jigsaw.swarm.bench.machine;

import java.time.Instant;

/** The wall clock, which the agents, the nodes and the reader of one machine share. */
public final class Clock {
  private Clock() {}

  public static double nowMs() {
    Instant now = Instant.now();
    return (double) now.getEpochSecond() * 1e3 + now.getNano() / 1e6;
  }

  public static void sleepUntil(long atMs) throws InterruptedException {
    Thread.sleep(Math.max(0, atMs - System.currentTimeMillis()));
  }
}
