package jigsaw.swarm.generate;

import java.util.List;

/**
 * An agent's part in a planted task, or a battery swap. It is at the stop at the start and at the
 * end.
 *
 * @param pieces in time order; for a visit to a cell, its entry and its exit
 */
record Assignment(long startMs, long endMs, Stop stop, List<Piece> pieces) {
  /** An event that a task scripts. */
  sealed interface Piece {
    long timeMs();
  }

  record Collect(long timeMs, int kind, Site site) implements Piece {}

  /** An emission of one of the equal shares that {@link Budgets} sizes for its task. */
  record Emit(long timeMs, int task) implements Piece {}

  /** The first fix inside a cell, or the first outside it again. */
  record Cross(long timeMs) implements Piece {}

  /** It stands still and does nothing until it is back, without saying when that will be. */
  record Off(long timeMs, long backMs) implements Piece {}

  static Assignment at(Stop stop, List<Piece> pieces) {
    return new Assignment(pieces.getFirst().timeMs(), pieces.getLast().timeMs(), stop, pieces);
  }

  static Assignment visit(PlannedAgent member, Cell cell, long enterMs, long leaveMs) {
    long approachMs = member.travelMs(Cell.SETBACK_M);
    return new Assignment(
        enterMs - approachMs,
        leaveMs + approachMs,
        cell.gate(),
        List.of(new Cross(enterMs), new Cross(leaveMs)));
  }

  boolean isVisit() {
    return pieces.getFirst() instanceof Cross;
  }
}
