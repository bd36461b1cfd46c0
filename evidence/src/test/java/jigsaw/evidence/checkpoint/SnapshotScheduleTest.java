package jigsaw.evidence.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class SnapshotScheduleTest {
  private static final long DEAR_BYTES = 1 << 20;

  private final SnapshotSchedule schedule = new SnapshotSchedule(new SplittableRandom(1), 0);
  private long nowMs;
  private long takenMs;

  /** When snapshots are taken in the next minute. */
  private List<Long> roundsOfAMinute(long bytes, long eventsPerS) {
    List<Long> rounds = new ArrayList<>();
    for (long endMs = nowMs + 60_000; nowMs < endMs; nowMs += 25) {
      if (schedule.isDue(nowMs, (nowMs - takenMs) * eventsPerS / 1000)) {
        schedule.taken(nowMs, nowMs, bytes);
        takenMs = nowMs;
        rounds.add(nowMs);
      }
    }
    return rounds;
  }

  @Test
  void dearSnapshotsAreTakenOnceInAWindowAfterItsMarkers() {
    roundsOfAMinute(DEAR_BYTES, 20_000);
    assertThat(roundsOfAMinute(DEAR_BYTES, 20_000))
        .hasSize(6)
        .allMatch(atMs -> atMs % 10_000 >= 2000 && atMs % 10_000 < 4000);
  }

  @Test
  void cheapOnesAndThoseOfABusyStripeAreTakenOften() {
    assertThat(roundsOfAMinute(1000, 20_000)).hasSizeBetween(23, 27);
    assertThat(roundsOfAMinute(DEAR_BYTES, 1_000_000)).hasSizeBetween(23, 27);
  }

  @Test
  void soAreAllWhileSquadsMayChangeHands() {
    roundsOfAMinute(DEAR_BYTES, 20_000);
    schedule.unsettle(nowMs);
    assertThat(roundsOfAMinute(DEAR_BYTES, 20_000))
        .filteredOn(atMs -> atMs < 75_000)
        .hasSizeBetween(6, 7);
  }
}
