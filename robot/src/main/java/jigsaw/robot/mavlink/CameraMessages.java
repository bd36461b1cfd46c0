package jigsaw.robot.mavlink;

import io.dronefleet.mavlink.ardupilotmega.CameraFeedback;
import io.dronefleet.mavlink.ardupilotmega.CameraFeedbackFlags;
import io.dronefleet.mavlink.ardupilotmega.CameraStatus;
import io.dronefleet.mavlink.ardupilotmega.CameraStatusTypes;
import io.dronefleet.mavlink.ardupilotmega.DigicamControl;
import io.dronefleet.mavlink.ardupilotmega.GoproHeartbeat;
import io.dronefleet.mavlink.ardupilotmega.GoproHeartbeatFlags;
import io.dronefleet.mavlink.common.CameraCapFlags;
import io.dronefleet.mavlink.common.CameraCaptureStatus;
import io.dronefleet.mavlink.common.CameraImageCaptured;
import io.dronefleet.mavlink.common.CameraInformation;
import io.dronefleet.mavlink.common.CameraTrigger;
import io.dronefleet.mavlink.common.CommandAck;
import io.dronefleet.mavlink.common.CommandInt;
import io.dronefleet.mavlink.common.CommandLong;
import io.dronefleet.mavlink.common.MavCmd;
import io.dronefleet.mavlink.common.MavResult;
import io.dronefleet.mavlink.common.VideoStreamInformation;
import io.dronefleet.mavlink.common.VideoStreamStatus;
import io.dronefleet.mavlink.common.VideoStreamStatusFlags;
import io.dronefleet.mavlink.util.EnumValue;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import jigsaw.robot.mavlink.CameraReport.Abilities;
import jigsaw.robot.mavlink.CameraReport.Counter;
import jigsaw.robot.mavlink.CameraReport.Interval;
import jigsaw.robot.mavlink.CameraReport.MayRecord;
import jigsaw.robot.mavlink.CameraReport.Obeyed;
import jigsaw.robot.mavlink.CameraReport.Ordered;
import jigsaw.robot.mavlink.CameraReport.Picture;
import jigsaw.robot.mavlink.CameraReport.Shutter;
import jigsaw.robot.mavlink.CameraReport.Status;
import jigsaw.robot.mavlink.CameraReport.Streaming;
import jigsaw.robot.mavlink.CameraReport.StreamsTold;
import jigsaw.robot.mavlink.CameraReport.Total;

/** Reads the many ways in which autopilots and cameras tell of imagery. */
final class CameraMessages {
  /** A time in microseconds counts from 1970 if it is this large, and otherwise from boot. */
  private static final long UNIX_USEC = 1_000_000_000_000_000L;

  private static final int INTERVAL_IDLE = 2;

  private CameraMessages() {}

  static List<CameraReport> reportsIn(Frame frame) {
    int from = frame.component();
    return switch (frame.message()) {
      case CameraImageCaptured image ->
          List.of(
              new Picture(
                  new Counter(from, "image_index", image.cameraId(), 0),
                  image.imageIndex(),
                  image.captureResult() != 0,
                  image.timeBootMs(),
                  image.timeUtc().longValue() / 1000,
                  image.lat(),
                  image.lon()));
      case CameraFeedback video
          when video.flags().entry() == CameraFeedbackFlags.CAMERA_FEEDBACK_VIDEO ->
          List.of(new Shutter(), new MayRecord());
      // With a feedback pin, ArduPilot counts its own triggers in img_idx and exposures apart.
      case CameraFeedback image when image.completedCaptures() > 0 ->
          picture(
              new Counter(from, "completed_captures", image.camIdx(), 1),
              image.completedCaptures(),
              image.timeUsec(),
              image.lat(),
              image.lng());
      case CameraFeedback image ->
          picture(
              new Counter(from, "img_idx", image.camIdx(), 1),
              image.imgIdx(),
              image.timeUsec(),
              image.lat(),
              image.lng());
      case CameraTrigger trigger ->
          picture(
              new Counter(from, Counter.TRIGGERS, 0, 0), trigger.seq(), trigger.timeUsec(), 0, 0);
      case CameraStatus status
          when status.eventId().entry() == CameraStatusTypes.CAMERA_STATUS_TYPE_TRIGGER ->
          List.of(new Shutter());
      case DigicamControl control when control.shot() == 1 -> List.of(new Shutter());
      case CameraCaptureStatus status -> status(status);
      case VideoStreamStatus stream -> stream(from, stream.streamId(), stream.flags());
      case VideoStreamInformation stream -> stream(from, stream.streamId(), stream.flags());
      case GoproHeartbeat camera ->
          List.of(
              new Status(camera.flags().flagsEnabled(GoproHeartbeatFlags.GOPRO_FLAG_RECORDING), 0),
              new StreamsTold());
      case CameraInformation camera ->
          List.of(
              new Abilities(
                  camera.flags().flagsEnabled(CameraCapFlags.CAMERA_CAP_FLAGS_CAPTURE_VIDEO),
                  camera.flags().flagsEnabled(CameraCapFlags.CAMERA_CAP_FLAGS_HAS_VIDEO_STREAM)));
      case CommandLong order ->
          command(order.command(), order.targetComponent(), order.param5() == 1);
      case CommandInt order -> command(order.command(), order.targetComponent(), order.x() == 1);
      // The only sign of a ground station's order.
      case CommandAck ack when ack.result().entry() == MavResult.MAV_RESULT_ACCEPTED ->
          accepted(from, ack.command());
      // An autopilot that only trips a shutter does not know the question.
      case CommandAck ack
          when from == Frame.AUTOPILOT
              && ack.command().entry() == MavCmd.MAV_CMD_REQUEST_CAMERA_CAPTURE_STATUS
              && ack.result().entry() == MavResult.MAV_RESULT_UNSUPPORTED ->
          List.of(new Status(false, 0));
      case CommandAck ack
          when from == Frame.AUTOPILOT
              && ack.command().entry() == MavCmd.MAV_CMD_REQUEST_CAMERA_INFORMATION
              && ack.result().entry() == MavResult.MAV_RESULT_UNSUPPORTED ->
          List.of(new Abilities(false, false));
      case null, default -> List.of();
    };
  }

