package jigsaw.robot.mavlink;

import static jigsaw.robot.mavlink.Flight.AUTOPILOT;
import static jigsaw.robot.mavlink.Flight.BOOT_MS;
import static jigsaw.robot.mavlink.Flight.CAMERA;
import static jigsaw.robot.mavlink.Flight.START_MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.dronefleet.mavlink.ardupilotmega.CameraFeedback;
import io.dronefleet.mavlink.ardupilotmega.DigicamControl;
import io.dronefleet.mavlink.common.Attitude;
import io.dronefleet.mavlink.common.CameraCaptureStatus;
import io.dronefleet.mavlink.common.CameraImageCaptured;
import io.dronefleet.mavlink.common.CameraTrigger;
import io.dronefleet.mavlink.common.CommandAck;
import io.dronefleet.mavlink.common.CommandLong;
import io.dronefleet.mavlink.common.GpsFixType;
import io.dronefleet.mavlink.common.GpsRawInt;
import io.dronefleet.mavlink.common.MavCmd;
import io.dronefleet.mavlink.common.MavResult;
import java.io.IOException;
import java.math.BigInteger;
import java.util.List;
import java.util.Set;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Numbers that come round, and cameras that share a sender or a picture. */
class SeveralSendersTest {
  private final Flight flight = new Flight().positions(0, 20_000);

  @ParameterizedTest
  @ValueSource(ints = {0, 254, 255, 256, 512})
  void aShortOutageOfAFastLinkIsDoubt(int lost) throws IOException {
    for (long ms = 0; ms < 20_000; ms += 2) {
      flight.send(ms, AUTOPILOT, Attitude.builder().timeBootMs(BOOT_MS + ms).build());
    }
    List<Flight.Packet> packets = flight.over(List::of);
    long lostMs = packets.get(5100).arrivalMs() - START_MS;
    packets.subList(5000, 5000 + lost).clear();

    assertThat(doubts(Flight.live(packets), lostMs)).isEqualTo(lost > 0);
  }

  /** The picture's place is where the vehicle was 30 s before it is first heard. */
  @ParameterizedTest
  @ValueSource(longs = {30_000, 3_600_000})
  void anIdleCamerasOldPictureIsNotTakenAgain(long ageMs) throws IOException {
    assertOnlyTheBusyCameraCounts(feedback(1, 7, -ageMs, -30_000), false);
  }

  @Test
  void norIsOneOfACameraThatHasTakenNone() throws IOException {
    assertOnlyTheBusyCameraCounts(
        CameraFeedback.builder().timeUsec(BigInteger.ZERO).camIdx(1).build(), false);
  }

  @Test
  void anOldTimeAtThePresentPlaceMayBeAWrongClockAndIsDoubt() throws IOException {
    assertOnlyTheBusyCameraCounts(feedback(1, 7, -3_600_000, 5050), true);
  }

  @Test
  void anOldPlaceIsDoubtThoughAWrongClockDatesItAhead() throws IOException {
    // It may be from any time since the first packet, so that doubt comes out late.
    assertOnlyTheBusyCameraCounts(feedback(1, 7, 3_600_000, -30_000), true, 0);
  }

  @Test
  void laterPicturesByAWrongClockStillCount() throws IOException {
    for (int number = 1; number <= 3; number++) {
      long ms = 50 + 5000L * number;
      flight.send(ms, AUTOPILOT, feedback(0, number, ms - 3_600_000, ms));
    }
    List<Event> events = Flight.logged(flight.over(List::of), Flight.named("1:stills"));
    assertThat(doubts(events, 5050)).isTrue();
    assertThat(events).filteredOn(event -> event.type() == EventType.COLLECT).hasSize(2);
  }

  @Test
  void aRepeatIsKnownAfterAnyNumberOfOtherPictures() {
    PictureCounts counts = new PictureCounts(0);
    CameraReport.Counter counter = new CameraReport.Counter(AUTOPILOT, "img_idx", 0, 1);
    for (int number = 1; number < 3000; number++) {
      counts.isRepeat(new CameraReport.Picture(counter, number, true, number, 0, 1, 1));
      assertThat(counts.isRepeat(new CameraReport.Picture(counter, 7, true, 5000, 0, 2, 2)))
          .isEqualTo(number > 1);
    }
  }

