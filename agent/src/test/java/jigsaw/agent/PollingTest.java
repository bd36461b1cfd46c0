package jigsaw.agent;

import static org.assertj.core.api.Assertions.assertThat;

import jigsaw.agent.FakeSquad.Arrival;
import jigsaw.core.log.Event;
import jigsaw.wire.agent.ToAgent;
import org.junit.jupiter.api.Test;

/** When an agent lets its replica read it on the tick, and where urgent events go then. */
class PollingTest {
  private final Rig rig = new Rig(1);
  private final FakeSquad squad = rig.squad;

  @Test
  void anUrgentEventTakesTheStandbyAndRoutineOnesThePolledLink() {
    rig.work(12_000);
    Event urgent = rig.cross();
    rig.idle(100);
    Event routine = rig.step();
    rig.idle(1000);

    assertThat(squad.polled).containsExactly(0);
    assertThat(squad.arrivalsOf(urgent.seq())).extracting(Arrival::node).containsExactly(1);
    assertThat(squad.arrivalsOf(routine.seq())).extracting(Arrival::node).containsExactly(0);
  }

  @Test
  void aHintHurriesWhatMayStillWaitForTheTick() {
    rig.work(12_000);
    squad.withholding.add(0);
    Event routine = rig.step();
    while (squad.arrivalsOf(routine.seq()).isEmpty()) {
      rig.world.runFor(5);
    }
    squad.links.getFirst().send(new ToAgent.Hint(1).encode());
    rig.world.runFor(10);

    assertThat(squad.arrivalsOf(routine.seq()))
        .map(arrival -> arrival.node() + " " + arrival.frame().urgent())
        .containsExactly("0 false", "1 true");
  }

  @Test
  void theOnlyLinkIsReadAtOnce() {
    rig.work(12_000);
    rig.world.machine(1).kill();
    rig.world.machine(2).kill();
    rig.work(1000);
    Event urgent = rig.cross();
    rig.idle(20);

    assertThat(squad.polled).isEmpty();
    assertThat(squad.arrivalOf(urgent.seq()).node()).isZero();
  }

  @Test
  void anUrgentEventThatTheStandbyLeavesUnansweredTakesTheOtherLink() {
    rig.work(12_000);
    squad.withholding.add(1);
    Event urgent = rig.cross();
    rig.idle(120);

    assertThat(squad.arrivalsOf(urgent.seq())).extracting(Arrival::node).containsExactly(1, 0);
    assertThat(squad.polled).isEmpty();
  }

  @Test
  void aStandbyThatWasSuspectIsNotReliedOnAtOnce() {
    rig.work(12_000);
    squad.links.getFirst().send(new ToAgent.Nudge(1).encode());
    rig.work(3000);
    assertThat(squad.arrivalOf(crossed().seq()).node()).isZero();

    rig.work(5000);
    assertThat(squad.arrivalOf(crossed().seq()).node()).isEqualTo(1);
  }

  private Event crossed() {
    Event urgent = rig.cross();
    rig.idle(100);
    return urgent;
  }
}
