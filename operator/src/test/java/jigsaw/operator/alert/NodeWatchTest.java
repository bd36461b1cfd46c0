package jigsaw.operator.alert;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class NodeWatchTest {
  @Test
  void aNodeThatFailsACheckAsItLeavesIsNotDown() {
    NodeWatch watch = new NodeWatch();
    watch.note("n1", false, 1000);
    watch.note("n4", false, 1000);
    watch.excuseAllBut(List.of("n1"));
    assertThat(watch.nodes(1000 + NodeWatch.DOWN_AFTER_MS))
        .isEqualTo(Map.of("n1", 1000L, "n4", 0L));
  }
}
