package jigsaw.robot.mavlink;

import io.dronefleet.mavlink.ardupilotmega.CameraFeedback;
import io.dronefleet.mavlink.ardupilotmega.CameraFeedbackFlags;
import io.dronefleet.mavlink.ardupilotmega.CameraStatus;
import io.dronefleet.mavlink.ardupilotmega.CameraStatusTypes;
import io.dronefleet.mavlink.ardupilotmega.DigicamControl;
import io.dronefleet.mavlink.ardupilotmega.GoproCaptureMode;
import io.dronefleet.mavlink.ardupilotmega.GoproHeartbeat;
import io.dronefleet.mavlink.ardupilotmega.GoproHeartbeatFlags;
import io.dronefleet.mavlink.ardupilotmega.GoproHeartbeatStatus;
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
import io.dronefleet.mavlink.minimal.Heartbeat;
import io.dronefleet.mavlink.minimal.MavState;
import io.dronefleet.mavlink.util.EnumValue;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import jigsaw.robot.mavlink.Camera.Activity;
import jigsaw.robot.mavlink.CameraReport.Abilities;
import jigsaw.robot.mavlink.CameraReport.Card;
import jigsaw.robot.mavlink.CameraReport.Counter;
import jigsaw.robot.mavlink.CameraReport.Fault;
import jigsaw.robot.mavlink.CameraReport.Order;
import jigsaw.robot.mavlink.CameraReport.Picture;
import jigsaw.robot.mavlink.CameraReport.Recorded;
import jigsaw.robot.mavlink.CameraReport.Shutter;
import jigsaw.robot.mavlink.CameraReport.State;
import jigsaw.robot.mavlink.CameraReport.Total;
import jigsaw.robot.mavlink.CameraReport.Word;
import jigsaw.robot.mavlink.packet.Frame;

/** Reads the many ways in which autopilots and cameras tell of imagery. */
final class CameraMessages {
  /** A time in microseconds counts from 1970 if it is this large, and otherwise from boot. */
  private static final long UNIX_USEC = 1_000_000_000_000_000L;

  /** The bits of a status of images. */
  private static final int EXPOSING = 1;

  private static final int IN_SERIES = 2;

  private CameraMessages() {}

