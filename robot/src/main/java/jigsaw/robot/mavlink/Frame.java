package jigsaw.robot.mavlink;

import io.dronefleet.mavlink.annotations.MavlinkMessageInfo;
import io.dronefleet.mavlink.ardupilotmega.CameraFeedback;
import io.dronefleet.mavlink.common.CameraImageCaptured;
import io.dronefleet.mavlink.common.GlobalPositionInt;
import io.dronefleet.mavlink.common.Gps2Raw;
import io.dronefleet.mavlink.common.GpsRawInt;
import io.dronefleet.mavlink.protocol.MavlinkPacket;
import io.dronefleet.mavlink.serialization.payload.reflection.ReflectionPayloadDeserializer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A MAVLink 1 or 2 message of a type that bears on evidence, with a good checksum. */
public record Frame(int system, int component, Object message) {
  /** How many of a packet's first bytes give its length. */
  static final int PREFIX_BYTES = 3;

  private static final int V1 = 0xFE;
  private static final int V2 = 0xFD;
  private static final int SIGNATURE_BYTES = 13;
  private static final ReflectionPayloadDeserializer PAYLOADS = new ReflectionPayloadDeserializer();
  private static final Map<Integer, Class<?>> TYPES =
      Stream.<Class<?>>of(
              GlobalPositionInt.class,
              GpsRawInt.class,
              Gps2Raw.class,
              CameraImageCaptured.class,
              CameraFeedback.class)
          .collect(Collectors.toUnmodifiableMap(type -> info(type).id(), type -> type));

  /** The frames of a datagram. Whatever else it holds is passed over. */
  public static List<Frame> allIn(byte[] bytes) {
    List<Frame> frames = new ArrayList<>();
    int at = 0;
    while (at + PREFIX_BYTES <= bytes.length) {
      int length = packetBytes(bytes, at);
      if (length == 0 || at + length > bytes.length) {
        at++;
      } else {
        decode(Arrays.copyOfRange(bytes, at, at + length)).ifPresent(frames::add);
        at += length;
      }
    }
    return frames;
  }

  /** The length of the packet that starts here, or 0 if none does. */
  static int packetBytes(byte[] bytes, int at) {
    int payload = Byte.toUnsignedInt(bytes[at + 1]);
    return switch (Byte.toUnsignedInt(bytes[at])) {
      case V1 -> payload + 8;
      case V2 -> payload + 12 + (bytes[at + 2] & 1) * SIGNATURE_BYTES;
      default -> 0;
    };
  }

  static Optional<Frame> decode(byte[] bytes) {
    MavlinkPacket packet =
        Byte.toUnsignedInt(bytes[0]) == V1
            ? MavlinkPacket.fromV1Bytes(bytes)
            : MavlinkPacket.fromV2Bytes(bytes);
    Class<?> type = TYPES.get(packet.getMessageId());
    if (type == null || !packet.validateCrc(info(type).crc())) {
      return Optional.empty();
    }
    return Optional.of(
        new Frame(
            packet.getSystemId(),
            packet.getComponentId(),
            PAYLOADS.deserialize(packet.getPayload(), type)));
  }

  private static MavlinkMessageInfo info(Class<?> type) {
    return Objects.requireNonNull(type.getAnnotation(MavlinkMessageInfo.class));
  }
}
