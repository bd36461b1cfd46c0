package jigsaw.robot.mavlink;

import static org.assertj.core.api.Assertions.assertThat;

import io.dronefleet.mavlink.common.GlobalPositionInt;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.LongPredicate;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.robot.mavlink.packet.Frame;
import org.junit.jupiter.api.Test;

/** An autopilot sends a position every 100 ms, and a camera a heartbeat at each half past. */
class CaptureWatchTest {
  private static final int AUTOPILOT = 1;
  private static final int CAMERA = 100;
  private static final int COMPANION = 191;
  private static final Object POSITION = GlobalPositionInt.builder().build();

  private final List<Event> recorded = new ArrayList<>();
  private long longestHoldMs;

  @Test
  void aHealthyVehicleIsBlindOnlyUntilItsCameraIsFirstHeard() {
    fly(Set.of(), CAMERA, _ -> false, _ -> false);
    assertThat(blindSpans()).containsExactly(List.of(0L, 500L));
    assertThat(recorded.getLast().timeMs()).isEqualTo(39_500);
    assertThat(longestHoldMs).isLessThan(1000);
  }

  @Test
  void aLostCameraPacketIsBlindBeforeAnyLaterEventIsRecorded() {
    fly(Set.of(), CAMERA, _ -> false, ms -> ms == 9500);
    assertThat(blindSpans()).containsExactly(List.of(0L, 500L), List.of(8500L, 10_500L));
  }

  @Test
  void aLostAutopilotPacketMayHaveBeenACapture() {
    fly(Set.of(), CAMERA, ms -> ms == 9500, _ -> false);
    assertThat(blindSpans()).containsExactly(List.of(0L, 500L), List.of(9400L, 9600L));
  }

  @Test
  void aSilentCameraIsBlindWhilePositionsGoOn() {
    fly(Set.of(), CAMERA, _ -> false, ms -> ms > 10_000 && ms < 30_000);
    assertThat(blindSpans()).containsExactly(List.of(0L, 500L), List.of(9500L, 30_500L));
    assertThat(recorded).filteredOn(Event::hasFix).hasSize(396);
    assertThat(longestHoldMs).isLessThanOrEqualTo(CaptureWatch.MAX_HOLD_MS);
  }

  @Test
  void onlyNamedComponentsAreWatchedEvenIfNeverHeard() {
    fly(Set.of(COMPANION), COMPANION, ms -> ms == 9500, ms -> ms < 5000);
    assertThat(blindSpans()).containsExactly(List.of(0L, 5500L));
  }

  private void fly(
      Set<Integer> named, int camera, LongPredicate autopilotLost, LongPredicate cameraLost) {
    CaptureWatch watch = new CaptureWatch(named, true, 0);
    for (long ms = 0; ms < 40_000; ms += 100) {
      if (!autopilotLost.test(ms)) {
        Frame frame = new Frame(1, AUTOPILOT, (int) (ms / 100 % 256), POSITION, 0, 0);
        watch.hear(frame, ms);
        watch.hold(Event.position(ms, 10, 20));
      }
      if (ms % 1000 == 500 && !cameraLost.test(ms)) {
        watch.hear(new Frame(1, camera, (int) (ms / 1000), null, 0, 0), ms);
      }
      for (Event event : watch.release(ms, ms)) {
        recorded.add(event);
        if (event.hasFix() && event.timeMs() > CaptureWatch.MAX_HOLD_MS) {
          longestHoldMs = Math.max(longestHoldMs, ms - event.timeMs());
        }
      }
    }
    assertThat(recorded).isSortedAccordingTo(Comparator.comparingLong(Event::timeMs));
  }

  /** With those that touch joined. */
  private List<List<Long>> blindSpans() {
    List<List<Long>> spans = new ArrayList<>();
    for (Event event : recorded) {
      if (event.type() == EventType.BLIND) {
        boolean joins = !spans.isEmpty() && spans.getLast().getLast() >= event.timeMs();
        long fromMs = joins ? spans.removeLast().getFirst() : event.timeMs();
        spans.add(List.of(fromMs, event.value()));
      }
    }
    return spans;
  }
}
