package jigsaw.robot.mavlink.packet;

import io.dronefleet.mavlink.MavlinkDialect;
import io.dronefleet.mavlink.annotations.MavlinkMessageInfo;
import io.dronefleet.mavlink.ardupilotmega.ArdupilotmegaDialect;
import io.dronefleet.mavlink.ardupilotmega.CameraFeedback;
import io.dronefleet.mavlink.ardupilotmega.CameraStatus;
import io.dronefleet.mavlink.ardupilotmega.DigicamControl;
import io.dronefleet.mavlink.ardupilotmega.GoproHeartbeat;
import io.dronefleet.mavlink.common.CameraCaptureStatus;
import io.dronefleet.mavlink.common.CameraImageCaptured;
import io.dronefleet.mavlink.common.CameraInformation;
import io.dronefleet.mavlink.common.CameraTrigger;
import io.dronefleet.mavlink.common.CommandAck;
import io.dronefleet.mavlink.common.CommandInt;
import io.dronefleet.mavlink.common.CommandLong;
import io.dronefleet.mavlink.common.GlobalPositionInt;
import io.dronefleet.mavlink.common.Gps2Raw;
import io.dronefleet.mavlink.common.GpsRawInt;
import io.dronefleet.mavlink.common.SystemTime;
import io.dronefleet.mavlink.common.TerrainReport;
import io.dronefleet.mavlink.common.Timesync;
import io.dronefleet.mavlink.common.VideoStreamInformation;
import io.dronefleet.mavlink.common.VideoStreamStatus;
import io.dronefleet.mavlink.minimal.Heartbeat;
import io.dronefleet.mavlink.minimal.MavAutopilot;
import io.dronefleet.mavlink.minimal.MavType;
import io.dronefleet.mavlink.protocol.MavlinkPacket;
import io.dronefleet.mavlink.serialization.payload.reflection.ReflectionPayloadDeserializer;
import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A MAVLink 1 or 2 packet, with a good checksum if its type is known.
 *
 * @param sequence its sender's count of packets, modulo {@link #SEQUENCES}
 * @param message null unless its type bears on evidence
 * @param hash of all its bytes
 * @param signedMs the Unix time in its signature, or 0
 */
