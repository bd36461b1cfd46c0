package jigsaw.agent;

import static org.assertj.core.api.Assertions.assertThat;

import jigsaw.core.log.Event;
import jigsaw.wire.agent.ToAgent;
import org.junit.jupiter.api.Test;

class BatcherTest {
  @Test
  void onALongLinkANewcomersNextEventsDoNotWaitForTheirHint() {
    Rig rig = new Rig(1);
    rig.robot.radio().delay(40_000, 0);
    rig.work(5000);
    rig.cross();
    rig.world.runFor(100);
    Event next = rig.step();
    rig.world.runFor(100);
    Event later = rig.step();
    rig.idle(1000);

    assertThat(rig.squad.arrivalOf(next.seq()).atMs() - next.timeMs()).isLessThan(50);
    assertThat(rig.squad.arrivalOf(later.seq()).frame().urgent()).isFalse();
  }

  @Test
  void onALongLinkAHintOutlivesItsWithdrawalByAMoment() {
    Rig rig = new Rig(1);
    rig.robot.radio().delay(40_000, 0);
    rig.inCell = true;
    rig.work(2000);
    for (long mask : new long[] {1, 0}) {
      rig.squad.links.forEach(link -> link.send(new ToAgent.Hint(mask).encode()));
      rig.idle(200);
    }
    Event next = rig.step();
    rig.idle(200);
    Event later = rig.step();
    rig.idle(1000);

    assertThat(rig.squad.arrivalOf(next.seq()).frame().urgent()).isTrue();
    assertThat(rig.squad.arrivalOf(later.seq()).frame().urgent()).isFalse();
  }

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
