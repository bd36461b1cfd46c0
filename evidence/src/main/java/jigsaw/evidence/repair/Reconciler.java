package jigsaw.evidence.repair;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import jigsaw.core.log.EntryRanges;
import jigsaw.evidence.context.Priority;
import jigsaw.evidence.context.StripeContext;
import jigsaw.evidence.peer.Peer;
import jigsaw.evidence.peer.PeerChannels;
import jigsaw.evidence.peer.PeerMessage;
import jigsaw.evidence.state.AgentReplica;
import jigsaw.evidence.state.Replicas;
import jigsaw.evidence.state.SquadReplica;
import jigsaw.wire.Membership;
import jigsaw.wire.Placement;

/**
 * Finds out when this replica holds every event that had been acknowledged at some moment. Such an
 * event is on two members' disks, so it asks the members what they have and waits for repair to
 * bring it. A disk that has not been reconciled since its node started may be old, and counts for
 * nothing: then all three members must be heard, or one that holds everything because the squad has
 * shrunk. A revoked member can never be heard, so the other two then count as all. Only answers
 * from the same epoch count.
 *
 * <p>If two members have lost their data at once, no waiting brings all events back. Whoever sees
 * that notes it in {@link LostCopies} before going on.
 */
public final class Reconciler {
  private static final long REPEAT_MS = 200;
  private static final long QUERY_PATIENCE_MS = 3000;

  /** Starting afresh drops what was learnt from a peer that has lost it since. */
  private static final long RECONCILE_PATIENCE_MS = 10_000;

  private enum Purpose {
    RECONCILE,
    QUERY,
    MOVE,
    /** To hold everything, as one of the two to which the squad has shrunk. */
    PAIR
  }

  private final class Barrier {
    final Purpose purpose;
    final SquadReplica squad;
    final List<Peer> unanswered = new ArrayList<>();
    final Map<AgentReplica, EntryRanges> awaited = new LinkedHashMap<>();
    final Consumer<Boolean> passed;
    long epoch;
    long deadlineMs;
    boolean heardEnough;

    /** How many members have said that they are refilling. */
    int refilling;

    /** Whether one has said that it holds every acknowledged event, so that none is lost. */
    boolean oneHoldsAll;

    /**
     * Whether a peer is silent or late. Until then both are awaited, since either may have more.
     */
    boolean impatient;

    long repeatAtMs;

    Barrier(
        Purpose purpose, SquadReplica squad, List<AgentReplica> agents, Consumer<Boolean> passed) {
      this.purpose = purpose;
      this.squad = squad;
      this.passed = passed;
      agents.forEach(agent -> awaited.put(agent, EntryRanges.none()));
      enterEpoch();
    }

    void enterEpoch() {
      Membership membership = squad.membership();
      epoch = membership.epoch();
      heardEnough = false;
      refilling = squad.isRefilling() ? 1 : 0;
      oneHoldsAll = squad.holdsAll();
      repeatAtMs = Long.MIN_VALUE;
      unanswered.clear();
      unanswered.addAll(
          squad.peersAmong(
              switch (purpose) {
                case RECONCILE, QUERY -> audible(membership.members());
                case MOVE -> membership.survivors();
                case PAIR -> membership.voters();
              }));
    }

    /** No replica vouches for itself, so two must be left. */
    private List<Integer> audible(List<Integer> members) {
      List<Integer> left = members.stream().filter(node -> !revoked.contains(node)).toList();
      return left.size() < 2 ? members : left;
    }

    /** Two that do without the third's word must each be sure of their own disk. */
    boolean trusts(boolean reconciled) {
      return switch (purpose) {
        case RECONCILE, QUERY -> true;
        case MOVE -> reconciled || squad.membership().isLeaverGivenUp();
        case PAIR -> reconciled;
      };
    }

