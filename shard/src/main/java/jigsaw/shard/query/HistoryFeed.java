package jigsaw.shard.query;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongToIntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import jigsaw.api.feed.Feed;
import jigsaw.host.Loop;
import jigsaw.wire.Cursor;

/**
 * Carries a reader from its cursor's history into the cluster's. Positions hold in a history that
 * continues the cursor's. Of any other, nothing says which records the reader has had, so it gets
 * them all again. An empty page with the new cursor comes first in either case.
 */
final class HistoryFeed implements Feed {
  private static final long WAIT_MICROS = 500_000;

  private final FeedRouter router;
  private final Loop loop;
  private final Supplier<List<Long>> lineage;
  private final LongToIntFunction shardsKeptSince;
  private final Cursor first;
  private volatile Cursor cursor;
  private volatile Feed records;

  HistoryFeed(
      FeedRouter router,
      Loop loop,
      Supplier<List<Long>> lineage,
      LongToIntFunction shardsKeptSince,
      Cursor after) {
    this.shardsKeptSince = shardsKeptSince;
    this.router = router;
    this.loop = loop;
    this.lineage = lineage;
    first = after;
    cursor = after;
    records = router.open(after);
  }

  @Override
  public CompletableFuture<Page> next() {
    List<Long> histories = lineage.get();
    long present = histories.getLast();
    Cursor reached = cursor;
    int shards = reached.positions().size();
    if (reached.history() == present) {
      return records.next().thenApply(this::passed);
    } else if (reached.history() > present) {
      // This node has yet to hear of that history, or of the one that will replace it.
      CompletableFuture<Page> none = new CompletableFuture<>();
      List<Integer> all = IntStream.range(0, shards).boxed().toList();
      loop.schedule(WAIT_MICROS, () -> none.complete(new Page(List.of(), reached, all)));
      return none;
    }
    boolean continued = histories.contains(reached.history());
    Cursor entered =
        (continued
                ? withinKnownPositions(reached, histories)
                : Cursor.start(reached.clusterId(), shards))
            .in(present)
            // A restore may have lost shards, and others may have got their numbers since.
            .ofShards(Math.min(shards, shardsKeptSince.applyAsInt(reached.history())))
            .ofShards(router.shardCount());
    records = router.open(entered);
    return CompletableFuture.completedFuture(passed(new Page(List.of(), entered, List.of())));
  }

  /**
   * A region that runs on after it was taken over may skip its positions past the new history's.
   * Its readers go on from where that history began.
   */
  private Cursor withinKnownPositions(Cursor reached, List<Long> histories) {
    long begun = histories.get(histories.indexOf(reached.history()) + 1) * Cursor.POSITIONS_PER_MS;
    return reached.equals(first)
        ? new Cursor(
            reached.clusterId(),
            reached.history(),
            reached.positions().stream().map(position -> Math.min(position, begun)).toList())
        : reached;
  }

  private Page passed(Page page) {
    cursor = page.cursor();
    return page;
  }
}
