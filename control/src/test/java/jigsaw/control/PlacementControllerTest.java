package jigsaw.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import jigsaw.api.configuration.Configuration;
import jigsaw.control.placement.NodeChanges;
import jigsaw.control.placement.PlacementPlanner;
import jigsaw.core.spec.Mission;
import jigsaw.wire.Membership;
import jigsaw.wire.Placement;
import org.junit.jupiter.api.Test;

/** Which moves begin and which are cancelled, as seen at the first squad of five nodes. */
class PlacementControllerTest {
  private final Mission mission = Fleets.mission(150);
  private Configuration now =
      new Configuration(mission, PlacementPlanner.plan(mission, Fleets.nodes(5, 1), 2));
  private final List<Integer> old = squad().members();
  private int absentAfterMs = Integer.MAX_VALUE;

  @Test
  void aSquadShrinksWhileOneMemberIsSilentEvenAsItMovesAndGrowsWhenThatIsBack() {
    absentAfterMs = 500;
    settleWithout(old.get(0));
    assertThat(squad().isMoving()).isTrue();
    assertThat(squad().voters()).containsExactly(old.get(1), old.get(2));
    settleWithout(old.get(0), old.get(1));
    assertThat(squad().voters()).containsExactly(old.get(1), old.get(2));
    settleWithout();
    assertThat(squad().voters()).isEqualTo(old);
  }

  @Test
  void aDrainedNodeStaysAMemberWhileItsSuccessorLearns() {
    drain(old.get(0));
    settleWithout();
    assertThat(squad().state()).isEqualTo(Membership.State.LEARNING);
    assertThat(squad().voters()).isEqualTo(old);
    assertThat(now.placement().holdsAnything(old.get(0))).isTrue();
    assertThat(NodeChanges.hasPlannedMoves(now)).isTrue();
  }

  @Test
  void aDrainMovesAnEighthOfTheSquadsAtATimeAndADeathAllAtOnce() {

    Configuration first =
        new Configuration(mission, PlacementPlanner.plan(mission, Fleets.nodes(4, 1), 2));
    int squads = first.placement().squadReplicas().size();
    now = first;
    settleWithout(3);
    assertThat(movingSquads()).hasSizeGreaterThan(Math.max(8, squads / 2));

    now = first;
    drain(3);
    for (settleWithout(); now.placement().hasMoves(); settleWithout()) {
      assertThat(movingSquads()).hasSizeLessThanOrEqualTo(Math.max(8, squads / 8));
      int squad = movingSquads().getFirst();
      Membership next = now.placement().membership(squad).advance();
      now = now.withPlacement(now.placement().withMemberships(Map.of(squad, next)));
    }
    assertThat(now.placement().squadReplicas()).noneMatch(members -> members.contains(3));
  }

  private List<Integer> movingSquads() {
    return now.placement().memberships().entrySet().stream()
        .filter(entry -> entry.getValue().isMoving())
        .map(Map.Entry::getKey)
        .toList();
  }

  @Test
  void aSquadLosesNoSecondReplicaUntilItsMoveHasEnded() {
    drain(old.get(0));
    drain(old.get(1));
    settleWithout();
    Membership first = squad();
    assertThat(first.destination()).containsAnyOf(old.get(0), old.get(1));

    take(first.advance());
    take(squad().advance());
    settleWithout();
    assertThat(squad().destination()).doesNotContain(old.get(0), old.get(1));
  }

  @Test
  void aMoveWhoseLearnerDiesBeginsAgainWithAnother() {
    drain(old.get(0));
    settleWithout();
    int learner = squad().learner();
    settleWithout(learner);
    assertThat(squad().members()).isEqualTo(old);
    assertThat(squad().learner()).isNotIn(learner, Membership.NOBODY);
  }

  @Test
  void aDeadSurvivorIsReplacedBeforeALivingLeaver() {
    drain(old.get(0));
    settleWithout();
    settleWithout(old.get(1));
    assertThat(squad().leaver()).isEqualTo(old.get(1));
  }

  @Test
  void aSquadWithTwoDeadMembersKeepsItsLearner() {
    settleWithout(old.get(0));
    Membership begun = squad();
    settleWithout(old.get(0), old.get(1));
    assertThat(begun.isMoving()).isTrue();
    assertThat(squad()).isEqualTo(begun);
  }

