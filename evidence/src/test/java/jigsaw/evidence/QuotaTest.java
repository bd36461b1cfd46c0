package jigsaw.evidence;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import jigsaw.evidence.state.Quota;
import org.junit.jupiter.api.Test;

class QuotaTest {
  private static final int FRAME_BYTES = 16_000;

  private final Quota quota = new Quota();
  private long roomBytes = 1L << 40;

  private long framesTaken(int offered, long spanMs, long nowMs) {
    return framesTaken(offered, spanMs, 100_000 * 50_000L, nowMs);
  }

  private long framesTaken(int offered, long spanMs, long missionAgeMs, long nowMs) {
    return IntStream.range(0, offered)
        .filter(_ -> quota.take(FRAME_BYTES, spanMs, missionAgeMs, roomBytes, nowMs))
        .count();
  }

  @Test
  void spreadDatesBuyNoMoreThanTheRateSinceTheMissionBegan() {
    // Eight frames for each second of the mission and of the hour before it, and the burst.
    assertThat(framesTaken(100_000, 50_000, 60_000, 0)).isEqualTo(8 * 3660 + 1048);
    assertThat(framesTaken(100_000, 50_000, 61_000, 1000)).isEqualTo(8 + 8);
  }

  @Test
  void aBacklogFromBeforeTheMissionIsNotHeldUp() {
    assertThat(framesTaken(5000, 50_000, -86_400_000, 0)).isEqualTo(5000);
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

  @Test
  void oneBacklogLeavesMostOfANearlyFullDiskToOthers() {
    roomBytes = 24L * 200 * FRAME_BYTES;
    assertThat(framesTaken(100_000, 50_000, 0)).isEqualTo(200);
  }
}
