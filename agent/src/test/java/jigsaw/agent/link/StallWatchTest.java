package jigsaw.agent.link;

import static org.assertj.core.api.Assertions.assertThat;

import jigsaw.core.log.RangeSet;
import org.junit.jupiter.api.Test;

class StallWatchTest {
  @Test
  void patienceOutlastsSlowProgressAndEndsWhenAllIsAnswered() {
    StallWatch watch = new StallWatch();
    assertThat(watch.stalled(RangeSet.of(1, 9), 0)).isFalse();
    assertThat(watch.stalled(RangeSet.of(1, 9), 5000)).isTrue();
    assertThat(watch.stalled(RangeSet.of(2, 9), 6000)).isFalse();
    assertThat(watch.stalled(RangeSet.of(2, 9), 15_000)).isFalse();

    assertThat(watch.stalled(new RangeSet(), 15_500)).isFalse();
    assertThat(watch.stalled(RangeSet.of(10, 19), 16_000)).isFalse();
    assertThat(watch.stalled(RangeSet.of(10, 19), 21_000)).isTrue();
  }
}
