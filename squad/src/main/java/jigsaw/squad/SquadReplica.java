package jigsaw.squad;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.fold.SquadFold;
import jigsaw.wire.Membership;
import org.jspecify.annotations.Nullable;

/** This node's replica of one squad. */
final class SquadReplica {
  final int index;
  private final int self;
  SquadFold fold;
  final SquadReports reports;
  final List<AgentReplica> agents = new ArrayList<>();

  /** The agents whose summaries the peers have yet to get. */
  final List<AgentReplica> changed = new ArrayList<>();

  /** The epoch that this node has synced. */
  Membership membership = Membership.first(List.of());

  /** The squad's other replicas, a learner among them. */
  List<Peer> peers = List.of();

  /** The peers with any one of which this replica is a quorum. None if it has no vote. */
  List<Peer> partners = List.of();

  /** The replica that gets urgent batches first, or null if that is this one. */
  @Nullable Peer primary;

  /** Whether this is the replica that reports for all three while they are steady. */
  boolean speaker;

  /** While it does not speak, when it next sets its facts aside for the speaker to vouch for. */
  long setAsideAtMs;

  /** When it last left the speaking to another replica. */
  long quietAtMs = Long.MIN_VALUE / 2;

  /** Whether this replica has caught up with all its peers since it started or lost anything. */
  boolean reconciled;

  /** Whether it has all that the survivors held at some time in this epoch of a move. */
  boolean caughtUpForMove;

  /** Whether the placement has moved the squad away, so that work still queued is void. */
  boolean dropped;

  boolean catchingUp;

  /** Whether some agent may have unconfirmed entries, and when they may next be replicated. */
  boolean hasUnconfirmed;

  long reconfirmAtMs = Long.MIN_VALUE;

  SquadReplica(int index, int self, SquadFold fold, SquadReports reports) {
    this.self = self;
    this.reports = reports;
    this.index = index;
    this.fold = fold;
  }

  void enter(Membership next, IntFunction<Peer> peerOf) {
    membership = next;
    peers = next.holders().stream().filter(node -> node != self).map(peerOf::apply).toList();
    partners = next.voters().contains(self) ? peersAmong(next.voters()) : List.of();
    speaker = next.voters().getFirst() == self;
    primary = speaker ? null : peerOf.apply(next.voters().getFirst());
    agents.forEach(agent -> agent.durableAt.keySet().retainAll(peers));
  }

  List<Peer> peersAmong(List<Integer> nodes) {
    return peers.stream().filter(peer -> nodes.contains(peer.node)).toList();
  }

  boolean votes() {
    return !partners.isEmpty();
  }

  boolean isLearner() {
    return membership.learner() == self;
  }

  boolean isLeaver() {
    return membership.leaver() == self;
  }

  MoveProgress progress(long nowMs, boolean diskFull) {
    boolean fit =
        !diskFull
            && peersAmong(membership.survivors()).stream().allMatch(peer -> peer.isHeard(nowMs));
    MoveProgress.Status behind =
        reconciled ? MoveProgress.Status.BEHIND : MoveProgress.Status.UNRECONCILED;
    return new MoveProgress(
        index, membership.epoch(), caughtUpForMove && fit ? MoveProgress.Status.CAUGHT_UP : behind);
  }

  int partnersHeard(long nowMs) {
    int heard = 0;
    for (Peer peer : partners) {
      heard += peer.isHeard(nowMs) ? 1 : 0;
    }
    return heard;
  }

  boolean hasSilentPeer(long nowMs) {
    for (Peer peer : peers) {
      if (nowMs - peer.lastHeardMs > Steadiness.USUAL_WAIT_MS) {
        return true;
      }
    }
    return false;
  }

  boolean arePeersSteady() {
    for (Peer peer : peers) {
      if (!peer.steady) {
        return false;
      }
    }
    // A replica without a vote gets no stream.
    return !membership.isMoving();
  }

  SquadStatus status(long nowMs) {
    int copies = reconciled && !isLearner() ? 1 : 0;
    for (Peer peer : peersAmong(membership.members())) {
      if (peer.isHeard(nowMs) && agents.stream().allMatch(agent -> agent.isCurrentAt(peer))) {
        copies++;
      }
    }
    return new SquadStatus(index, reconciled, copies);
  }

  /** Writes the partial state together with the exact ranges that it was folded from. */
  void write(ByteWriter out) {
    out.list(agents, (agent, to) -> agent.durable.write(to));
    fold.write(out);
  }

  void restore(ByteReader in) {
    agents
        .subList(0, in.index(agents.size() + 1))
        .forEach(agent -> agent.durable = Holdings.read(in));
    fold.restore(in);
  }
}
