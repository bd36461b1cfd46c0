package jigsaw.robot.mavlink;

import static jigsaw.robot.mavlink.Flight.AUTOPILOT;
import static jigsaw.robot.mavlink.Flight.BOOT_MS;
import static jigsaw.robot.mavlink.Flight.START_MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.dronefleet.mavlink.MavlinkConnection;
import io.dronefleet.mavlink.common.GpsFixType;
import io.dronefleet.mavlink.common.GpsRawInt;
import io.dronefleet.mavlink.common.SystemTime;
import io.dronefleet.mavlink.common.Timesync;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigInteger;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import jigsaw.core.log.Event;
import jigsaw.net.FileDisk;
import jigsaw.robot.mavlink.packet.Frame;
import jigsaw.robot.mavlink.packet.PacketStream;
import jigsaw.robot.mavlink.packet.Question;
import jigsaw.robot.mavlink.packet.Signing;
import jigsaw.robot.mavlink.packet.StatusRequests;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the agent must know of a link before it believes what comes over it. */
class LinkTest {
  private final Flight flight = new Flight().positions(0, 20_000);

  @ParameterizedTest
  @ValueSource(longs = {40, 2000})
  void aConstantDelayIsMeasuredAndTakenOff(long delayMs) throws IOException {
    for (long ms = 50; ms < 20_000; ms += 1000) {
      Question asked = new Question(AUTOPILOT, Question.About.TIME, START_MS + ms - delayMs);
      flight.send(ms, AUTOPILOT, answer(ms, asked.stamp()));
    }
    assertThat(hear(delayMs))
        .filteredOn(Event::hasFix)
        .hasSizeGreaterThan(160)
        .allMatch(fix -> Math.abs(fix.latE7() - Flight.latE7(fix.timeMs() - START_MS)) <= 3);
  }

  @Test
  void withOnlyAnswersToOthersNothingHasATime() throws IOException {
    flight.repeat(50, 20_000, AUTOPILOT, answer(50, START_MS * Question.NANOS_A_MS));
    assertThat(hear(2000)).noneMatch(Event::hasFix).anyMatch(Event::hidesPosition);
  }

  @Test
  void onlyNewPacketsThatAreSignedWithTheKeyCount() throws IOException {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    MavlinkConnection link = MavlinkConnection.create(InputStream.nullInputStream(), out);
    link.send2(1, 1, Flight.position(1, 0), 0, 10, key(1));
    link.send2(1, 1, Flight.position(2, 0), 0, 11, key(2));
    link.send2(1, 1, Flight.position(3, 0));
    link.send1(1, 1, Flight.position(4, 0));
    link.send2(1, 1, Flight.position(5, 0), 0, 10, key(1));
    link.send2(1, 1, Flight.position(6, 0), 0, 11, key(1));
    Signing agent = new Signing(key(1), _ -> {});
    out.write(new StatusRequests(agent).of(1, new Question(1, Question.About.GPS, 0)));

    assertThat(new PacketStream(agent.afresh()).take(out.toByteArray(), out.size()))
        .map(frame -> frame.component() + "/" + frame.sequence())
        .containsExactly("1/0", "1/5", "194/0");
  }

  @Test
  void packetsOfAnEarlierRunDoNotCountAgain(@TempDir Path folder) throws IOException {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    MavlinkConnection link = MavlinkConnection.create(InputStream.nullInputStream(), out);
    for (int run = 0; run < 2; run++) {
      link.send2(1, 1, Flight.position(run, 0), 200, 10 + run, key(1));
      Signing agent = new Signing(key(1), _ -> {});
      agent.stamps().recall(new FileDisk(folder));
      assertThat(new PacketStream(agent).take(out.toByteArray(), out.size()))
          .map(Frame::sequence)
          .containsExactly(run);
      agent.stamps().store(new FileDisk(folder));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"signature", "receiver", "system"})
  void signedPacketsThatWereNeverHeardGiveNoFixLater(String teller) throws IOException {
    assertThat(signedFlight(teller, 0, 0)).hasSizeGreaterThan(150).allMatch(Event::hasFix);
    assertThat(signedFlight(teller, 90_000, 90_000)).isNotEmpty().allMatch(Event::hasFix);

    for (long lateMs : new long[] {5000, 3_600_000}) {
      assertThat(signedFlight(teller, lateMs, 0))
          .noneMatch(Event::hasFix)
          .anyMatch(Event::hidesPosition);
    }
  }

  /** The link's stated delay is nothing, and only the teller has the true time. */
  private static List<Event> signedFlight(String teller, long lateMs, long clockErrorMs)
      throws IOException {
    long epochMs = Instant.parse("2015-01-01T00:00:00Z").toEpochMilli();
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    MavlinkConnection link = MavlinkConnection.create(InputStream.nullInputStream(), out);
    PacketStream stream = new PacketStream(new Signing(key(1), _ -> {}));
    LiveVehicle.Cameras none = new LiveVehicle.Cameras("imagery", Set.of(), Set.of());
    LiveVehicle vehicle = new LiveVehicle(none, OptionalLong.of(0), START_MS + lateMs);
    vehicle.requireFreshness();
    vehicle.setClockError(OptionalLong.of(clockErrorMs));
    List<Event> events = new ArrayList<>();
    for (long ms = 0; ms < 20_000; ms += 100) {
      long stamp = teller.equals("signature") ? (START_MS + ms - epochMs) * 100 : ms;
      BigInteger micros = BigInteger.valueOf((START_MS + ms) * 1000);
      long nowMs = START_MS + lateMs + ms;
      out.reset();
      for (Object message :
          List.of(
              GpsRawInt.builder()
                  .timeUsec(teller.equals("receiver") ? micros : BigInteger.ONE)
                  .fixType(GpsFixType.GPS_FIX_TYPE_3D_FIX)
                  .build(),
              SystemTime.builder()
                  .timeUnixUsec(teller.equals("system") ? micros : BigInteger.ZERO)
                  .timeBootMs(BOOT_MS + ms)
                  .build(),
              Flight.position(BOOT_MS + ms, ms))) {
        link.send2(1, AUTOPILOT, message, 0, stamp++, key(1));
      }
      stream.take(out.toByteArray(), out.size()).forEach(frame -> vehicle.hear(frame, nowMs));
      events.addAll(vehicle.release(nowMs));
    }
    return events;
  }

  private List<Event> hear(long delayMs) throws IOException {
    LiveVehicle.Cameras none = new LiveVehicle.Cameras("imagery", Set.of(), Set.of());
    LiveVehicle vehicle = new LiveVehicle(none, OptionalLong.empty(), START_MS);
    List<Event> events = new ArrayList<>();
    for (Flight.Packet packet : flight.over(ms -> List.of(ms + delayMs))) {
      vehicle.hear(Flight.decode(packet.bytes()), packet.arrivalMs());
      events.addAll(vehicle.release(packet.arrivalMs()));
    }
    return events;
  }

  private static Object answer(long ms, long stamp) {
    return Timesync.builder().tc1((BOOT_MS + ms) * Question.NANOS_A_MS).ts1(stamp).build();
  }

  private static byte[] key(int each) {
    byte[] key = new byte[32];
    Arrays.fill(key, (byte) each);
    return key;
  }
}
