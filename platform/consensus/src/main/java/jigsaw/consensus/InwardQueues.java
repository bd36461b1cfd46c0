package jigsaw.consensus;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import jigsaw.consensus.log.Channel;
import jigsaw.consensus.log.Leader;

/**
 * Tells a leader that its followers' acknowledgements queue on their way to it. They keep coming,
 * so no timeout fires. Each follower therefore sends numbered beacons twice, behind its
 * acknowledgements and on the idle topic of calls. The same loops send and read both, so only the
 * link can hold one copy back.
 */
final class InwardQueues {
  private static final int BEATS_PER_BEACON = 8;
  private static final int MOST_BEACONS_QUEUED = 3;

  private static final class Heard {
    long ahead;
    long behind;
  }

  private final Channel channel;
  private final Map<Integer, Heard> heard = new HashMap<>();
  private long beats;
  private long sent;

  InwardQueues(Channel channel) {
    this.channel = channel;
  }

  void start() {
    channel.on(Channel.Kind.BEACON_AHEAD, (node, in) -> onAhead(node, in.varint()));
    channel.on(Channel.Kind.BEACON_BEHIND, (node, in) -> onBehind(node, in.varint()));
  }

  /** Call it at each heartbeat. */
  void tick(int leader) {
    if (leader == channel.self()) {
      return;
    }
    heard.clear();
    if (leader != Leader.NONE && ++beats % BEATS_PER_BEACON == 0) {
      sent++;
      channel.send(leader, Channel.Kind.BEACON_BEHIND, out -> out.varint(sent));
      channel.send(leader, Channel.Kind.BEACON_AHEAD, out -> out.varint(sent));
    }
  }

  /** Whether those are several voters, and so could elect another, and all their links queue. */
  boolean holdUp(List<Integer> voters) {
    return voters.size() > 1
        && voters.stream()
            .map(heard::get)
            .allMatch(one -> one != null && one.ahead - one.behind > MOST_BEACONS_QUEUED);
  }

  private void onAhead(int node, long number) {
    Heard known = heard.computeIfAbsent(node, _ -> new Heard());
    // Counting begins anew after any gap, since the sender may have restarted or followed another.
    known.behind = known.ahead > 0 && number == known.ahead + 1 ? known.behind : number;
    known.ahead = number;
  }

  private void onBehind(int node, long number) {
    Heard known = heard.get(node);
    if (known != null) {
      known.behind = Math.max(known.behind, number);
    }
  }
}
