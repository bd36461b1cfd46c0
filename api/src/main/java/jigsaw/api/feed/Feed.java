package jigsaw.api.feed;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.core.verdict.Verdict;
import jigsaw.wire.Cursor;

/**
 * One reader's place in the feed. It fetches about a page ahead, and stops when the reader does.
 */
public interface Feed {
  /**
   * Completes as soon as there is a record, or with none after about a second or when the history
   * changes. Call it again only after it has completed. It may complete on a shard's thread, so do
   * no work there.
   */
  CompletableFuture<Page> next();

  /** A record, and the cursor that resumes just after it. */
  record Item(Verdict verdict, long decidedMs, Cursor cursor) {}

  /** A block of one shard's records. Those before the cursor are not part of the page. */
  record Part(int shard, FeedBlock block, Cursor after) {
    /** Unpacks them at each call. */
    public List<Verdict> records() {
      int passed = (int) Math.max(0, after.position(shard) - block.recordsPosition());
      return block.records().subList(passed, block.count());
    }

    /** Resumes after that many of the {@link #records}. */
    public Cursor cursorAfter(int count) {
      return after.with(shard, after.position(shard) + count);
    }

    public Stream<Item> items() {
      List<Verdict> records = records();
      return IntStream.range(0, records.size())
          .mapToObj(at -> new Item(records.get(at), block.decidedMs(), cursorAfter(at + 1)));
    }
  }

  /**
   * The next records, still packed.
   *
   * @param cursor resumes after this page
   * @param unavailableShards those that this node does not hear deciding now. Another node may do
   *     better
   */
  record Page(List<Part> parts, Cursor cursor, List<Integer> unavailableShards) {
    /** Unpacks them, at each call and on the reader's thread, so no other reader waits for it. */
    public List<Item> items() {
      return parts.stream().flatMap(Part::items).toList();
    }
  }
}
