package jigsaw.shard.query;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import jigsaw.api.feed.FeedBlock;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;

/** One reader's subscription to one shard. Its {@link MergedFeed} guards it. */
final class FeedLane {
  /** Each renewal is answered, which also shows that the member is alive and current. */
  static final long RENEW_MICROS = 150_000;

  private static final long SILENCE_NANOS = 2 * RENEW_MICROS * 1000;
  private static final long UNAVAILABLE_AFTER_NANOS = 900_000_000;

  /** A link that slows down gradually is never silent, so a reply's age counts too. */
  private static final long LATE_MS = 1000;

  /** An older reply is no sign that the feed is current, so alerts move to another node. */
  private static final long STALE_MS = 2000;

  /** In case all members are as slow. */
  private static final long LATE_MOVES_APART_NANOS = 5_000_000_000L;

  private static final int RENEWALS_BETWEEN_RETURNS = 6;

  /** No more is fetched while this much waits for the reader. */
  private static final int ENOUGH_RECORDS = 4096;

  private static final int ENOUGH_BYTES = 256 << 10;
  private static final long NOT_ASKED = -1;
  private static final long NOT_TOLD = -1;

  /**
   * Consecutive blocks, how many records the member's ledger has, and the cluster's time.
   *
   * @param slow whether each record waits for the member's disk, so that another would be quicker
   */
  record Reply(int changeNumber, long sentMs, boolean slow, long records, List<FeedBlock> blocks) {
    void write(ByteWriter out) {
      out.varint(changeNumber)
          .signed(sentMs)
          .bool(slow)
          .varint(records)
          .list(blocks, (block, to) -> to.blob(block.payload()));
    }

    static Reply read(ByteReader in) {
      return new Reply(
          in.index(),
          in.signed(),
          in.bool(),
          in.varint(),
          in.list(from -> FeedBlock.parse(from.blob())));
    }
  }

  private final FeedRouter router;
  private final int shard;
  private final long number;
  private final List<FeedBlock> fetched = new ArrayList<>();
  private long fetchedBytes;
  private long fetchedToMs = Long.MIN_VALUE;
  private long takenNanos;
  private long position;
  private long memberRecords = NOT_TOLD;
  private long askedFrom = NOT_ASKED;
  private int member;
  private long heardNanos;
  private long triedNanos;
  private long mayMoveAtNanos;
  private int renewals;

  FeedLane(FeedRouter router, int shard, long number, long position) {
    this.router = router;
    this.shard = shard;
    this.number = number;
    this.position = position;
    List<Integer> members = router.membersOf(shard);
    member =
        members.contains(router.self())
            ? router.self()
            : members.get(router.self() % members.size());
  }

  long number() {
    return number;
  }

  void open(long nowNanos) {
    mayMoveAtNanos = nowNanos;
    takenNanos = nowNanos;
    heardNanos = router.outages().has(shard) ? nowNanos - UNAVAILABLE_AFTER_NANOS - 1 : nowNanos;
    triedNanos = nowNanos;
    ask();
  }

  void renew(long nowNanos) {
    if (isFull()) {
      heardNanos = nowNanos;
      triedNanos = nowNanos;
      return;
    }
    if (isUnavailable(nowNanos)) {
      router.outages().noteSilence(shard);
    }
    if (nowNanos - triedNanos >= SILENCE_NANOS) {
      tryNextMember(nowNanos);
    }
    ask();
    // This node's own member is nearest, so it gets another chance now and then.
    if (++renewals % RENEWALS_BETWEEN_RETURNS == 0
        && member != router.self()
        && router.membersOf(shard).contains(router.self())) {
      router.subscribe(router.self(), shard, number, position);
    }
  }

  /** The next renewal goes to another member. */
  void refusedBy(int node) {
    if (node == member) {
      triedNanos -= SILENCE_NANOS;
    }
  }

  void receive(int node, Reply reply, long nowNanos, long nowMs) {
    if (node == router.self() || node == member) {
      member = node;
      triedNanos = nowNanos;
    }
    if (node == member
        && node != router.self()
        && (reply.slow || nowMs - reply.sentMs > LATE_MS)
        && nowNanos - mayMoveAtNanos >= 0) {
      mayMoveAtNanos = nowNanos + LATE_MOVES_APART_NANOS;
      tryNextMember(nowNanos);
    }
    if (node == router.self() || nowMs - reply.sentMs <= STALE_MS) {
      heardNanos = nowNanos;
      router.outages().noteAnswer(shard);
    }
    memberRecords = reply.records;
    if (isFull()) {
      askedFrom = NOT_ASKED;
      return;
    }
    for (FeedBlock block : reply.blocks) {
      if (block.firstPosition() <= position && position < block.endPosition()) {
        fetched.add(block);
        fetchedBytes += block.payload().length;
        position = block.endPosition();
        fetchedToMs = Math.max(fetchedToMs, block.decidedMs());
      }
    }
    askIfBehind();
  }

  boolean hasBlocks() {
    return !fetched.isEmpty();
  }

  boolean offers(Predicate<FeedBlock> due) {
    return hasBlocks() && due.test(fetched.getFirst());
  }

  /** The time from which it has history still to fetch. A lane that gets nowhere owes none. */
  long owedFromMs(long nowNanos) {
    boolean behind = memberRecords == NOT_TOLD || position < memberRecords;
    boolean moving = hasBlocks() || nowNanos - takenNanos < STALE_MS * 1_000_000;
    return behind && moving && !isUnavailable(nowNanos) ? fetchedToMs : Long.MAX_VALUE;
  }

  List<FeedBlock> take(Predicate<FeedBlock> due, long nowNanos) {
    List<FeedBlock> taken = fetched.stream().takeWhile(due).toList();
    fetched.subList(0, taken.size()).clear();
    for (FeedBlock block : taken) {
      fetchedBytes -= block.payload().length;
      takenNanos = nowNanos;
    }
    askIfBehind();
    return taken;
  }

  boolean isUnavailable(long nowNanos) {
    return nowNanos - heardNanos > UNAVAILABLE_AFTER_NANOS;
  }

  private boolean isFull() {
    return fetchedBytes >= ENOUGH_BYTES
        || (hasBlocks() && position - fetched.getFirst().firstPosition() >= ENOUGH_RECORDS);
  }

  private void askIfBehind() {
    if (position < memberRecords && position != askedFrom && !isFull()) {
      ask();
    }
  }

  private void ask() {
    askedFrom = position;
    if (!router.subscribe(member, shard, number, position)) {
      refusedBy(member);
    }
  }

  private void tryNextMember(long nowNanos) {
    List<Integer> members = router.membersOf(shard);
    member = members.get((members.indexOf(member) + 1) % members.size());
    triedNanos = nowNanos;
  }
}
