package jigsaw.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import jigsaw.api.configuration.Order;
import jigsaw.control.admin.Administration;
import jigsaw.control.admin.Outcome;
import jigsaw.control.orders.MissionChanges;
import jigsaw.core.spec.Mission;
import jigsaw.host.sim.World;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An end of service reaches every shard before the window from which it counts is judged. */
class OrderFenceTest {
  /** Enough for several seconds. */
  private static final int MOST_NOTES = 2000;

  private final World world = new World(1);
  private final Setup setup = Setup.draw(new Random(1));
  private final SimNodes cluster = new SimNodes(Stage.of(world, setup));
  private final Mission mission = setup.mission();

  @BeforeEach
  void awaitServing() {
    for (int looks = 0; looks < 100 && !cluster.awaited().isEmpty(); looks++) {
      world.runFor(100);
    }
    assertThat(cluster.awaited()).isEmpty();
  }

  @Test
  void itCountsFromAWindowThatNoShardHasLookedAt() {
    long givenMs = world.wallMs();
    assertThat(commits(MissionChanges.SOON)).isTrue();
    assertThat(orders().current().mission().service(0).leavesMs())
        .isGreaterThanOrEqualTo(givenMs + 3000 + mission.windowMs() / 2);
  }

  @Test
  void itWaitsForAShardThatCannotBeFencedEvenIfItIsAboutThePast() {
    world.network().dropIf((_, _, topic, _) -> topic.startsWith("raft-shard"));
    assertThat(commits(MissionChanges.SOON)).isFalse();
    assertThat(commits(mission.startsMs())).isFalse();
  }

  @Test
  void itGetsItsTurnAmongOrdersThatNeedNoFenceAndNeverPause() {
    List<String> noted = new ArrayList<>();
    for (int node : cluster.placement().controlMembers()) {
      noteForEver(node, 0, noted);
    }
    world.runFor(20);
    long givenMs = world.wallMs();
    assertThat(commits(MissionChanges.SOON)).isTrue();
    assertThat(world.wallMs() - givenMs).isLessThan(1000);

    int before = noted.size();
    assertThat(world.runUntil(() -> noted.size() > before + 3, 200)).isTrue();
  }

  private void noteForEver(int node, int count, List<String> noted) {
    var _ =
        Objects.requireNonNull(cluster.node(node))
            .administration()
            .commit(
                new Order(node + " " + count, "operator", "note", "a test"),
                (current, _) -> new Outcome(current, List.of()))
            .thenAccept(
                entry -> {
                  noted.add(entry.order().id());
                  if (noted.size() < MOST_NOTES) {
                    noteForEver(node, count + 1, noted);
                  }
                });
  }

  private boolean commits(long fromMs) {
    CompletableFuture<?> order =
        orders()
            .commit(
                new Order("from " + fromMs, "operator", "agent-retire", "a test"),
                MissionChanges.end(mission.agents().getFirst().name(), fromMs, false));
    return world.runUntil(order::isDone, 20_000) && !order.isCompletedExceptionally();
  }

  private Administration orders() {
    return Objects.requireNonNull(cluster.node(cluster.placement().controlMembers().getFirst()))
        .administration();
  }
}
