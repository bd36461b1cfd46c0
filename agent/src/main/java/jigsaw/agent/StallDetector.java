package jigsaw.agent;

import jigsaw.agent.link.Alarm;
import jigsaw.host.Loop;

/** Notices when the agent itself has stood still, so that lines have queued up unseen. */
final class StallDetector {
  private static final long BEAT_MS = 100;
  private static final long STALL_MS = 200;

  private final RobotClock clock;
  private final Runnable stalled;
  private final Alarm alarm;
  private long awakeMs = Long.MAX_VALUE;

  StallDetector(Loop loop, RobotClock clock, Runnable stalled) {
    this.clock = clock;
    this.stalled = stalled;
    alarm = new Alarm(loop, this::check);
  }

  /** Reports a stall that has just ended, and watches from now on. */
  void check() {
    long nowMs = clock.steadyMs();
    if (nowMs - awakeMs > STALL_MS) {
      stalled.run();
    }
    awakeMs = nowMs;
    alarm.ringWithin(BEAT_MS);
  }

  void close() {
    alarm.stop();
  }
}
