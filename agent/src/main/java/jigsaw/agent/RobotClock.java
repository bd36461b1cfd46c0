package jigsaw.agent;

import java.util.function.LongSupplier;
import jigsaw.agent.link.Alarm;
import jigsaw.core.spec.Tolerance;
import jigsaw.host.Loop;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's time on a robot: a steady clock, which never steps, and an offset that pongs keep
 * true. The robot's system clock only gives the first guess. Use it on the loop, but for {@link
 * #steadyMs} and {@link #steadyMinusSystemMs}.
 */
public final class RobotClock {
  /** A line may be moved by this much with no doubt. */
  static final long SLACK_MS = 100;

  /** Two clocks that are read one after the other differ a little. */
  private static final long READING_MS = 20;

  /** While the time is in question, a round trip that is slower than this is tried again. */
  private static final long QUICK_MS = 120;

  private static final int TRIES = 4;

  /** A node's own clock may leap and come back, so a leap of the cluster's must last this long. */
  private static final long CONFIRM_MS = 4000;

  /** A busy link needs no pings, so the time is asked for this often. */
  private static final long FRESH_MS = 30_000;

  private static final long NEVER = Long.MIN_VALUE;

  /** The offset lay in this range, as one round trip showed. */
  private record Sample(long leastMs, long mostMs) {
    long widthMs() {
      return mostMs - leastMs;
    }

    long missMs(long offsetMs) {
      return Math.abs(Math.clamp(offsetMs, leastMs, mostMs) - offsetMs);
    }

    boolean overlaps(Sample other) {
      return leastMs <= other.mostMs && other.leastMs <= mostMs;
    }

    long bestMs(long guessMs) {
      return missMs(guessMs) == 0 ? guessMs : leastMs + widthMs() / 2;
    }
  }

  /** What a sample led to. */
  public enum Reading {
    UNSURE,
    SURE,
    /** Sure again, of another time than before. The stamps since the last check may be wrong. */
    STEPPED
  }

  private final LongSupplier systemMs;
  private final LongSupplier uptimeMs;
  private final long originMs;
  private final long toleranceMs;
  private long offsetMs;
  private long freshUntilMs;
  private boolean sure;
  private int tries;
  private boolean everSure;
  private long triedMs = NEVER;
  private @Nullable Sample quickest;
  private long systemGapMs;
  private boolean systemLeapt;
  private long disputedSinceMs = NEVER;

  RobotClock(Loop loop, Tolerance tolerance) {
    this(loop::wallMs, () -> Alarm.nowMs(loop), tolerance);
  }

  /** On a machine with these two clocks, of which the second never steps. */
  public RobotClock(LongSupplier systemMs, LongSupplier uptimeMs, Tolerance tolerance) {
    toleranceMs = Math.max(SLACK_MS, tolerance.clockMs());
    this.systemMs = systemMs;
    this.uptimeMs = uptimeMs;
    originMs = systemMs.getAsLong() - uptimeMs.getAsLong();
  }

  long steadyMs() {
    return originMs + uptimeMs.getAsLong();
  }

  long steadyMinusSystemMs() {
    long gapMs = steadyMs() - systemMs.getAsLong();
    return Math.abs(gapMs) <= READING_MS ? 0 : gapMs;
  }

  public boolean wantsSample() {
    return !isSure() || steadyMs() >= freshUntilMs;
  }

  long offsetMs() {
    return offsetMs;
  }

  public long nowMs() {
    return steadyMs() + offsetMs;
  }

  /**
   * Whether {@link #nowMs} is the cluster's time. A leap of the system clock may be a sleep, which
   * the steady clock does not count, so the cluster must then be asked again.
   */
  public boolean isSure() {
    long gapMs = steadyMinusSystemMs();
    if (Math.abs(gapMs - systemGapMs) > SLACK_MS) {
      systemGapMs = gapMs;
      systemLeapt = true;
      sure = false;
    }
    return sure;
  }

  /**
   * Takes the cluster's time, which was read at some moment of a round trip that has just ended.
   */
  public Reading sample(long clusterMs, long roundTripMs) {
    long leastMs = clusterMs - steadyMs();
    Sample sample = new Sample(leastMs - 1, leastMs + roundTripMs + 1);
    boolean agrees = isSure() && sample.missMs(offsetMs) <= toleranceMs;
    if (!agrees) {
      sure = false;
      sample = quickestWith(sample, roundTripMs);
      if (sample.widthMs() > QUICK_MS && tries < TRIES) {
        return Reading.UNSURE;
      }
    }
    if (!everSure) {
      return settle(sample.bestMs(0), Reading.SURE);
    }
    if (sample.missMs(offsetMs) <= toleranceMs) {
      // In small steps, so that no line falls behind the one before it.
      long errorMs = Math.clamp(offsetMs, sample.leastMs, sample.mostMs) - offsetMs;
      settle(offsetMs + Math.clamp(errorMs, -SLACK_MS / 2, SLACK_MS / 2), Reading.SURE);
      freshUntilMs = sample.missMs(offsetMs) == 0 ? freshUntilMs : NEVER;
      return Reading.SURE;
    }
    long systemOffsetMs = -steadyMinusSystemMs();
    if (systemLeapt && sample.missMs(systemOffsetMs) == 0) {
      return settle(systemOffsetMs, Reading.SURE);
    }
    disputedSinceMs = disputedSinceMs == NEVER ? steadyMs() : disputedSinceMs;
    return steadyMs() - disputedSinceMs < CONFIRM_MS
        ? Reading.UNSURE
        : settle(sample.bestMs(systemOffsetMs), Reading.STEPPED);
  }

  /** Pings that sat out a jam are all answered at once, so trips that overlap are one try. */
  private Sample quickestWith(Sample sample, long roundTripMs) {
    tries += steadyMs() - roundTripMs >= triedMs ? 1 : 0;
    triedMs = steadyMs();
    if (quickest == null || sample.widthMs() <= quickest.widthMs() || !sample.overlaps(quickest)) {
      quickest = sample;
    }
    return quickest;
  }

  private Reading settle(long newOffsetMs, Reading reading) {
    everSure = true;
    quickest = null;
    tries = 0;
    offsetMs = newOffsetMs;
    sure = true;
    freshUntilMs = steadyMs() + FRESH_MS;
    systemGapMs = steadyMinusSystemMs();
    systemLeapt = false;
    disputedSinceMs = NEVER;
    return reading;
  }
}
