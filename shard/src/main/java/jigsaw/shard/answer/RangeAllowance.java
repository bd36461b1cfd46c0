package jigsaw.shard.answer;

/** Ends a roll-up before its ranges of events fill the heap. */
public final class RangeAllowance {
  /** In references to a range. With its object and its JSON, a range costs about 64 times that. */
  private long left = 64L << 20;

  void spendOnReferences(int ranges) {
    left -= ranges;
    if (left < 0) {
      throw new RollupTooLargeException();
    }
  }

  void spendOnInput(int ranges) {
    spendOnReferences(ranges * 10);
  }

  void spendOnOutput(int ranges) {
    spendOnReferences(ranges * 54);
  }
}
