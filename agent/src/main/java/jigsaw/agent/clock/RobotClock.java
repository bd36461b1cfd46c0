package jigsaw.agent.clock;

import java.util.function.LongSupplier;
import jigsaw.core.spec.Tolerance;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's time on a robot: a {@link SteadyClock}, and an offset that pongs keep true. The
 * robot's system clock only gives the first guess. Use it on the loop.
 */
public final class RobotClock {
  /** A line may be moved by this much with no doubt. */
  public static final long SLACK_MS = 100;

  /** While the time is in question, a round trip that is slower than this is tried again. */
  private static final long QUICK_MS = 120;

  /** A round trip that takes longer has sat out a jam, and is no measure of a slow link. */
  private static final long JAMMED_MS = 4000;

  private static final int TRIES = 4;

  /** A node's own clock may leap and come back, so a leap of the cluster's must last this long. */
  private static final long CONFIRM_MS = 4000;

  /** A busy link needs no pings, so the time is asked for this often. */
  private static final long FRESH_MS = 30_000;

  /** The steady clock is taken to drift by at most one part in so many: 50 in a million. */
  private static final long MS_PER_DRIFT_MS = 20_000;

  /** No machine sleeps for a year, so a longer leap of its system clock has only set that clock. */
  private static final long LONGEST_SLEEP_MS = 365L * 86_400_000;

  /** A sleep is timed by a clock of whole seconds, which may drift by one part in a thousand. */
  private static final long SLEEP_ERROR_MS = 2000;

  /** A container may show the kernel's count in whole seconds. */
  private static final long COARSEST_UPTIME_MS = 1000 + SLACK_MS;

  private static final long NEVER = Long.MIN_VALUE;

  /** The offset lay in this range, as one round trip showed. */
  private record Sample(long leastMs, long mostMs) {
    long widthMs() {
      return mostMs - leastMs;
    }

    long middleMs() {
      return leastMs + widthMs() / 2;
    }

    long missMs(long offsetMs) {
      return Math.abs(Math.clamp(offsetMs, leastMs, mostMs) - offsetMs);
    }

    boolean overlaps(Sample other) {
      return leastMs <= other.mostMs && other.leastMs <= mostMs;
    }

    /** How wrong that offset can be. */
    long errorMs(long offsetMs) {
      return Math.max(offsetMs - leastMs, mostMs - offsetMs);
    }

    /** The offset in this range that is nearest to the guess, and cannot be wrong by more. */
    long nearestMs(long guessMs, long errorMs) {
      return widthMs() > 2 * errorMs
          ? middleMs()
          : Math.clamp(
              guessMs, Math.max(leastMs, mostMs - errorMs), Math.min(mostMs, leastMs + errorMs));
    }

    long bestMs(long guessMs) {
      return missMs(guessMs) == 0 ? guessMs : middleMs();
    }
  }

  /** What a sample led to. */
  public enum Reading {
    UNSURE,
    SURE,
    /** Sure again after a long silence, in which the steady clock has drifted. */
    DRIFTED,
    /** Sure again, of another time than before. The stamps since the last check may be wrong. */
    STEPPED
  }

  private final SteadyClock steady;
  private final Boot boot;
  private final Origin origin;
  private final long toleranceMs;
  private final boolean bounded;

  /** Of a clock that is taken on trust, the real time. */
  private @Nullable LongSupplier presentMs;

  private boolean ofGateway;
  private long offsetMs;

  /** How wrong the offset could be when it was last checked. */
  private long checkedErrorMs = Long.MAX_VALUE / 2;

  private long checkedMs;
  private long staleFromMs = Long.MAX_VALUE;
  private long freshUntilMs;
  private boolean sure;
  private int tries;
  private boolean everSure;
  private long triedMs = NEVER;
  private @Nullable Sample quickest;
  private long systemGapMs;
  private boolean systemLeapt;
  private long leapSeenMs = NEVER;
  private long leaptMs;
  private long sleptSeenMs;
  private long asksKernelMs = NEVER;
  private long hostLeadSeenMs;
  private long disputedSinceMs = NEVER;

