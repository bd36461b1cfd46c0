package jigsaw.agent.clock;

import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;

/**
 * What ties a run's steady clock to its machine. All is as it was when the run began, and the last
 * four are the {@link Boot}'s.
 *
 * @param timeMs the system clock less the monotonic one
 * @param slewMs the raw clock less the monotonic one, or {@link Boot#UNTOLD} for a run of 0.5.0,
 *     whose steady clock was the monotonic one
 */
public record Origin(
    long boot,
    long timeMs,
    long slewMs,
    long sleptMs,
    boolean virtual,
    long hostLeadMs,
    long unsetSinceMs) {
  private static final int VIRTUAL = 1;
  private static final int HAS_SLEW = 2;

  public ByteWriter write(ByteWriter out) {
    out.int64(boot).signed(timeMs).int64(sleptMs).u8(HAS_SLEW | (virtual ? VIRTUAL : 0));
    return out.int64(slewMs).int64(hostLeadMs).int64(unsetSinceMs);
  }

  public static Origin read(ByteReader in) {
    long boot = in.int64();
    long timeMs = in.signed();
    long sleptMs = in.int64();
    int flags = in.u8();
    long slewMs = (flags & HAS_SLEW) == 0 ? Boot.UNTOLD : in.int64();
    return new Origin(
        boot, timeMs, slewMs, sleptMs, (flags & VIRTUAL) != 0, in.int64(), in.int64());
  }

  /** Whether the two steady clocks differ only by their origins: one boot, no sleep or pause. */
  public boolean continues(Origin earlier) {
    boolean untold = sleptMs == Boot.UNTOLD || earlier.sleptMs == Boot.UNTOLD;
    return boot != Boot.UNNAMED
        && boot == earlier.boot
        && !(virtual && timeMs - earlier.timeMs > RobotClock.SLACK_MS)
        && Boot.pausedMs(earlier.hostLeadMs, hostLeadMs) == 0
        && (untold
            ? Math.abs(timeMs - earlier.timeMs) <= SteadyClock.READING_MS
            : Boot.stayedAwake(earlier.sleptMs, sleptMs));
  }

  /** How far this run's steady clock is ahead of that of an earlier one which it continues. */
  public long leadOverMs(Origin earlier) {
    boolean untold = slewMs == Boot.UNTOLD || earlier.slewMs == Boot.UNTOLD;
    return timeMs - earlier.timeMs - (untold ? 0 : slewMs - earlier.slewMs);
  }
}
