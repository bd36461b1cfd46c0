package jigsaw.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class RevocationRunTest {
  @Test
  @Tag("slow")
  void keysAndNodesAreRevokedThroughAnyFaultAtAnyStep() throws InterruptedException {
    Sweep sweep = new Sweep(RevocationRun::run, 1, 75, 3);
    sweep.run(2);

    assertThat(sweep.failures()).isEmpty();
    assertThat(sweep.reached())
        .contains("node revoked", "node drained", "thief refused", "step: lost disk")
        .contains("four voters: restart", "a listed Clear rests on the stolen key")
        .contains("an old disk waits", "an old disk serves");
  }
}
