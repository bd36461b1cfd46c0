package jigsaw.robot.mavlink;

import io.dronefleet.mavlink.common.GlobalPositionInt;

/**
 * Relates a component's time since boot to the receiver's clock. A link only ever adds delay, so
 * the offset between them is the least that any position has shown.
 */
final class BootClock {
  /** 200 ppm, which is beyond two crystals' drift. */
  private static final double DRIFT = 2e-4;

  private static final long STUCK_MS = 1000;
  private static final long SHORTEST_REBOOT_MS = 1500;

  /** A clock that stays behind for this long has been set back; it is not the link's delay. */
  private static final long LOST_MS = 10_000;

  /** What a position's time says about it. */
  enum Reading {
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
  static final class Epoch {
    final long startedMs;

    /** How often the component has been seen to boot. */
    final int boots;

    private double offsetMs = Double.POSITIVE_INFINITY;

    private Epoch(long startedMs, int boots) {
      this.startedMs = startedMs;
      this.boots = boots;
    }

    long timeOf(long bootMs) {
      return bootMs + (long) offsetMs;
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

  BootClock(GlobalPositionInt first, int sequence, long arrivalMs) {
    this.sequence = sequence;
    epoch = new Epoch(arrivalMs, 0);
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
    long sinceSentMs = Math.max(quietMs, arrivalMs - epoch.timeOf(last.timeBootMs()));
    boolean rebooted =
        !goesOn
            && (stepMs < 0 || broken ? sinceSentMs : quietMs) >= SHORTEST_REBOOT_MS
            && at.timeBootMs() <= sinceSentMs;
    if (stepMs < 0 || rebooted) {
      if (!rebooted && quietMs < LOST_MS && -stepMs < Repeats.MEMORY_MS) {
        return Reading.OLD;
      }
      epoch = new Epoch(arrivalMs, epoch.boots + 1);
    } else if (stuck || (lagMs > LOST_MS && lastArrivalMs - laggingSinceMs > LOST_MS)) {
      epoch = new Epoch(arrivalMs, epoch.boots);
    }
    lastStepMs = rebooted ? 0 : stepMs;
    advance(at, arrivalMs);
    return Reading.FRESH;
  }

  private void advance(GlobalPositionInt at, long arrivalMs) {
    double driftMs = DRIFT * Math.max(0, arrivalMs - lastArrivalMs);
    epoch.offsetMs = Math.min(epoch.offsetMs + driftMs, (double) (arrivalMs - at.timeBootMs()));
    long newLagMs = arrivalMs - epoch.timeOf(at.timeBootMs());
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
