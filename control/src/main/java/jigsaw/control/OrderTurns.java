package jigsaw.control;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.Consumer;
import jigsaw.host.Loop;

/**
 * Lets an order that needs a fence through at the control leader. Any other revision voids its
 * fence, so while one node has the turn, all other proposals wait. One loop owns it.
 */
final class OrderTurns {
  /** Enough to fence distant shards, and all that a revocation can be kept waiting. */
  private static final long TURN_MICROS = 2_000_000;

  private static final int NOBODY = -1;
  private static final int MOST_WAITING = 16;

  private final Loop loop;
  private final Consumer<byte[]> propose;
  private final SequencedSet<Integer> claimants = new LinkedHashSet<>();
  private final Deque<byte[]> waiting = new ArrayDeque<>();
  private int holder = NOBODY;
  private long turns;

  OrderTurns(Loop loop, Consumer<byte[]> propose) {
    this.loop = loop;
    this.propose = propose;
  }

  void claim(int node) {
    if (node != holder) {
      claimants.add(node);
    }
    if (holder == NOBODY) {
      pass();
    }
  }

  /** One that is dropped is sent again by its author. */
  void offer(int node, boolean fenced, byte[] entry) {
    if (holder == NOBODY) {
      propose.accept(entry);
    } else if (fenced && node == holder) {
      propose.accept(entry);
      pass();
    } else {
      waiting.addLast(entry);
      if (waiting.size() > MOST_WAITING) {
        waiting.removeFirst();
      }
    }
  }

  private void pass() {
    waiting.forEach(propose);
    waiting.clear();
    long turn = ++turns;
    holder = claimants.isEmpty() ? NOBODY : claimants.removeFirst();
    if (holder != NOBODY) {
      loop.schedule(
          TURN_MICROS,
          () -> {
            if (turn == turns) {
              pass();
            }
          });
    }
  }
}
