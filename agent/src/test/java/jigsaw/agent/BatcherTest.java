package jigsaw.agent;

import static org.assertj.core.api.Assertions.assertThat;

import jigsaw.core.log.Event;
import org.junit.jupiter.api.Test;

class BatcherTest {
  @Test
  void anUrgentEventTakesAlongTheBatchThatWaitsForItsSync() {
    Rig rig = new Rig(1);
    rig.work(2000);
    Event routine = rig.step();
    rig.onLoop(() -> rig.agent().flush());
    Event urgent = rig.cross();
    rig.idle(2000);

    assertThat(rig.squad.arrivalsOf(routine.seq()))
        .containsExactly(rig.squad.arrivalOf(urgent.seq()))
        .allMatch(arrival -> arrival.frame().urgent());
    assertThat(rig.agent().allAnswered()).isTrue();
  }
}
