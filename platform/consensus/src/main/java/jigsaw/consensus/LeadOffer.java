package jigsaw.consensus;

import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.FollowerState;
import io.microraft.impl.state.LeaderState;
import java.util.concurrent.TimeoutException;
import jigsaw.consensus.log.Endpoint;
import jigsaw.consensus.timing.RaftTasks;
import jigsaw.consensus.timing.ScaledClock;
import jigsaw.host.Loop;

/**
 * Keeps an offer of the lead open while the successor may still take it up. MicroRaft appends again
 * after four heartbeats. A slower successor then deposes the leader and loses, as its log is
 * behind.
 */
final class LeadOffer {
  /** Nothing commits meanwhile. */
  private static final long LONGEST_NANOS = 2_000_000_000L;

  /** A successor that is not even spoken for by its {@link KeepAlive} is given up sooner. */
  private static final long SILENT_BEATS = 3 * RaftMember.TIMEOUT_BEATS;

  private final RaftNodeImpl node;
  private final RaftTasks tasks;
  private final Loop loop;
  private final ScaledClock clock;
  private long nextNanos;

  LeadOffer(RaftNodeImpl node, RaftTasks tasks, Loop loop, ScaledClock clock) {
    this.node = node;
    this.tasks = tasks;
    this.loop = loop;
    this.clock = clock;
    nextNanos = loop.monotonicNanos();
  }

  /** {@code ended} runs whatever the outcome, and at once if it is too soon for another offer. */
  void make(Endpoint successor, Runnable ended) {
    if (loop.monotonicNanos() - nextNanos < 0) {
      ended.run();
    } else {
      renew(successor, loop.monotonicNanos(), ended);
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The action only queues, and cannot fail.
  private void renew(Endpoint successor, long madeNanos, Runnable ended) {
    node.transferLeadership(successor)
        .whenComplete(
            (_, failure) ->
                tasks.execute(
                    failure instanceof TimeoutException
                        ? () -> onTimeout(successor, madeNanos, ended)
                        : ended));
  }

  private void onTimeout(Endpoint successor, long madeNanos, Runnable ended) {
    long openNanos = loop.monotonicNanos() - madeNanos;
    if (openNanos < LONGEST_NANOS && isHeard(successor)) {
      renew(successor, madeNanos, ended);
    } else {
      // Commits get at least half the time, however often the lead is offered in vain.
      nextNanos = loop.monotonicNanos() + Math.min(openNanos, LONGEST_NANOS);
      ended.run();
    }
  }

  private boolean isHeard(Endpoint successor) {
    LeaderState leader = node.state().leaderState();
    FollowerState follower = leader == null ? null : leader.getFollowerStateOrNull(successor);
    return follower != null && clock.millis() - follower.responseTimestamp() < SILENT_BEATS * 1000;
  }
}
