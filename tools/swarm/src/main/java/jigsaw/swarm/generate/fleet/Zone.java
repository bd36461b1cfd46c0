package jigsaw.swarm.generate.fleet;

/**
 * One of the nine blocks of a work area, less a margin and its corners.
 *
 * @param bookings when planted emissions count there
 */
public record Zone(int index, int column, int row, Bookings bookings) {
  public static final long WITHIN_MS = 60_000;
  public static final int BLOCKS_ACROSS = 3;
  public static final double BLOCK_M = WorkArea.SIDE_M / BLOCKS_ACROSS;
  public static final double MARGIN_M = 20;
  public static final double CORNER_M = 60;
  private static final int LANES_ACROSS = Stop.LANES / BLOCKS_ACROSS;

  /** Exact along lanes and in cells, which keep away from its corners. */
  public boolean holds(double x, double y) {
    double half = BLOCK_M / 2 - MARGIN_M;
    return Math.abs(x - (column + 0.5) * BLOCK_M) <= half
        && Math.abs(y - (row + 0.5) * BLOCK_M) <= half;
  }

  public Stop nearestTo(Stop from) {
    return new Stop(clampToLanes(from.x(), column), clampToLanes(from.y(), row));
  }

  private static double clampToLanes(double metres, int block) {
    return Math.clamp(
        metres, Stop.lane(block * LANES_ACROSS), Stop.lane((block + 1) * LANES_ACROSS - 1));
  }
}
