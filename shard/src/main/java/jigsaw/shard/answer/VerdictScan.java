package jigsaw.shard.answer;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import jigsaw.api.feed.Focus;
import jigsaw.core.verdict.Verdict;

/** The answer to a query, a page at a time. */
public interface VerdictScan {
  /** Call it again only after it has completed, and not after the last page. */
  CompletableFuture<Page> next();

  /**
   * Some places' verdicts. A page may be empty.
   *
   * @param unavailable windows whose shard is away or has stopped deciding, which must be shown as
   *     such
   * @param unconfirmed on the last page: no shard could confirm this node's version of the mission,
   *     so places that it has never heard of may be unavailable too
   */
  record Page(
      List<Verdict> verdicts,
      List<Verdict.Subject> unavailable,
      boolean last,
      boolean unconfirmed) {
    public Page(List<Verdict> verdicts, List<Verdict.Subject> unavailable, boolean last) {
      this(verdicts, unavailable, last, false);
    }

    public Page within(Focus focus) {
      return new Page(
          verdicts.stream()
              .filter(focus::concerns)
              .flatMap(focus::partsOf)
              .map(focus::shown)
              .toList(),
          unavailable.stream().flatMap(windows -> focus.partsOf(windows).stream()).toList(),
          last,
          unconfirmed);
    }
  }
}
