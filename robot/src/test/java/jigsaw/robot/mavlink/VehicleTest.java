package jigsaw.robot.mavlink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.dronefleet.mavlink.MavlinkConnection;
import io.dronefleet.mavlink.ardupilotmega.CameraFeedback;
import io.dronefleet.mavlink.common.CameraCaptureStatus;
import io.dronefleet.mavlink.common.CameraImageCaptured;
import io.dronefleet.mavlink.common.CameraTrigger;
import io.dronefleet.mavlink.common.CommandAck;
import io.dronefleet.mavlink.common.CommandLong;
import io.dronefleet.mavlink.common.GlobalPositionInt;
import io.dronefleet.mavlink.common.Gps2Raw;
import io.dronefleet.mavlink.common.GpsFixType;
import io.dronefleet.mavlink.common.GpsRawInt;
import io.dronefleet.mavlink.common.MavCmd;
import io.dronefleet.mavlink.common.MavResult;
import io.dronefleet.mavlink.common.TerrainReport;
import io.dronefleet.mavlink.protocol.MavlinkPacket;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.log.Height;
import jigsaw.robot.mavlink.packet.DatedFrame;
import jigsaw.robot.mavlink.packet.Frame;
import jigsaw.robot.mavlink.packet.PacketStream;
import jigsaw.robot.mavlink.packet.Signing;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VehicleTest {
  private static final Object POSITION = GlobalPositionInt.builder().lat(10).lon(20).build();

  private final Vehicle vehicle =
      new Vehicle("imagery", 0, new CameraStates(Set.of(), false, Concerns.COLLECT));

  @BeforeEach
  void hasAFix() throws IOException {
    hear(0, gps(GpsFixType.GPS_FIX_TYPE_3D_FIX));
  }

  @Test
  void anEstimateWithoutAFixIsNoFix() throws IOException {
    hear(0, gps(GpsFixType.GPS_FIX_TYPE_3D_FIX));
    assertThat(hear(1, POSITION))
        .containsExactly(new Event(0, 1, EventType.POSITION, 10, 20, 0, "", "", "{\"gps_fix\":3}"));
    assertThat(hear(6000, POSITION).getFirst().hasFix()).as("a silent receiver").isFalse();
    hear(6001, gps(GpsFixType.GPS_FIX_TYPE_NO_FIX));
    assertThat(hear(6002, POSITION).getFirst().hasFix()).isFalse();
  }

  @Test
  void aSkippedCaptureIsBlindSinceTheLastOne() throws IOException {
    assertThat(hear(100, image(0, 1))).containsExactly(Event.collect(100, 10, 20, "imagery", ""));
    assertThat(hear(150, image(0, 1))).as("a repeat").isEmpty();
    assertThat(hear(200, image(1, 0))).as("a failed capture").isEmpty();
    assertThat(hear(900, image(3, 1)))
        .containsExactly(Imagery.doubt(200, 900), Event.collect(900, 10, 20, "imagery", ""));
  }

  @Test
  void theGroundsHeightComesOnlyFromAReportOfTheTerrainNearby() throws IOException {
    GlobalPositionInt.Builder aloft =
        GlobalPositionInt.builder().lat(10).lon(20).alt(480_000).relativeAlt(30_000);
    assertThat(hear(1, aloft.build()).getFirst().height()).isEqualTo(Height.aboveSea(480));
    hear(2, TerrainReport.builder().lat(10).lon(20).spacing(100).terrainHeight(400).build());
    assertThat(hear(3, aloft.build()).getFirst().height()).isEqualTo(new Height(80, 480));
    assertThat(hear(3, image(0, 1)).getFirst().height()).isEqualTo(new Height(80, 480));
    assertThat(hear(4, aloft.lat(10_000).build()).getFirst().height())
        .isEqualTo(Height.aboveSea(480));
    hear(5, gps(GpsFixType.GPS_FIX_TYPE_2D_FIX));
    assertThat(hear(6, aloft.build()).getFirst().height()).isEqualTo(Height.UNKNOWN);
  }

  @Test
  void eitherReceiversFixWillDo() throws IOException {
    hear(0, gps(GpsFixType.GPS_FIX_TYPE_NO_FIX));
    hear(
        0,
        Gps2Raw.builder()
            .timeUsec(BigInteger.ONE)
            .fixType(GpsFixType.GPS_FIX_TYPE_RTK_FIXED)
            .build());
    assertThat(hear(1, POSITION).getFirst().extra()).isEqualTo("{\"gps_fix\":6}");
    hear(
        2,
        Gps2Raw.builder().timeUsec(BigInteger.ONE).fixType(GpsFixType.GPS_FIX_TYPE_NO_FIX).build());
    assertThat(hear(3, POSITION).getFirst().hasFix()).isFalse();
  }

  @Test
  void anAutopilotsCamerasAreNumberedApart() throws IOException {
    assertThat(hear(100, feedback(0, 1)))
        .containsExactly(Event.collect(100, 10, 20, "imagery", ""));
    assertThat(hear(200, feedback(1, 1)))
        .containsExactly(Event.collect(200, 10, 20, "imagery", ""));
    assertThat(hear(300, feedback(0, 3)))
        .containsExactly(Imagery.doubt(100, 300), Event.collect(300, 10, 20, "imagery", ""));
  }

  @Test
  void aCountThatRunsAheadOfTheCapturesIsBlind() throws IOException {
    assertThat(hear(100, CameraCaptureStatus.builder().imageCount(1).build())).isEmpty();
    hear(200, image(1, 1));
    assertThat(hear(300, CameraCaptureStatus.builder().imageCount(2).build())).isEmpty();
    assertThat(hear(400, CameraCaptureStatus.builder().imageCount(3).build())).isEmpty();
    assertThat(hear(1400, CameraCaptureStatus.builder().imageCount(3).build())).isEmpty();
    assertThat(hear(2400, CameraCaptureStatus.builder().imageCount(3).build()))
        .containsExactly(Imagery.doubt(300, 400));
  }

  @Test
  void aLogDoubtsPacketsLostAfterItsLastCapture() throws IOException {
    LoggedVehicle logged =
        new LoggedVehicle("imagery", new LoggedVehicle.Survey(Flight.named("1:stills")), 0);
    for (int sequence = 0; sequence < 20; sequence++) {
      if (sequence != 3 && sequence != 15) {
        logged.hear(
            new Frame(1, 1, sequence, sequence == 10 ? image(0, 1) : null, 0, 0), sequence * 500L);
      }
    }
    Event unplacedThroughout = Event.blind(0, 0, 0, 9501);
    assertThat(logged.track())
        .containsExactly(
            unplacedThroughout,
            Event.collect(5000, 10, 20, "imagery", ""),
            Imagery.doubt(7000, 8000));
  }

  @Test
  void aDamagedPacketGivesNothing() throws IOException {
    byte[] bytes = packet(POSITION);
    bytes[14] ^= 1;
    assertThat(new PacketStream(Signing.none()).take(bytes, bytes.length)).isEmpty();
  }

  @Test
  void aPacketWhoseTypeIsDamagedIsNotHeard() throws IOException {
    byte[] bytes = packet(image(0, 1));
    bytes[9] ^= 1;
    assertThat(new PacketStream(Signing.none()).take(bytes, bytes.length)).isEmpty();

    byte[] unknown =
        MavlinkPacket.createUnsignedMavlink2Packet(0, 1, 1, 65_799, 77, new byte[3]).getRawBytes();
    assertThat(new PacketStream(Signing.none()).take(unknown, unknown.length)).hasSize(1);
  }

  @Test
  void aGroundStationInALogIsNoAgent(@TempDir Path folder) throws IOException {
    ByteArrayOutputStream log = new ByteArrayOutputStream();
    MavlinkConnection link = MavlinkConnection.create(InputStream.nullInputStream(), log);
    byte[] time = ByteBuffer.allocate(Long.BYTES).putLong(Flight.START_MS * 1000).array();
    log.write(time);
    link.send2(1, 1, POSITION);
    log.write(time);
    link.send2(255, 190, CommandLong.builder().command(MavCmd.MAV_CMD_IMAGE_START_CAPTURE).build());

    Path file = Files.write(folder.resolve("a.tlog"), log.toByteArray());
    assertThat(Tlog.tracks(file, "imagery", Set.of(), Signing.none(), _ -> {}, _ -> {}))
        .containsOnlyKeys("mav-1");
  }

  @Test
  void readsARealLog() throws IOException {
    Path file = Path.of("../../shared/data/mavlink/ardusub-small.tlog");
    assumeTrue(Files.exists(file));
    List<Event> events =
        Objects.requireNonNull(
            Tlog.tracks(file, "imagery", Set.of(), Signing.none(), _ -> {}, _ -> {}).get("mav-1"));
    assertThat(events)
        .filteredOn(event -> event.type() == EventType.POSITION)
        .hasSize(792)
        .anyMatch(event -> !event.hasFix());
    assertThat(events)
        .as("its camera streams")
        .anyMatch(event -> event.label().equals("collect:imagery"));
    assertThat(events.getLast().lonE7()).isEqualTo(-1_246_305_723);
  }

  @Test
  void anEstimateThatItsReceiverDeniesIsNoFix() throws IOException {
    GpsRawInt.Builder gps =
        GpsRawInt.builder()
            .timeUsec(BigInteger.ONE)
            .fixType(GpsFixType.GPS_FIX_TYPE_3D_FIX)
            .lon(20);
    hear(0, gps.lat(4500).build());
    assertThat(hear(1, POSITION).getFirst().hasFix()).isFalse();
    assertThat(hear(101, POSITION).getFirst().hasFix()).isFalse();
    hear(200, gps.lat(200).build());
    assertThat(hear(201, POSITION).getFirst().hasFix()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"900,1100,true", "900,1700,false", "-1000,0,true", "-1400,0,false"})
  void aReceiverVouchesOnlyNearTheLegThatWasFlown(int northE7, int eastE7, boolean vouches)
      throws IOException {
    // At 20 m/s it may be 13 m off, which is 1,170 of these units.
    GlobalPositionInt.Builder flying = GlobalPositionInt.builder().lon(5000).vx(2000);
    hear(1, flying.lat(5000).build());
    hear(500, receiver().lat(5000 + northE7).lon(5000 + eastE7).build());
    assertThat(hear(1001, flying.lat(6800).build()).getFirst().hasFix()).isEqualTo(vouches);
  }

  @ParameterizedTest
  @CsvSource({
    "280,280,284,280",
    "280,280,320,NaN",
    "280,280,270,NaN",
    "280,295,281,295",
    "280,280,0,280"
  })
  void anEstimatedHeightThatItsReceiverDeniesIsLeftOut(
      int fromM, int toM, int receiverM, double keptM) throws IOException {
    GlobalPositionInt.Builder aloft = GlobalPositionInt.builder().lat(10).lon(20);
    hear(1, aloft.alt(fromM * 1000).build());
    hear(100, receiver().lat(10).lon(20).alt(receiverM * 1000).build());
    Event position = hear(1001, aloft.alt(toM * 1000).build()).getFirst();

    assertThat(position.hasFix()).isTrue();
    assertThat(position.height()).isEqualTo(Height.aboveSea(keptM));
    assertThat(vehicle.advice()).hasSize(Double.isNaN(keptM) ? 1 : 0);
  }

  @ParameterizedTest
  @CsvSource({"42,40", "65,NaN"})
  void aHeightAboveGroundThatTheVehicleDeniesIsLeftOut(float ownM, double keptM)
      throws IOException {
    hear(
        1,
        TerrainReport.builder()
            .lat(10)
            .lon(20)
            .spacing(100)
            .terrainHeight(170)
            .currentHeight(ownM)
            .build());
    Object aloft = GlobalPositionInt.builder().lat(10).lon(20).alt(210_000).build();
    assertThat(hear(2, aloft).getFirst().height()).isEqualTo(new Height(keptM, 210));
  }

  private static GpsRawInt.Builder receiver() {
    return GpsRawInt.builder().timeUsec(BigInteger.ONE).fixType(GpsFixType.GPS_FIX_TYPE_3D_FIX);
  }

  @Test
  void theGroundIsNotTakenForFlat() throws IOException {
    hear(1, TerrainReport.builder().lat(10).lon(20).spacing(100).terrainHeight(400).build());
    Object further = GlobalPositionInt.builder().lat(1600).lon(20).alt(480_000).build();
    assertThat(hear(900, further).getFirst().height()).isEqualTo(Height.aboveSea(480));
  }

  @Test
  void allSignsOfOnePictureAreOneCollect() throws IOException {
    CommandLong.Builder order =
        CommandLong.builder().command(MavCmd.MAV_CMD_IMAGE_START_CAPTURE).param3(1);
    List<Event> events =
        new ArrayList<>(
            hear(
                800,
                CommandAck.builder()
                    .command(MavCmd.MAV_CMD_IMAGE_START_CAPTURE)
                    .result(MavResult.MAV_RESULT_ACCEPTED)
                    .build()));
    events.addAll(hear(1000, order.build()));
    events.addAll(hear(1010, image(0, 1)));
    Object trigger = CameraTrigger.builder().timeUsec(BigInteger.ONE).build();
    events.addAll(
        vehicle.eventsOf(
            new DatedFrame(Flight.decode(packet(trigger)), 1020, 1020, null, null, true)));
    for (int again = 1; again <= 3; again++) {
      events.addAll(hear(1000 + 500L * again, order.confirmation(again).build()));
    }
    events.addAll(hear(9000, order.confirmation(1).build()));
    events.addAll(vehicle.stopWaiting());

    assertThat(events)
        .filteredOn(event -> event.type() == EventType.COLLECT)
        .map(Event::timeMs)
        .containsExactly(1010L, 9000L);
  }

  @Test
  void aPicturesUtcIsNotTheRobotsClock() throws IOException {
    vehicle.setClockError(OptionalLong.of(15_000));
    Object image =
        CameraImageCaptured.builder()
            .timeUtc(BigInteger.valueOf(Flight.START_MS * 1000))
            .captureResult(1)
            .build();
    List<Event> events = new ArrayList<>(hear(Flight.START_MS + 15_100, image));
    events.addAll(vehicle.stopWaiting());

    assertThat(events)
        .filteredOn(event -> event.type() == EventType.COLLECT)
        .map(Event::timeMs)
        .containsExactly(Flight.START_MS + 15_000);
  }

  private List<Event> hear(long timeMs, Object message) throws IOException {
    Frame frame = Flight.decode(packet(message));
    return vehicle.eventsOf(new DatedFrame(frame, timeMs, timeMs, null, null, false));
  }

  private static byte[] packet(Object message) throws IOException {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    MavlinkConnection.create(InputStream.nullInputStream(), out).send2(1, 1, message);
    return out.toByteArray();
  }

  private static Object gps(GpsFixType fix) {
    return GpsRawInt.builder().timeUsec(BigInteger.ONE).fixType(fix).build();
  }

  private static Object feedback(int camera, int index) {
    return CameraFeedback.builder()
        .timeUsec(BigInteger.ONE)
        .camIdx(camera)
        .imgIdx(index)
        .lat(10)
        .lng(20)
        .build();
  }

  private static Object image(int index, int result) {
    return CameraImageCaptured.builder()
        .timeUtc(BigInteger.ONE)
        .lat(10)
        .lon(20)
        .imageIndex(index)
        .captureResult(result)
        .build();
  }
}