  private void assertOnlyTheBusyCameraCounts(Object idle, boolean isDoubted, long... lateMs)
      throws IOException {
    for (int number = 1; number <= 3; number++) {
      long ms = 50 + 5000L * number;
      flight.send(ms, AUTOPILOT, feedback(0, number, ms, ms)).send(ms, AUTOPILOT, idle);
    }
    List<Flight.Packet> packets = flight.over(List::of);
    for (List<Event> events :
        List.of(Flight.live(packets, lateMs), Flight.logged(packets, Flight.named("1:stills")))) {
      assertThat(events)
          .allMatch(event -> event.timeMs() >= START_MS)
          .filteredOn(event -> event.type() == EventType.COLLECT)
          .map(event -> event.timeMs() - START_MS)
          .containsExactly(5050L, 10_050L, 15_050L);
      assertThat(doubts(events, 5000)).isEqualTo(isDoubted);
      assertThat(doubts(events, 8000)).isFalse();
    }
  }

  /** With that time in UTC, and the place that the vehicle had at the other. */
  private static Object feedback(int camera, int number, long statedMs, long placeMs) {
    return CameraFeedback.builder()
        .timeUsec(BigInteger.valueOf((START_MS + statedMs) * 1000))
        .camIdx(camera)
        .imgIdx(number)
        .lat(Flight.latE7(placeMs))
        .lng(Flight.LON_E7)
        .build();
  }

  @ParameterizedTest
  @CsvSource({"0,true", "1,true", "0,false", "1,false"})
  void twoWiredCamerasAreInDoubtOnlyForAnUnreportedPicture(int second, boolean reported)
      throws IOException {
    int[] totals = new int[2];
    for (long ms = 50; ms < 20_000; ms += 1000) {
      if (ms == 3050 || ms == 10_050) {
        int camera = ms == 3050 ? 0 : second;
        CameraFeedback.Builder picture =
            CameraFeedback.builder()
                .timeUsec(usec(ms - 500))
                .camIdx(camera)
                .imgIdx(++totals[camera]);
        if (reported || ms == 3050) {
          flight.send(ms - 500, AUTOPILOT, picture.build());
        }
      }
      for (int total : totals) {
        flight.send(ms, AUTOPILOT, CameraCaptureStatus.builder().imageCount(total).build());
      }
    }
    List<Event> events = Flight.live(flight.over(List::of));

    assertThat(doubts(events, 9550)).isEqualTo(!reported);
    assertThat(events)
        .filteredOn(event -> event.type() == EventType.BLIND && event.timeMs() < START_MS + 19_000)
        .allMatch(
            blind ->
                blind.timeMs() == START_MS || Math.abs(blind.timeMs() - START_MS - 9550) <= 500);
  }

  @ParameterizedTest
  @CsvSource({"100:stills,true,1", "100:stills,false,1", "1:stills 100:stills,true,2"})
  void anAutopilotsReportIsAPictureOfItsOwnOnlyIfACameraIsWiredToIt(
      String named, boolean cameraReports, int pictures) throws IOException {
    CameraImageCaptured.Builder report =
        CameraImageCaptured.builder().timeUtc(BigInteger.ZERO).captureResult(1).lon(Flight.LON_E7);
    flight.heartbeats(CAMERA, 20_000);
    flight.send(5050, AUTOPILOT, CameraTrigger.builder().timeUsec(usec(5050)).build());
    flight.send(5060, AUTOPILOT, report.timeBootMs(BOOT_MS + 5050).lat(Flight.latE7(5050)).build());
    if (cameraReports) {
      flight.send(5400, CAMERA, report.timeBootMs(BOOT_MS + 5250).lat(Flight.latE7(5250)).build());
    }
    LiveVehicle.Cameras cameras =
        new LiveVehicle.Cameras("imagery", Set.of("imagery"), Flight.named(named.split(" ", -1)));

    assertThat(Flight.live(flight.over(List::of), cameras))
        .filteredOn(event -> event.type() == EventType.COLLECT)
        .hasSize(pictures);
  }

  @ParameterizedTest
  @ValueSource(longs = {1400, 2400, 8000})
  void anOrderedPictureCountsOnceHoweverLateItsReport(long lateMs) throws IOException {
    flight.heartbeats(CAMERA, 20_000);
    flight.send(4950, AUTOPILOT, DigicamControl.builder().shot(1).build());
    flight.send(5050 + lateMs, CAMERA, pictureOf(5050).build());
    List<Event> events = Flight.logged(flight.over(List::of), Flight.named("100:stills"));

    assertThat(events)
        .filteredOn(event -> event.type() == EventType.COLLECT)
        .map(picture -> picture.timeMs() - START_MS)
        .containsExactly(lateMs < 3000 ? 5050L : 4950L);
    assertThat(doubts(events, 5050)).isEqualTo(lateMs > 3000);
  }

