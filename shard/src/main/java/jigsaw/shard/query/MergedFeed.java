package jigsaw.shard.query;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import jigsaw.api.feed.Feed;
import jigsaw.api.feed.FeedBlock;
import jigsaw.host.Loop;
import jigsaw.wire.Cursor;
import org.jspecify.annotations.Nullable;

/**
 * Merges the shards' feeds for one reader. A record wakes the reader from the thread that brings
 * it. The subscriptions lapse once the reader has stayed away for a second, so it needs no closing.
 */
final class MergedFeed implements Feed {
  private static final long EMPTY_PAGE_NANOS = 900_000_000;
  private static final long ABSENCE_NANOS = 1_000_000_000;

  /** A block as young as this is news, and waits for no other shard. */
  private static final long NEWS_MS = 5000;

  private record Taken(int shard, FeedBlock block, long turnMs) {}

  private final FeedRouter router;
  private final Loop loop;
  private final List<FeedLane> lanes = new ArrayList<>();
  private Cursor cursor;
  private @Nullable CompletableFuture<Page> reader;
  private boolean subscribed;
  private List<Integer> toldUnavailable = List.of();

  /** When the reader last asked for a page, or was given one. */
  private long activeNanos;

  MergedFeed(FeedRouter router, Loop loop, Cursor after) {
    this.router = router;
    this.loop = loop;
    this.cursor = after;
  }

  @Override
  public synchronized CompletableFuture<Page> next() {
    activeNanos = loop.monotonicNanos();
    if (!subscribed) {
      subscribed = true;
      for (FeedLane lane : lanes) {
        router.route(lane.number(), this);
        lane.open(activeNanos);
      }
      loop.schedule(FeedLane.RENEW_MICROS, this::renew);
    }
    addLanes();
    if (hasDueBlocks()) {
      return CompletableFuture.completedFuture(takePage());
    }
    reader = new CompletableFuture<>();
    return reader;
  }

  /** A null reply is a refusal. */
  void receive(long number, int node, FeedLane.@Nullable Reply reply) {
    Runnable wake;
    synchronized (this) {
      FeedLane lane = lanes.stream().filter(l -> l.number() == number).findFirst().orElseThrow();
      if (reply == null) {
        lane.refusedBy(node);
      } else {
        lane.receive(node, reply, loop.monotonicNanos(), loop.wallMs());
      }
      wake = answerIf(hasDueBlocks());
    }
    wake.run();
  }

  /** The cluster may gain shards while it is read. */
  private void addLanes() {
    while (lanes.size() < router.shardCount()) {
      int shard = lanes.size();
      FeedLane lane = router.newLane(shard, cursor.position(shard));
      cursor = cursor.with(shard, cursor.position(shard));
      lanes.add(lane);
      router.route(lane.number(), this);
      lane.open(loop.monotonicNanos());
    }
  }

  private void renew() {
    Runnable wake;
    synchronized (this) {
      long nowNanos = loop.monotonicNanos();
      subscribed = reader != null || nowNanos - activeNanos < ABSENCE_NANOS;
      if (!subscribed) {
        lanes.forEach(lane -> router.forget(lane.number()));
        return;
      }
      lanes.forEach(lane -> lane.renew(nowNanos));
      addLanes();
      loop.schedule(FeedLane.RENEW_MICROS, this::renew);
      wake =
          answerIf(
              nowNanos - activeNanos >= EMPTY_PAGE_NANOS
                  || hasDueBlocks()
                  || !unavailable(nowNanos).equals(toldUnavailable));
    }
    wake.run();
  }

  /** Completing the page runs the reader's own code, so that is left until the lock is free. */
  private Runnable answerIf(boolean due) {
    CompletableFuture<Page> waiting = reader;
    if (waiting == null || !due) {
      return () -> {};
    }
    reader = null;
    activeNanos = loop.monotonicNanos();
    Page page = takePage();
    return () -> waiting.complete(page);
  }

  private boolean hasDueBlocks() {
    Predicate<FeedBlock> due = due();
    return lanes.stream().anyMatch(lane -> lane.offers(due));
  }

  /**
   * A moved place has records in two shards. A reader of the past must get them in the order in
   * which others did, or it would make other incidents of them.
   */
  private Predicate<FeedBlock> due() {
    if (!router.hasAddedShards()) {
      return _ -> true;
    }
    long nowNanos = loop.monotonicNanos();
    long owedMs = lanes.stream().mapToLong(lane -> lane.owedFromMs(nowNanos)).min().orElseThrow();
    long newsMs = loop.wallMs() - NEWS_MS;
    return block -> block.decidedMs() <= owedMs || block.decidedMs() >= newsMs;
  }

  private Page takePage() {
    Predicate<FeedBlock> due = due();
    List<Taken> taken = new ArrayList<>();
    for (int shard = 0; shard < lanes.size(); shard++) {
      long turnMs = Long.MIN_VALUE;
      for (FeedBlock block : lanes.get(shard).take(due, activeNanos)) {
        turnMs = Math.max(turnMs, block.decidedMs());
        taken.add(new Taken(shard, block, turnMs));
      }
    }
    if (router.hasAddedShards()) {
      taken.sort(Comparator.comparingLong(Taken::turnMs));
    }
    List<Part> parts = new ArrayList<>();
    for (Taken next : taken) {
      parts.add(new Part(next.shard, next.block, cursor));
      cursor = cursor.with(next.shard, next.block.endPosition());
    }
    toldUnavailable = unavailable(activeNanos);
    return new Page(parts, cursor, toldUnavailable);
  }

  private List<Integer> unavailable(long nowNanos) {
    return IntStream.range(0, cursor.positions().size())
        .filter(shard -> shard >= lanes.size() || lanes.get(shard).isUnavailable(nowNanos))
        .boxed()
        .toList();
  }
}
