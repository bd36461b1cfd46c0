package jigsaw.squad.state;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.function.IntFunction;
import jigsaw.core.fold.SquadFold;
import jigsaw.core.log.EntryRanges;
import jigsaw.squad.checkpoint.FoldSnapshot;
import jigsaw.squad.ingest.AgentPositions;
import jigsaw.squad.peer.Peer;
import jigsaw.squad.query.MoveProgress;
import jigsaw.squad.query.SquadStatus;
import jigsaw.squad.report.FoldBacklog;
import jigsaw.squad.report.SquadReports;
import jigsaw.wire.Membership;
import org.jspecify.annotations.Nullable;

/** This node's replica of one squad. */
public final class SquadReplica {
  public final int index;
  private final int self;
  public final SquadReports reports;
  public final List<AgentReplica> agents = new ArrayList<>();
  public final AgentPositions positions;

  /** The agents whose summaries the peers have yet to get. */
  public final List<AgentReplica> changed = new ArrayList<>();

  /** The epoch that this node has synced. */
  public Membership membership = Membership.first(List.of());

  /** The squad's other replicas, a learner among them. */
  public List<Peer> peers = List.of();

  /** The peers with any one of which this replica is a quorum. None if it has no vote. */
  public List<Peer> partners = List.of();

  /** The replica that gets urgent batches first, or null if that is this one. */
  public @Nullable Peer primary;

  /** The nodes in the order in which they are to fold and report. */
  private List<Integer> ranking = List.of();

  /** Whether this replica folds and reports. If not, it stands by. */
  public boolean active;

  /** How long it has stood by while no other replica was fit to report. */
  public int unservedTicks;

  /** Null on a standby, and until an active replica has loaded its snapshot. */
  public @Nullable SquadFold fold;

  /** What the fold has yet to read from the store. */
  public @Nullable FoldBacklog backlog;

  /** The latest from any replica. Without one, a fold begins with the bases. */
  public @Nullable FoldSnapshot snapshot;

  /** Newest first, for when the latest has gone past a change of the mission. Not saved. */
  public final Deque<FoldSnapshot> earlierSnapshots = new ArrayDeque<>();

  /** Whether this replica has caught up with all its peers since it started or lost anything. */
  public boolean reconciled;

  /** Whether it has all that the survivors held at some time in this epoch of a move. */
  public boolean caughtUpForMove;

  /** Whether the placement has moved the squad away, so that work still queued is void. */
  public boolean dropped;

  public boolean sealing;

  /** Whether some agent may have unconfirmed entries, and when they may next be replicated. */
  public boolean hasUnconfirmed;

  public long reconfirmAtMs = Long.MIN_VALUE;

  SquadReplica(StripeContext stripe, int index, SquadReports reports) {
    this.self = stripe.peers().self();
    this.positions = new AgentPositions(stripe, agents);
    this.reports = reports;
    this.index = index;
  }

  public void enter(Membership next, int stripes, IntFunction<Peer> peerOf) {
    membership = next;
    peers = next.holders().stream().filter(node -> node != self).map(peerOf::apply).toList();
    partners = next.voters().contains(self) ? peersAmong(next.voters()) : List.of();
    ranking = rank(next.voters(), stripes);
    primary = active || isPrimary() ? null : peerOf.apply(ranking.getFirst());
    agents.forEach(agent -> agent.durableAt.keySet().retainAll(peers));
  }

  /** Squads take turns in who comes second, so that two nodes share a dead one's folding. */
  private List<Integer> rank(List<Integer> voters, int stripes) {
    List<Integer> ranked = new ArrayList<>(voters);
    if (index / (voters.size() * stripes) % 2 == 1) {
      Collections.reverse(ranked.subList(1, ranked.size()));
    }
    return ranked;
  }

  /** Whether this replica is the one that is active while nothing fails. */
  public boolean isPrimary() {
    return ranking.getFirst() == self;
  }

  public boolean isOutrankedBy(Peer peer) {
    int rank = ranking.indexOf(peer.node);
    return rank >= 0 && !ranking.subList(0, rank).contains(self);
  }

  /** Whether it has the squad's past, and gets its new evidence without delay. */
  public boolean isWhole() {
    return reconciled && votes();
  }

  /** Returns whether it has kept the snapshot. */
  public boolean keepIfLater(FoldSnapshot other) {
    boolean later = snapshot == null || other.size() >= snapshot.size();
    snapshot = later ? other : snapshot;
    return later;
  }

  /** Keeps the latest snapshot until this has been called three more times. */
  public void setSnapshotAside() {
    if (snapshot != null) {
      earlierSnapshots.addFirst(snapshot);
    }
    if (earlierSnapshots.size() > 3) {
      earlierSnapshots.removeLast();
    }
  }

  public void dropSnapshots() {
    snapshot = null;
    earlierSnapshots.clear();
  }

  public void reportAllCoverage() {
    if (fold != null) {
      fold.reportAllCoverage();
    }
  }

  public List<Peer> peersAmong(List<Integer> nodes) {
    return peers.stream().filter(peer -> nodes.contains(peer.node)).toList();
  }

  public boolean votes() {
    return !partners.isEmpty();
  }

  public boolean isLearner() {
    return membership.learner() == self;
  }

  public boolean isLeaver() {
    return membership.leaver() == self;
  }

  public MoveProgress progress(long nowMs, boolean diskFit) {
    boolean fit =
        diskFit
            && peersAmong(membership.survivors()).stream().allMatch(peer -> peer.isHeard(nowMs));
    MoveProgress.Status behind =
        reconciled ? MoveProgress.Status.BEHIND : MoveProgress.Status.UNRECONCILED;
    return new MoveProgress(
        index, membership.epoch(), caughtUpForMove && fit ? MoveProgress.Status.CAUGHT_UP : behind);
  }

  public int partnersHeard(long nowMs) {
    int heard = 0;
    for (Peer peer : partners) {
      heard += peer.isHeard(nowMs) ? 1 : 0;
    }
    return heard;
  }

  /** A move whose other survivor is silent retreats, and its leaver is then a partner again. */
  public boolean expectsSecondCopy(long nowMs) {
    return peersAmong(membership.members()).stream().anyMatch(peer -> peer.isHeard(nowMs));
  }

  public SquadStatus status(long nowMs, boolean diskFit) {
    int copies = reconciled && diskFit && !isLearner() ? 1 : 0;
    for (Peer peer : peersAmong(membership.members())) {
      if (peer.isHeard(nowMs) && agents.stream().allMatch(agent -> agent.isCurrentAt(peer))) {
        copies++;
      }
    }
    return new SquadStatus(index, reconciled, copies);
  }

  public List<EntryRanges> copyOfDurable() {
    return agents.stream()
        .map(
            agent -> new EntryRanges(agent.durable.events().copy(), agent.durable.windows().copy()))
        .toList();
  }
}
