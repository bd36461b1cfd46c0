package jigsaw.node.roles;

import static jigsaw.evidence.query.MoveProgress.Status.BEHIND;
import static jigsaw.evidence.query.MoveProgress.Status.CAUGHT_UP;
import static jigsaw.evidence.query.MoveProgress.Status.UNRECONCILED;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import jigsaw.api.configuration.Configuration;
import jigsaw.control.placement.NodeChanges;
import jigsaw.core.spec.Mission;
import jigsaw.evidence.query.MoveProgress;
import jigsaw.wire.Membership;
import jigsaw.wire.Placement;
import org.junit.jupiter.api.Test;

/** One squad moves from node 0 to node 3, and nodes 1 and 2 stay. */
class MoveTrackerTest {
  private static final List<Integer> OLD = List.of(0, 1, 2);
  private static final long AN_HOUR_MS = 3_600_000;

  private final MoveTracker tracker = new MoveTracker();
  private Configuration known = begun();

  @Test
  void theFenceWaitsForAllThreeAndTheEndForBothSurvivors() {
    run(3000, Map.of(1, CAUGHT_UP, 2, CAUGHT_UP, 3, BEHIND));
    assertThat(squad().state()).isEqualTo(Membership.State.LEARNING);
    fence();
    run(1000, Map.of(1, CAUGHT_UP, 2, BEHIND, 3, CAUGHT_UP));
    assertThat(squad().members()).isEqualTo(OLD);
    run(100, Map.of(1, CAUGHT_UP, 2, CAUGHT_UP));
    assertThat(squad().members()).containsExactly(3, 1, 2);
    assertThat(squad().releases(0)).isTrue();
  }

  @Test
  void whatWasReportedBeforeTheFenceDoesNotEndTheMove() {
    fence();
    run(1000, Map.of());
    assertThat(squad().state()).isEqualTo(Membership.State.JOINT);
  }

  @Test
  void theOldNodeVotesAgainSoonAfterASurvivorFails() {
    fence();
    run(2500, Map.of(0, BEHIND, 1, BEHIND, 3, CAUGHT_UP));
    assertThat(squad().voters()).isEqualTo(OLD);
  }

  @Test
  void aSilentNodeIsNeverGivenUp() {
    run(AN_HOUR_MS, Map.of(1, UNRECONCILED, 2, BEHIND, 3, BEHIND));
    assertThat(squad().isLeaverGivenUp()).isFalse();
  }

  @Test
  void aSilentNodeThatAnEarlierReleaseGaveUpIsAwaitedAgain() {
    known =
        known.withPlacement(known.placement().withMemberships(Map.of(0, squad().giveUpLeaver())));
    run(100, Map.of(1, CAUGHT_UP, 2, CAUGHT_UP, 3, CAUGHT_UP));
    assertThat(squad().isLeaverGivenUp()).isFalse();
    assertThat(squad().voters()).isEqualTo(OLD);
  }

  @Test
  void aRevokedNodeIsGivenUpOnlyIfItIsWaitedForAndOnlyWhileItIsSilent() {
    known = NodeChanges.revoke("n0").applyTo(known, 0).next();
    run(10_000, Map.of(1, CAUGHT_UP, 2, CAUGHT_UP, 3, BEHIND));
    assertThat(squad().isLeaverGivenUp()).isFalse();
    run(100, Map.of(1, UNRECONCILED, 2, BEHIND, 3, BEHIND));
    assertThat(squad().isLeaverGivenUp()).isTrue();
    run(100, Map.of(0, BEHIND, 1, UNRECONCILED, 2, BEHIND, 3, BEHIND));
    assertThat(squad().isLeaverGivenUp()).isFalse();
  }

  @Test
  void aDrainGivesUpNoDiskUnlessTheNodeIsRevoked() {
    known = NodeChanges.drain("n0").applyTo(known, 0).next();
    run(AN_HOUR_MS, Map.of(1, UNRECONCILED, 2, BEHIND, 3, BEHIND));
    assertThat(squad().isLeaverGivenUp()).isFalse();

    known = NodeChanges.revoke("n0").applyTo(known, 0).next();
    run(100, Map.of(1, UNRECONCILED, 2, BEHIND, 3, BEHIND));
    run(200, Map.of(1, CAUGHT_UP, 2, CAUGHT_UP, 3, CAUGHT_UP));
    assertThat(squad().members()).containsExactly(3, 1, 2);
    assertThat(squad().releases(0)).isFalse();
  }

  private void fence() {
    run(100, Map.of(1, CAUGHT_UP, 2, CAUGHT_UP, 3, CAUGHT_UP));
    assertThat(squad().voters()).containsExactly(1, 2);
  }

  private Membership squad() {
    return known.placement().membership(0);
  }

  private void run(long ms, Map<Integer, MoveProgress.Status> byNode) {
    for (long left = ms; left > 0; left -= MoveTracker.TICK_MS) {
      byNode.forEach(
          (node, status) ->
              tracker.heard(node, List.of(new MoveProgress(0, squad().epoch(), status))));
      known = known.withPlacement(MoveTracker.apply(tracker.tick(known, true), known.placement()));
    }
  }

  private static Configuration begun() {
    List<Placement.Node> nodes =
        IntStream.range(0, 4)
            .mapToObj(n -> new Placement.Node("n" + n, "s", "h", 1, 2, 3))
            .toList();
    Placement first = new Placement(1, nodes, 1, List.of(OLD), List.of(OLD), OLD, List.of());
    return new Configuration(
        new Mission("m", 1, 0, Mission.NO_END, 10_000, 30, List.of(), List.of(), List.of()),
        first.withMemberships(Map.of(0, first.membership(0).begin(0, 3))));
  }
}
