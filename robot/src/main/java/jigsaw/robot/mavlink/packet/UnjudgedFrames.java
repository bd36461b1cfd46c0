package jigsaw.robot.mavlink.packet;

import io.dronefleet.mavlink.common.GlobalPositionInt;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Set;
import java.util.function.ObjLongConsumer;

/**
 * A signed link's first frames, while their time of day is not the robot's. Only the cluster's time
 * can tell a recording from a wrong clock, so they wait for that.
 */
public final class UnjudgedFrames {
  /** A clock that is more wrong than this could pass a recording for the present. */
  public static final long MOST_CLOCK_ERROR_MS = ReplayCheck.AGREES_MS;

  /** About 20 minutes of a usual link. After that the robot's own clock must judge. */
  private static final int MOST_FRAMES = 60_000;

  private record Heard(Frame frame, long arrivalMs) {}

  private final Deque<Heard> frames = new ArrayDeque<>();
  private final Set<Integer> sendersOfPositions = new HashSet<>();
  private final long delayMs;
  private boolean agrees;

  public UnjudgedFrames(long delayMs) {
    this.delayMs = delayMs;
  }

  public void add(Frame frame, long arrivalMs) {
    frames.add(new Heard(frame, arrivalMs));
    if (frame.message() instanceof GlobalPositionInt) {
      sendersOfPositions.add(frame.component());
    }
    // Only theirs can show a position to be fresh. A companion may sign by the robot's own clock.
    agrees |=
        sendersOfPositions.contains(frame.component())
            && ReplayCheck.tells(frame, arrivalMs - delayMs);
  }

  public boolean awaitClustersTime() {
    return !agrees && frames.size() < MOST_FRAMES;
  }

  /** Whether a clock with that error could have passed a recording for the present. */
  public static boolean misjudges(long clockErrorMs) {
    return Math.abs(clockErrorMs) > MOST_CLOCK_ERROR_MS;
  }

  public void forEach(ObjLongConsumer<Frame> taker) {
    frames.forEach(heard -> taker.accept(heard.frame, heard.arrivalMs));
  }
}