    /**
     * Whether that answer makes the other peer's needless. Any two members include a survivor of
     * the next move, which cannot end unless that one has been in its joint epoch. So no placement
     * need be asked for: only the leaver of a joint epoch may have been replaced unawares.
     */
    boolean isEnough(Peer peer, PeerMessage.Roll roll) {
      Membership membership = squad.membership();
      boolean mayBeReplaced =
          membership.state() == Membership.State.JOINT
              && (squad.isLeaver() || membership.leaver() == peer.node);
      return switch (purpose) {
        case QUERY -> roll.reconciled() && !mayBeReplaced;
        case RECONCILE -> roll.holdsAll() && !mayBeReplaced;
        case MOVE, PAIR -> false;
      };
    }

    boolean isPassed() {
      boolean mayDoWithOnePeer =
          !squad.isLearner() && (purpose != Purpose.QUERY || squad.isReconciled());
      return (unanswered.isEmpty() || (impatient && heardEnough && mayDoWithOnePeer))
          && (squad.isLearner() || trusts(squad.isReconciled()))
          && awaited.entrySet().stream()
              .allMatch(
                  e -> e.getKey().isConfirmed() && e.getKey().durable().containsAll(e.getValue()));
    }
  }

  private final StripeContext stripe;
  private final Replicas replicas;
  private final PeerChannels channels;
  private final Summaries summaries;
  private final LostCopies losses;
  private final Map<Long, Barrier> barriers = new LinkedHashMap<>();
  private List<Integer> revoked = List.of();

  public Reconciler(
      StripeContext stripe,
      Replicas replicas,
      PeerChannels channels,
      Summaries summaries,
      LostCopies losses) {
    this.losses = losses;
    this.stripe = stripe;
    this.replicas = replicas;
    this.channels = channels;
    this.summaries = summaries;
  }

  /** Call it before any squad enters its epoch in that placement. */
  public void follow(Placement placement) {
    List<Placement.Node> nodes = placement.nodes();
    revoked =
        IntStream.range(0, nodes.size())
            .filter(node -> nodes.get(node).isRevoked())
            .boxed()
            .toList();
  }

  /** Marks the squad as not reconciled until it has caught up with what its peers have from now. */
  public void reconcile(SquadReplica squad) {
    squad.doubt();
    enterEpoch(squad);
  }

  /** Begins anew what the replica has yet to do, and its part in a move if there is one. */
  public void enterEpoch(SquadReplica squad) {
    barriers.values().removeIf(old -> old.squad == squad && old.purpose != Purpose.QUERY);
    if (!squad.isReconciled()) {
      persist(Purpose.RECONCILE, squad, squad::reconcile);
    }
    if (squad.membership().hasShrunk() && squad.votes() && !squad.holdsAll()) {
      persist(Purpose.PAIR, squad, squad::holdAll);
    }
    if (squad.membership().isMoving() && !squad.isLeaver()) {
      persist(Purpose.MOVE, squad, squad::catchUpForMove);
    }
  }

  /** Says true once all of the agent's events acknowledged so far are here, or false in time. */
  public void awaitAcknowledged(AgentReplica agent, Consumer<Boolean> caughtUp) {
    start(new Barrier(Purpose.QUERY, agent.squad, List.of(agent), caughtUp), QUERY_PATIENCE_MS);
  }

  /**
   * Finds out when the agent's squad last lost two copies. It gives 0 if it never has, or if all
   * the events with those numbers are here, and nothing if it cannot ask its peers.
   */
  public void awaitLostMs(int index, long fromSeq, long toSeq, Consumer<OptionalLong> answer) {
    AgentReplica agent = replicas.agent(index);
    if (agent == null || !agent.squad.isReconciled()) {
      answer.accept(OptionalLong.empty());
    } else if (agent.durable().events().nextAbsent(fromSeq) > toSeq) {
      answer.accept(OptionalLong.of(0));
    } else {
      awaitAcknowledged(
          agent,
          heard ->
              answer.accept(
                  heard
                      ? OptionalLong.of(losses.lostMs(agent.squad.index))
                      : OptionalLong.empty()));
    }
  }

  /** As {@link #awaitAcknowledged(AgentReplica, Consumer)}, for all of the squad's agents. */
  void awaitAcknowledged(SquadReplica squad, long patienceMs, Consumer<Boolean> caughtUp) {
    start(new Barrier(Purpose.QUERY, squad, squad.agents(), caughtUp), patienceMs);
  }

