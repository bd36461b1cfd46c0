package jigsaw.control;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * Which nodes the control leader hears. Silence is counted in this node's own ticks, and only while
 * it leads, so neither its own pause nor its own isolation makes others look dead.
 */
final class Liveness {
  private static final long MAX_TICK_MS = 1000;
  private static final int MIN_TICKS_TO_DEATH = 10;
  private static final int MIN_TICKS_TO_ABSENCE = 5;
  private static final int LIVE_WITHIN_TICKS = 3;

  private final long tickMs;
  private final long ticksToDeath;
  private final long ticksToAbsence;
  private final Map<Integer, Long> heardAtTick = new TreeMap<>();
  private final Map<Integer, Long> answeredCall = new TreeMap<>();
  private final Set<Integer> hung = new TreeSet<>();
  private final Set<Integer> full = new TreeSet<>();
  private final Map<Integer, List<Integer>> shardsServed = new TreeMap<>();
  private long tick;
  private long leadingSinceTick;

  Liveness(long absentAfterMs, long deadAfterMs) {
    long longestTickMs =
        Math.min(absentAfterMs / MIN_TICKS_TO_ABSENCE, deadAfterMs / MIN_TICKS_TO_DEATH);
    tickMs = Math.clamp(longestTickMs, 1, MAX_TICK_MS);
    ticksToAbsence = Math.max(MIN_TICKS_TO_ABSENCE, Math.ceilDiv(absentAfterMs, tickMs));
    ticksToDeath = Math.max(MIN_TICKS_TO_DEATH, Math.ceilDiv(deadAfterMs, tickMs));
  }

  long tickMs() {
    return tickMs;
  }

  void heard(int node) {
    if (!hung.contains(node)) {
      heardAtTick.put(node, tick);
    }
  }

  /** What a roll call that is sent now carries, and its answer brings back. */
  long rollCall() {
    return tick;
  }

  void answered(int node, long rollCall) {
    if (rollCall <= tick) {
      answeredCall.merge(node, rollCall, Math::max);
    }
  }

  /** A dead node's last packets may arrive long after it. Only an answer shows that it runs. */
  boolean hasAnsweredLately(int node) {
    Long call = answeredCall.get(node);
    return call != null && tick - call < ticksToAbsence;
  }

  /** A node counts as silent for as long as it says that its disk hangs. */
  void heardOfDisk(int node, DiskWatch.State disk) {
    hung.remove(node);
    full.remove(node);
    switch (disk) {
      case HUNG -> hung.add(node);
      case FULL -> full.add(node);
      case FIT -> {}
    }
  }

  void heardOfShards(int node, List<Integer> served) {
    shardsServed.put(node, served);
  }

  /** Whether the node last said that it has no member of the shard that votes and answers. */
  boolean isYetToServe(int node, int shard) {
    return !shardsServed.getOrDefault(node, List.of(shard)).contains(shard);
  }

  /** The nodes that have no room for more squads. */
  Set<Integer> full() {
    return Collections.unmodifiableSet(full);
  }

  void tick(boolean leading) {
    tick++;
    if (!leading) {
      leadingSinceTick = tick;
    }
  }

  Set<Integer> live() {
    Set<Integer> live = new TreeSet<>(heardAtTick.keySet());
    live.removeIf(node -> tick - heardAtTick.getOrDefault(node, 0L) > LIVE_WITHIN_TICKS);
    return live;
  }

  /** The nodes without which their squads should go on, as pairs. */
  List<Integer> absent(int nodeCount) {
    return silentFor(ticksToAbsence, nodeCount);
  }

  /** The nodes whose work should move. */
  List<Integer> dead(int nodeCount) {
    return silentFor(ticksToDeath, nodeCount);
  }

  private List<Integer> silentFor(long ticks, int nodeCount) {
    return IntStream.range(0, nodeCount)
        .filter(n -> tick - Math.max(leadingSinceTick, heardAtTick.getOrDefault(n, 0L)) > ticks)
        .boxed()
        .toList();
  }
}
