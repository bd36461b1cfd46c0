package jigsaw.agent;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReturnFromOffTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void theEventThatEndsAnOffSurvivesAPowerCutOnceItIsAnswered(long seed) {
    LineRig robot = new LineRig(seed, 10_000, 2000);
    robot.work(5);
    robot.tell(Line.of(Event.off(robot.rig.systemMs(), LineRig.LAT, LineRig.LON, Event.NO_UNTIL)));
    robot.world.runFor(5000);

    List<Receipt> receipts = new ArrayList<>();
    robot.rig.submit(robot.picture(0), receipts);
    robot.world.runUntil(() -> !receipts.isEmpty(), 1000);
    assertThat(receipts.getFirst().refusal()).isNull();
    robot.reboot(1000, 0);
    robot.work(15);

    assertThat(robot.stored(EventType.COLLECT)).hasSize(1);
  }

  /** The library answers before the sync, so the cut comes at each moment from then until after. */
  @ParameterizedTest
  @ValueSource(longs = {0, 1, 2, 5, 10, 50, 250, 1500})
  void oneThatTheLibraryHasAnsweredIsStoredOrInDoubtAfterAPowerCut(long cutAfterMs) {
    LineRig robot = new LineRig(cutAfterMs, 10_000, 2000);
    robot.work(5);
    robot.tell(robot.off(Event.NO_UNTIL));
    robot.world.runFor(5000);

    long takenMs = robot.world.wallMs();
    assertThat(robot.tell(robot.picture(0)).refusal()).isNull();
    robot.world.runFor(cutAfterMs);
    robot.reboot(1000, 0);
    robot.work(15);

    if (cutAfterMs > 1000 || !robot.doubtsPictureAt(takenMs)) {
      assertThat(robot.stored(EventType.COLLECT))
          .extracting(Event::timeMs)
          .containsExactly(takenMs);
    }
    robot.squad.assertSealed();
  }

  @Test
  void aReturnThatASlowerFeedDatesEarlierEndsWhatTheOffExcuses() {
    LineRig robot = new LineRig();
    robot.tell(robot.alive().numbered("camera", 0).concerning(Concerns.COLLECT));
    robot.work(5, line -> robot.numbered(line).concerning(Concerns.POSITION));
    robot.tell(robot.numbered(robot.off(Event.NO_UNTIL)));
    robot.world.runFor(10_000);
    long emittedMs = robot.world.wallMs() - 2000;
    robot.tell(robot.picture(0).numbered("camera", 1));
    robot.tell(robot.numbered(robot.position(4000)));
    robot.work(5, robot::numbered);
    robot.tell(robot.alive().numbered("camera", 1));
    robot.world.runFor(2000);

    assertThat(robot.squad.blinds())
        .filteredOn(blind -> Concerns.of(blind).emissions())
        .anyMatch(blind -> blind.timeMs() <= emittedMs && emittedMs < blind.value());
  }
}
