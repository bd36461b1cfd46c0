package jigsaw.robot.mavlink;

import java.util.ArrayList;
import java.util.List;
import jigsaw.robot.mavlink.packet.Frame;

/**
 * Adds up the totals of the cameras that are wired to an autopilot. ArduPilot answers for each in
 * turn, and only that order tells them apart.
 */
final class WiredTotals {
  private static final long ROUND_MS = 100;

  private record Step(int from, int to) {}

  private List<Step> before = List.of();
  private List<Step> round = new ArrayList<>();
  private int sequence;
  private long roundMs;
  private int sum;

  /** Takes one answer, and returns how far all the totals have risen since the first. */
  int with(int stated, Frame frame, long timeMs) {
    if (!frame.follows(sequence) || timeMs - roundMs >= ROUND_MS) {
      before = round;
      round = new ArrayList<>();
      roundMs = timeMs;
    }
    sequence = frame.sequence();
    Step step =
        new Step(round.size() < before.size() ? before.get(round.size()).to : stated, stated);
    // One camera may answer twice. Two that are in step count as one, whose picture dates both.
    sum += round.contains(step) ? 0 : step.to - step.from;
    if (round.size() < Frame.SEQUENCES) {
      round.add(step);
    }
    return sum;
  }
}
