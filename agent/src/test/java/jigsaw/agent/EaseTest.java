package jigsaw.agent;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import jigsaw.core.log.Event;
import jigsaw.wire.agent.ToAgent;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A stay waits for a hint only while one would come in time. All times are simulated. */
class EaseTest {
  private final Rig rig = new Rig(1);

  @Test
  void anEasedStayTravelsWithTheRoutineEvents() {
    Event stay = easedStay();
    rig.idle(1500);

    assertThat(waitMs(stay)).isBetween(800L, 1000L);
  }

  @Test
  void aHintCallsForItAtOnce() {
    Event stay = easedStay();
    tell(new ToAgent.Hint(1));
    rig.idle(1500);

    assertThat(waitMs(stay)).isLessThan(10);
  }

  @Test
  void aDemandCallsForOneFrameAndNoneFollowItsWithdrawal() {
    Event stay = easedStay();
    tell(new ToAgent.Hint(0, Map.of(0, stay.timeMs())));
    rig.idle(50);
    Event next = rig.step();
    tell(ToAgent.Hint.NONE);
    rig.idle(50);
    Event later = rig.step();
    rig.idle(1500);

    assertThat(waitMs(stay)).isLessThan(10);
    assertThat(List.of(next, later))
        .noneMatch(event -> rig.squad.arrivalOf(event.seq()).frame().urgent());
  }

  @Test
  void aDemandHurriesTheRoutineBatchThatWaitsForItsSync() {
    Event stay = easedStay();
    rig.onLoop(() -> rig.agent().flush());
    tell(new ToAgent.Hint(0, Map.of(0, stay.timeMs())));
    rig.idle(1500);
    assertThat(rig.squad.arrivalOf(stay.seq()).frame().urgent()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHintForFarAgentsCallsForNothingOnAShortLink(boolean far) {
    rig.robot.radio().delay(far ? 40_000 : 100, 0);
    easedStay();
    tell(new ToAgent.Hint(0, Map.of(), 1));
    rig.idle(100);
    Event next = rig.step();
    rig.idle(1500);
    assertThat(rig.squad.arrivalOf(next.seq()).frame().urgent()).isEqualTo(far);
  }

  @Test
  void theEndOfTheEaseCallsForItToo() {
    Event stay = easedStay();
    tell(new ToAgent.Ease(0));
    rig.idle(1500);

    assertThat(waitMs(stay)).isLessThan(30);
  }

  @Test
  void andTheLossOfTheNodeThatWouldHaveHinted() {
    Event stay = easedStay();
    rig.world.machine(0).kill();
    rig.idle(1500);

    assertThat(waitMs(stay)).isLessThan(30);
  }

  @Test
  void onARadioAStayWaitsForAHintAndThatBringsItWithinTheBound() {
    rig.robot.radio().delay(40_000, 0);
    Event unhinted = easedStay();
    rig.idle(1500);
    assertThat(waitMs(unhinted)).isBetween(800L, 1000L);

    Event hinted = rig.step();
    tell(new ToAgent.Hint(1));
    rig.idle(1500);
    assertThat(waitMs(hinted)).isLessThan(2 * 40 + 10);
  }

  @Test
  void onAVeryLongLinkNothingWaitsForAHint() {
    rig.robot.radio().delay(80_000, 0);
    Event stay = easedStay();
    rig.idle(1500);

    assertThat(waitMs(stay)).isLessThan(250 + 80);
  }

  private Event easedStay() {
    rig.inCell = true;
    rig.work(5000);
    tell(new ToAgent.Ease(1));
    rig.work(1000);
    rig.idle(1000);
    return rig.step();
  }

  private void tell(ToAgent message) {
    rig.squad.links.forEach(link -> link.send(message.encode()));
  }

  private long waitMs(Event event) {
    return rig.squad.arrivalOf(event.seq()).atMs() - event.timeMs();
  }
}