  /** On a machine with these two clocks, of which the second never steps. */
  public RobotClock(LongSupplier systemMs, LongSupplier uptimeMs, Tolerance tolerance) {
    this(new SteadyClock(systemMs, uptimeMs, uptimeMs, Boot.UNKNOWN), tolerance);
  }

  public RobotClock(SteadyClock steady, Tolerance tolerance) {
    this.steady = steady;
    boot = steady.boot();
    origin = steady.origin();
    sleptSeenMs = origin.sleptMs();
    hostLeadSeenMs = origin.hostLeadMs();
    toleranceMs = Math.max(SLACK_MS, tolerance.clockMs());
    bounded = !tolerance.isNone();
  }

  /**
   * A clock that is the cluster's by definition, as a trace's is. It may lie in the past.
   *
   * @param presentMs the real time
   */
  public static RobotClock trusted(LongSupplier clockMs, LongSupplier presentMs) {
    RobotClock clock = new RobotClock(SteadyClock.following(clockMs), Tolerance.NONE);
    clock.presentMs = presentMs;
    clock.sure = true;
    clock.everSure = true;
    clock.freshUntilMs = Long.MAX_VALUE;
    return clock;
  }

  /** The clock of a gateway, which all its agents share and keep true with their pongs. */
  public static RobotClock ofGateway(SteadyClock steady, Tolerance tolerance) {
    RobotClock clock = new RobotClock(steady, tolerance);
    clock.ofGateway = true;
    return clock;
  }

  /** If so, lines come with stamps in UTC, and this clock only tells when they arrive. */
  public boolean isOfGateway() {
    return ofGateway;
  }

  /** Whether it is the clock of one robot, whose agent has a machine and a disk of its own. */
  public boolean isRobotsOwn() {
    return !isTrusted() && !ofGateway;
  }

  public boolean isTrusted() {
    return presentMs != null;
  }

  /** The real time, also while the past is being played. */
  public long presentMs() {
    return presentMs == null ? nowMs() : presentMs.getAsLong();
  }

  /** How far converting a robot's time to the cluster's may move it. */
  public long conversionErrorMs() {
    return isTrusted() ? 0 : toleranceMs;
  }

  public long steadyMs() {
    return steady.nowMs();
  }

  public long setting() {
    return boot.setting();
  }

  public SteadyClock steady() {
    return steady;
  }

  public Origin origin() {
    return origin;
  }

  /** The most that the machine can have slept since it was last sure, or since the start. */
  public long leaptMs() {
    return leaptMs;
  }

  /** A line whose time is known to within this counts as dated. */
  public long datedWithinMs() {
    return Math.max(toleranceMs, Tolerance.DEFAULT.clockMs());
  }

  /** How far a relayed message may arrive from its stamp, and still show a right clock. */
  public long onTimeWithinMs() {
    return bounded ? toleranceMs : datedWithinMs();
  }

  public boolean wantsSample() {
    return !isSure() || steadyMs() >= freshUntilMs || (ofGateway && looseByMs() > 0);
  }

  public long offsetMs() {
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
    if (isTrusted()) {
      return true;
    }
    steady.noteSlew();
    long gapMs = steady.leapMs();
    if (Math.abs(gapMs - systemGapMs) > SLACK_MS) {
      leap(Math.max(longestSleepMs(systemGapMs - gapMs), newPauseMs()));
      systemGapMs = gapMs;
    } else if (everSure && hasSleptUnseen()) {
      leap(longestSleepMs(0));
    }
    return sure && steadyMs() < staleFromMs;
  }

  /** A system clock that is set back just before a sleep, and by as much, shows neither. */
  private boolean hasSleptUnseen() {
    if (steadyMs() < asksKernelMs || sleptSeenMs == Boot.UNTOLD) {
      return false;
    }
    asksKernelMs = steadyMs() + SteadyClock.READING_MS;
    return boot.sleptMs().getAsLong() > sleptSeenMs + COARSEST_UPTIME_MS;
  }

  /** Comes before a sample, which would take a leap or a pause along unseen. */
  public void noticeLeaps() {
    long pausedMs = isSure() ? 0 : newPauseMs();
    if (pausedMs > 0) {
      leap(pausedMs);
    }
  }