  @Test
  void aSpareOnASurvivorsHostTakesNoSecondCopyThere() {
    now = new Configuration(mission, PlacementPlanner.plan(mission, Fleets.nodes(3, 1), 2));
    now =
        NodeChanges.add(new Placement.Node("n3", "site0", "host1", 4, 5, 6)).applyTo(now, 0).next();

    assertThatThrownBy(() -> drain(0)).hasMessageContaining("another host");
    settleWithout(0, 4);
    assertThat(now.placement().hasMoves()).isFalse();

    drain(1);
    settleWithout(4);
    assertThat(squad().destination()).containsExactlyInAnyOrder(0, 2, 3);
  }

  @Test
  void aSilentSitesCopiesMoveToNoOtherSiteUnasked() {
    now = new Configuration(mission, PlacementPlanner.plan(mission, Fleets.nodes(9, 3), 2));
    Placement before = now.placement();
    settleWithout(2, 5, 8);
    assertThat(now.placement().hasMoves()).isFalse();
    assertThat(Fleets.setsOf(now.placement())).isEqualTo(Fleets.setsOf(before));
  }

  @Test
  void aDrainThatNeedsFewerSitesSaysSoAndRebalancingSpreadsEverySetAgain() {
    now = new Configuration(mission, PlacementPlanner.plan(mission, Fleets.nodes(4, 3), 2));
    assertThat(NodeChanges.drain("n0").applyTo(now, 0).changes()).containsExactly("- node n0");
    assertThat(NodeChanges.drain("n2").applyTo(now, 0).changes())
        .anyMatch(change -> change.contains("fewer sites"));
    drain(2);
    finishMoves();
    assertThat(sitesOfEachSet()).containsOnly(2L);

    now =
        NodeChanges.add(new Placement.Node("n4", "site2", "host4", 1, 2, 3)).applyTo(now, 0).next();
    now = NodeChanges.rebalance().applyTo(now, 0).next();
    finishMoves();
    assertThat(NodeChanges.isRebalancing(now)).isFalse();
    assertThat(sitesOfEachSet()).containsOnly(3L);
  }

  @Test
  void rebalancingGivesAddedNodesRaftMembers() {
    now = new Configuration(mission, PlacementPlanner.plan(mission, Fleets.nodes(3, 1), 2));
    for (Placement.Node added : Fleets.nodes(6, 1).subList(3, 6)) {
      now = NodeChanges.add(added).applyTo(now, 0).next();
    }
    now = NodeChanges.rebalance().applyTo(now, 0).next();
    finishMoves();
    assertThat(now.placement().controlMembers())
        .doesNotContainAnyElementsOf(now.placement().shardMembers().getFirst());
  }

  private List<Long> sitesOfEachSet() {
    List<Placement.Node> nodes = now.placement().nodes();
    return now.placement()
        .sets()
        .map(set -> set.stream().map(node -> nodes.get(node).site()).distinct().count())
        .toList();
  }

  private void finishMoves() {
    for (settleWithout(); now.placement().hasMoves(); settleWithout()) {
      Map<Integer, Membership> next = new TreeMap<>(now.placement().memberships());
      next.values().removeIf(squad -> !squad.isMoving());
      next.replaceAll((_, squad) -> squad.advance());
      now = now.withPlacement(now.placement().withMemberships(next));
    }
  }

  private Membership squad() {
    return now.placement().membership(0);
  }

  private void take(Membership next) {
    now = now.withPlacement(now.placement().withMemberships(Map.of(0, next)));
  }

  private void drain(int node) {
    now = NodeChanges.drain("n" + node).applyTo(now, 0).next();
  }

  /** Takes steps until none is due. */
  private void settleWithout(Integer... dead) {
    Liveness liveness = new Liveness(absentAfterMs, 1000);
    IntStream.range(0, 20).forEach(_ -> liveness.tick(true));
    IntStream.range(0, now.placement().nodes().size())
        .filter(node -> !List.of(dead).contains(node))
        .forEach(liveness::heard);
    liveness.live().forEach(node -> liveness.answered(node, liveness.rollCall()));
    for (int left = 10; left > 0; left--) {
      now = PlacementController.next(now, liveness).map(step -> step.outcome().next()).orElse(now);
    }
    assertThat(PlacementController.next(now, liveness)).isEmpty();
  }
}
