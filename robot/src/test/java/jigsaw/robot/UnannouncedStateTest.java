package jigsaw.robot;

import static jigsaw.robot.SimVehicle.AUTOPILOT;
import static jigsaw.robot.SimVehicle.CAMERA;
import static org.assertj.core.api.Assertions.assertThat;

import io.dronefleet.mavlink.common.MavCmd;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import jigsaw.agent.Receipt;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.robot.mavlink.LiveVehicle;
import jigsaw.robot.mavlink.packet.Frame;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a vehicle does with no packet to tell of it is found by asking, or is doubt. */
class UnannouncedStateTest {
  private static final long START_MS = 1_800_000_000_000L;
  private static final long STEP_MS = 100;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRecordingBetweenTwoAnswersShowsInTheCardsRoomOrInItsLength(boolean byRoom) {
    Trip trip = new Trip(CAMERA);
    trip.vehicle.freeMib = 60_000;
    trip.fly(20_300);
    trip.vehicle.freeMib -= byRoom ? 2 : 0;
    trip.vehicle.recordedMs = byRoom ? 0 : 400;
    trip.fly(15_000);

    trip.assertImageryShows(20_300, 20_700);
    assertThat(trip.after(22_000)).isNotEmpty().noneMatch(UnannouncedStateTest::isBlind);
  }

