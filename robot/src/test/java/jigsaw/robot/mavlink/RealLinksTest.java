package jigsaw.robot.mavlink;

import static jigsaw.robot.mavlink.Flight.AUTOPILOT;
import static jigsaw.robot.mavlink.Flight.BOOT_MS;
import static jigsaw.robot.mavlink.Flight.CAMERA;
import static jigsaw.robot.mavlink.Flight.LON_E7;
import static jigsaw.robot.mavlink.Flight.START_MS;
import static jigsaw.robot.mavlink.Flight.latE7;
import static org.assertj.core.api.Assertions.assertThat;

import io.dronefleet.mavlink.ardupilotmega.CameraFeedback;
import io.dronefleet.mavlink.ardupilotmega.CameraStatus;
import io.dronefleet.mavlink.ardupilotmega.CameraStatusTypes;
import io.dronefleet.mavlink.ardupilotmega.DigicamControl;
import io.dronefleet.mavlink.ardupilotmega.GoproHeartbeat;
import io.dronefleet.mavlink.ardupilotmega.GoproHeartbeatFlags;
import io.dronefleet.mavlink.ardupilotmega.GoproHeartbeatStatus;
import io.dronefleet.mavlink.common.CameraCaptureStatus;
import io.dronefleet.mavlink.common.CameraImageCaptured;
import io.dronefleet.mavlink.common.CameraTrigger;
import io.dronefleet.mavlink.common.CommandAck;
import io.dronefleet.mavlink.common.CommandLong;
import io.dronefleet.mavlink.common.MavCmd;
import io.dronefleet.mavlink.common.VideoStreamStatus;
import io.dronefleet.mavlink.common.VideoStreamStatusFlags;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import jigsaw.core.geo.Geo;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.robot.mavlink.packet.PacketStream;
import jigsaw.robot.mavlink.packet.Signing;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Autopilots, cameras and links as they really behave, both in a log and as they are heard. */
@ParameterizedClass
@ValueSource(booleans = {false, true})
class RealLinksTest {
  private static final Object IDLE = CameraCaptureStatus.builder().build();

  /** A camera that turns out to do more than was declared may have done so all along. */
  private static final long[] SINCE_THE_START = {0};

  private final boolean live;
  private long[] lateMs = {};
  private final Flight flight = new Flight();
  private Set<Camera> named = Flight.named("1:stills");

  RealLinksTest(boolean live) {
    this.live = live;
  }

  @Test
  void aSecondRadiosRepeatsChangeNothing() throws IOException {
    flight.positions(0, 60_000).send(5000, AUTOPILOT, captured(0, 5000));
    assertThat(hear(ms -> List.of(ms, ms + 4000)))
        .isEqualTo(hear(List::of))
        .noneMatch(RealLinksTest::isBlind);
  }

  @ParameterizedTest
  @ValueSource(longs = {2500, 8000})
  void aStallThatLosesNothingMovesNothing(long stallMs) throws IOException {
    named = Flight.named("100:no-streams");
    flight.positions(0, 30_000).heartbeats(CAMERA, 30_000).repeat(0, 30_000, CAMERA, IDLE);
    List<Event> events = hear(ms -> List.of(ms >= 10_000 ? Math.max(ms, 10_000 + stallMs) : ms));
    assertThat(events).filteredOn(Event::hasFix).hasSize(300).allMatch(RealLinksTest::isOnTrack);
    assertThat(events).noneMatch(event -> isBlind(event) && ms(event) > 1000 && ms(event) < 29_000);
  }

  @Test
  void theFirstPacketsMayBeLateOnes() throws IOException {
    flight.positions(0, 10_000);
    assertThat(hear(ms -> List.of(Math.max(ms, 2500))))
        .hasSize(100)
        .allMatch(RealLinksTest::isOnTrack);
  }

