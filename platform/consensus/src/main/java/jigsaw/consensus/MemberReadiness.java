package jigsaw.consensus;

import java.util.HashMap;
import java.util.Map;
import jigsaw.consensus.log.Channel;
import jigsaw.consensus.log.TargetMembers;
import jigsaw.host.Loop;

/**
 * How far other members have a whole ledger. Raft's own indexes do not say so, because a member
 * takes entries while it is still fetching what its snapshot refers to.
 */
final class MemberReadiness {
  private record Word(long placementVersion, long heardNanos) {}

  private final Channel channel;
  private final Loop loop;
  private final long lifeNanos;
  private final Map<Integer, Word> words = new HashMap<>();
  private long syncedElsewhere;

  MemberReadiness(Channel channel, Loop loop, int heartbeatMs) {
    this.channel = channel;
    this.loop = loop;
    lifeNanos = RaftMember.TIMEOUT_BEATS * heartbeatMs * 1_000_000L;
  }

  void start() {
    channel.on(
        Channel.Kind.READY,
        (node, in) -> {
          words.put(node, new Word(in.varint(), loop.monotonicNanos()));
          syncedElsewhere = Math.max(syncedElsewhere, in.varint());
        });
  }

  /** Says that this member serves, has applied the goal, and has synced its ledger that far. */
  void tell(int node, TargetMembers goal, long syncedIndex) {
    channel.send(
        node, Channel.Kind.READY, out -> out.varint(goal.placementVersion()).varint(syncedIndex));
  }

  /** The highest index through which another member has said that its ledger is synced. */
  long syncedElsewhere() {
    return syncedElsewhere;
  }

  /** Whether the node has just said so of this goal. */
  boolean isReady(int node, TargetMembers goal) {
    Word word = words.get(node);
    return word != null
        && word.placementVersion >= goal.placementVersion()
        && loop.monotonicNanos() - word.heardNanos < lifeNanos;
  }
}
