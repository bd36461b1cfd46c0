package jigsaw.core.rule;

import jigsaw.core.report.DoubtTerms;

/**
 * A logged piece, or an agent's presence, that has no fix. It may count for a place at any time
 * from {@code fromMs} through {@code throughMs}.
 *
 * @param lastSeq after {@code seq} if several doubts have been joined. Any of them may be this one
 * @param weight what {@link Summary#weigh} gave
 */
public record UnplacedPiece(
    int agent, long seq, long lastSeq, long fromMs, long throughMs, DoubtTerms.Unplaced weight) {
  public boolean isJoined() {
    return seq < lastSeq;
  }

  public UnplacedPiece during(long newFromMs, long newThroughMs) {
    return new UnplacedPiece(agent, seq, lastSeq, newFromMs, newThroughMs, weight);
  }

  /** Whether it may count at some time in {@code [firstMs, toMs)}. */
  public boolean overlaps(long firstMs, long toMs) {
    return fromMs < toMs && firstMs <= throughMs;
  }
}
