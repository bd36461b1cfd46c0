package jigsaw.swarm.generate.fleet;

/**
 * A square between four lanes, entered from the south.
 *
 * @param gate the stop from which it is entered
 * @param bookings when planted tasks have it to themselves
 */
public record Cell(int index, Stop gate, int atMost, Bookings bookings) {
  public static final int USUAL_AT_MOST = 3;
  public static final double SIDE_M = 120;

  /** From the gate to its southern edge. */
  public static final double SETBACK_M = 20;
}