  private void persist(Purpose purpose, SquadReplica squad, Runnable done) {
    Consumer<Boolean> ended =
        passed -> {
          if (passed) {
            done.run();
          } else if (!squad.isDropped()) {
            persist(purpose, squad, done);
          }
        };
    start(new Barrier(purpose, squad, squad.agents(), ended), RECONCILE_PATIENCE_MS);
  }

  private void start(Barrier barrier, long patienceMs) {
    long id = stripe.random().nextLong();
    barrier.deadlineMs = stripe.nowMs() + patienceMs;
    barrier.impatient = !barrier.unanswered.stream().allMatch(peer -> peer.isHeard(stripe.nowMs()));
    barriers.put(id, barrier);
    call(id, barrier);
  }

  private void call(long id, Barrier barrier) {
    barrier.repeatAtMs = stripe.nowMs() + REPEAT_MS;
    List<Integer> agents = barrier.awaited.keySet().stream().map(agent -> agent.index).toList();
    channels.send(barrier.unanswered, Priority.LIVE, new PeerMessage.RangesRequest(id, agents));
  }

  public void onRangesRequest(Peer peer, PeerMessage.RangesRequest call) {
    List<PeerMessage.Summary> answer = new ArrayList<>();
    SquadReplica squad = null;
    for (int index : call.agents()) {
      AgentReplica agent = replicas.sharedWith(peer, index);
      if (agent == null || !agent.isConfirmed()) {
        return;
      }
      answer.add(agent.summary());
      squad = agent.squad;
    }
    if (squad != null) {
      channels.send(
          peer,
          Priority.LIVE,
          new PeerMessage.Roll(
              call.id(),
              squad.membership().epoch(),
              squad.isReconciled(),
              squad.holdsAll(),
              squad.agents().size(),
              answer,
              squad.isRefilling(),
              losses.lostMs(squad.index)));
    }
  }

  public void onRoll(Peer peer, PeerMessage.Roll roll) {
    Barrier barrier = barriers.get(roll.id());
    if (barrier == null || roll.epoch() != barrier.epoch || !barrier.trusts(roll.reconciled())) {
      return;
    }
    if (barrier.purpose != Purpose.QUERY && roll.squadSize() > barrier.awaited.size()) {
      // An empty or old disk also forgets agents that joined. It starts afresh until it knows them.
      barrier.deadlineMs = Math.min(barrier.deadlineMs, stripe.nowMs() + REPEAT_MS);
      return;
    }
    if (!barrier.unanswered.remove(peer)) {
      return;
    }
    barrier.refilling += roll.refilling() ? 1 : 0;
    barrier.oneHoldsAll |= roll.holdsAll();
    losses.raise(barrier.squad.index, roll.lostMs());
    barrier.heardEnough |= barrier.isEnough(peer, roll);
    for (PeerMessage.Summary summary : roll.summaries()) {
      summaries.onSummary(peer, summary);
      EntryRanges awaited = barrier.awaited.get(replicas.agent(summary.agent()));
      if (awaited != null) {
        awaited.addAll(summary.durable());
      }
    }
    check(roll.id(), barrier);
  }

  public void tick() {
    if (!barriers.isEmpty()) {
      new LinkedHashMap<>(barriers).forEach(this::check);
    }
  }

  private void check(long id, Barrier barrier) {
    if (barrier.epoch != barrier.squad.membership().epoch()) {
      barrier.enterEpoch();
    }
    boolean passed = barrier.isPassed();
    if (passed && barrier.refilling > 1 && !barrier.oneHoldsAll) {
      losses.raise(barrier.squad.index, stripe.clock().nowMs());
      barrier.refilling = 0;
    }
    passed = passed && losses.isStored(barrier.squad.index);
    if (passed || stripe.nowMs() >= barrier.deadlineMs) {
      barriers.remove(id);
      barrier.passed.accept(passed);
    } else if (!barrier.unanswered.isEmpty() && stripe.nowMs() >= barrier.repeatAtMs) {
      barrier.impatient = true;
      call(id, barrier);
    }
  }
}
