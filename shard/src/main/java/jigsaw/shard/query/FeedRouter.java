package jigsaw.shard.query;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import jigsaw.api.feed.Feed;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.host.Loop;
import jigsaw.host.Peers;
import jigsaw.shard.answer.ShardQuery;
import jigsaw.wire.Cursor;
import jigsaw.wire.Placement;

/** Carries this node's subscriptions to the shards, and their replies to the readers. */
public final class FeedRouter {
  private final Loop loop;
  private final Peers peers;
  private final Outages outages;
  private final Supplier<Placement> placement;
  private final IntSupplier knownChangeNumber;
  private final Map<Long, MergedFeed> readers = new ConcurrentHashMap<>();
  private final AtomicLong nextNumber;

  /**
   * {@code firstNumber} is random, so that a reply to an earlier run of this node fits no reader.
   */
  FeedRouter(
      Loop loop,
      Peers peers,
      Supplier<Placement> placement,
      IntSupplier knownChangeNumber,
      Outages outages,
      long firstNumber) {
    this.outages = outages;
    this.loop = loop;
    this.peers = peers;
    this.placement = placement;
    this.knownChangeNumber = knownChangeNumber;
    this.nextNumber = new AtomicLong(firstNumber);
    peers.listen(ShardQuery.FEED_REPLY_TOPIC, loop, (node, _, message) -> deliver(node, message));
  }

  Feed open(Cursor after) {
    return new MergedFeed(this, loop, after);
  }

  FeedLane newLane(int shard, long position) {
    return new FeedLane(this, shard, nextNumber.getAndIncrement(), position);
  }

  boolean hasAddedShards() {
    return !placement.get().addedShards().isEmpty();
  }

  int shardCount() {
    return placement.get().shardCount();
  }

  /** Any thread may call this. The node's own members do, so that a record needs no hand-off. */
  void deliver(int node, byte[] message) {
    ByteReader in = new ByteReader(message);
    in.version(ShardQuery.FORMAT, "a shard's reply");
    long number = in.int64();
    MergedFeed reader = readers.get(number);
    if (reader == null) {
      return;
    }
    FeedLane.Reply reply = in.bool() ? FeedLane.Reply.read(in) : null;
    // Its records may be of places that this node cannot name yet. A renewal brings them again.
    if (reply == null || reply.changeNumber() <= knownChangeNumber.getAsInt()) {
      reader.receive(number, node, reply);
    }
  }

  void route(long number, MergedFeed reader) {
    readers.put(number, reader);
  }

  void forget(long number) {
    readers.remove(number);
  }

  /** Returns false if the member is known to be away. */
  boolean subscribe(int member, int shard, long number, long position) {
    ByteWriter out = new ByteWriter().u8(ShardQuery.FORMAT).int64(number);
    new ShardQuery.Follow(position).write(out);
    return peers.send(member, ShardQuery.topic(shard), out.toBytes());
  }

  List<Integer> membersOf(int shard) {
    return placement.get().shardMembers().get(shard);
  }

  Outages outages() {
    return outages;
  }

  int self() {
    return peers.self();
  }
}
