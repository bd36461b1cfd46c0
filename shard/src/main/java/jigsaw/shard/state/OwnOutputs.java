package jigsaw.shard.state;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import jigsaw.core.verdict.Verdict;
import jigsaw.decide.archive.Archive;

/**
 * Holds what a member's decider makes of an input against what the leader has committed. It is that
 * decider's archive, and gives each page the address of the leader's.
 */
final class OwnOutputs implements Archive {
  record Committed(byte[] page, long address) {}

  private final Deque<Committed> pages = new ArrayDeque<>();
  private final List<Verdict> records = new ArrayList<>();
  private boolean pagesDiffer;

  /** Begins the next input, for which the leader archived these pages. */
  void expect(List<Committed> committed) {
    pages.clear();
    pages.addAll(committed);
    records.clear();
    pagesDiffer = false;
  }

  @Override
  public long append(byte[] page) {
    Committed next = pages.poll();
    pagesDiffer |= next == null || !Arrays.equals(next.page, page);
    // A decider whose pages differ is thrown away, so any address will do for it.
    return next == null ? 0 : next.address;
  }

  void add(List<Verdict> own) {
    records.addAll(own);
  }

  boolean match(Decision decision) {
    return !pagesDiffer && pages.isEmpty() && records.equals(decision.records());
  }
}
