package jigsaw.swarm.play;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class DelaysTest {
  @Test
  void aStallIsFoundAtItsTimeAfterTalliesAreAdded() {
    Tally share = new Tally();
    share.lateness.record(1000, 100, 98);
    share.lateness.record(2000, 40_000, 1);
    share.lateness.record(2030, 15_000, 1);
    Tally total = new Tally();
    total.add(share.encode());
    Delays lateness = total.report(List.of()).lateness();

    assertThat(lateness.worstMs(2042, 2100)).isEqualTo(40);
    assertThat(lateness.worstMs(900, 1999)).isZero();
    assertThat(lateness.worstMs(2046, 3000)).isZero();
    assertThat(lateness.percentileMs(50)).isEqualTo(0.1);
  }
}