public record Frame(
    int system, int component, int sequence, @Nullable Object message, int hash, long signedMs) {
  /** The ids of systems and of components run from 1 to this. */
  public static final int LAST_ID = 255;

  public static final int SEQUENCES = 256;

  /** A signature counts hundredths of a millisecond from the start of 2015. */
  static final long SIGNING_EPOCH_MS = 1_420_070_400_000L;

  /** How many of a packet's first bytes give its length. */
  public static final int PREFIX_BYTES = 3;

  public static final int AUTOPILOT = 1;
  public static final int FIRST_CAMERA = 100;
  private static final int LAST_CAMERA = 105;
  private static final MavlinkDialect DIALECT = new ArdupilotmegaDialect();
  private static final int CRC_SEEDS = 256;
  private static final int V1 = 0xFE;
  private static final int V2 = 0xFD;
  private static final int SIGNATURE_BYTES = 13;
  private static final ReflectionPayloadDeserializer PAYLOADS = new ReflectionPayloadDeserializer();
  private static final Set<Class<?>> TYPES =
      Set.of(
          GlobalPositionInt.class,
          GpsRawInt.class,
          TerrainReport.class,
          Gps2Raw.class,
          CameraImageCaptured.class,
          CameraFeedback.class,
          CameraCaptureStatus.class,
          CameraInformation.class,
          CameraTrigger.class,
          CameraStatus.class,
          DigicamControl.class,
          VideoStreamStatus.class,
          VideoStreamInformation.class,
          GoproHeartbeat.class,
          CommandLong.class,
          CommandInt.class,
          CommandAck.class,
          Heartbeat.class,
          Timesync.class,
          SystemTime.class);

  public boolean isOfCamera() {
    return message instanceof CameraImageCaptured
        || message instanceof CameraFeedback
        || message instanceof CameraTrigger
        || message instanceof CameraStatus
        || message instanceof CameraCaptureStatus;
  }

  /** An autopilot reports for the cameras that are wired to it. */
  public boolean couldReportCaptures() {
    return isOfAutopilot() || hasCameraId();
  }

  private boolean isOfAutopilot() {
    return component == AUTOPILOT || message instanceof GlobalPositionInt;
  }

  public boolean hasCameraId() {
    return component >= FIRST_CAMERA && component <= LAST_CAMERA;
  }

  /** The camera that sends it, or to which it gives an order; otherwise 0. */
  public int camera() {
    int named =
        switch (message) {
          case CommandLong order -> order.targetComponent();
          case CommandInt order -> order.targetComponent();
          case null, default -> component;
        };
    return named >= FIRST_CAMERA && named <= LAST_CAMERA ? named : 0;
  }

  public boolean follows(int lastSequence) {
    return sequence == (lastSequence + 1) % SEQUENCES;
  }

  /** Whether it shows that its system is a vehicle, and not a ground station or a radio. */
  public boolean isOfVehicle() {
    return message instanceof GlobalPositionInt
        || isOfReceiver()
        || isOfCamera()
        || (message instanceof Heartbeat beat
            && beat.autopilot().entry() != MavAutopilot.MAV_AUTOPILOT_INVALID
            && beat.type().entry() != MavType.MAV_TYPE_GCS);
  }

  public boolean isOfReceiver() {
    return message instanceof GpsRawInt || message instanceof Gps2Raw;
  }

  /** The length of the packet that starts here, or 0 if none does. */
  public static int packetBytes(byte[] bytes, int at) {
    int payload = Byte.toUnsignedInt(bytes[at + 1]);
    return switch (Byte.toUnsignedInt(bytes[at])) {
      case V1 -> payload + 8;
      case V2 -> payload + 12 + (bytes[at + 2] & 1) * SIGNATURE_BYTES;
      default -> 0;
    };
  }

  /**
   * The frame, unless its checksum is wrong or it is not trusted.
   *
   * @param aligned whether a packet surely starts here. The checksum of an unknown type can be
   *     checked only in part, so it is otherwise taken for noise
   */
  public static Optional<Frame> decode(
      byte[] bytes, boolean aligned, Predicate<MavlinkPacket> trusted) {
    return soundPacket(bytes, aligned).filter(trusted).map(Frame::of);
  }

  static Optional<MavlinkPacket> soundPacket(byte[] bytes, boolean aligned) {
    MavlinkPacket packet =
        Byte.toUnsignedInt(bytes[0]) == V1
            ? MavlinkPacket.fromV1Bytes(bytes)
            : MavlinkPacket.fromV2Bytes(bytes);
    Class<?> type = DIALECT.resolve(packet.getMessageId());
    boolean sound =
        type == null
            ? aligned && IntStream.range(0, CRC_SEEDS).anyMatch(packet::validateCrc)
            : packet.validateCrc(info(type).crc());
    return sound ? Optional.of(packet) : Optional.empty();
  }

  static Frame of(MavlinkPacket packet) {
    Class<?> type = DIALECT.resolve(packet.getMessageId());
    return new Frame(
        packet.getSystemId(),
        packet.getComponentId(),
        packet.getSequence(),
        type != null && TYPES.contains(type)
            ? PAYLOADS.deserialize(packet.getPayload(), type)
            : null,
        Arrays.hashCode(packet.getRawBytes()),
        packet.isMavlink2() && packet.isSigned()
            ? SIGNING_EPOCH_MS + packet.getSignatureTimestamp() / 100
            : 0);
  }

  private static MavlinkMessageInfo info(Class<?> type) {
    return Objects.requireNonNull(type.getAnnotation(MavlinkMessageInfo.class));
  }
}
