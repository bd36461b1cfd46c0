package jigsaw.swarm.generate;

/**
 * A square between four lanes, entered from the south.
 *
 * @param gate the stop from which it is entered
 * @param bookings when planted tasks have it to themselves
 */
record Cell(int index, Stop gate, int atMost, Bookings bookings) {
  static final int USUAL_AT_MOST = 3;
  static final double SIDE_M = 120;

  /** From the gate to its southern edge. */
  static final double SETBACK_M = 20;
}
