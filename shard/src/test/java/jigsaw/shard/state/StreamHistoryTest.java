package jigsaw.shard.state;

import static org.assertj.core.api.Assertions.assertThat;

import jigsaw.wire.report.StreamPosition;
import org.junit.jupiter.api.Test;

class StreamHistoryTest {
  private static final Source SOURCE = new Source(1, 0);

  private final StreamHistory history = new StreamHistory();

  /** Seed 1015479: a node that crashed again and again before its next checkpoint. */
  @Test
  void aCheckpointThatEveryRestartGoesOnFromIsRemembered() {
    StreamPosition checkpoint = new StreamPosition(1, 1);
    history.advance(SOURCE, StreamPosition.NONE, checkpoint);
    for (long stream = 2; stream < 100; stream++) {
      StreamPosition opened = new StreamPosition(stream, 1);
      history.advance(SOURCE, checkpoint, opened);
      assertThat(history.includes(SOURCE, checkpoint)).as("after stream %d", stream).isTrue();
      assertThat(history.positionOf(SOURCE)).isEqualTo(opened);
    }
    assertThat(history.includes(SOURCE, new StreamPosition(1, 2))).as("never taken").isFalse();
    assertThat(history.includes(SOURCE, new StreamPosition(2, 1))).as("long unused").isFalse();
  }
}