  @Test
  void aLateReportFromWhereThePictureWasCountedLeavesNoDoubt() throws IOException {
    flight.heartbeats(CAMERA, 20_000);
    flight.send(5040, AUTOPILOT, DigicamControl.builder().shot(1).build());
    flight.send(9050, CAMERA, pictureOf(5050).build());
    List<Event> events = Flight.logged(flight.over(List::of), Flight.named("100:stills"));

    assertThat(events).filteredOn(event -> event.type() == EventType.COLLECT).hasSize(1);
    assertThat(doubts(events, 5050)).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"100,0,false", "101,1,false", "0,0,true"})
  void aFailureBesideAnotherCameraUndoesOnlyItsOwnOrder(int target, int pictures, boolean doubted)
      throws IOException {
    flight.heartbeats(CAMERA, 20_000).heartbeats(CAMERA + 1, 20_000);
    flight.send(
        4950,
        AUTOPILOT,
        CommandLong.builder()
            .command(MavCmd.MAV_CMD_IMAGE_START_CAPTURE)
            .targetComponent(target)
            .param3(1)
            .build());
    flight.send(5060, CAMERA, pictureOf(5050).captureResult(0).build());
    List<Event> events =
        Flight.logged(flight.over(List::of), Flight.named("100:stills", "101:stills"));

    assertThat(events).filteredOn(event -> event.type() == EventType.COLLECT).hasSize(pictures);
    assertThat(doubts(events, 5050)).isEqualTo(doubted);
  }

  @Test
  void oneCamerasFailureLeavesAnothersPicture() throws IOException {
    flight.send(5000, AUTOPILOT, CameraTrigger.builder().timeUsec(usec(5000)).build());
    flight.send(5060, CAMERA, pictureOf(5050).captureResult(0).build());

    assertThat(Flight.logged(flight.over(List::of), Flight.named("1:stills", "100:stills")))
        .anyMatch(event -> event.type() == EventType.COLLECT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPictureHasAPlaceOnlyIfThereWasAFixWhenItWasTaken(boolean jammed) throws IOException {
    if (jammed) {
      flight.send(
          5010,
          AUTOPILOT,
          GpsRawInt.builder()
              .timeUsec(BigInteger.ONE)
              .fixType(GpsFixType.GPS_FIX_TYPE_NO_FIX)
              .build());
    }
    flight.send(7050, CAMERA, pictureOf(5250).build());

    assertThat(Flight.logged(flight.over(List::of), Flight.named("100:stills")))
        .filteredOn(event -> event.type() == EventType.COLLECT)
        .singleElement()
        .matches(picture -> picture.hasFix() != jammed);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void neitherTheAnswerToARepeatedOrderNorAFailureIsAPicture(int result) throws IOException {
    MavCmd capture = MavCmd.MAV_CMD_IMAGE_START_CAPTURE;
    for (int again = 0; again < 2; again++) {
      flight.send(
          4950 + again * 1000L,
          AUTOPILOT,
          CommandLong.builder().command(capture).param3(1).confirmation(again).build());
      flight.send(
          4990 + again * 1000L,
          CAMERA,
          CommandAck.builder().command(capture).result(MavResult.MAV_RESULT_ACCEPTED).build());
    }
    flight.send(5060, CAMERA, pictureOf(5050).captureResult(result).build());

    assertThat(Flight.logged(flight.over(List::of), Flight.named("100:stills")))
        .filteredOn(event -> event.type() == EventType.COLLECT)
        .hasSize(result);
  }

  private static CameraImageCaptured.Builder pictureOf(long ms) {
    return CameraImageCaptured.builder()
        .timeUtc(BigInteger.valueOf((START_MS + ms) * 1000))
        .captureResult(1)
        .lat(Flight.latE7(ms))
        .lon(Flight.LON_E7);
  }

  private static BigInteger usec(long ms) {
    return BigInteger.valueOf((BOOT_MS + ms) * 1000);
  }

  private static boolean doubts(List<Event> events, long ms) {
    return events.stream()
        .filter(event -> event.type() == EventType.BLIND)
        .anyMatch(blind -> blind.timeMs() <= START_MS + ms && START_MS + ms <= blind.value());
  }
}