  @Test
  void theRoomThatPicturesTakeIsNoDoubt() {
    Trip trip = new Trip(CAMERA);
    trip.vehicle.freeMib = 60_000;
    for (int i = 0; i < 10; i++) {
      trip.fly(5300);
      trip.vehicle.shoot(trip.place()).run();
      trip.fly(1200);
      trip.vehicle.freeMib -= 8;
    }
    trip.fly(10_000);

    assertThat(trip.after(3000)).isNotEmpty().noneMatch(UnannouncedStateTest::isBlind);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void aCameraWithNoTotalsIsAskedForThePictureThatARouterHid(int earlier) {
    Trip trip = new Trip(CAMERA);
    trip.vehicle.renumbered = true;
    trip.vehicle.givesTotals = false;
    trip.fly(10_300);
    for (int i = 0; i < 2; i++) {
      if (i < earlier) {
        trip.vehicle.shoot(trip.place()).run();
      }
      trip.fly(5000);
    }
    trip.vehicle.losses = 1;
    trip.vehicle.shoot(trip.place()).run();
    trip.fly(10_000);

    trip.assertImageryShows(20_300, 20_300);
    assertThat(trip.events).filteredOn(one -> one.type() == EventType.COLLECT).hasSize(earlier + 1);
    assertThat(trip.after(3000)).noneMatch(UnannouncedStateTest::isBlind);
  }

  @Test
  void picturesOfAnEarlierFlightThatItGivesWhenAskedCollectNothing() {
    Trip trip = new Trip(CAMERA);
    trip.vehicle.givesTotals = false;
    for (int i = 0; i < 5; i++) {
      var _ = trip.vehicle.shoot(trip.place());
    }
    trip.hearNothing(3_600_000);
    trip.fly(30_000);

    assertThat(trip.events).noneMatch(one -> one.type() == EventType.COLLECT);
    assertThat(trip.after(3_615_000)).isNotEmpty().noneMatch(UnannouncedStateTest::isBlind);
  }

  @Test
  void anAutopilotsRecordingFromBeforeTheFirstRunIsDoubt() {
    Trip trip = new Trip(AUTOPILOT);
    trip.vehicle.recording = true;
    trip.fly(30_000);

    trip.assertImageryShows(0, 25_000);
  }

  @Test
  void soIsOneThatThePilotsSwitchStartsAfterAStop() {
    Trip trip = new Trip(AUTOPILOT);
    trip.fly(5000);
    trip.vehicle.accept(MavCmd.MAV_CMD_VIDEO_STOP_CAPTURE);
    trip.fly(5000);
    trip.vehicle.recording = true;
    trip.fly(20_000);

    trip.assertImageryShows(10_000, 25_000);
  }

  @Test
  void aCameraThatTakesLongToRollIsSeenFromItsFirstFrame() {
    Trip trip = new Trip(CAMERA);
    trip.fly(5000);
    trip.vehicle.accept(MavCmd.MAV_CMD_VIDEO_START_CAPTURE);
    trip.fly(1000);
    trip.vehicle.accept(MavCmd.MAV_CMD_DO_CONTROL_VIDEO);
    trip.fly(20_300);
    trip.vehicle.recording = true;
    trip.fly(20_000);

    trip.assertImageryShows(26_300, 40_000);
  }

  @Test
  void oneThatNeverRollsIsSoonInNoDoubt() {
    Trip trip = new Trip(CAMERA);
    trip.fly(5000);
    trip.vehicle.accept(MavCmd.MAV_CMD_VIDEO_START_CAPTURE);
    trip.fly(30_000);

    assertThat(trip.after(17_000)).isNotEmpty().allMatch(one -> one.type() == EventType.POSITION);
  }

  @Test
  void aRouterThatRenumbersHidesNoRecording() {
    Trip trip = new Trip(CAMERA);
    trip.vehicle.renumbered = true;
    trip.fly(20_300);
    trip.vehicle.losses = 1;
    trip.vehicle.accept(MavCmd.MAV_CMD_VIDEO_START_CAPTURE);
    trip.vehicle.recording = true;
    trip.fly(20_000);

    trip.assertImageryShows(20_300, 35_000);
  }

  @Test
  void aRouterThatRenumbersHidesNoPictureEvenAfterALateReport() {
    Trip trip = new Trip(CAMERA);
    trip.vehicle.renumbered = true;
    trip.fly(15_000);
    Runnable report = trip.vehicle.shoot(trip.place());
    trip.fly(5000);
    report.run();
    trip.fly(5300);
    trip.vehicle.losses = 1;
    trip.vehicle.shoot(trip.place()).run();
    trip.fly(10_000);

    trip.assertImageryShows(25_300, 25_300);
  }

  @Test
  void aRecordingThatEndsByItselfCollectsNoMore() {
    Trip trip = new Trip(CAMERA);
    trip.vehicle.recording = true;
    trip.fly(15_000);
    trip.vehicle.recording = false;
    trip.fly(15_000);

    assertThat(trip.after(17_000)).isNotEmpty().allMatch(one -> one.type() == EventType.POSITION);
  }

  @Test
  void aStreamIsDoubtUntilItselfStopsThoughAnotherHas() {
    Trip trip = new Trip(CAMERA);
    trip.vehicle.streams.addAll(List.of(false, false));
    trip.fly(15_000);
    trip.vehicle.accept(MavCmd.MAV_CMD_VIDEO_START_STREAMING);
    trip.fly(2300);
    trip.vehicle.streams.set(1, true);
    trip.fly(3000);
    trip.vehicle.accept(MavCmd.MAV_CMD_VIDEO_STOP_STREAMING);
    trip.fly(10_000);
    trip.vehicle.streams.set(1, false);
    trip.vehicle.accept(MavCmd.MAV_CMD_VIDEO_STOP_STREAMING);
    trip.fly(15_000);

    trip.assertImageryShows(17_300, 30_200);
    assertThat(trip.after(32_000)).isNotEmpty().allMatch(one -> one.type() == EventType.POSITION);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 7})
  void aStreamIsDoubtWhileOnlyTheStatusOfCapturesComes(int roundsAnAnswer) {
    Trip trip = new Trip(CAMERA);
    trip.vehicle.streams.add(false);
    for (int round = 0; round < 15; round++) {
      trip.vehicle.tellsOfStreams = round % roundsAnAnswer == 0;
      trip.fly(1000);
    }
    trip.vehicle.tellsOfStreams = false;
    trip.fly(300);
    trip.vehicle.streams.set(0, true);
    trip.fly(10_000);
    trip.vehicle.streams.set(0, false);
    trip.vehicle.tellsOfStreams = true;
    trip.fly(15_000);

    trip.assertImageryShows(15_300, 25_300);
    assertThat(trip.after(28_000)).isNotEmpty().allMatch(one -> one.type() == EventType.POSITION);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 15_000})
  void oneAnswerBetweenTwoOutagesDoesNotHoldThroughTheSecond(int healthyMs) {
    Trip trip = new Trip(CAMERA);
    trip.fly(healthyMs);
    trip.vehicle.hearsQuestions = false;
    trip.fly(4000);
    trip.vehicle.hearsQuestions = true;
    trip.fly(1000);
    trip.vehicle.hearsQuestions = false;
    trip.fly(5000);
    trip.vehicle.recording = true;
    trip.fly(8000);
    trip.vehicle.recording = false;
    trip.vehicle.hearsQuestions = true;
    trip.fly(15_000);

    trip.assertImageryShows(healthyMs + 10_000, healthyMs + 18_000);
    assertThat(trip.after(healthyMs + 21_000))
        .isNotEmpty()
        .allMatch(one -> one.type() == EventType.POSITION);
  }

  @Test
  void aCameraThatIgnoresQuestionsAboutStreamsIsDoubtFromTheFirstRun() {
    Trip trip = new Trip(CAMERA);
    trip.vehicle.streams.add(true);
    trip.vehicle.tellsOfStreams = false;
    trip.vehicle.tellsOfAbilities = false;
    trip.fly(20_000);

    trip.assertImageryShows(0, 15_000);
  }

  @Test
  void anEstimateOfAVehicleThatStreamsNoGpsStatusIsNoFix() {
    Trip trip = new Trip(CAMERA);
    trip.vehicle.hasFix = false;
    trip.fly(20_000);

    long believedMs =
        trip.events.stream().filter(Event::hasFix).mapToLong(Event::timeMs).max().orElse(0);
    assertThat(believedMs).isLessThan(START_MS + 2000);
    assertThat(LongStream.range(START_MS, believedMs))
        .allMatch(
            ms ->
                trip.events.stream()
                    .anyMatch(
                        one -> one.hidesPosition() && one.timeMs() <= ms && ms < one.value()));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPositionFromBeforeTheReceiversFirstWordIsNoFix(boolean hasFixByThen) {
    Trip trip = new Trip(CAMERA);
    trip.vehicle.hasFix = false;
    trip.asks = false;
    trip.fly(500);
    trip.vehicle.hasFix = hasFixByThen;
    trip.asks = true;
    trip.fly(10_000);

    assertThat(trip.events)
        .filteredOn(one -> one.timeMs() < START_MS + 500)
        .isNotEmpty()
        .noneMatch(Event::hasFix);
    assertThat(trip.after(2000)).isNotEmpty().allMatch(one -> one.hasFix() == hasFixByThen);
  }

  @Test
  void positionsThatWereBelievedAreDoubtThoughALateFirstWordHasAFix() {
    Trip trip = new Trip(CAMERA);
    trip.asks = false;
    trip.fly(6000);
    trip.asks = true;
    trip.fly(10_000);

    assertThat(LongStream.range(START_MS, START_MS + 6000))
        .allMatch(
            ms ->
                trip.events.stream()
                    .anyMatch(
                        one -> one.hidesPosition() && one.timeMs() <= ms && ms < one.value()));
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 600, 1100, 1600, 2100})
  void aDeadLinkLetsNothingPassAPictureThatIsStillToBeReported(int diesAfterMs) {
    Trip trip = new Trip(CAMERA);
    trip.answerBetweenHeartbeats();
    trip.fly(13_200);
    var _ = trip.vehicle.shoot(trip.place());
    trip.fly(diesAfterMs);

    // The agent may be killed at any step.
    for (long ms = 0; ms < 15_000; ms += STEP_MS) {
      trip.hearNothing(STEP_MS);
      if (!trip.after(14_700).isEmpty()) {
        trip.assertImageryShows(14_700, 14_700);
      }
    }
    assertThat(trip.after(14_700)).isNotEmpty();
  }

  @Test
  void aRebootHidesNoPictureThatWasStillToBeReported() {
    Trip trip = new Trip(CAMERA);
    trip.answerBetweenHeartbeats();
    trip.fly(13_200);
    var _ = trip.vehicle.shoot(trip.place());
    trip.fly(600);
    trip.hearNothing(4000);
    trip.vehicle.reboot();
    trip.fly(15_000);

    trip.assertImageryShows(14_700, 14_700);
  }

  @Test
  void aRebootInAStallThatFollowsAnotherMovesNoPicture() {
    Trip trip = new Trip(AUTOPILOT);
    trip.fly(5000);
    trip.vehicle.reboot();
    trip.hearNothing(4000);
    trip.fly(3500);
    trip.stalls = true;
    trip.fly(3000);
    trip.vehicle.reboot();
    trip.hearNothing(4500);
    trip.fly(2000);
    trip.stalls = false;
    trip.fly(3000);
    trip.vehicle.shoot(trip.place()).run();
    trip.fly(15_000);

    assertThat(trip.events)
        .filteredOn(one -> one.type() == EventType.COLLECT)
        .extracting(one -> one.timeMs() - START_MS)
        .containsExactly(25_000L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLossInAStallIsDoubtSinceThePositionBeforeTheCamerasLastPacket(boolean renumbered) {
    Trip trip = new Trip(CAMERA);
    trip.vehicle.renumbered = renumbered;
    trip.fly(14_500);
    trip.stalls = true;
    trip.fly(600);
    trip.hearNothing(100);
    trip.vehicle.losses = 1;
    trip.vehicle.shoot(trip.place()).run();
    trip.hearNothing(200);
    trip.fly(2000);
    trip.stalls = false;
    trip.fly(15_000);

    trip.assertImageryShows(15_200, 15_200);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2000})
  void aStopRecordsWhatIsHeldAndDoubtsWhatIsStillToBeReported(int stopsAfterMs) {
    Trip trip = new Trip(CAMERA);
    trip.fly(15_100);
    var _ = trip.vehicle.shoot(trip.place());
    trip.fly(200);
    trip.vehicle.shoot(trip.place()).run();
    trip.fly(stopsAfterMs);
    trip.feed.stop();

    assertThat(trip.events)
        .filteredOn(one -> one.type() == EventType.COLLECT)
        .extracting(Event::timeMs)
        .containsExactly(START_MS + 15_300);
    trip.assertImageryShows(12_000, 15_300);
  }

  @Test
  void aStatusThatHasWaitedThroughAnOutageCollectsNothingAfterIt() {
    Trip trip = new Trip(CAMERA);
    trip.vehicle.recording = true;
    trip.fly(14_500);
    trip.stalls = true;
    trip.fly(600);
    trip.vehicle.recording = false;
    trip.hearNothing(20_000);
    trip.stalls = false;
    trip.fly(15_000);

    assertThat(trip.after(16_000)).isNotEmpty().noneMatch(one -> one.type() == EventType.COLLECT);
    trip.assertImageryShows(15_000, 35_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {AUTOPILOT, CAMERA})
  void aHealthyVehicleIsInNoDoubtThoughItsPicturesAreReportedLate(int camera) {
    Trip trip = new Trip(camera);
    trip.vehicle.takesVideo = camera == CAMERA;
    trip.fly(5000);
    for (int i = 0; i < 10; i++) {
      Runnable report = trip.vehicle.shoot(trip.place());
      trip.fly(1500);
      report.run();
      trip.fly(200);
    }
    trip.fly(10_000);

    assertThat(trip.after(3000)).allMatch(Event::hasFix).noneMatch(UnannouncedStateTest::isBlind);
    assertThat(trip.events).filteredOn(one -> one.type() == EventType.COLLECT).hasSize(10);
  }

  private static boolean isBlind(Event event) {
    return event.type() == EventType.BLIND;
  }

  private static final class Trip {
    final List<Event> events = new ArrayList<>();
    final SimVehicle vehicle;
    boolean asks = true;
    boolean stalls;
    private final Deque<Frame> stalled = new ArrayDeque<>();
    final MavlinkFeed feed;
    private long nowMs = START_MS;

    Trip(int camera) {
      vehicle = new SimVehicle(camera, () -> nowMs, this::carry);
      feed =
          new MavlinkFeed(
              line -> Receipt.of(events.add(line.event()) ? 1 : 0),
              () -> nowMs,
              () -> 0,
              MavlinkFeed.Link.to(1),
              () -> new LiveVehicle.Cameras("imagery", Set.of("imagery"), vehicle.declared()),
              _ -> {});
    }

    private void carry(Frame frame) {
      stalled.add(frame);
      while (!stalls && !stalled.isEmpty()) {
        feed.take(stalled.remove(), nowMs);
      }
    }

    Event place() {
      return Event.position(nowMs, 470_000_000 + (int) (nowMs - START_MS), 80_000_000);
    }

    void fly(long forMs) {
      for (long endMs = nowMs + forMs; nowMs < endMs; nowMs += STEP_MS) {
        vehicle.report(place());
        feed.release(nowMs);
        if (asks) {
          feed.questionsDue(nowMs).forEach(vehicle::answer);
        }
      }
    }

    /** It takes 1.5 s. */
    void answerBetweenHeartbeats() {
      fly(500);
      asks = false;
      fly(1000);
      asks = true;
    }

    void hearNothing(long forMs) {
      for (long endMs = nowMs + forMs; nowMs < endMs; nowMs += STEP_MS) {
        feed.release(nowMs);
      }
    }

    List<Event> after(long ms) {
      return events.stream().filter(event -> event.timeMs() > START_MS + ms).toList();
    }

    /** Each moment of that span has a collect or is in doubt. */
    void assertImageryShows(long fromMs, long throughMs) {
      assertThat(LongStream.iterate(fromMs, ms -> ms <= throughMs, ms -> ms + STEP_MS))
          .filteredOn(ms -> events.stream().noneMatch(event -> showsImagery(event, START_MS + ms)))
          .isEmpty();
    }

    private static boolean showsImagery(Event event, long timeMs) {
      return Concerns.of(event).collectionOf("imagery")
          && event.timeMs() <= timeMs
          && timeMs <= (isBlind(event) ? event.value() : event.timeMs());
    }
  }
}
