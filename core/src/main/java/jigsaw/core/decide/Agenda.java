package jigsaw.core.decide;

import java.util.Arrays;
import java.util.BitSet;

/**
 * The chores that time and coverage bring for a shard's dockets. They come by the thousand, so they
 * are taken in turn, a few at a time, and a new Violation never waits for all of them.
 */
final class Agenda {
  /** Judge the windows that have come into view. */
  static final int JUDGE = 1;

  /** See whether anybody still blocks. */
  static final int SETTLE = 2;

  /** Give the Unknowns that are due, and forget what is finished. */
  static final int ANNOUNCE = 4;

  private final byte[] chores;
  private final BitSet pending = new BitSet();
  private final int[] blockingSquads;
  private final BitSet[] blockedBySquad;
  private int turn;

  Agenda(int dockets, int squads) {
    chores = new byte[dockets];
    blockingSquads = new int[dockets];
    Arrays.fill(blockingSquads, FleetCoverage.NO_SQUAD);
    blockedBySquad = new BitSet[squads];
    Arrays.setAll(blockedBySquad, _ -> new BitSet());
  }

  boolean isEmpty() {
    return pending.isEmpty();
  }

  /** A copy of each docket's chores. */
  byte[] chores() {
    return chores.clone();
  }

  void add(int docket, int more) {
    chores[docket] |= (byte) more;
    pending.set(docket, chores[docket] != 0);
  }

  void addToAll(int more) {
    for (int docket = 0; docket < chores.length; docket++) {
      add(docket, more);
    }
  }

  /** A window has ended. That does nothing for those that are blocked in an earlier one. */
  void windowEnded() {
    for (int docket = 0; docket < chores.length; docket++) {
      if (blockingSquads[docket] == FleetCoverage.NO_SQUAD) {
        add(docket, SETTLE);
      }
    }
  }

  void coverageChanged(int squad) {
    BitSet blocked = blockedBySquad[squad];
    for (int docket = blocked.nextSetBit(0); docket >= 0; docket = blocked.nextSetBit(docket + 1)) {
      add(docket, SETTLE);
    }
  }

  void setBlockingSquad(int docket, int squad) {
    if (blockingSquads[docket] != FleetCoverage.NO_SQUAD) {
      blockedBySquad[blockingSquads[docket]].clear(docket);
    }
    blockingSquads[docket] = squad;
    if (squad != FleetCoverage.NO_SQUAD) {
      blockedBySquad[squad].set(docket);
    }
  }

  /** The docket whose turn it is. There must be one. */
  int next() {
    int docket = pending.nextSetBit(turn);
    turn = docket >= 0 ? docket : pending.nextSetBit(0);
    return turn;
  }

  /** Removes and returns a docket's chores. */
  int take(int docket) {
    int taken = chores[docket];
    chores[docket] = 0;
    pending.clear(docket);
    if (docket == turn) {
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
