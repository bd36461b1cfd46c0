package jigsaw.evidence.state;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.IntFunction;
import jigsaw.core.log.EntryRanges;
import jigsaw.core.spec.Mission;
import jigsaw.evidence.context.StripeContext;
import jigsaw.evidence.peer.Peer;
import jigsaw.evidence.query.MoveProgress;
import jigsaw.evidence.query.SquadStatus;
import jigsaw.summary.SquadFold;
import jigsaw.wire.Membership;
import org.jspecify.annotations.Nullable;

/**
 * This node's replica of one squad. Its state changes only by the methods named here, and each
 * throws in a state in which it must not be called.
 *
 * <pre>
 * role   STANDBY               activate   LOADING
 *        any active role       foldWith   CATCHING_UP
 *        CATCHING_UP           caughtUp   FOLDING
 *        any but DROPPED       standBy    STANDBY
 *        STANDBY               drop       DROPPED
 *
 * copy   any                   doubt             not reconciled
 *        any                   reconcile         reconciled
 *        any earlier epoch     enter             behind in the new epoch's move, if it has one
 *        moving, and no leaver catchUpForMove    caught up, and a learner is reconciled too
 *        reconciled, in a pair holdAll           holds all, until it doubts or the squad grows
 * </pre>
 */
public final class SquadReplica {
  /** Its part in folding and reporting. The three in the middle are <i>active</i>. */
  public enum Role {
    /** It stores the evidence, and keeps the snapshots that an active replica sends. */
    STANDBY,
    /** It is to fold, and has yet to load a snapshot. */
    LOADING,
    /** It has a fold, which has yet to read some of what is durable here. */
    CATCHING_UP,
    FOLDING,
    /** The placement has moved the squad away, so work that is still queued is void. */
    DROPPED
  }

  public final int index;
  public final Snapshots snapshots = new Snapshots();
  public final AgentPositions positions;
  public final KnownSightings sightings = new KnownSightings();

  private final int self;
  private final List<AgentReplica> agents = new ArrayList<>();
  private final List<AgentReplica> agentsView = Collections.unmodifiableList(agents);
  private final List<AgentReplica> changed = new ArrayList<>();

  private Role role = Role.STANDBY;
  private @Nullable SquadFold fold;
  private int unservedTicks;
  private long lastUrgentMs = Long.MIN_VALUE / 2;

  private boolean reconciled;
  private boolean refilling;
  private boolean caughtUpForMove;
  private Membership.Absence heldAllDuring = Membership.Absence.NONE;
  private boolean hasUnconfirmed;

  private Membership membership = Membership.first(List.of());
  private List<Peer> peers = List.of();
  private List<Peer> partners = List.of();
  private @Nullable Peer primary;

  /** The nodes in the order in which they are to fold and report. */
  private List<Integer> ranking = List.of();

  /** See {@link #foldedForChangesUntilMs}. */
  private long foldedForChangesUntilMs;

  SquadReplica(StripeContext stripe, int index) {
    foldedForChangesUntilMs = stripe.mission().history().latestFromMs();
    this.self = stripe.peers().self();
    this.positions = new AgentPositions(stripe, agents);
    this.index = index;
  }

  public void activate() {
    become(Role.LOADING, role == Role.STANDBY, null);
    leaveTo(null);
  }

  /** It has loaded a fold, or carried its own over to another version of the mission. */
  public void foldWith(SquadFold next) {
    become(Role.CATCHING_UP, isActive(), next);
  }

  public void caughtUp() {
    become(Role.FOLDING, role == Role.CATCHING_UP, fold);
  }

  public void standBy() {
    become(Role.STANDBY, role != Role.DROPPED, null);
  }

  void drop() {
    become(Role.DROPPED, role == Role.STANDBY, null);
  }

  private void become(Role next, boolean allowed, @Nullable SquadFold nextFold) {
    require(allowed, next);
    role = next;
    fold = nextFold;
  }

  /**
   * When the latest change applies that a fold here, of this run or an earlier, may have known of.
   */
  public long foldedForChangesUntilMs(Mission known) {
    return fold == null ? foldedForChangesUntilMs : known.history().latestFromMs();
  }

  /** Call it before its fold ends. */
  public void noteFoldedUnder(Mission known) {
    foldedForChangesUntilMs = foldedForChangesUntilMs(known);
  }

  /** It may lack what was acknowledged, until it has compared its disk with its peers' again. */
  public void doubt() {
    reconciled = false;
    heldAllDuring = Membership.Absence.NONE;
    caughtUpForMove = false;
  }

  /** The node started with an emptied or older disk. */
  public void noteLostData() {
    refilling = true;
  }

  /** Whether it is known to have lost data, and has not reconciled since. */
  public boolean isRefilling() {
    return refilling && !isLearner();
  }

  public void reconcile() {
    reconciled = true;
    refilling = false;
  }

  /** It has all that the survivors held at some time in this epoch of a move. */
  public void catchUpForMove() {
    require(membership.isMoving() && !isLeaver(), "caught up for a move");
    caughtUpForMove = true;
    // A learner has confirmed nothing yet, so it can have forgotten nothing.
    if (isLearner()) {
      reconcile();
    }
  }