  @Test
  void aPositionWhoseTimeIsStuckIsNoFix() throws IOException {
    flight.positions(0, 5100).positions(20_000, 25_000);
    for (long ms = 5100; ms < 20_000; ms += 100) {
      flight.send(ms, AUTOPILOT, Flight.position(BOOT_MS + 5000, 5000));
    }
    List<Event> events = hear(List::of);
    assertThat(events).filteredOn(Event::hasFix).hasSize(101).allMatch(RealLinksTest::isOnTrack);
    assertThat(events).anyMatch(event -> !event.hasFix() && ms(event) < 6200);
  }

  @Test
  void aNewPictureUnderAnOldNumberCountsAndARepeatDoesNot() throws IOException {
    flight
        .positions(0, 60_000)
        .send(2000, AUTOPILOT, captured(0, 2000))
        .send(3000, AUTOPILOT, captured(0, 2000))
        .send(50_000, AUTOPILOT, captured(0, 50_000));
    assertThat(collects()).containsExactly(2000L, 50_000L);
  }

  @Test
  void aCameraThatTriggersItselfCountsByItsFeedbackPin() throws IOException {
    lateMs = new long[] {6000};
    flight.positions(0, 20_000);
    for (int count : List.of(1, 2, 4)) {
      long ms = count * 3000L;
      flight.send(
          ms,
          AUTOPILOT,
          CameraFeedback.builder()
              .timeUsec(usec(BOOT_MS + ms))
              .completedCaptures(count)
              .lat(latE7(ms))
              .lng(LON_E7)
              .build());
    }
    assertThat(collects()).containsExactly(3000L, 6000L, 12_000L);
    assertThat(hear(List::of))
        .anyMatch(event -> isBlind(event) && event.value() == START_MS + 12_000);
  }

  @Test
  void aLostPictureZeroIsDoubtAlsoAfterABoot() throws IOException {
    lateMs = new long[] {2000};
    flight.positions(0, 10_000).send(2000, AUTOPILOT, captured(0, 2000));
    for (long ms = 11_400; ms < 30_000; ms += 100) {
      flight.send(ms, AUTOPILOT, Flight.position(ms - 11_000, ms));
    }
    flight.send(20_000, AUTOPILOT, image(1, 20_000).timeBootMs(9000).build());
    assertThat(collects()).containsExactly(2000L, 20_000L);
    assertThat(hear(List::of))
        .anyMatch(event -> isBlind(event) && event.value() == START_MS + 20_000);

    List<Flight.Packet> firstIsOne =
        new Flight().positions(0, 5000).send(2000, AUTOPILOT, captured(1, 2000)).over(List::of);
    assertThat(live ? Flight.live(firstIsOne) : Flight.logged(firstIsOne, named))
        .anyMatch(RealLinksTest::isBlind);
  }

  @ParameterizedTest
  @CsvSource({"1,60000,0", "100,60000,0", "100,777,1800000010000", "100,777,0"})
  void aLateReportCountsWhereAndWhenThePictureWasTaken(int sender, long bootMs, long unixMs)
      throws IOException {
    flight
        .positions(0, 20_000)
        .heartbeats(CAMERA, 20_000)
        .send(13_000, sender, image(0, 10_000).timeBootMs(bootMs).timeUtc(usec(unixMs)).build());
    assertThat(collects()).containsExactly(10_000L);
  }

  @Test
  void aLogsDoubtAboutACameraLeavesThePositionKnown() throws IOException {
    flight.positions(0, 20_000).heartbeats(CAMERA, 19_000);

    assertThat(Flight.logged(flight.over(List::of), Set.of()))
        .anyMatch(RealLinksTest::isBlind)
        .allMatch(Event::hasFix)
        .isSortedAccordingTo(Comparator.comparingLong(Event::timeMs));
  }

