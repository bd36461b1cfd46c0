package jigsaw.agent;

import jigsaw.agent.link.Alarm;
import jigsaw.host.Loop;

/** Notices when the agent itself has stood still, so that lines have queued up unseen. */
final class StallDetector {
  private static final long BEAT_MS = 500;
  private static final long STALL_MS = 2500;

  /** What has queued up in a pipe is read within this. */
  private static final long DRAIN_MS = 500;

  private final RobotClock clock;
  private final Alarm alarm;
  private long awakeMs = Long.MAX_VALUE;
  private long stalledFromMs;
  private long drainedMs;

  StallDetector(Loop loop, RobotClock clock) {
    this.clock = clock;
    alarm = new Alarm(loop, this::earliestArrivalMs);
  }

  /** By the steady clock, the earliest that a line which is read now can have been written. */
  long earliestArrivalMs() {
    long nowMs = clock.steadyMs();
    if (nowMs - awakeMs > STALL_MS) {
      stalledFromMs = awakeMs;
      drainedMs = nowMs + DRAIN_MS;
    }
    awakeMs = nowMs;
    alarm.ringWithin(BEAT_MS);
    return nowMs < drainedMs ? stalledFromMs : nowMs;
  }

  void close() {
    alarm.stop();
  }
}
