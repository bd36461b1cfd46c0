package jigsaw.agent.spool;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.DigestChain;
import jigsaw.core.log.Event;
import jigsaw.core.log.RangeSet;
import jigsaw.core.spec.Mission;
import org.junit.jupiter.api.Test;

class MovedEndTest {
  @Test
  void noMarkerIsOwedForAWindowThatLaterEventsHavePassed() {
    Mission mission = SpoolFuzzTest.MISSION;
    long startMs = mission.startsMs();
    long windowMs = mission.windowMs();
    SpooledLog log = new SpooledLog(0, 0, mission.endingAt(Mission.NO_END), true);
    Event off = Event.off(startMs, 1, 1, startMs + 4 * windowMs);
    log.add(off.stamped(1, startMs), new ByteWriter());
    log.mark(mission.firstWindow(), true);
    log.add(Event.position(0, 1, 1).stamped(2, off.value()), new ByteWriter());

    log.endAt(startMs + 3 * windowMs);

    assertThat(log.windowEndedBy(startMs + 9 * windowMs)).isFalse();
    log.endAt(Mission.NO_END);
    assertThat(log.nextWindow()).isEqualTo(mission.firstWindow() + 4);
  }

  @Test
  void eventsThatWereAcknowledgedAfterTheEndStayInTheDigestThroughARestart() {
    Mission mission = SpoolFuzzTest.MISSION;
    long windowMs = mission.windowMs();
    Mission ended = mission.endingAt(mission.startsMs() + windowMs);
    SpooledLog log = new SpooledLog(0, 0, ended, true);
    DigestChain expected = new DigestChain(windowMs);
    log.mark(mission.firstWindow(), true);
    long timeMs = ended.endsMs();
    for (long seq = 1; seq <= 3000; seq++) {
      timeMs += windowMs / 400;
      Event event = Event.position(0, (int) seq, 1).stamped(seq, timeMs);
      log.add(event, new ByteWriter());
      expected.add(event);
      log.acknowledge(RangeSet.of(seq, seq), new RangeSet());
    }
    assertThat(log.heldBytes()).isLessThan(4000);
    byte[] snapshot = SpoolFormat.snapshot(ended, List.of(log)).get();

    SpooledLog again = new SpooledLog(0, 0, mission.endingAt(Mission.NO_END), true);
    SpoolFormat.restore(ended, List.of(again), new ByteReader(snapshot));

    assertThat(again.mark(again.nextWindow(), true).digest()).isEqualTo(expected.close());
  }
}
