package jigsaw.simulation;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import jigsaw.core.spec.Mission;
import jigsaw.host.sim.World;
import jigsaw.judge.Run;

/**
 * How long one robot's events and markers waited to be acknowledged. That wait counts towards a
 * Violation's, or a cluster that stopped taking pieces would look prompt.
 */
final class AcknowledgementWaits {
  private record Wait(Copies.Item item, long fromMs, long toMs) {}

  private final Map<Copies.Item, Long> sentMs = new HashMap<>();
  private final Map<Copies.Item, Long> offeredMs = new HashMap<>();
  private final List<Wait> overdue = new ArrayList<>();

  /** Nothing is timed until somebody watches the robot. */
  private long workingSinceMs = Mission.NO_END;

  /** A wait begins anew once the robot and its radio work again. */
  void watch(boolean works, long nowMs) {
    workingSinceMs = works ? Math.min(workingSinceMs, nowMs) : Mission.NO_END;
  }

  void firstSent(Copies.Item item, long nowMs) {
    sentMs.put(item, nowMs);
  }

  void acknowledged(Copies.Item item, long nowMs) {
    Long firstMs = sentMs.remove(item);
    long fromMs = Math.max(firstMs == null ? nowMs : firstMs, workingSinceMs);
    offeredMs.putIfAbsent(item, fromMs);
    if (nowMs - fromMs > Run.PROMISED_WAIT_MS) {
      overdue.add(new Wait(item, fromMs, nowMs));
    }
  }

  /** From when the robot offered it with no break, until it was acknowledged. */
  long offeredMs(Copies.Item item) {
    return offeredMs.getOrDefault(item, Mission.NO_END);
  }

  void judge(long promptFromMs, InvariantChecker checker) {
    overdue.stream()
        .filter(wait -> wait.toMs - promptFromMs > Run.PROMISED_WAIT_MS)
        .max(Comparator.comparingLong(wait -> wait.toMs - Math.max(wait.fromMs, promptFromMs)))
        .ifPresent(
            wait ->
                checker.broken(
                    Invariant.ACKNOWLEDGEMENT_IS_PROMPT,
                    "%s had waited for %d ms at %d",
                    wait.item,
                    wait.toMs - Math.max(wait.fromMs, promptFromMs),
                    wait.toMs - World.START_MS));
  }
}
