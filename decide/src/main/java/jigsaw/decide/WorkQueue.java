package jigsaw.decide;

import java.util.Arrays;
import java.util.BitSet;
import jigsaw.decide.coverage.FleetCoverage;
import jigsaw.decide.settle.PlaceDeciders;

/**
 * The tasks that time and coverage bring for a shard's place deciders. They come by the thousand,
 * so they are taken in turn, a few at a time, and a new Violation never waits for all of them.
 * Judging can show a Violation, so it goes before Clears and Unknowns.
 */
final class WorkQueue {
  /** Judge the windows that have come into view. */
  static final int JUDGE = 1;

  /** See whether anybody still blocks. */
  static final int SETTLE = 2;

  /** Give the Unknowns that are due, and forget what is finished. */
  static final int ANNOUNCE = 4;

  private final byte[] tasks;
  private final BitSet pending = new BitSet();

  /** Those with a Violation that has not settled. Its breach may carry on into the next window. */
  private final BitSet broken = new BitSet();

  /** Those that have yet to {@link #JUDGE}. */
  private final BitSet unjudged = new BitSet();

  /** Those that are both broken and unjudged. */
  private final BitSet pressing = new BitSet();

  private final int[] blockingSquads;
  private final BitSet[] blockedBySquad;
  private final long[] settledTo;
  private int turn;

  WorkQueue(int placeDeciders, int squads) {
    tasks = new byte[placeDeciders];
    settledTo = new long[placeDeciders];
    blockingSquads = new int[placeDeciders];
    Arrays.fill(blockingSquads, FleetCoverage.NO_SQUAD);
    blockedBySquad = new BitSet[squads];
    Arrays.setAll(blockedBySquad, _ -> new BitSet());
  }

  /**
   * The same tasks, for what {@link PlaceDeciders#follow} gave. Each one's progress must be set.
   */
  WorkQueue renumbered(int[] former, int squads) {
    WorkQueue next = new WorkQueue(former.length, squads);
    for (int number = 0; number < former.length; number++) {
      next.add(number, former[number] == PlaceDeciders.NOT_OWNED ? 0 : tasks[former[number]]);
    }
    next.turn = turn;
    return next;
  }

  /** A copy of each place decider's tasks. */
  byte[] tasks() {
    return tasks.clone();
  }

  void add(int placeDecider, int more) {
    tasks[placeDecider] |= (byte) more;
    pending.set(placeDecider, tasks[placeDecider] != 0);
    boolean judges = (tasks[placeDecider] & JUDGE) != 0;
    unjudged.set(placeDecider, judges);
    pressing.set(placeDecider, judges && broken.get(placeDecider));
  }

  void setBroken(int placeDecider, boolean isBroken) {
    broken.set(placeDecider, isBroken);
    add(placeDecider, 0);
  }

  void addToAll(int more) {
    for (int placeDecider = 0; placeDecider < tasks.length; placeDecider++) {
      add(placeDecider, more);
    }
  }

  /** A window has ended. That does nothing for those that are blocked in an earlier one. */
  void windowEnded() {
    for (int placeDecider = 0; placeDecider < tasks.length; placeDecider++) {
      if (blockingSquads[placeDecider] == FleetCoverage.NO_SQUAD) {
        add(placeDecider, SETTLE);
      }
    }
  }

  void coverageChanged(int squad) {
    BitSet blocked = blockedBySquad[squad];
    for (int placeDecider = blocked.nextSetBit(0);
        placeDecider >= 0;
        placeDecider = blocked.nextSetBit(placeDecider + 1)) {
      add(placeDecider, SETTLE);
    }
  }

  void setProgress(int placeDecider, long settledToWindow, int squad) {
    settledTo[placeDecider] = settledToWindow;
    if (blockingSquads[placeDecider] != FleetCoverage.NO_SQUAD) {
      blockedBySquad[blockingSquads[placeDecider]].clear(placeDecider);
    }
    blockingSquads[placeDecider] = squad;
    if (squad != FleetCoverage.NO_SQUAD) {
      blockedBySquad[squad].set(placeDecider);
    }
  }

  /**
   * The place decider whose turn it is, or -1. One that has only to settle windows from {@code
   * heldFrom} on is passed over. One that is pressing goes out of turn, and with {@code
   * judgingFirst} so do all that have yet to judge.
   */
  int next(long heldFrom, boolean judgingFirst) {
    if (!pressing.isEmpty()) {
      return pressing.nextSetBit(0);
    }
    if (judgingFirst && hasUnjudged()) {
      int later = unjudged.nextSetBit(turn);
      return later >= 0 ? later : unjudged.nextSetBit(0);
    }
    int placeDecider = firstDue(turn, heldFrom);
    placeDecider = placeDecider >= 0 ? placeDecider : firstDue(0, heldFrom);
    turn = placeDecider >= 0 ? placeDecider : turn;
    return placeDecider;
  }

  boolean hasUnjudged() {
    return !unjudged.isEmpty();
  }

  /** Whether more than so many would have their turn. */
  boolean hasMoreThan(long count, long heldFrom) {
    int placeDecider = firstDue(0, heldFrom);
    for (long left = count; left > 0 && placeDecider >= 0; left--) {
      placeDecider = firstDue(placeDecider + 1, heldFrom);
    }
    return placeDecider >= 0;
  }

  private int firstDue(int from, long heldFrom) {
    int placeDecider = pending.nextSetBit(from);
    while (placeDecider >= 0
        && tasks[placeDecider] == SETTLE
        && settledTo[placeDecider] >= heldFrom) {
      placeDecider = pending.nextSetBit(placeDecider + 1);
    }
    return placeDecider;
  }

  /**
   * Removes and returns a place decider's tasks. One that has yet to judge only does that, so that
   * its Unknowns cannot keep the others from judging.
   */
  int take(int placeDecider) {
    if (unjudged.get(placeDecider)) {
      tasks[placeDecider] &= (byte) ~JUDGE;
      add(placeDecider, 0);
      return JUDGE;
    }
    int taken = tasks[placeDecider];
    tasks[placeDecider] = 0;
    pending.clear(placeDecider);
    if (placeDecider == turn) {
      turn++;
    }
    return taken;
  }

  int turn() {
    return turn;
  }

  void resumeAt(int savedTurn) {
    turn = savedTurn;
  }
}
