package jigsaw.decide;

import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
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

  static final long NOT_HELD = Long.MAX_VALUE;

  /** Tasks are kept as sets, so that a window's edge gives them to all places in a few steps. */
  private final BitSet unsettled = new BitSet();

  private final BitSet unannounced = new BitSet();

  /** Those with any task. */
  private final BitSet pending = new BitSet();

  /** Those of them that are not held from {@link #heldWindow} on. See {@link #next}. */
  private final BitSet unheld = new BitSet();

  private long heldWindow = NOT_HELD;

  /** Those that no squad blocks. */
  private final BitSet unblocked = new BitSet();

  /** Those with a Violation that has not settled. Its breach may carry on into the next window. */
  private final BitSet broken = new BitSet();

  /** Those that have yet to {@link #JUDGE}. */
  private final BitSet unjudged = new BitSet();

  /** Those that are both broken and unjudged. */
  private final BitSet pressing = new BitSet();

  /** Those whose rule has a least number. A new window, or a seal, can prove such a Violation. */
  private final BitSet shortfalls = new BitSet();

  private final Map<Integer, int[]> awaitedSquads = new HashMap<>();
  private final Map<Integer, BitSet> shortfallsBySquad = new HashMap<>();

  private final int[] blockingSquads;
  private final BitSet[] blockedBySquad;
  private final long[] settledTo;
  private int turn;

  WorkQueue(int placeDeciders, int squads) {
    unblocked.set(0, placeDeciders);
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
      next.add(number, former[number] == PlaceDeciders.NOT_OWNED ? 0 : tasksOf(former[number]));
    }
    next.turn = turn;
    return next;
  }

  /** A copy of each place decider's tasks. */
  byte[] tasks() {
    byte[] tasks = new byte[settledTo.length];
    pending.stream().forEach(placeDecider -> tasks[placeDecider] = (byte) tasksOf(placeDecider));
    return tasks;
  }

  private int tasksOf(int placeDecider) {
    return (unjudged.get(placeDecider) ? JUDGE : 0)
        | (unsettled.get(placeDecider) ? SETTLE : 0)
        | (unannounced.get(placeDecider) ? ANNOUNCE : 0);
  }

  void add(int placeDecider, int more) {
    set(placeDecider, tasksOf(placeDecider) | more);
  }

  private void set(int placeDecider, int tasks) {
    boolean judges = (tasks & JUDGE) != 0;
    unjudged.set(placeDecider, judges);
    unsettled.set(placeDecider, (tasks & SETTLE) != 0);
    unannounced.set(placeDecider, (tasks & ANNOUNCE) != 0);
    pending.set(placeDecider, tasks != 0);
    pressing.set(placeDecider, judges && broken.get(placeDecider));
    if (heldWindow != NOT_HELD) {
      unheld.set(
          placeDecider, tasks != 0 && (tasks != SETTLE || settledTo[placeDecider] < heldWindow));
    }
  }

  void setBroken(int placeDecider, boolean isBroken) {
    broken.set(placeDecider, isBroken);
    add(placeDecider, 0);
  }

  void addToAll(int more) {
    BitSet all = new BitSet();
    all.set(0, settledTo.length);
    addTo(all, more);
  }

  private void addTo(BitSet placeDeciders, int more) {
    if ((more & JUDGE) != 0) {
      unjudged.or(placeDeciders);
      pressing.or(broken);
      pressing.and(unjudged);
    }
    if ((more & SETTLE) != 0) {
      unsettled.or(placeDeciders);
    }
    if ((more & ANNOUNCE) != 0) {
      unannounced.or(placeDeciders);
    }
    pending.or(placeDeciders);
    heldWindow = NOT_HELD;
  }

  /** A window has ended. That does nothing for those that are blocked in an earlier one. */
  void windowEnded() {
    addTo(unblocked, SETTLE);
    addToShortfalls();
  }

  void addToShortfalls() {
    addTo(shortfalls, JUDGE | SETTLE);
  }

  /** The place decider has a least number, and these squads' coverage may prove it short. */
  void setAwaited(int placeDecider, int[] squads) {
    shortfalls.set(placeDecider);
    int[] former = awaitedSquads.put(placeDecider, squads);
    if (!Arrays.equals(former, squads)) {
      for (int squad : former == null ? new int[0] : former) {
        shortfallsBySquad.computeIfAbsent(squad, _ -> new BitSet()).clear(placeDecider);
      }
      for (int squad : squads) {
        shortfallsBySquad.computeIfAbsent(squad, _ -> new BitSet()).set(placeDecider);
      }
    }
  }

  void coverageChanged(int squad) {
    BitSet awaiting = shortfallsBySquad.get(squad);
    if (awaiting != null) {
      awaiting.stream().forEach(placeDecider -> add(placeDecider, JUDGE | SETTLE));
    }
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
    unblocked.set(placeDecider, squad == FleetCoverage.NO_SQUAD);
    add(placeDecider, 0);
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
    BitSet due = due(heldFrom);
    int placeDecider = due.nextSetBit(turn);
    placeDecider = placeDecider >= 0 ? placeDecider : due.nextSetBit(0);
    turn = placeDecider >= 0 ? placeDecider : turn;
    return placeDecider;
  }

  boolean hasUnjudged() {
    return !unjudged.isEmpty();
  }

  /** Whether any would have its turn. */
  boolean hasDue(long heldFrom) {
    return !due(heldFrom).isEmpty();
  }

  private BitSet due(long heldFrom) {
    if (heldFrom == NOT_HELD) {
      return pending;
    }
    if (heldFrom != heldWindow) {
      heldWindow = heldFrom;
      unheld.clear();
      unheld.or(unjudged);
      unheld.or(unannounced);
      for (int i = unsettled.nextSetBit(0); i >= 0; i = unsettled.nextSetBit(i + 1)) {
        if (settledTo[i] < heldFrom) {
          unheld.set(i);
        }
      }
    }
    return unheld;
  }

  /**
   * Removes and returns a place decider's tasks. One that has yet to judge only does that, so that
   * its Unknowns cannot keep the others from judging.
   */
  int take(int placeDecider) {
    int taken = tasksOf(placeDecider);
    if ((taken & JUDGE) != 0) {
      set(placeDecider, taken & ~JUDGE);
      return JUDGE;
    }
    set(placeDecider, 0);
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
