package jigsaw.robot;

import io.dronefleet.mavlink.common.CameraCapFlags;
import io.dronefleet.mavlink.common.CameraCaptureStatus;
import io.dronefleet.mavlink.common.CameraImageCaptured;
import io.dronefleet.mavlink.common.CameraInformation;
import io.dronefleet.mavlink.common.CommandAck;
import io.dronefleet.mavlink.common.GlobalPositionInt;
import io.dronefleet.mavlink.common.GpsFixType;
import io.dronefleet.mavlink.common.GpsRawInt;
import io.dronefleet.mavlink.common.MavCmd;
import io.dronefleet.mavlink.common.MavResult;
import io.dronefleet.mavlink.common.Timesync;
import io.dronefleet.mavlink.common.VideoStreamStatus;
import io.dronefleet.mavlink.util.EnumValue;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import jigsaw.core.log.Event;
import jigsaw.robot.mavlink.Camera;
import jigsaw.robot.mavlink.packet.Frame;
import jigsaw.robot.mavlink.packet.Question;
import org.jspecify.annotations.Nullable;

/** An autopilot and a camera, which give their state only when they are asked. */
final class SimVehicle {
  static final int AUTOPILOT = 1;
  static final int CAMERA = 100;

  /** If it is the autopilot, that calls video idle whatever the camera does, as ArduPilot does. */
  final int camera;

  boolean takesVideo = true;
  boolean recording;

  /** Whether each of its streams runs. */
  final List<Boolean> streams = new ArrayList<>();

  boolean hearsQuestions = true;
  boolean tellsOfStreams = true;
  boolean tellsOfAbilities = true;
  boolean hasFix = true;

  /** A router numbers the packets that it passes on, so a lost one leaves no gap. */
  boolean renumbered;

  /** How many of the camera's next packets are lost. */
  int losses;

  private final LongSupplier clockMs;
  private final Consumer<Frame> link;
  private final Map<Integer, Integer> sent = new HashMap<>();
  private long bootedMs;
  private long beatMs;
  private int pictures;

  /** What it reports of its card, or 0 if nothing. */
  float freeMib;

  /** Some cameras go on giving the length of their last recording. */
  long recordedMs;

  boolean givesTotals = true;
  private final List<Object> reports = new ArrayList<>();

  SimVehicle(int camera, LongSupplier clockMs, Consumer<Frame> link) {
    this.camera = camera;
    this.clockMs = clockMs;
    this.link = link;
    bootedMs = clockMs.getAsLong() - 60_000;
  }

  /** What its operator says of the camera. */
  Set<Camera> declared() {
    return Set.of(
        Camera.parse(
            camera
                + (camera == AUTOPILOT && !takesVideo
                    ? ":stills"
                    : givesTotals ? "" : ":no-totals")));
  }

  void reboot() {
    bootedMs = clockMs.getAsLong();
    recording = false;
    pictures = 0;
    reports.clear();
    sent.clear();
  }

  /** Sends that place, and each second the camera's heartbeat. */
  void report(Event place) {
    send(
        AUTOPILOT,
        GlobalPositionInt.builder()
            .timeBootMs(bootMs())
            .lat(place.latE7())
            .lon(place.lonE7())
            .build());
    if (clockMs.getAsLong() - beatMs >= 1000) {
      beatMs = clockMs.getAsLong();
      send(camera, null);
    }
  }

  /** Takes a picture, and returns what reports it. */
  Runnable shoot(Event place) {
    Object report =
        CameraImageCaptured.builder()
            .timeBootMs(bootMs())
            .timeUtc(BigInteger.ZERO)
            .lat(place.latE7())
            .lon(place.lonE7())
            .imageIndex(pictures++)
            .captureResult(1)
            .build();
    reports.add(report);
    return () -> send(camera, report);
  }

  void accept(MavCmd order) {
    send(camera, CommandAck.builder().command(order).result(MavResult.MAV_RESULT_ACCEPTED).build());
  }

  void answer(Question question) {
    if (question.about() == Question.About.TIME) {
      send(AUTOPILOT, Timesync.builder().tc1(bootMs() * 1_000_000).ts1(question.stamp()).build());
    } else if (question.about() == Question.About.GPS && question.component() == AUTOPILOT) {
      GpsFixType fix = hasFix ? GpsFixType.GPS_FIX_TYPE_3D_FIX : GpsFixType.GPS_FIX_TYPE_NO_FIX;
      send(
          AUTOPILOT,
          GpsRawInt.builder().timeUsec(BigInteger.valueOf(bootMs() * 1000)).fixType(fix).build());
    } else if (question.about() == Question.About.CAMERA
        && question.component() == camera
        && hearsQuestions) {
      CameraCapFlags can =
          takesVideo
              ? CameraCapFlags.CAMERA_CAP_FLAGS_CAPTURE_VIDEO
              : CameraCapFlags.CAMERA_CAP_FLAGS_CAPTURE_IMAGE;
      if (tellsOfAbilities) {
        send(camera, CameraInformation.builder().timeBootMs(bootMs()).flags(can).build());
      }
      for (int i = 0; i < streams.size() && tellsOfStreams; i++) {
        send(
            camera,
            VideoStreamStatus.builder()
                .streamId(i + 1)
                .flags(EnumValue.create(streams.get(i) ? 1 : 0))
                .build());
      }
      send(
          camera,
          CameraCaptureStatus.builder()
              .timeBootMs(bootMs())
              .videoStatus(recording && camera != AUTOPILOT ? 1 : 0)
              .imageCount(givesTotals ? pictures : 0)
              .availableCapacity(freeMib)
              .recordingTimeMs(recordedMs)
              .build());
    } else if (question.about() == Question.About.PICTURE
        && hearsQuestions
        && question.index() < reports.size()) {
      send(camera, reports.get((int) question.index()));
    }
  }

  private long bootMs() {
    return clockMs.getAsLong() - bootedMs;
  }

  private void send(int component, @Nullable Object message) {
    boolean lost = component == camera && losses > 0;
    losses -= lost ? 1 : 0;
    int count = sent.merge(component, lost && renumbered ? 0 : 1, Integer::sum);
    if (!lost) {
      link.accept(new Frame(1, component, count % 256, message, Objects.hash(count, bootedMs), 0));
    }
  }
}
