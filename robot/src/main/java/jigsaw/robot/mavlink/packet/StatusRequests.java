package jigsaw.robot.mavlink.packet;

import io.dronefleet.mavlink.MavlinkConnection;
import io.dronefleet.mavlink.common.CommandLong;
import io.dronefleet.mavlink.common.MavCmd;
import io.dronefleet.mavlink.common.Timesync;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;

/** Writes the packets that ask a vehicle for its state. They are all that the agent sends. */
public final class StatusRequests {
  /** The last of the ids for computers on board, which is the least likely to be taken. */
  static final int OWN_COMPONENT = 194;

  private static final int GPS_RAW_INT = 24;
  private static final int CAMERA_CAPTURE_STATUS = 262;
  private static final int CAMERA_IMAGE_CAPTURED = 263;
  private static final int CAMERA_INFORMATION = 259;
  private static final int VIDEO_STREAM_STATUS = 270;
  private static final int ALL_STREAMS = 0;

  private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
  private final MavlinkConnection link =
      MavlinkConnection.create(InputStream.nullInputStream(), bytes);

  private final Signing signing;

  public StatusRequests(Signing signing) {
    this.signing = signing;
  }

  public byte[] of(int system, Question question) throws IOException {
    bytes.reset();
    switch (question.about()) {
      case CAMERA -> askCamera(system, question.component());
      case PICTURE ->
          signing.send(
              link,
              system,
              order(
                      system,
                      question.component(),
                      MavCmd.MAV_CMD_REQUEST_MESSAGE,
                      CAMERA_IMAGE_CAPTURED)
                  .param2((float) question.index())
                  .build());
      case GPS -> ask(system, question.component(), MavCmd.MAV_CMD_REQUEST_MESSAGE, GPS_RAW_INT);
      case TIME ->
          signing.send(
              link,
              system,
              Timesync.builder()
                  .ts1(question.stamp())
                  .targetSystem(system)
                  .targetComponent(question.component())
                  .build());
    }
    return bytes.toByteArray();
  }

  /** Both forms of each question, since older cameras know only the first. */
  private void askCamera(int system, int camera) throws IOException {
    ask(system, camera, MavCmd.MAV_CMD_REQUEST_CAMERA_INFORMATION, 1);
    ask(system, camera, MavCmd.MAV_CMD_REQUEST_MESSAGE, CAMERA_INFORMATION);
    ask(system, camera, MavCmd.MAV_CMD_REQUEST_VIDEO_STREAM_STATUS, ALL_STREAMS);
    ask(system, camera, MavCmd.MAV_CMD_REQUEST_MESSAGE, VIDEO_STREAM_STATUS);
    ask(system, camera, MavCmd.MAV_CMD_REQUEST_CAMERA_CAPTURE_STATUS, 1);
    ask(system, camera, MavCmd.MAV_CMD_REQUEST_MESSAGE, CAMERA_CAPTURE_STATUS);
  }

  private void ask(int system, int component, MavCmd command, int subject) throws IOException {
    signing.send(link, system, order(system, component, command, subject).build());
  }

  private static CommandLong.Builder order(int system, int component, MavCmd command, int subject) {
    return CommandLong.builder()
        .targetSystem(system)
        .targetComponent(component)
        .command(command)
        .param1(subject);
  }
}
