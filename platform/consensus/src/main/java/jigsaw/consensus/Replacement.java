package jigsaw.consensus;

import io.microraft.impl.state.RaftState;
import io.microraft.transport.Transport;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import jigsaw.consensus.log.Endpoint;
import jigsaw.consensus.log.RaftMembers;
import jigsaw.consensus.log.TargetMembers;
import org.jspecify.annotations.Nullable;

/**
 * The leader's next step towards a {@link TargetMembers}. A new member joins, catches up, fetches
 * the ledger, and only then votes. An old one that still works stays until then, or one failure
 * would leave no majority. A silent one leaves first, because any restart would wait for it at the
 * gate, but not before a majority of those that stay have whole ledgers.
 */
final class Replacement {
  private static final int CAUGHT_UP_WITHIN_ENTRIES = 100;

  private Replacement() {}

  /** The members after the next change, or null if there is none to make yet. */
  static @Nullable RaftMembers nextStep(
      RaftState state, TargetMembers goal, MemberReadiness readiness, Transport transport) {
    RaftMembers now = RaftMembers.of(state.effectiveGroupMembers());
    int self = Endpoint.nodeOf(state.localEndpoint());
    // A leader that is to leave hands over instead, unless it must first give a successor a vote.
    boolean handsOver =
        !goal.members().contains(self) && now.voters().stream().anyMatch(goal.members()::contains);
    if (now.index() > state.commitIndex() || goal.members().isEmpty() || handsOver) {
      return null;
    }
    for (int node : now.all()) {
      if (!now.voters().contains(node)
          && goal.members().contains(node)
          && caughtUp(state, node)
          && readiness.isReady(node, goal)) {
        return new RaftMembers(0, now.all(), with(now.voters(), node));
      }
    }
    for (int node : without(now.all(), self)) {
      List<Integer> voters = without(now.voters(), node);
      long present = voters.stream().filter(v -> v == self || readiness.isReady(v, goal)).count();
      boolean standsIn =
          now.voters().contains(node)
              && !voters.containsAll(goal.members())
              && (readiness.isReady(node, goal) || transport.isReachable(new Endpoint(node)));
      if (!goal.members().contains(node)
          && !standsIn
          && voters.size() >= 2
          && present > voters.size() / 2) {
        return new RaftMembers(0, without(now.all(), node), voters);
      }
    }
    for (int node : goal.members()) {
      if (!now.all().contains(node)) {
        return new RaftMembers(0, with(now.all(), node), now.voters());
      }
    }
    return null;
  }

  /**
   * The members without one that is revoked, or null if there is no such change to make. It waits
   * for nobody: once a log holds it, no gate asks for that node.
   */
  static @Nullable RaftMembers withoutRevoked(RaftState state, IntPredicate revoked) {
    RaftMembers now = RaftMembers.of(state.effectiveGroupMembers());
    for (int node : without(now.all(), Endpoint.nodeOf(state.localEndpoint()))) {
      List<Integer> voters = without(now.voters(), node);
      if (revoked.test(node) && now.index() <= state.commitIndex() && voters.size() >= 2) {
        return new RaftMembers(0, without(now.all(), node), voters);
      }
    }
    return null;
  }

  static boolean isReached(RaftState state, TargetMembers goal) {
    RaftMembers now = RaftMembers.of(state.effectiveGroupMembers());
    return goal.members().isEmpty()
        || (now.voters().containsAll(goal.members()) && goal.members().containsAll(now.all()));
  }

  /** If the leader itself is to leave: a voter that stays, to lead and then remove it. */
  static Optional<Endpoint> successor(
      RaftState state, TargetMembers goal, Transport transport, RandomGenerator random) {
    if (goal.members().contains(Endpoint.nodeOf(state.localEndpoint()))) {
      return Optional.empty();
    }
    return heardVoter(state, goal.members(), transport, random);
  }

  /** Any one of those nodes that votes and is heard. */
  static Optional<Endpoint> heardVoter(
      RaftState state, List<Integer> nodes, Transport transport, RandomGenerator random) {
    List<Endpoint> fit =
        nodes.stream()
            .map(Endpoint::new)
            .filter(node -> state.isVotingMember(node) && transport.isReachable(node))
            .toList();
    return fit.isEmpty() ? Optional.empty() : Optional.of(fit.get(random.nextInt(fit.size())));
  }

  private static boolean caughtUp(RaftState state, int node) {
    long matchIndex = state.leaderState().getFollowerState(new Endpoint(node)).matchIndex();
    return matchIndex > 0 && matchIndex + CAUGHT_UP_WITHIN_ENTRIES >= state.commitIndex();
  }

  private static List<Integer> with(List<Integer> nodes, int added) {
    return Stream.concat(nodes.stream(), Stream.of(added)).sorted().toList();
  }

  private static List<Integer> without(List<Integer> nodes, int removed) {
    return nodes.stream().filter(node -> node != removed).toList();
  }
}
