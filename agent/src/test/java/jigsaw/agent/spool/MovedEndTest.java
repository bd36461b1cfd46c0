package jigsaw.agent.spool;

import static org.assertj.core.api.Assertions.assertThat;

import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.Event;
import jigsaw.core.spec.Mission;
import org.junit.jupiter.api.Test;

class MovedEndTest {
  @Test
  void noMarkerIsOwedForAWindowThatLaterEventsHavePassed() {
    Mission mission = SpoolFuzzTest.MISSION;
    long startMs = mission.startsMs();
    long windowMs = mission.windowMs();
    SpooledLog log = new SpooledLog(0, 0, mission.endingAt(Mission.NO_END));
    Event off = Event.off(startMs, 1, 1, startMs + 4 * windowMs);
    log.add(off.stamped(1, startMs), new ByteWriter());
    log.mark(mission.firstWindow(), true);
    log.add(Event.position(0, 1, 1).stamped(2, off.value()), new ByteWriter());

    log.endAt(startMs + 3 * windowMs);

    assertThat(log.windowEndedBy(startMs + 9 * windowMs)).isFalse();
    log.endAt(Mission.NO_END);
    assertThat(log.nextWindow()).isEqualTo(mission.firstWindow() + 4);
  }
}
