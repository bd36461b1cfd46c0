package jigsaw.evidence.intake;

import static org.assertj.core.api.Assertions.assertThat;

import jigsaw.wire.Timings;
import org.junit.jupiter.api.Test;

class IntakeMeterTest {
  @Test
  void operatorsSeeAWaitThatIsBeyondWhatAgentsAreTold() {
    IntakeMeter meter = new IntakeMeter();
    meter.tick(0, Timings.BEHIND_MS);
    assertThat(meter.behindMs()).isZero();

    meter.tick(20_000, 20_000);

    assertThat(meter.lagMs()).isEqualTo(Timings.MOST_LAG_MS);
    assertThat(meter.behindMs()).isEqualTo(20_000);
  }
}