  @Test
  void aPictureBetweenRareFixesKeepsItsTime() throws IOException {
    for (long ms = 0; ms < 20_000; ms += 1400) {
      flight.send(ms, AUTOPILOT, Flight.position(BOOT_MS + ms, ms));
    }
    flight.send(8300, AUTOPILOT, captured(0, 8300));
    assertThat(collects()).containsExactly(8300L);
  }

  @Test
  void aReportThatComesAfterTheHoldKeepsItsTimeToo() throws IOException {
    lateMs = new long[] {10_000};
    flight.positions(0, 40_000).send(20_000, AUTOPILOT, captured(0, 10_000));
    assertThat(collects()).containsExactly(10_000L);
    assertThat(hear(List::of)).noneMatch(RealLinksTest::isBlind);
  }

  static Stream<Object> signsOfAPicture() {
    return Stream.of(
        CameraTrigger.builder().timeUsec(usec(BOOT_MS + 5050)).build(),
        CameraStatus.builder()
            .timeUsec(usec(0))
            .eventId(CameraStatusTypes.CAMERA_STATUS_TYPE_TRIGGER)
            .build(),
        CameraCaptureStatus.builder().imageStatus(1).build(),
        DigicamControl.builder().shot(1).build(),
        CommandLong.builder().command(MavCmd.MAV_CMD_IMAGE_START_CAPTURE).build(),
        CommandLong.builder().command(MavCmd.MAV_CMD_DO_DIGICAM_CONTROL).param5(1).build());
  }

  @ParameterizedTest
  @MethodSource("signsOfAPicture")
  void aPictureThatStatesNoPlaceLiesOnTheTrack(Object sign) throws IOException {
    lateMs = SINCE_THE_START;
    flight.positions(0, 10_000).send(5050, AUTOPILOT, sign);
    assertThat(collects()).containsExactly(5050L);
  }

  static Stream<List<Object>> startsAndEndsOfVideo() {
    return Stream.of(
        List.of(
            CameraCaptureStatus.builder().videoStatus(1).build(),
            CameraCaptureStatus.builder().build()),
        List.of(
            GoproHeartbeat.builder()
                .status(GoproHeartbeatStatus.GOPRO_HEARTBEAT_STATUS_CONNECTED)
                .flags(GoproHeartbeatFlags.GOPRO_FLAG_RECORDING)
                .build(),
            GoproHeartbeat.builder()
                .status(GoproHeartbeatStatus.GOPRO_HEARTBEAT_STATUS_CONNECTED)
                .build()),
        List.of(
            CommandAck.builder().command(MavCmd.MAV_CMD_VIDEO_START_CAPTURE).build(),
            CommandAck.builder().command(MavCmd.MAV_CMD_VIDEO_STOP_CAPTURE).build()));
  }

  @ParameterizedTest
  @MethodSource("startsAndEndsOfVideo")
  void videoCollectsAllAlongTheWay(List<Object> signs) throws IOException {
    lateMs = SINCE_THE_START;
    flight
        .positions(0, 20_000)
        .repeat(5050, 9000, AUTOPILOT, signs.getFirst())
        .send(9050, AUTOPILOT, signs.getLast());
    assertThat(collects()).hasSize(41).startsWith(5050L).endsWith(9000L);
  }

  @ParameterizedTest
  @MethodSource("startsAndEndsOfVideo")
  void videoThatIsAnnouncedOnceCountsOrIsDoubtThroughout(List<Object> signs) throws IOException {
    lateMs = SINCE_THE_START;
    flight.positions(0, 20_000).send(5050, AUTOPILOT, signs.getFirst());
    List<Event> events = hear(List::of);
    assertThat(LongStream.range(5050, 19_900))
        .allMatch(at -> events.stream().anyMatch(event -> countsOrDoubts(event, at)));
  }

  private static boolean countsOrDoubts(Event event, long atMs) {
    return isBlind(event)
        ? ms(event) <= atMs && START_MS + atMs <= event.value()
        : event.type() == EventType.COLLECT && ms(event) == atMs;
  }

