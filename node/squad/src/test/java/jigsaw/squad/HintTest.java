package jigsaw.squad;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HintTest {
  @Test
  void anAgentThatTurnsUpInAHotPlaceIsToldBeforeItsFrameIsDurable() {
    TestCluster cluster = new TestCluster(1);
    TestLink first = cluster.connect(0, 0);
    first.send(cluster.emission(0, 1, 99));
    cluster.await(() -> first.hotRules == 1, 500);
    TestLink later = cluster.connect(1, 0);
    cluster.world.runFor(200);

    cluster.node(0).disk().holdSyncs(100);
    later.send(cluster.emission(1, 1, 0));
    cluster.world.runFor(10);

    assertThat(later.hotRules).isEqualTo(1);
    assertThat(later.ackedEvents.isEmpty()).isTrue();
  }
}
