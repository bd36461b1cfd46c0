package jigsaw.shard.answer;

/** A roll-up is one answer, with no pages, and this one would not fit in memory. */
public final class RollupTooLargeException extends RuntimeException {
  RollupTooLargeException() {
    super(
        "this roll-up would name millions of ranges of events; ask for a shorter span with from"
            + " and to, or for the verdicts without a roll-up");
  }
}
