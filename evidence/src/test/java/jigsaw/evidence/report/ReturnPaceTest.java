package jigsaw.evidence.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReturnPaceTest {
  private final ReturnPace pace = new ReturnPace();

  private long takenOfTwenty(long nowMs, long delayMs) {
    return IntStream.range(0, 20).filter(_ -> pace.takes(nowMs, delayMs, 20)).count();
  }

  @Test
  void aPromptStripeTakesAQuarterInEachRound() {
    assertThat(takenOfTwenty(0, 10)).isEqualTo(5);
    assertThat(takenOfTwenty(1000, 10)).isZero();
    assertThat(takenOfTwenty(2500, 10)).isEqualTo(5);
  }

  @Test
  void aBusyOneWaitsForAMinuteAndOneThatStallsForGood() {
    for (long nowMs = 0; nowMs < 60_000; nowMs += 2500) {
      assertThat(takenOfTwenty(nowMs, 80)).isZero();
    }
    assertThat(takenOfTwenty(60_000, 200)).isZero();
    assertThat(takenOfTwenty(62_500, 80)).isEqualTo(5);
  }
}