  private void leap(long mostUncountedMs) {
    leaptMs += mostUncountedMs;
    leapSeenMs = steadyMs();
    tries = 0;
    quickest = null;
    systemLeapt = true;
    sure = false;
  }

  /** After the first pong, the cluster's time shows a pause better than the host's does. */
  private long newPauseMs() {
    if (everSure) {
      return 0;
    }
    long leadMs = boot.hostLeadMs().getAsLong();
    long pausedMs = Boot.pausedMs(hostLeadSeenMs, leadMs);
    hostLeadSeenMs = pausedMs > 0 ? leadMs : hostLeadSeenMs;
    return pausedMs;
  }

  /**
   * How much of a leap may have been a sleep. Before the first pong only the kernel can tell, and
   * not that of a virtual machine. After it the cluster's time can.
   */
  private long longestSleepMs(long leapMs) {
    long beforeMs = sleptSeenMs;
    sleptSeenMs = boot.sleptMs().getAsLong();
    long byLeapMs = leapMs > 0 && leapMs < LONGEST_SLEEP_MS ? leapMs : 0;
    if (beforeMs == Boot.UNTOLD || sleptSeenMs == Boot.UNTOLD) {
      return byLeapMs;
    }
    long sleptMs = Math.abs(sleptSeenMs - beforeMs);
    boolean awake = Boot.stayedAwake(beforeMs, sleptSeenMs);
    if (everSure) {
      // A clock that is set back just before a sleep leaps by less than that.
      return awake || sleptMs <= byLeapMs + SLACK_MS ? byLeapMs : sleptMs;
    }
    long countedMs = awake ? 0 : sleptMs + SLEEP_ERROR_MS + sleptMs / 1000;
    return boot.virtual() ? Math.max(byLeapMs, countedMs) : countedMs;
  }

  /** How far the system clock is behind the cluster's time. It is negative for a fast one. */
  public long slowMs() {
    return offsetMs + steady.leadMs();
  }

  /**
   * After the first pong: the longest pause that none of its clocks may have seen. A pause sets the
   * system clock back, so one that is wrong either way may hide any pause. A right one hides none.
   */
  public long hiddenPauseMs() {
    return Math.abs(slowMs()) > datedWithinMs()
        ? Math.min(boot.longestHiddenPauseMs(), LONGEST_SLEEP_MS)
        : 0;
  }

  public boolean wasEverSure() {
    return everSure;
  }

  /** When drift could have used up the tolerance, on the steady clock. */
  public long staleFromMs() {
    return staleFromMs;
  }

  /** How wrong a stamp can be, if the link is too slow to hold it within the tolerance; else 0. */
  public long looseByMs() {
    return bounded && errorMs() > toleranceMs ? errorMs() : 0;
  }

  /** Whether such a round trip cannot hold the stamps within the tolerance. */
  public boolean isTooSlow(long roundTripMs) {
    return bounded && roundTripMs > 2 * toleranceMs;
  }

  private long errorMs() {
    return checkedErrorMs + (steadyMs() - checkedMs) / MS_PER_DRIFT_MS;
  }

