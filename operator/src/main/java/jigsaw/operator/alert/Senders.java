package jigsaw.operator.alert;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import jigsaw.wire.Cursor;

/**
 * What the other nodes have lately said of their sending, and so what is left for this one. A node
 * leaves a route to an earlier one only while that one keeps showing that it is as well informed.
 * So a pause, a cut in either direction and a slow link all end in the same way. It does no I/O.
 */
final class Senders {
  /** How long a page may wait for a sender that has not shown that it has the record. */
  static final long LEASE_MS = 1500;

  /** A shard alert is no false alarm for an election, or for a node's restart. */
  static final long SHARD_DOWN_AFTER_MS = 5000;

  /** A feed that has just been opened takes a moment to notice that a shard is away. */
  private static final long SHARD_UP_AFTER_MS = 2000;

  /** After a cut, a node's checks of the others take this long to succeed again. */
  static final long BACK_IN_TOUCH_MS = 10_000;

  private static final long REMEMBERED_MS = 10_000;

  /**
   * One node's answer.
   *
   * @param served the keys of the routes that it is able to serve
   * @param cursor how far its incidents have taken up the feed
   */
  record Word(long askedMs, Set<String> served, Set<Integer> unheardShards, Cursor cursor) {}

  private record Step(long atMs, Cursor cursor) {}

  private final Map<Integer, Word> words = new HashMap<>();

  /** The nodes to which some question has ended, with an answer or without. */
  private final Set<Integer> tried = new HashSet<>();

  private final Set<Integer> stopped = new HashSet<>();
  private long doubtsItselfUntilMs = Long.MIN_VALUE;

  /** This node's own progress through the feed, oldest first. */
  private final Deque<Step> steps = new ArrayDeque<>();

  private final Map<Integer, Long> unheardSinceMs = new TreeMap<>();
  private final Map<Integer, Long> heardSinceMs = new TreeMap<>();

  /** Times are the steady clock's, in all of this class. */
  synchronized void noteOwn(Cursor cursor, List<Integer> unheardShards, long nowMs) {
    steps.add(new Step(nowMs, cursor));
    steps.removeIf(step -> nowMs - step.atMs > REMEMBERED_MS);
    unheardSinceMs.keySet().retainAll(unheardShards);
    unheardShards.forEach(heardSinceMs::remove);
    for (int shard = 0; shard < cursor.positions().size(); shard++) {
      (unheardShards.contains(shard) ? unheardSinceMs : heardSinceMs).putIfAbsent(shard, nowMs);
    }
  }

  synchronized void note(int node, Optional<Word> word) {
    tried.add(node);
    word.ifPresent(heard -> words.put(node, heard));
  }

  /** Whether its machine has said that the node does not run. */
  synchronized void noteStopped(int node, boolean isStopped) {
    if (isStopped) {
      stopped.add(node);
    } else {
      stopped.remove(node);
    }
  }

  /**
   * Whether this node has lately heard no shard and no other node, though enough of those may run
   * to serve.
   */
  synchronized boolean mayBeCutOff(long nowMs) {
    boolean othersMayServe = tried.size() - stopped.size() >= 2;
    if (othersMayServe && heardSinceMs.isEmpty() && freshWords(nowMs).isEmpty()) {
      doubtsItselfUntilMs = nowMs + BACK_IN_TOUCH_MS;
    }
    return othersMayServe && nowMs < doubtsItselfUntilMs;
  }

  private List<Word> freshWords(long nowMs) {
    return words.values().stream()
        .filter(word -> nowMs - word.askedMs < SHARD_DOWN_AFTER_MS)
        .toList();
  }

  synchronized boolean hasTried(int node) {
    return tried.contains(node);
  }

  /** Whether that node has lately had every record that this one had, and can serve the route. */
  synchronized boolean serves(int node, String route, long leaseMs, long nowMs) {
    Word word = words.get(node);
    return word != null && word.served.contains(route) && isAsWellInformed(node, leaseMs, nowMs);
  }

  synchronized boolean isAsWellInformed(int node, long leaseMs, long nowMs) {
    Word word = words.get(node);
    if (word == null || nowMs - word.askedMs >= leaseMs) {
      return false;
    }
    boolean lacksRecords =
        steps.stream()
            .anyMatch(step -> nowMs - step.atMs >= leaseMs && !word.cursor.covers(step.cursor));
    // Nodes hear a shard's return a moment apart.
    boolean lacksShards =
        word.unheardShards.stream()
            .anyMatch(shard -> nowMs - heardSinceMs.getOrDefault(shard, nowMs) >= leaseMs);
    return !lacksRecords && !lacksShards;
  }

  /**
   * As {@link AlertInputs#shards}. A shard is down if no node that answers hears it. A node that is
   * alone may be the one that is cut off, so it waits as long as for a dead node.
   */
  synchronized Map<Integer, Long> shards(long nowMs, long clusterMs) {
    List<Word> fresh = freshWords(nowMs);
    long downAfterMs =
        fresh.isEmpty() && heardSinceMs.isEmpty() ? NodeWatch.DOWN_AFTER_MS : SHARD_DOWN_AFTER_MS;
    Map<Integer, Long> known = new TreeMap<>();
    heardSinceMs.forEach(
        (shard, sinceMs) -> {
          if (nowMs - sinceMs >= SHARD_UP_AFTER_MS) {
            known.put(shard, 0L);
          }
        });
    unheardSinceMs.forEach(
        (shard, sinceMs) -> {
          if (nowMs - sinceMs >= downAfterMs
              && fresh.stream().allMatch(word -> word.unheardShards.contains(shard))) {
            known.put(shard, clusterMs - (nowMs - sinceMs));
          }
        });
    return known;
  }
}
