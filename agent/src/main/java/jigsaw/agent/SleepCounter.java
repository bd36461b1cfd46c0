package jigsaw.agent;

/** How long the machine has slept in this run, if its kernel tells. Any thread may ask. */
final class SleepCounter {
  private final RobotClock clock;
  private final Boot boot;
  private final long atStartMs;
  private long gapMs;
  private long sleptMs;

  SleepCounter(RobotClock clock, Boot boot) {
    this.clock = clock;
    this.boot = boot;
    atStartMs = boot.sleptMs().getAsLong();
  }

  /** A sleep moves the system clock and not the steady one, so only then is the kernel asked. */
  synchronized long sleptMs() {
    long newGapMs = clock.steadyMinusSystemMs();
    if (Math.abs(newGapMs - gapMs) > RobotClock.SLACK_MS / 2 && atStartMs != Boot.UNTOLD) {
      long toldMs = boot.sleptMs().getAsLong();
      if (toldMs != Boot.UNTOLD) {
        gapMs = newGapMs;
        sleptMs = Math.max(sleptMs, toldMs - atStartMs);
      }
    }
    return sleptMs;
  }
}
