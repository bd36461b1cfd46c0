package jigsaw.robot.mavlink;

import static org.assertj.core.api.Assertions.assertThat;

import io.dronefleet.mavlink.MavlinkConnection;
import io.dronefleet.mavlink.common.GlobalPositionInt;
import io.dronefleet.mavlink.common.GpsFixType;
import io.dronefleet.mavlink.common.GpsRawInt;
import io.dronefleet.mavlink.minimal.Heartbeat;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.robot.mavlink.packet.Frame;

/**
 * A vehicle that flies north at 15 m/s with ten positions a second, and the link that carries it.
 */
final class Flight {
  static final long START_MS = 1_800_000_000_000L;
  static final long BOOT_MS = 50_000;
  static final int AUTOPILOT = 1;
  static final int CAMERA = 100;
  static final int LON_E7 = 80_000_000;
  static final Object FIX =
      GpsRawInt.builder().timeUsec(BigInteger.ONE).fixType(GpsFixType.GPS_FIX_TYPE_3D_FIX).build();

  @SuppressWarnings("ArrayRecordComponent")
  record Packet(long arrivalMs, byte[] bytes) {}

  private record Message(long sentMs, int component, Object content) {}

  private final List<Message> messages = new ArrayList<>();

  static int latE7(long ms) {
    return 470_000_000 + (int) (ms * 1.349);
  }

  static Object position(long bootMs, long placeMs) {
    return GlobalPositionInt.builder().timeBootMs(bootMs).lat(latE7(placeMs)).lon(LON_E7).build();
  }

  Flight positions(long fromMs, long toMs) {
    for (long ms = fromMs; ms < toMs; ms += 100) {
      send(ms, AUTOPILOT, position(BOOT_MS + ms, ms));
    }
    return this;
  }

  Flight heartbeats(int component, long toMs) {
    for (long ms = 0; ms <= toMs; ms += 1000) {
      send(ms, component, Heartbeat.builder().build());
    }
    return this;
  }

  /** Sends it each second. */
  Flight repeat(long fromMs, long toMs, int component, Object message) {
    for (long ms = fromMs; ms < toMs; ms += 1000) {
      send(ms, component, message);
    }
    return this;
  }

  static Set<Camera> named(String... cameras) {
    return Stream.of(cameras).map(Camera::parse).collect(Collectors.toSet());
  }

  static Frame decode(byte[] bytes) {
    return Frame.decode(bytes, true, _ -> true).orElseThrow();
  }

  Flight send(long ms, int component, Object message) {
    if (message instanceof GlobalPositionInt && (ms % 1000 == 0 || ms % 700 == 0)) {
      messages.add(new Message(ms, component, FIX));
    }
    messages.add(new Message(ms, component, message));
    return this;
  }

  /** Each message arrives at every time that the link gives for the time at which it was sent. */
  List<Packet> over(Function<Long, List<Long>> link) throws IOException {
    messages.sort(Comparator.comparingLong(Message::sentMs));
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    Map<Integer, MavlinkConnection> senders = new HashMap<>();
    List<Packet> packets = new ArrayList<>();
    for (Message message : messages) {
      out.reset();
      senders
          .computeIfAbsent(
              message.component, _ -> MavlinkConnection.create(InputStream.nullInputStream(), out))
          .send2(1, message.component, message.content);
      link.apply(message.sentMs)
          .forEach(ms -> packets.add(new Packet(START_MS + ms, out.toByteArray())));
    }
    packets.sort(Comparator.comparingLong(Packet::arrivalMs));
    return packets;
  }

  static List<Event> logged(List<Packet> packets, Set<Camera> named) {
    LoggedVehicle.Survey survey = new LoggedVehicle.Survey(named);
    packets.forEach(packet -> survey.hear(decode(packet.bytes)));
    LoggedVehicle vehicle = new LoggedVehicle("imagery", survey, packets.getFirst().arrivalMs);
    packets.forEach(packet -> vehicle.hear(decode(packet.bytes), packet.arrivalMs));
    return vehicle.track();
  }

  /** Its camera is wired to the autopilot, and takes only stills. */
  static List<Event> live(List<Packet> packets, long... lateMs) {
    return live(
        packets, new LiveVehicle.Cameras("imagery", Set.of("imagery"), named("1:stills")), lateMs);
  }

  /** All comes out in order of time, but for a picture or a doubt that is dated {@code lateMs}. */
  static List<Event> live(List<Packet> packets, LiveVehicle.Cameras cameras, long... lateMs) {
    long nowMs = packets.getFirst().arrivalMs;
    LiveVehicle vehicle = new LiveVehicle(cameras, OptionalLong.of(0), nowMs);
    List<Event> events = new ArrayList<>();
    for (Packet packet : packets) {
      while (nowMs < packet.arrivalMs) {
        events.addAll(vehicle.release(nowMs));
        nowMs = Math.min(nowMs + 100, packet.arrivalMs);
      }
      vehicle.hear(decode(packet.bytes), nowMs);
      events.addAll(vehicle.release(nowMs));
    }
    events.addAll(vehicle.finish(nowMs));
    assertThat(events)
        .filteredOn(
            event ->
                event.type() == EventType.POSITION
                    || LongStream.of(lateMs).noneMatch(ms -> event.timeMs() == START_MS + ms))
        .isSortedAccordingTo(Comparator.comparingLong(Event::timeMs));
    return events;
  }
}
