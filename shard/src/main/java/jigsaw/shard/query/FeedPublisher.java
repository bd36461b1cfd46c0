package jigsaw.shard.query;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import jigsaw.api.feed.FeedBlock;
import jigsaw.consensus.Group;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.host.Loop;
import jigsaw.shard.state.CommittedFeed;

/**
 * A member's side of the feed. It sends a subscriber the records after its position, and then each
 * new one the moment that it is applied, until the subscription is no longer renewed.
 */
final class FeedPublisher {
  private static final int MAX_SUBSCRIBERS = 4096;
  private static final long LEASE_NANOS = 3 * FeedLane.RENEW_MICROS * 1000;

  private static final class Subscriber {
    long position;
    long renewedNanos;
  }

  private final Loop loop;
  private final CommittedFeed state;
  private final Freshness freshness;
  private final ShardProgress progress;
  private final BooleanSupplier diskIsSlow;
  private final BiConsumer<QueryServer.Call, Consumer<ByteWriter>> answer;
  private final Map<QueryServer.Call, Subscriber> subscribers = new LinkedHashMap<>();
  private long publishedRecords;

  FeedPublisher(
      Group group,
      CommittedFeed state,
      ShardProgress progress,
      BooleanSupplier diskIsSlow,
      BiConsumer<QueryServer.Call, Consumer<ByteWriter>> answer) {
    this.loop = group.loop();
    this.state = state;
    this.progress = progress;
    this.diskIsSlow = diskIsSlow;
    this.freshness = new Freshness(group);
    this.answer = answer;
  }

  /** Returns false if the records are no longer in memory, and must be read from the ledger. */
  boolean subscribe(QueryServer.Call call, long position) {
    subscribers.remove(call);
    if (subscribers.size() >= MAX_SUBSCRIBERS) {
      subscribers.values().removeIf(this::hasLapsed);
    }
    freshness.renew();
    Subscriber subscriber = new Subscriber();
    subscriber.position = position;
    subscriber.renewedNanos = loop.monotonicNanos();
    if (position < state.tail().end()) {
      if (!send(call, subscriber)) {
        return false;
      }
    } else if (freshness.isFresh() && progress.isMoving() && position == state.tail().end()) {
      // "Nothing new" from a member that is cut off, stalled or behind the reader would mislead.
      answer.accept(call, replies().apply(List::of));
    }
    if (subscriber.position >= state.tail().end() && subscribers.size() < MAX_SUBSCRIBERS) {
      subscribers.put(call, subscriber);
    }
    return true;
  }

  /** The reply for a page that the ledger gives. Any thread may use it. */
  Function<Supplier<List<FeedBlock>>, Consumer<ByteWriter>> replies() {
    int changeNumber = state.changeNumber();
    long records = state.tail().end();
    boolean slow = diskIsSlow.getAsBoolean();
    return blocks ->
        out ->
            new FeedLane.Reply(changeNumber, loop.wallMs(), slow, records, blocks.get()).write(out);
  }

  /** Sends what is new. A subscriber that needs more than a page asks for the rest. */
  void publish() {
    freshness.onEntry(state.timeMs());
    long records = state.tail().end();
    if (records != publishedRecords) {
      publishedRecords = records;
      Iterator<Map.Entry<QueryServer.Call, Subscriber>> each = subscribers.entrySet().iterator();
      while (each.hasNext()) {
        Map.Entry<QueryServer.Call, Subscriber> next = each.next();
        Subscriber subscriber = next.getValue();
        if (subscriber.position < records && !hasLapsed(subscriber)) {
          send(next.getKey(), subscriber);
        }
        if (subscriber.position < records) {
          each.remove();
        }
      }
    }
  }

  private boolean hasLapsed(Subscriber subscriber) {
    return loop.monotonicNanos() - subscriber.renewedNanos > LEASE_NANOS;
  }

  private boolean send(QueryServer.Call call, Subscriber subscriber) {
    List<FeedBlock> blocks = state.tail().from(subscriber.position);
    if (blocks.isEmpty()) {
      return false;
    }
    subscriber.position = blocks.getLast().endPosition();
    answer.accept(call, replies().apply(() -> blocks));
    return true;
  }
}
