package jigsaw.shard.answer;

import jigsaw.api.feed.Selection;

/** Folds a scan's pages into one result, away from the loop that carries the feed. */
public interface ScanReducer<T> {
  /** What to scan. */
  Selection selection();

  void add(VerdictScan.Page page);

  T finish();
}
