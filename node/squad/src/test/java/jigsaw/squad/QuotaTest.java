package jigsaw.squad;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import jigsaw.squad.ingest.Quota;
import org.junit.jupiter.api.Test;

class QuotaTest {
  private static final int FRAME_BYTES = 16_000;

  private final Quota quota = new Quota();

  private long framesTaken(int offered, long spanMs, long nowMs) {
    return IntStream.range(0, offered).filter(_ -> quota.take(FRAME_BYTES, spanMs, nowMs)).count();
  }

  @Test
  void aFloodGetsOneBurstAndThenTheRate() {
    assertThat(framesTaken(5000, 1, -7000)).isEqualTo(1048);
    assertThat(framesTaken(5000, 1, -6000)).isEqualTo(8);
  }

  @Test
  void anOrdinaryBacklogIsNeverHeldUp() {
    framesTaken(5000, 1, 0);
    assertThat(framesTaken(100_000, 50_000, 0)).isEqualTo(100_000);
  }
}
