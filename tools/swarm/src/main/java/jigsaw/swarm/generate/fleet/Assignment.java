package jigsaw.swarm.generate.fleet;

import java.util.List;

/**
 * An agent's part in a planted task, or a battery swap. It is at the stop at the start and at the
 * end.
 *
 * @param pieces in time order; for a visit to a cell, its entry and its exit
 */
public record Assignment(long startMs, long endMs, Stop stop, List<Piece> pieces) {
  /** An event that a task scripts. */
  public sealed interface Piece {
    long timeMs();
  }

  public record Collect(long timeMs, int kind, Site site) implements Piece {}

  /** An emission of one of the equal shares that {@code Budgets} sizes for its task. */
  public record Emit(long timeMs, int task) implements Piece {}

  /** The first fix inside a cell, or the first outside it again. */
  public record Cross(long timeMs) implements Piece {}

  /** It stands still and does nothing until it is back, without saying when that will be. */
  public record Off(long timeMs, long backMs) implements Piece {}

  public static Assignment at(Stop stop, List<Piece> pieces) {
    return new Assignment(pieces.getFirst().timeMs(), pieces.getLast().timeMs(), stop, pieces);
  }

  public static Assignment visit(PlannedAgent member, Cell cell, long enterMs, long leaveMs) {
    long approachMs = member.travelMs(Cell.SETBACK_M);
    return new Assignment(
        enterMs - approachMs,
        leaveMs + approachMs,
        cell.gate(),
        List.of(new Cross(enterMs), new Cross(leaveMs)));
  }

  public boolean isVisit() {
    return pieces.getFirst() instanceof Cross;
  }
}
