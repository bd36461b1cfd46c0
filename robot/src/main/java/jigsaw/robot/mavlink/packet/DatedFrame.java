package jigsaw.robot.mavlink.packet;

import org.jspecify.annotations.Nullable;

/**
 * A frame with the time, on the receiver's clock, at which the vehicle sent it.
 *
 * @param earliestMs earlier than its time if it has waited in the link, and only the positions on
 *     either side date it
 * @param reading for a position, what its own time says about it
 * @param epoch of its sender's clock, or else of the autopilot's, or null if none is known
 * @param ownClock whether the epoch is its sender's
 */
public record DatedFrame(
    Frame frame,
    long timeMs,
    long earliestMs,
    BootClock.@Nullable Reading reading,
    BootClock.@Nullable Epoch epoch,
    boolean ownClock) {
  DatedFrame between(long fromMs, long untilMs) {
    return new DatedFrame(frame, untilMs, fromMs, reading, epoch, ownClock);
  }

  /** Moved back by the delay that the link always has. */
  DatedFrame lessDelay() {
    return epoch == null ? this : between(earliestMs - epoch.delayMs(), timeMs - epoch.delayMs());
  }
}