  /** Takes an epoch that this node has synced. */
  public void enter(Membership next, int stripes, IntFunction<Peer> peerOf) {
    require(next.epoch() >= membership.epoch(), next);
    membership = next;
    caughtUpForMove = false;
    peers = next.holders().stream().filter(node -> node != self).map(peerOf::apply).toList();
    partners = next.voters().contains(self) ? peersAmong(next.voters()) : List.of();
    ranking = rank(next.voters(), stripes);
    primary = isActive() || isPrimary() ? null : peerOf.apply(ranking.getFirst());
    agents.forEach(agent -> agent.durableAt.keySet().retainAll(peers));
  }

  private void require(boolean allowed, Object next) {
    if (!allowed) {
      throw new IllegalStateException(
          "squad %d cannot go from %s in %s to %s".formatted(index, role, membership, next));
    }
  }

  /** That peer is active and healthy, or with null this replica is. */
  public void leaveTo(@Nullable Peer reporter) {
    primary = reporter;
    unservedTicks = 0;
  }

  /** No other replica is fit to report. Returns for how many ticks that had been so before. */
  public int noteUnserved() {
    return unservedTicks++;
  }

  /** An urgent batch has become durable here, and no fold here has taken it. */
  public void noteUrgent(long nowMs) {
    lastUrgentMs = nowMs;
  }

  public long lastUrgentMs() {
    return lastUrgentMs;
  }

  public Role role() {
    return role;
  }

  /** Whether this replica folds and reports. */
  public boolean isActive() {
    return role != Role.STANDBY && role != Role.DROPPED;
  }

  public boolean isDropped() {
    return role == Role.DROPPED;
  }

  /** Null unless it is catching up or folding. */
  public @Nullable SquadFold fold() {
    return fold;
  }

  /** Whether this replica has caught up with all its peers since it started or lost anything. */
  public boolean isReconciled() {
    return reconciled;
  }

  public Membership membership() {
    return membership;
  }

  /** The squad's other replicas, a learner among them. */
  public List<Peer> peers() {
    return peers;
  }

  /** The peers with any one of which this replica is a quorum. None if it has no vote. */
  public List<Peer> partners() {
    return partners;
  }

  /** The replica that gets urgent batches first, or null if that is this one. */
  public @Nullable Peer primary() {
    return primary;
  }

  /** By slot. */
  public List<AgentReplica> agents() {
    return agentsView;
  }

  void add(AgentReplica agent) {
    agents.add(agent);
    hasUnconfirmed = true;
  }

  /** The agents whose summaries the peers have yet to get. */
  public List<AgentReplica> changed() {
    return Collections.unmodifiableList(changed);
  }

  void noteChanged(AgentReplica agent) {
    changed.add(agent);
  }

  public void forgetChanges() {
    changed.forEach(AgentReplica::forgetChanges);
    changed.clear();
  }

  public void noteUnconfirmed() {
    hasUnconfirmed = true;
  }

  /** False if {@link #takeUnconfirmed} would give none. */
  public boolean mayHaveUnconfirmed() {
    return hasUnconfirmed;
  }

  /** The agents with unconfirmed entries, if any has been noted since the last call. */
  public List<AgentReplica> takeUnconfirmed() {
    boolean noted = hasUnconfirmed;
    hasUnconfirmed = false;
    return noted ? agents.stream().filter(AgentReplica::hasUnconfirmed).toList() : List.of();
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

  /** Whether a replica that ranks above this one is there to be given the squad. */
  public boolean isOutrankedByOneHeard(long nowMs) {
    return !isPrimary()
        && peers.stream().anyMatch(peer -> peer.isHeard(nowMs) && isOutrankedBy(peer));
  }

  /** Whether it has the squad's past, and gets its new evidence without delay. */
  public boolean isWhole() {
    return reconciled && votes();
  }

  public void reportAllCoverage() {
    if (fold != null) {
      fold.reportAllCoverage();
    }
  }

  public List<Peer> peersAmong(List<Integer> nodes) {
    return peers.stream().filter(peer -> nodes.contains(peer.node)).toList();
  }

  /** Whether it holds every acknowledged event, and must for as long as the squad stays a pair. */
  public boolean holdsAll() {
    return membership.hasShrunk() && membership.absence().equals(heldAllDuring);
  }

  /** It has all that its one partner held at some time since the squad shrank. */
  public void holdAll() {
    require(membership.hasShrunk() && votes() && reconciled, "holding everything");
    heldAllDuring = membership.absence();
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
  public boolean expectsSecondCopy() {
    return peersAmong(membership.members()).stream().anyMatch(peer -> !peer.isGivenUp());
  }

  public SquadStatus status(long nowMs, boolean diskFit) {
    int copies = reconciled && diskFit && !isLearner() ? 1 : 0;
    for (Peer peer : peersAmong(membership.members())) {
      if (peer.isHeard(nowMs) && agents.stream().allMatch(agent -> agent.isCurrentAt(peer))) {
        copies++;
      }
    }
    return new SquadStatus(
        index, reconciled, copies, holdsAll() && diskFit && partnersHeard(nowMs) > 0);
  }

  public List<EntryRanges> copyOfDurable() {
    return agents.stream()
        .map(AgentReplica::durable)
        .map(durable -> new EntryRanges(durable.events().copy(), durable.windows().copy()))
        .toList();
  }
}