  /**
   * Takes the cluster's time, which was read at some moment of a round trip that has just ended.
   */
  public Reading sample(long clusterMs, long roundTripMs) {
    long leastMs = clusterMs - steadyMs();
    Sample sample = new Sample(leastMs - 1, leastMs + roundTripMs + 1);
    boolean agrees = isSure() && sample.missMs(offsetMs) <= toleranceMs;
    if (systemLeapt && steadyMs() - roundTripMs < leapSeenMs - 1) {
      // The pong may have waited out a sleep, which its round trip does not show.
      return Reading.UNSURE;
    }
    if (!agrees) {
      sure = false;
      if (roundTripMs > JAMMED_MS) {
        return Reading.UNSURE;
      }
      sample = quickestWith(sample, roundTripMs);
      if (sample.widthMs() > QUICK_MS && tries < TRIES) {
        return Reading.UNSURE;
      }
    }
    if (!everSure) {
      return settle(sample, aim(sample, sample.bestMs(0)), Reading.SURE);
    }
    if (steadyMs() >= staleFromMs && !systemLeapt && sample.missMs(offsetMs) <= errorMs()) {
      return settle(sample, aim(sample, offsetMs), Reading.DRIFTED);
    }
    if (sample.missMs(offsetMs) <= toleranceMs) {
      // In small steps, so that no line falls behind the one before it.
      boolean saysNothingNew = sample.missMs(offsetMs) == 0 && errorMs() < sample.widthMs() / 2;
      long aimMs = saysNothingNew ? offsetMs : aim(sample, offsetMs);
      long stepMs = Math.clamp(aimMs - offsetMs, -SLACK_MS / 2, SLACK_MS / 2);
      Reading reading = settle(sample, offsetMs + stepMs, Reading.SURE);
      freshUntilMs = offsetMs == aimMs ? freshUntilMs : NEVER;
      return reading;
    }
    long systemOffsetMs = -steady.leadMs();
    if (systemLeapt && sample.missMs(systemOffsetMs) == 0) {
      return settle(sample, systemOffsetMs, Reading.SURE);
    }
    if (leaptMs > 0
        && sample.leastMs > offsetMs
        && sample.missMs(offsetMs + leaptMs) <= SLEEP_ERROR_MS + leaptMs / 1000) {
      // Both clocks have gone on by about as much, so it slept, however wrong its own clock is.
      return settle(sample, aim(sample, sample.bestMs(offsetMs + leaptMs)), Reading.SURE);
    }
    disputedSinceMs = disputedSinceMs == NEVER ? steadyMs() : disputedSinceMs;
    return steadyMs() - disputedSinceMs < CONFIRM_MS
        ? Reading.UNSURE
        : settle(sample, aim(sample, sample.bestMs(systemOffsetMs)), Reading.STEPPED);
  }

  /** Pings that sat out a jam are all answered at once, so trips that overlap are one try. */
  private Sample quickestWith(Sample sample, long roundTripMs) {
    if (steadyMs() - roundTripMs >= triedMs) {
      tries++;
      triedMs = steadyMs();
    }
    if (quickest == null || sample.widthMs() <= quickest.widthMs() || !sample.overlaps(quickest)) {
      quickest = sample;
    }
    return quickest;
  }

  /** It leaves a third of the tolerance for drift. */
  private long aim(Sample sample, long guessMs) {
    return sample.nearestMs(guessMs, toleranceMs * 2 / 3);
  }

  /**
   * A slow round trip does not show an offset by itself. If its middle and the system clock agree,
   * the stamps are within the tolerance unless both are wrong, and alike.
   */
  private boolean isGuess(Sample sample, long newOffsetMs) {
    long systemOffsetMs = -steady.leadMs();
    return Math.abs(newOffsetMs - systemOffsetMs) > toleranceMs
        || (!sure && Math.abs(sample.middleMs() - systemOffsetMs) > toleranceMs / 2);
  }

  private Reading settle(Sample sample, long newOffsetMs, Reading reading) {
    boolean earlierHolds = everSure && !systemLeapt && sample.missMs(offsetMs) == 0;
    long earlierMs = earlierHolds ? errorMs() + Math.abs(newOffsetMs - offsetMs) : Long.MAX_VALUE;
    long errorMs = Math.min(earlierMs, sample.errorMs(newOffsetMs));
    quickest = null;
    tries = 0;
    if (bounded && errorMs > toleranceMs && isGuess(sample, newOffsetMs)) {
      sure = false;
      return Reading.UNSURE;
    }
    checkedErrorMs = errorMs;
    checkedMs = steadyMs();
    // A link that is too slow anyway is no reason to wait: its stamps carry doubt.
    long spareMs = toleranceMs - checkedErrorMs;
    staleFromMs = bounded && spareMs > 0 ? checkedMs + spareMs * MS_PER_DRIFT_MS : Long.MAX_VALUE;
    everSure = true;
    offsetMs = newOffsetMs;
    sure = true;
    freshUntilMs = steadyMs() + FRESH_MS;
    systemGapMs = steady.leapMs();
    systemLeapt = false;
    leaptMs = 0;
    disputedSinceMs = NEVER;
    return reading;
  }
}
