package jigsaw.evidence.state;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ClockOffsetTest {
  private final ClockOffset offset = new ClockOffset();

  @Test
  void pingsThatAJamHeldUpDoNotMakeAClockLookSlow() {
    offset.read(9990, 10_000);
    for (long sentMs = 11_000; sentMs < 12_000; sentMs += 100) {
      offset.read(sentMs, 14_000);
    }
    offset.read(30_000, 36_000);

    assertThat(offset.ms()).isEqualTo(-10);
  }

  @Test
  void aClockThatFallsBehindShowsAtTheSecondReadingAndOneThatJumpsAheadAtTheFirst() {
    offset.read(5000, 5000);
    offset.read(8000, 10_000);
    offset.read(8990, 11_000);
    assertThat(offset.ms()).isEqualTo(-2010);

    offset.read(15_000, 12_000);
    assertThat(offset.ms()).isEqualTo(3000);
  }
}
