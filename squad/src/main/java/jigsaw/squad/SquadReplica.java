package jigsaw.squad;

import java.util.ArrayList;
import java.util.List;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.fold.SquadFold;

/** This node's replica of one squad. */
final class SquadReplica {
  final int index;
  SquadFold fold;
  final SquadReports reports;
  final List<AgentReplica> agents = new ArrayList<>();

  /** The agents whose summaries the peers have yet to get. */
  final List<AgentReplica> changed = new ArrayList<>();

  /** The squad's other replicas. */
  List<Peer> peers = List.of();

  /** Whether this is the replica that reports for all three while they are steady. */
  boolean speaker;

  /** While it does not speak, when it next sets its facts aside for the speaker to vouch for. */
  long setAsideAtMs;

  /** When it last left the speaking to another replica. */
  long quietAtMs = Long.MIN_VALUE / 2;

  /** Whether this replica has caught up with all its peers since it started or lost anything. */
  boolean reconciled;

  /** Counts attempts to reconcile, of which only the latest can succeed. */
  int reconcileAttempt;

  /** Whether the placement has moved the squad away, so that work still queued is void. */
  boolean dropped;

  boolean catchingUp;

  SquadReplica(int index, SquadFold fold, SquadReports reports) {
    this.reports = reports;
    this.index = index;
    this.fold = fold;
  }

  int peersHeard(long nowMs) {
    int heard = 0;
    for (Peer peer : peers) {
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
    return true;
  }

  SquadStatus status(long nowMs) {
    int copies = reconciled ? 1 : 0;
    for (Peer peer : peers) {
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
