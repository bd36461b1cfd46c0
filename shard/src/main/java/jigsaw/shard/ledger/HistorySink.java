package jigsaw.shard.ledger;

import jigsaw.core.verdict.Verdict;

/** Takes one place's settled records, and bounds the reading by the span that it wants. */
public interface HistorySink {
  /** The place, and the span that is wanted at first. */
  Verdict.Subject span();

  /** Where the wanted span now ends. It may fall as records are taken, and never rises. */
  long toMs();

  /** Each record comes after those that it replaces. Some lie outside the span. */
  void add(Verdict record);

  /** Is told of each read from the disk. */
  default void onRead(long bytes) {}

  /**
   * The reading could stop here, and would be whole up to that time, which may be the start. The
   * sink accepts by lowering {@link #toMs} to it.
   */
  default void offerEnd(long endMs) {}
}
