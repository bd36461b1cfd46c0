package jigsaw.agent.clock;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/**
 * A robot's clock that nothing sets or slews, and how its other clocks stand to that. A time daemon
 * slews the monotonic clock along with the system clock, by up to 8%, so neither can measure time.
 * But only a setting or a sleep parts those two, so they show such leaps. Any thread may ask.
 */
public final class SteadyClock {
  /** Two clocks that are read one after the other differ a little. */
  static final long READING_MS = 20;

  /** So many steps of {@link #READING_MS} are remembered, which is over a minute of slew in all. */
  private static final int MOST_SLEWS = 4096;

  private final LongSupplier systemMs;
  private final LongSupplier monotonicMs;
  private LongSupplier rawMs;
  private final Boot boot;
  private final long originMs;
  private final long slewAtStartMs;
  private final long sleptAtStartMs;

  /** From each steady time on, how far the monotonic clock had been held back in this run. */
  private final NavigableMap<Long, Long> slewsMs = new TreeMap<>();

  private long slewMs;
  private long leapSeenMs;
  private long sleptMs;

  /**
   * The last two clocks run on from one process to the next for as long as the boot is the same.
   */
  public SteadyClock(
      LongSupplier systemMs, LongSupplier monotonicMs, LongSupplier rawMs, Boot boot) {
    this.systemMs = systemMs;
    this.monotonicMs = monotonicMs;
    this.rawMs = rawMs;
    this.boot = boot;
    sleptAtStartMs = boot.sleptMs().getAsLong();
    slewAtStartMs = rawMs.getAsLong() - monotonicMs.getAsLong();
    originMs = systemMs.getAsLong() - monotonicMs.getAsLong();
    slewsMs.put(nowMs(), 0L);
  }

  /** It shows just what that clock does, which may step. */
  public static SteadyClock following(LongSupplier clockMs) {
    SteadyClock clock = new SteadyClock(() -> 0, () -> 0, () -> 0, Boot.UNKNOWN);
    clock.rawMs = clockMs;
    return clock;
  }

  /** It begins at the system clock's time, and counts no sleep. */
  public long nowMs() {
    return originMs - slewAtStartMs + rawMs.getAsLong();
  }

  public Boot boot() {
    return boot;
  }

  Origin origin() {
    return new Origin(
        boot.id(),
        originMs,
        slewAtStartMs,
        sleptAtStartMs,
        boot.virtual(),
        boot.hostLeadMs().getAsLong(),
        boot.unsetSinceMs());
  }

  /** How far the system clock has leapt back in this run, by settings and sleeps. */
  long leapMs() {
    return beyondReading(originMs + monotonicMs.getAsLong() - systemMs.getAsLong());
  }

  /** How far it is ahead of the system clock. */
  public long leadMs() {
    return beyondReading(nowMs() - systemMs.getAsLong());
  }

  /** The same when the system clock showed that time, if it has only been slewed since. */
  public synchronized long leadAtMs(long systemTimeMs) {
    noteSlew();
    long leadMs = leadMs();
    Map.Entry<Long, Long> then = slewsMs.floorEntry(systemTimeMs + leadMs);
    return leadMs - slewMs + (then == null ? slewsMs.firstEntry() : then).getValue();
  }

  /** Call it every second or two, so that a line that comes late finds the slew of its time. */
  synchronized void noteSlew() {
    long beforeMs = nowMs();
    long newSlewMs = beforeMs - originMs - monotonicMs.getAsLong();
    if (Math.abs(newSlewMs - slewMs) > READING_MS && nowMs() - beforeMs < READING_MS / 2) {
      slewMs = newSlewMs;
      slewsMs.put(beforeMs, slewMs);
      if (slewsMs.size() > MOST_SLEWS) {
        slewsMs.pollFirstEntry();
      }
    }
  }

  /** How long the machine has slept in this run. Only a leap is a reason to ask the kernel. */
  public synchronized long sleptMs() {
    long leapMs = leapMs();
    if (Math.abs(leapMs - leapSeenMs) > RobotClock.SLACK_MS / 2 && sleptAtStartMs != Boot.UNTOLD) {
      long toldMs = boot.sleptMs().getAsLong();
      if (toldMs != Boot.UNTOLD) {
        leapSeenMs = leapMs;
        sleptMs = Math.max(sleptMs, toldMs - sleptAtStartMs);
      }
    }
    return sleptMs;
  }

  private static long beyondReading(long gapMs) {
    return Math.abs(gapMs) <= READING_MS ? 0 : gapMs;
  }
}
