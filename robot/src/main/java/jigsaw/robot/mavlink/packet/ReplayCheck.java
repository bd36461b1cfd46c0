package jigsaw.robot.mavlink.packet;

import io.dronefleet.mavlink.common.GpsRawInt;
import io.dronefleet.mavlink.common.SystemTime;
import org.jspecify.annotations.Nullable;

/**
 * Tells a signed one-way link from a recording of one, by the time of day that the vehicle gives.
 * ArduPilot's signatures have it, and so does PX4's receiver.
 */
public final class ReplayCheck {
  /** ArduPilot sets its stamps to whole seconds, and a receiver's report lags. */
  static final long AGREES_MS = 2000;

  private static final long HOLDS_MS = 5000;

  private long clockErrorMs;
  private @Nullable DatedFrame shown;

  /** How far the clock by which frames are dated is ahead of UTC. A wrong one has shown nothing. */
  public void setClockError(long aheadMs) {
    if (Math.abs(aheadMs - clockErrorMs) > AGREES_MS) {
      shown = null;
    }
    clockErrorMs = aheadMs;
  }

  public void hear(DatedFrame dated) {
    if (dated.ownClock() && tells(dated.frame(), dated.timeMs() - clockErrorMs)) {
      shown = dated;
    }
  }

  public boolean holdsFor(DatedFrame position) {
    return shown != null
        && shown.epoch() == position.epoch()
        && position.timeMs() - shown.timeMs() <= HOLDS_MS;
  }

  static boolean tells(Frame frame, long utcMs) {
    long toldMs =
        switch (frame.message()) {
          case SystemTime time -> time.timeUnixUsec().longValue() / 1000;
          case GpsRawInt gps -> gps.timeUsec().longValue() / 1000;
          case null, default -> 0;
        };
    return agrees(toldMs, utcMs) || agrees(frame.signedMs(), utcMs);
  }

  /** A count from a boot could agree with a clock that nobody has set. */
  private static boolean agrees(long toldMs, long utcMs) {
    return toldMs > Frame.SIGNING_EPOCH_MS && Math.abs(utcMs - toldMs) <= AGREES_MS;
  }
}