  private static List<CameraReport> picture(
      Counter counter, long index, BigInteger timeUsec, int latE7, int lonE7) {
    boolean unix = timeUsec.longValue() >= UNIX_USEC;
    long timeMs = timeUsec.longValue() / 1000;
    return List.of(
        new Picture(counter, index, true, unix ? 0 : timeMs, unix ? timeMs : 0, latE7, lonE7));
  }

  private static List<CameraReport> status(CameraCaptureStatus status) {
    List<CameraReport> reports = new ArrayList<>(List.of(new Total(status.imageCount())));
    reports.add(new Status(status.videoStatus() != 0, status.recordingTimeMs()));
    if (status.imageStatus() == INTERVAL_IDLE) {
      reports.add(new Interval((long) (status.imageInterval() * 1000)));
    } else if (status.imageStatus() != 0) {
      reports.add(new Shutter());
    }
    return reports;
  }

  private static List<CameraReport> stream(
      int from, int id, EnumValue<VideoStreamStatusFlags> flags) {
    boolean running = flags.flagsEnabled(VideoStreamStatusFlags.VIDEO_STREAM_STATUS_FLAGS_RUNNING);
    Streaming stream = new Streaming("stream " + from + " " + id, running);
    return running
        ? List.of(stream, new StreamsTold())
        : List.of(stream, new StreamsTold(), ordered(from, false), ordered(0, false));
  }

  /** A stream that this component was told to start, or all were if it is 0. */
  private static Streaming ordered(int component, boolean on) {
    return new Streaming("ordered " + component, on);
  }

  private static List<CameraReport> command(EnumValue<MavCmd> command, int target, boolean shoots) {
    return switch (command.entry()) {
      case MAV_CMD_IMAGE_START_CAPTURE -> List.of(new Shutter());
      case MAV_CMD_DO_DIGICAM_CONTROL -> shoots ? List.of(new Shutter()) : List.of();
      case MAV_CMD_VIDEO_START_CAPTURE, MAV_CMD_DO_CONTROL_VIDEO ->
          List.of(new Ordered(target, true));
      case MAV_CMD_VIDEO_STOP_CAPTURE -> List.of(new Ordered(target, false));
      case MAV_CMD_VIDEO_START_STREAMING -> List.of(ordered(target, true));
      case null, default -> List.of();
    };
  }

  /**
   * An answer does not repeat the order's terms. One to DO_DIGICAM_CONTROL may just have zoomed.
   */
  private static List<CameraReport> accepted(int from, EnumValue<MavCmd> command) {
    return switch (command.entry()) {
      case MAV_CMD_IMAGE_START_CAPTURE -> List.of(new Shutter());
      case MAV_CMD_VIDEO_START_CAPTURE -> List.of(new Obeyed(true));
      case MAV_CMD_VIDEO_STOP_CAPTURE -> List.of(new Obeyed(false));
      case MAV_CMD_DO_CONTROL_VIDEO -> List.of(new MayRecord());
      case MAV_CMD_VIDEO_START_STREAMING -> List.of(ordered(from, true));
      case MAV_CMD_VIDEO_STOP_STREAMING -> List.of(ordered(from, false), ordered(0, false));
      case null, default -> List.of();
    };
  }
}
