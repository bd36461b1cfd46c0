package jigsaw.robot.mavlink;

import io.dronefleet.mavlink.MavlinkConnection;
import io.dronefleet.mavlink.common.CommandLong;
import io.dronefleet.mavlink.common.MavCmd;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;

/** Writes the packets that ask a camera whether it records. They are all that the agent sends. */
public final class StatusRequests {
  /** The last of the ids for computers on board, which is the least likely to be taken. */
  private static final int OWN_COMPONENT = 194;

  private static final int CAMERA_CAPTURE_STATUS = 262;

  private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
  private final MavlinkConnection link =
      MavlinkConnection.create(InputStream.nullInputStream(), bytes);

  /** Both forms of the question, since older cameras know only the first. */
  public byte[] to(int system, int camera) throws IOException {
    bytes.reset();
    CommandLong.Builder request =
        CommandLong.builder().targetSystem(system).targetComponent(camera);
    link.send2(
        system,
        OWN_COMPONENT,
        request.command(MavCmd.MAV_CMD_REQUEST_CAMERA_CAPTURE_STATUS).param1(1).build());
    link.send2(
        system,
        OWN_COMPONENT,
        request.command(MavCmd.MAV_CMD_REQUEST_MESSAGE).param1(CAMERA_CAPTURE_STATUS).build());
    return bytes.toByteArray();
  }
}
