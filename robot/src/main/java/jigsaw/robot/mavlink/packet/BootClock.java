package jigsaw.robot.mavlink.packet;

import io.dronefleet.mavlink.common.GlobalPositionInt;
import io.dronefleet.mavlink.common.Timesync;
import java.util.OptionalLong;

/**
 * Relates a component's time since boot to the receiver's clock. A link only ever adds delay, so
 * the offset between them is at most the least that any position has shown, and at least the most
 * that any answer to a TIMESYNC has. It is taken to lie halfway.
 */
public final class BootClock {
  /** 200 ppm, which is beyond two crystals' drift. */
  private static final double DRIFT = 2e-4;

  private static final long STUCK_MS = 1000;
  private static final long SHORTEST_REBOOT_MS = 1500;

  /** A clock that stays behind for this long has been set back; it is not the link's delay. */
  private static final long LOST_MS = 10_000;

  /** However such a round trip is divided, half of it is well within the usual tolerance. */
  private static final long QUICK_TRIP_MS = 200;

  /** A longer one may have been held up, so it is believed once answers have come for this long. */
  private static final long MEASURING_MS = 3000;

  /** What a position's time says about it. */
  public enum Reading {
    /** The time has moved on. */
    FRESH,
    /** The time stands still but the place has changed, so the sender keeps no time. */
    UNTIMED,
    /** Time and place have stood still for long. */
    STALE,
    /** It is no newer than one already heard. */
    OLD
  }

  /** A stretch of time with one offset. */
  public static final class Epoch {
    public final long startedMs;

    /** How often the component has been seen to boot. */
    public final int boots;

    private final OptionalLong statedDelayMs;
    private double offsetMs = Double.POSITIVE_INFINITY;
    private double leastOffsetMs = Double.NEGATIVE_INFINITY;
    private long firstAnswerMs = Long.MAX_VALUE;
    private long lastAnswerMs;

    private Epoch(long startedMs, int boots, OptionalLong statedDelayMs) {
      this.startedMs = startedMs;
      this.boots = boots;
      this.statedDelayMs = statedDelayMs;
    }

    private Epoch next(long arrivalMs, int moreBoots) {
      return new Epoch(arrivalMs, boots + moreBoots, statedDelayMs);
    }

    /** When a packet of that time arrives, if nothing holds it up. */
    long arrivalOf(long bootMs) {
      return bootMs + (long) offsetMs;
    }

    public long timeOf(long bootMs) {
      return arrivalOf(bootMs) - delayMs();
    }

    public boolean knowsDelay() {
      return statedDelayMs.isPresent()
          || offsetMs - leastOffsetMs <= QUICK_TRIP_MS
          || lastAnswerMs - MEASURING_MS >= firstAnswerMs;
    }

    /** The delay that the link always has, or 0 while that is not known. */
    long delayMs() {
      return statedDelayMs.orElse(
          knowsDelay() ? Math.max(0, (long) (offsetMs - leastOffsetMs) / 2) : 0);
    }
  }

  private Epoch epoch;
  private GlobalPositionInt last;
  private long lastArrivalMs;
  private long lastStepMs;
  private int sequence;

  /** Whether a packet's number has shown a loss or a boot since the last position. */
  private boolean broken;

  private boolean stuck;
  private long lagMs;
  private long laggingSinceMs;

  BootClock(GlobalPositionInt first, int sequence, long arrivalMs, OptionalLong statedDelayMs) {
    this.sequence = sequence;
    epoch = new Epoch(arrivalMs, 0, statedDelayMs);
    last = first;
    advance(first, arrivalMs);
  }

  Epoch epoch() {
    return epoch;
  }

  /** Takes each of the component's later frames, before any position in it is read. */
  void follow(Frame frame) {
    broken |= !frame.follows(sequence);
    sequence = frame.sequence();
  }

  /** Both autopilots answer with their time since boot, and repeat the question's stamp. */
  void measure(Timesync answer, long arrivalMs) {
    long bootMs = answer.tc1() / Question.NANOS_A_MS;
    long askedMs = Question.askedMsOf(answer.ts1());
    boolean isOfThisBoot =
        Math.abs(bootMs - last.timeBootMs()) <= LOST_MS
            && askedMs <= epoch.arrivalOf(bootMs) + QUICK_TRIP_MS;
    if (bootMs > 0 && isOfThisBoot && askedMs >= arrivalMs - Repeats.MEMORY_MS) {
      double driftMs = DRIFT * Math.max(0, bootMs - epoch.lastAnswerMs);
      epoch.leastOffsetMs = Math.max(epoch.leastOffsetMs - driftMs, (double) (askedMs - bootMs));
      epoch.firstAnswerMs = Math.min(epoch.firstAnswerMs, bootMs);
      epoch.lastAnswerMs = bootMs;
    }
  }

  Reading read(GlobalPositionInt at, long arrivalMs) {
    long stepMs = at.timeBootMs() - last.timeBootMs();
    long quietMs = arrivalMs - lastArrivalMs;
    if (stepMs == 0) {
      stuck |= quietMs > STUCK_MS;
      if (at.lat() == last.lat() && at.lon() == last.lon()) {
        return quietMs > STUCK_MS ? Reading.STALE : Reading.OLD;
      }
      stuck = true;
      last = at;
      lastArrivalMs = arrivalMs;
      return Reading.UNTIMED;
    }
    // A stalled link goes on with the next number and time, however young the boot is.
    boolean goesOn = !broken && stepMs > 0 && stepMs <= 2 * lastStepMs;
    // After a long silence, the new boot's time may already have passed the old one's.
    long sinceSentMs = Math.max(quietMs, arrivalMs - epoch.arrivalOf(last.timeBootMs()));
    boolean rebooted =
        !goesOn
            && (stepMs < 0 || broken ? sinceSentMs : quietMs) >= SHORTEST_REBOOT_MS
            && at.timeBootMs() <= sinceSentMs;
    if (stepMs < 0 || rebooted) {
      if (!rebooted && quietMs < LOST_MS && -stepMs < Repeats.MEMORY_MS) {
        return Reading.OLD;
      }
      epoch = epoch.next(arrivalMs, 1);
    } else if (stuck || (lagMs > LOST_MS && lastArrivalMs - laggingSinceMs > LOST_MS)) {
      epoch = epoch.next(arrivalMs, 0);
    }
    lastStepMs = rebooted ? 0 : stepMs;
    advance(at, arrivalMs);
    return Reading.FRESH;
  }

  private void advance(GlobalPositionInt at, long arrivalMs) {
    double driftMs = DRIFT * Math.max(0, arrivalMs - lastArrivalMs);
    epoch.offsetMs = Math.min(epoch.offsetMs + driftMs, (double) (arrivalMs - at.timeBootMs()));
    long newLagMs = arrivalMs - epoch.arrivalOf(at.timeBootMs());
    // A backlog that is draining is the link's.
    if (lagMs <= LOST_MS || newLagMs < lagMs - STUCK_MS) {
      lagMs = newLagMs;
      laggingSinceMs = arrivalMs;
    }
    last = at;
    lastArrivalMs = arrivalMs;
    stuck = false;
    broken = false;
  }
}