  /** Whether its sender has a camera. A computer on board may only be giving one an order. */
  static boolean showsCamera(Frame frame) {
    boolean orders =
        frame.message() instanceof CommandLong || frame.message() instanceof CommandInt;
    return frame.isOfCamera()
        || ((!orders || frame.component() == Frame.AUTOPILOT) && !reportsIn(frame).isEmpty());
  }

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
          List.of(new Shutter(), new Word(Activity.VIDEO, State.MAY_RUN));
      // With each picture ArduPilot reports for every camera, also for one that has taken none.
      case CameraFeedback image when isBlank(image) -> List.of();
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
      case CameraStatus status -> event(status.eventId());
      case DigicamControl control when control.shot() == 1 -> List.of(new Shutter());
      case CameraCaptureStatus status -> status(status);
      case VideoStreamStatus stream -> stream(stream.streamId(), stream.flags());
      case VideoStreamInformation stream -> stream(stream.streamId(), stream.flags());
      case GoproHeartbeat camera -> gopro(camera);
      case Heartbeat beat when frame.hasCameraId() && isFaulty(beat.systemStatus()) ->
          List.of(new Fault());
      // A camera that claims no ability at all has left the field unfilled.
      case CameraInformation camera when camera.flags().value() != 0 ->
          List.of(
              new Abilities(
                  camera.flags().flagsEnabled(CameraCapFlags.CAMERA_CAP_FLAGS_CAPTURE_VIDEO),
                  camera.flags().flagsEnabled(CameraCapFlags.CAMERA_CAP_FLAGS_HAS_VIDEO_STREAM)));
      case CommandLong order ->
          command(
              order.command(),
              order.targetComponent(),
              new Shutter(order.confirmation() > 0),
              order.param5() == 1,
              isOnePicture(order.param2(), order.param3()));
      case CommandInt order ->
          command(
              order.command(),
              order.targetComponent(),
              new Shutter(),
              order.x() == 1,
              isOnePicture(order.param2(), order.param3()));
      // The only sign of a ground station's order.
      case CommandAck ack when ack.result().entry() == MavResult.MAV_RESULT_ACCEPTED ->
          accepted(from, ack.command());
      case null, default -> List.of();
    };
  }

  private static boolean isBlank(CameraFeedback image) {
    return image.imgIdx() == 0
        && image.completedCaptures() == 0
        && image.timeUsec().signum() == 0
        && image.lat() == 0
        && image.lng() == 0;
  }

  private static List<CameraReport> picture(
      Counter counter, long index, BigInteger timeUsec, int latE7, int lonE7) {
    boolean unix = timeUsec.longValue() >= UNIX_USEC;
    long timeMs = timeUsec.longValue() / 1000;
    return List.of(
        new Picture(counter, index, true, unix ? 0 : timeMs, unix ? timeMs : 0, latE7, lonE7));
  }

  private static List<CameraReport> event(EnumValue<CameraStatusTypes> event) {
    return switch (event.entry()) {
      case CAMERA_STATUS_TYPE_TRIGGER -> List.of(new Shutter());
      case CAMERA_STATUS_TYPE_DISCONNECT, CAMERA_STATUS_TYPE_ERROR -> List.of(new Fault());
      case null, default -> List.of();
    };
  }

  private static boolean isFaulty(EnumValue<MavState> state) {
    return state.entry() == MavState.MAV_STATE_CRITICAL
        || state.entry() == MavState.MAV_STATE_EMERGENCY;
  }

  private static List<CameraReport> status(CameraCaptureStatus status) {
    if (status.videoStatus() > 1 || status.imageStatus() > (EXPOSING | IN_SERIES)) {
      return List.of(new Fault());
    }
    long intervalMs = Math.clamp((long) (status.imageInterval() * 1000), 1, RecentTrack.LENGTH_MS);
    List<CameraReport> reports = new ArrayList<>();
    reports.add(
        new Total(status.imageCount(), (status.imageStatus() & IN_SERIES) == 0 ? 0 : intervalMs));
    if (status.videoStatus() == 1) {
      reports.add(new Recorded(status.recordingTimeMs()));
    }
    reports.add(new Card(status.availableCapacity(), status.recordingTimeMs()));
    reports.add(new Word(Activity.VIDEO, status.videoStatus() == 1 ? State.RUNNING : State.IDLE));
    if ((status.imageStatus() & EXPOSING) != 0) {
      reports.add(new Shutter());
    }
    return reports;
  }

  /** It reports no picture, so only its mode rules those out. */
  private static List<CameraReport> gopro(GoproHeartbeat camera) {
    if (camera.status().entry() != GoproHeartbeatStatus.GOPRO_HEARTBEAT_STATUS_CONNECTED) {
      return List.of(new Fault());
    }
    boolean records = camera.flags().flagsEnabled(GoproHeartbeatFlags.GOPRO_FLAG_RECORDING);
    boolean onlyFilms = camera.captureMode().entry() == GoproCaptureMode.GOPRO_CAPTURE_MODE_VIDEO;
    return List.of(
        new Word(Activity.VIDEO, records ? State.RUNNING : State.IDLE),
        new Word(Activity.PICTURES, onlyFilms ? State.IDLE : State.MAY_RUN));
  }

  private static List<CameraReport> stream(int id, EnumValue<VideoStreamStatusFlags> flags) {
    boolean running = flags.flagsEnabled(VideoStreamStatusFlags.VIDEO_STREAM_STATUS_FLAGS_RUNNING);
    // The camera has answered for its streams, and each one's own word says how it is.
    return List.of(
        new Word(Activity.STREAM, id, running ? State.RUNNING : State.IDLE),
        new Word(Activity.STREAM, State.IDLE));
  }

  /** ArduPilot takes one picture for an endless series with no interval. */
  private static boolean isOnePicture(float intervalS, float count) {
    return count == 1 || (intervalS == 0 && count == 0);
  }

  private static List<CameraReport> command(
      EnumValue<MavCmd> command, int target, Shutter shutter, boolean shoots, boolean once) {
    return switch (command.entry()) {
      case MAV_CMD_IMAGE_START_CAPTURE ->
          once ? List.of(shutter) : List.of(shutter, new Order(target, Activity.PICTURES, true));
      case MAV_CMD_DO_DIGICAM_CONTROL -> shoots ? List.of(shutter) : List.of();
      case MAV_CMD_VIDEO_START_CAPTURE, MAV_CMD_DO_CONTROL_VIDEO ->
          List.of(new Order(target, Activity.VIDEO, true));
      case MAV_CMD_VIDEO_STOP_CAPTURE -> List.of(new Order(target, Activity.VIDEO, false));
      case MAV_CMD_VIDEO_START_STREAMING -> List.of(new Order(target, Activity.STREAM, true));
      case null, default -> List.of();
    };
  }

  /**
   * An answer does not repeat the order's terms. One to DO_DIGICAM_CONTROL may just have zoomed,
   * and one to IMAGE_START_CAPTURE may have begun a series.
   */
  private static List<CameraReport> accepted(int from, EnumValue<MavCmd> command) {
    Order series = new Order(from, Activity.PICTURES, true);
    return switch (command.entry()) {
      case MAV_CMD_IMAGE_START_CAPTURE -> List.of(new CameraReport.Accepted(), series);
      // Both autopilots report each picture that they trigger.
      case MAV_CMD_DO_SET_CAM_TRIGG_DIST, MAV_CMD_DO_SET_CAM_TRIGG_INTERVAL ->
          from == Frame.AUTOPILOT ? List.of() : List.of(series);
      case MAV_CMD_IMAGE_STOP_CAPTURE -> List.of(new Order(from, Activity.PICTURES, false));
      case MAV_CMD_VIDEO_START_CAPTURE -> List.of(new Word(Activity.VIDEO, State.STARTED));
      case MAV_CMD_VIDEO_STOP_CAPTURE -> List.of(new Word(Activity.VIDEO, State.STOPPED));
      case MAV_CMD_DO_CONTROL_VIDEO -> List.of(new Word(Activity.VIDEO, State.MAY_RUN));
      case MAV_CMD_VIDEO_START_STREAMING -> List.of(new Word(Activity.STREAM, State.STARTED));
      case MAV_CMD_VIDEO_STOP_STREAMING -> List.of(new Word(Activity.STREAM, State.STOPPED));
      case null, default -> List.of();
    };
  }
}
