package jigsaw.robot.mavlink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.dronefleet.mavlink.MavlinkConnection;
import io.dronefleet.mavlink.common.CameraImageCaptured;
import io.dronefleet.mavlink.common.GlobalPositionInt;
import io.dronefleet.mavlink.common.GpsFixType;
import io.dronefleet.mavlink.common.GpsRawInt;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import org.junit.jupiter.api.Test;

class VehicleTest {
  private static final Object POSITION = GlobalPositionInt.builder().lat(10).lon(20).build();

  private final Vehicle vehicle = new Vehicle("imagery");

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
        .containsExactly(Event.blind(200, 0, 0, 900), Event.collect(900, 10, 20, "imagery", ""));
  }

  @Test
  void aDamagedPacketGivesNothing() throws IOException {
    byte[] bytes = packet(POSITION);
    bytes[14] ^= 1;
    assertThat(Frame.allIn(bytes)).isEmpty();
  }

  @Test
  void readsARealLog() throws IOException {
    Path file = Path.of("../../shared/data/mavlink/ardusub-small.tlog");
    assumeTrue(Files.exists(file));
    List<Event> events = Objects.requireNonNull(Tlog.tracks(file, "imagery", _ -> {}).get("mav-1"));
    assertThat(events).hasSize(792).anyMatch(event -> !event.hasFix());
    assertThat(events.getLast().lonE7()).isEqualTo(-1_246_305_723);
  }

  private List<Event> hear(long timeMs, Object message) throws IOException {
    return vehicle.eventsOf(Frame.allIn(packet(message)).getFirst(), timeMs);
  }

  private static byte[] packet(Object message) throws IOException {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    MavlinkConnection.create(InputStream.nullInputStream(), out).send2(1, 1, message);
    return out.toByteArray();
  }

  private static Object gps(GpsFixType fix) {
    return GpsRawInt.builder().timeUsec(BigInteger.ONE).fixType(fix).build();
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
