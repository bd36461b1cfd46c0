package jigsaw.consensus;

import io.microraft.RaftRole;
import io.microraft.impl.state.RaftState;
import jigsaw.consensus.log.Channel;
import jigsaw.consensus.log.Endpoint;
import jigsaw.consensus.timing.ScaledClock;

/**
 * A leader that hears nobody steps down after a timeout. Its followers still heard it until then,
 * and would wait for a second timeout unless they were told.
 */
final class StepDownNotices {
  private final RaftState state;
  private final Channel channel;
  private final ScaledClock clock;
  private int ledTerm;

  StepDownNotices(RaftState state, Channel channel, ScaledClock clock) {
    this.state = state;
    this.channel = channel;
    this.clock = clock;
  }

  void start() {
    channel.on(
        Channel.Kind.RESIGNED,
        (node, in) -> {
          if (in.index() == state.term() && node == Endpoint.nodeOf(state.leader())) {
            clock.skipBeats(RaftMember.TIMEOUT_BEATS);
          }
        });
  }

  /** Call it after each of Raft's steps. */
  void announce() {
    int term = state.term();
    boolean leads = state.role() == RaftRole.LEADER;
    if (ledTerm == term && !leads && term > 0) {
      Endpoint.nodesOf(state.remoteVotingMembers())
          .forEach(node -> channel.send(node, Channel.Kind.RESIGNED, out -> out.varint(term)));
    }
    ledTerm = leads ? term : 0;
  }
}
