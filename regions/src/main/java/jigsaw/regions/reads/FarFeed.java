package jigsaw.regions.reads;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.stream.IntStream;
import jigsaw.api.feed.Feed;
import jigsaw.api.feed.FeedBlock;
import jigsaw.api.proto.RegionMessages;
import jigsaw.control.region.RegionAwayException;
import jigsaw.schema.view.FarFeedPage;
import jigsaw.schema.view.FarFeedPart;
import jigsaw.wire.Cursor;
import org.jspecify.annotations.Nullable;

/**
 * One reader's place in another region's feed. It goes on through any failure, and meanwhile gives
 * empty pages in which all that region's shards are unavailable.
 */
public final class FarFeed implements Feed, AutoCloseable {
  private static final long EMPTY_PAGE_MS = 250;
  private static final long RETRY_NANOS = 100_000_000;

  /** A region that lives sends a page every second. */
  private static final long AWAY_NANOS = 2_500_000_000L;

  private final String region;
  private final SliceShelf shelf;
  private final Function<Cursor, FarAnswer> ask;
  private volatile Cursor cursor;
  private volatile KnownSlice slice;
  private volatile List<Integer> unavailable;
  private volatile @Nullable FarAnswer answer;
  private volatile @Nullable CompletableFuture<Page> fetching;
  private volatile long askedNanos;
  private volatile boolean closed;

  /**
   * Begins at a cursor, or at the start if that has no positions.
   *
   * @param slice the last that is known
   * @param away whether the region has just failed to answer
   * @param ask opens the region's {@link #pieces} from a cursor
   */
  public FarFeed(
      String region,
      SliceShelf shelf,
      KnownSlice slice,
      Cursor after,
      boolean away,
      Function<Cursor, FarAnswer> ask) {
    this.region = region;
    this.shelf = shelf;
    this.slice = slice;
    this.cursor = after;
    this.ask = ask;
    unavailable = away ? everyShard() : List.of();
  }

  /** The other end, in the region whose feed it is. */
  public static FarDesk.Pieces pieces(Feed feed) {
    return () -> {
      Page page = feed.next().join();
      FarFeedPage.Builder packed =
          FarFeedPage.newBuilder()
              .setCursor(page.cursor().text())
              .addAllUnavailableShards(page.unavailableShards());
      for (Part part : page.parts()) {
        packed.addParts(
            FarFeedPart.newBuilder()
                .setShard(part.shard())
                .setBlock(ByteString.copyFrom(part.block().payload()))
                .setAfter(part.after().text()));
      }
      // A node that hears no shard lets the asker look for one that does.
      return new FarDesk.Piece(
          packed.build().toByteString(),
          page.unavailableShards().size() == page.cursor().positions().size());
    };
  }

  /** It can name every record that has been given. */
  public KnownSlice slice() {
    return slice;
  }

  public List<Integer> unavailableShards() {
    return unavailable;
  }

  @Override
  public CompletableFuture<Page> next() {
    CompletableFuture<Page> awaited = fetching;
    if (awaited == null) {
      askedNanos = System.nanoTime();
      awaited = CompletableFuture.supplyAsync(this::fetch, Thread::startVirtualThread);
      fetching = awaited;
    }
    return awaited
        .thenApply(Optional::of)
        .completeOnTimeout(Optional.empty(), EMPTY_PAGE_MS, TimeUnit.MILLISECONDS)
        .thenApply(this::give);
  }

  @Override
  public void close() {
    closed = true;
    CompletableFuture<Page> awaited = fetching;
    if (awaited == null) {
      hangUp();
    } else {
      var _ = awaited.whenComplete((_, _) -> hangUp());
    }
  }

  private Page give(Optional<Page> fetched) {
    if (fetched.isPresent()) {
      fetching = null;
      cursor = fetched.get().cursor();
      unavailable = fetched.get().unavailableShards();
    } else if (System.nanoTime() - askedNanos > AWAY_NANOS) {
      unavailable = everyShard();
    }
    return fetched.orElseGet(() -> new Page(List.of(), cursor, unavailable));
  }

  private Page fetch() {
    while (!closed) {
      FarAnswer open = answer;
      if (open == null || !open.hasNext()) {
        open = ask.apply(cursor);
        answer = open;
      }
      try {
        FarFeedPage page = RegionMessages.parse(FarFeedPage.parser(), open.next());
        slice = shelf.atLeast(region, open.slice());
        return new Page(
            page.getPartsList().stream().map(FarFeed::unpack).toList(),
            Cursor.parse(page.getCursor()),
            page.getUnavailableShardsList());
      } catch (RegionAwayException e) {
        hangUp();
        LockSupport.parkNanos(RETRY_NANOS);
      }
    }
    return new Page(List.of(), cursor, unavailable);
  }

  private static Part unpack(FarFeedPart part) {
    return new Part(
        part.getShard(),
        FeedBlock.parse(part.getBlock().toByteArray()),
        Cursor.parse(part.getAfter()));
  }

  private void hangUp() {
    FarAnswer open = answer;
    answer = null;
    if (open != null) {
      open.close();
    }
  }

  private List<Integer> everyShard() {
    return IntStream.range(0, slice.placement().shardCount()).boxed().toList();
  }
}