  @Test
  void aStreamIsDoubtAboutImageryAlone() throws IOException {
    lateMs = SINCE_THE_START;
    flight
        .positions(0, 10_000)
        .send(
            5050,
            AUTOPILOT,
            VideoStreamStatus.builder()
                .flags(VideoStreamStatusFlags.VIDEO_STREAM_STATUS_FLAGS_RUNNING)
                .build());
    List<Event> blinds = hear(List::of).stream().filter(RealLinksTest::isBlind).toList();
    assertThat(blinds).allMatch(event -> event.label().equals("collect:imagery"));
    assertThat(LongStream.rangeClosed(5050, 9900))
        .allMatch(at -> blinds.stream().anyMatch(blind -> countsOrDoubts(blind, at)));
    // A live doubt gets its fix from the recorder; see NarrowDoubtTest.
    assertThat(blinds).allMatch(event -> live || isOnTrack(event));
  }

  @Test
  void picturesAtAnIntervalThatNobodyReportsAreDoubt() throws IOException {
    lateMs = SINCE_THE_START;
    flight
        .positions(0, 20_000)
        .send(
            5000, AUTOPILOT, CameraCaptureStatus.builder().imageStatus(2).imageInterval(1).build());
    assertThat(hear(List::of))
        .anyMatch(event -> isBlind(event) && ms(event) <= 5000 && event.value() > START_MS + 5000);
  }

  @Test
  void packetsArePutTogetherFromPiecesAndALostPieceCostsOnlyItsOwn() throws IOException {
    ByteArrayOutputStream all = new ByteArrayOutputStream();
    new Flight()
        .positions(0, 4000)
        .over(List::of)
        .forEach(packet -> all.writeBytes(packet.bytes()));
    byte[] bytes = all.toByteArray();
    for (int lostAt : List.of(-1, 320)) {
      PacketStream stream = new PacketStream(Signing.none());
      int frames = 0;
      for (int at = 0; at < bytes.length; at += 32) {
        byte[] piece = Arrays.copyOfRange(bytes, at, Math.min(at + 32, bytes.length));
        frames += at == lostAt ? 0 : stream.take(piece, piece.length).size();
      }
      assertThat(frames).isBetween(lostAt < 0 ? 49 : 46, lostAt < 0 ? 49 : 48);
    }
  }

  private List<Event> hear(Function<Long, List<Long>> link) throws IOException {
    return live
        ? Flight.live(
            flight.over(link), new LiveVehicle.Cameras("imagery", Set.of("imagery"), named), lateMs)
        : Flight.logged(flight.over(link), named);
  }

  /** The times of the collections. They and all fixes must lie on the track. */
  private List<Long> collects() throws IOException {
    List<Event> events = hear(List::of).stream().filter(event -> !isBlind(event)).toList();
    assertThat(events).allMatch(RealLinksTest::isOnTrack);
    return events.stream()
        .filter(event -> event.type() == EventType.COLLECT)
        .map(RealLinksTest::ms)
        .toList();
  }

  private static boolean isOnTrack(Event event) {
    return Geo.distanceM(event.latE7(), event.lonE7(), latE7(ms(event)), LON_E7) < 0.5;
  }

  private static boolean isBlind(Event event) {
    return event.type() == EventType.BLIND;
  }

  private static long ms(Event event) {
    return event.timeMs() - START_MS;
  }

  private static Object captured(int index, long ms) {
    return image(index, ms).build();
  }

  private static CameraImageCaptured.Builder image(int index, long ms) {
    return CameraImageCaptured.builder()
        .timeBootMs(BOOT_MS + ms)
        .timeUtc(usec(0))
        .imageIndex(index)
        .captureResult(1)
        .lat(latE7(ms))
        .lon(LON_E7);
  }

  private static BigInteger usec(long ms) {
    return BigInteger.valueOf(ms * 1000);
  }
}
