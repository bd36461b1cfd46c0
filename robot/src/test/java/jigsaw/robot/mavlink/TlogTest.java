package jigsaw.robot.mavlink;

import static jigsaw.robot.mavlink.Flight.AUTOPILOT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.dronefleet.mavlink.MavlinkConnection;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntUnaryOperator;
import java.util.zip.GZIPOutputStream;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.robot.mavlink.packet.Signing;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TlogTest {
  private static final byte[] KEY = new byte[32];

  @TempDir private Path folder = Path.of("");
  private final List<String> notes = new ArrayList<>();
  private Signing signing = Signing.none();
  private final Flight flight = new Flight().positions(0, 10_000);

  @Test
  void aTailOfZerosCostsOnlyItself() throws IOException {
    byte[] log = bytes(flight, 0);
    assertThat(read(Arrays.copyOf(log, log.length + 500), "1:stills")).hasSize(100);
    assertThat(notes).singleElement().asString().contains("from byte " + log.length);
  }

  @Test
  void soDoesTheTornEndOfAGzippedLog() throws IOException {
    ByteArrayOutputStream packed = new ByteArrayOutputStream();
    try (GZIPOutputStream out = new GZIPOutputStream(packed)) {
      out.write(bytes(flight, 0));
    }
    assertThat(read(Arrays.copyOf(packed.toByteArray(), packed.size() - 60), "1:stills"))
        .hasSizeBetween(75, 99);
    assertThat(notes).singleElement().asString().contains("cut short");
  }

  @Test
  void damageInTheMiddleIsLostPackets() throws IOException {
    byte[] log = bytes(flight, 0);
    Arrays.fill(log, 1000, 1200, (byte) 0);
    assertThat(read(log, "1:stills"))
        .hasSizeGreaterThan(90)
        .anyMatch(event -> event.type() == EventType.BLIND);
    assertThat(notes).singleElement().asString().contains("damaged");
  }

  @Test
  void oneDamagedByteOfAPacketIsReported() throws IOException {
    byte[] log = bytes(flight, 0);
    log[log.length - 3] ^= 0x10;
    assertThat(read(log, "1:stills")).isNotEmpty();
    assertThat(notes).singleElement().asString().contains("damaged");
  }

  @Test
  void aStationsClockThatGoesBackIsRefused() {
    assertThatThrownBy(() -> read(bytes(flight, 40_000))).hasMessageContaining("clock goes back");
  }

  @Test
  void aVehicleWithNoPositionsIsKeptAndCouldBeAnywhere() throws IOException {
    assertThat(read(bytes(new Flight().heartbeats(AUTOPILOT, 10_000), 0)))
        .anyMatch(event -> event.hidesPosition() && event.value() > Flight.START_MS + 10_000);
    assertThat(notes).singleElement().asString().contains("no GLOBAL_POSITION_INT");
  }

  @Test
  void aLogThatShowsNoCameraDeniesNoneAndKeepsItsPositions() throws IOException {
    assertThat(read(bytes(flight, 0)))
        .allMatch(Event::hasFix)
        .filteredOn(event -> event.type() == EventType.BLIND)
        .hasSize(10)
        .allMatch(blind -> Concerns.of(blind).equals(Concerns.COLLECT));
  }

  @Test
  void aSecondFlightWhoseSignedTimestampsBeginAnewIsRefusedWithTheCut() throws IOException {
    byte[] log = signed(second -> second % 30, 1);
    int cut = log.length / 2;
    assertThatThrownBy(() -> readSigned(log))
        .hasMessageContainingAll("timestamps", "tail -c +" + (cut + 1));
    assertThat(readSigned(Arrays.copyOfRange(log, cut, log.length)))
        .filteredOn(event -> event.type() == EventType.POSITION)
        .hasSize(30);
  }

  @Test
  void timestampsThatSoonRiseAgainCostANote() throws IOException {
    assertThat(readSigned(signed(second -> second >= 30 && second < 40 ? second - 30 : second, 1)))
        .filteredOn(event -> event.type() == EventType.POSITION)
        .hasSize(50);
    assertThat(notes).anyMatch(note -> note.contains("gone back"));
  }

  @Test
  void packetsThatComeManyTimesCostNone() throws IOException {
    assertThat(readSigned(signed(second -> second, 12))).isNotEmpty();
    assertThat(notes).noneMatch(note -> note.contains("gone back"));
  }

  /** A minute with a position each second, with those timestamps, and so many copies of each. */
  private static byte[] signed(IntUnaryOperator stampOfSecond, int copies) throws IOException {
    ByteArrayOutputStream log = new ByteArrayOutputStream();
    ByteArrayOutputStream packet = new ByteArrayOutputStream();
    MavlinkConnection link = MavlinkConnection.create(InputStream.nullInputStream(), packet);
    for (int second = 0; second < 60; second++) {
      long ms = second * 1000L;
      packet.reset();
      link.send2(
          1, 1, Flight.position(Flight.BOOT_MS + ms, ms), 0, stampOfSecond.applyAsInt(second), KEY);
      for (int copy = 0; copy < copies; copy++) {
        log.write(ByteBuffer.allocate(Long.BYTES).putLong((Flight.START_MS + ms) * 1000).array());
        packet.writeTo(log);
      }
    }
    return log.toByteArray();
  }

  private List<Event> readSigned(byte[] log) throws IOException {
    signing = new Signing(KEY, notes::add);
    return read(log);
  }

  /** The station's clock is set back by that much after five seconds. */
  private static byte[] bytes(Flight flown, long backMs) throws IOException {
    ByteArrayOutputStream log = new ByteArrayOutputStream();
    for (Flight.Packet packet : flown.over(List::of)) {
      long ms = packet.arrivalMs() - (packet.arrivalMs() > Flight.START_MS + 5000 ? backMs : 0);
      log.write(ByteBuffer.allocate(Long.BYTES).putLong(ms * 1000).array());
      log.write(packet.bytes());
    }
    return log.toByteArray();
  }

  private List<Event> read(byte[] log, String... cameras) throws IOException {
    Path file = Files.write(folder.resolve("a.tlog"), log);
    return Objects.requireNonNull(
        Tlog.tracks(
                file,
                "imagery",
                Flight.named(cameras),
                signing,
                note -> notes.add(note.toString()),
                _ -> {})
            .get("mav-1"));
  }
}
