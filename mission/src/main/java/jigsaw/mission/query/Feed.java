package jigsaw.mission.query;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import jigsaw.core.verdict.Verdict;
import jigsaw.wire.Cursor;

/** One reader's place in the feed. It fetches only while the reader waits for a page. */
public interface Feed {
  /**
   * Completes as soon as there is a record, or with none after about a second. Call it again only
   * after it has completed.
   */
  CompletableFuture<Page> next();

  /** A record, and the cursor that resumes just after it. */
  record Item(Verdict verdict, long decidedMs, Cursor cursor) {}

  /**
   * The next records.
   *
   * @param cursor resumes after this page
   * @param unavailableShards those that this node cannot hear now, so another node may do better
   */
  record Page(List<Item> items, Cursor cursor, List<Integer> unavailableShards) {}
}
