package jigsaw.shard.query;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Consumer;
import jigsaw.host.Loop;

/**
 * The calls that a member has in hand. While its work on any of them gets further, it tells the
 * askers of all to wait. So a busy member is not taken for a dead one, and a stuck one is. The
 * shard's loop owns it.
 */
final class CallsInHand {
  /** Of the calls that cost a page of memory each. */
  private static final int MOST_COSTLY = 64;

  private static final int MOST_IN_ALL = 1024;

  /** Two of them may be lost before an asker turns to another member. */
  private static final long NOTICE_MICROS = ShardCalls.SILENCE_MICROS / 3;

  private static final long STUCK_AFTER_NANOS = 1_000_000_000;

  private final Loop loop;
  private final Consumer<QueryServer.Call> askToWait;
  private final Set<QueryServer.Call> inHand = new HashSet<>();

  /** Those that this member is current enough to answer. */
  private final Set<QueryServer.Call> begun = new LinkedHashSet<>();

  private volatile long progressNanos;
  private boolean noticeIsDue;

  CallsInHand(Loop loop, Consumer<QueryServer.Call> askToWait) {
    this.loop = loop;
    this.askToWait = askToWait;
    progressNanos = loop.monotonicNanos() - STUCK_AFTER_NANOS;
  }

  boolean has(QueryServer.Call call) {
    return inHand.contains(call);
  }

  /** False if there is no room for it. */
  boolean take(QueryServer.Call call, boolean costly) {
    return inHand.size() < (costly ? MOST_COSTLY : MOST_IN_ALL) && inHand.add(call);
  }

  void begin(QueryServer.Call call) {
    begun.add(call);
    scheduleNotices();
  }

  void end(QueryServer.Call call) {
    inHand.remove(call);
    begun.remove(call);
  }

  /** Any thread may call this. */
  void noteProgress() {
    progressNanos = loop.monotonicNanos();
  }

  boolean isProgressing() {
    return loop.monotonicNanos() - progressNanos < STUCK_AFTER_NANOS;
  }

  private void scheduleNotices() {
    if (!noticeIsDue && !begun.isEmpty()) {
      noticeIsDue = true;
      loop.schedule(NOTICE_MICROS, this::sendNotices);
    }
  }

  private void sendNotices() {
    noticeIsDue = false;
    if (isProgressing()) {
      begun.forEach(askToWait);
    }
    scheduleNotices();
  }
}
