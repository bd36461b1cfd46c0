package jigsaw.robot.mavlink;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Whether each of a vehicle's cameras is recording, idle or not known. One packet may be all that
 * tells of minutes of video, so a start, a lost packet, a reboot and an order make it not known,
 * until that camera says.
 */
final class Recordings {
  private static final int NO_SEQUENCE = -1;

  private enum State {
    RECORDING,
    IDLE,
    NOT_KNOWN
  }

  private static final class Camera {
    State state = State.NOT_KNOWN;
    int sequence = NO_SEQUENCE;
    long heardMs;

    /** ArduPilot always reports video as idle, so only a stop ends what it may have started. */
    boolean idleIsNoWord;
  }

  private final Map<Integer, Camera> cameras = new TreeMap<>();
  private final boolean autopilotMayRecord;
  private int boots;

  /** {@code named} is empty if the cameras are to be found by listening. */
  Recordings(Set<Integer> named) {
    named.forEach(this::camera);
    autopilotMayRecord = named.isEmpty() || named.contains(Frame.AUTOPILOT);
  }

  boolean anyRecords() {
    return cameras.values().stream().anyMatch(camera -> camera.state == State.RECORDING);
  }

  List<Integer> notKnown() {
    return cameras.keySet().stream().filter(id -> camera(id).state == State.NOT_KNOWN).toList();
  }

  /** Takes each frame, before its reports. Returns whether the vehicle has rebooted. */
  boolean hear(DatedFrame dated) {
    Frame frame = dated.frame();
    boolean rebooted = dated.epoch() != null && dated.epoch().boots > boots;
    if (rebooted) {
      boots++;
      cameras.replaceAll((_, _) -> new Camera());
    }
    for (Camera camera : cameras.values()) {
      if (dated.timeMs() - camera.heardMs > CaptureWatch.MAX_HOLD_MS) {
        camera.state = State.NOT_KNOWN;
      }
    }
    if (frame.hasCameraId() || cameras.containsKey(frame.component())) {
      Camera camera = camera(frame.component());
      if (frame.sequence() != camera.sequence && !frame.follows(camera.sequence)) {
        camera.state = State.NOT_KNOWN;
      }
      heard(dated);
    }
    return rebooted;
  }

  void status(DatedFrame from, boolean recording) {
    Camera camera = heard(from);
    if (recording || !camera.idleIsNoWord) {
      camera.state = recording ? State.RECORDING : State.IDLE;
    }
  }

  void obeyed(DatedFrame from, boolean recording) {
    boolean passedOn = isAutopilot(from) && hasOwnCameras();
    if (passedOn && recording) {
      mayRecord(from);
    } else if (!passedOn || autopilotMayRecord) {
      Camera camera = heard(from);
      camera.state = recording ? State.RECORDING : State.IDLE;
      camera.idleIsNoWord = recording && isAutopilot(from);
    }
    if (passedOn) {
      cameras.forEach(
          (id, camera) -> {
            if (id != Frame.AUTOPILOT && (recording || camera.state == State.RECORDING)) {
              camera.state = State.NOT_KNOWN;
            }
          });
    }
  }

  void mayRecord(DatedFrame from) {
    if (isAutopilot(from) && !autopilotMayRecord) {
      ordered(0);
    } else {
      Camera camera = heard(from);
      camera.state = State.NOT_KNOWN;
      camera.idleIsNoWord = isAutopilot(from);
    }
  }

  /** {@code component} is 0 for all cameras, of which there may be one that was never heard. */
  void ordered(int component) {
    if (component != 0 || cameras.isEmpty()) {
      camera(component != 0 ? component : Frame.FIRST_CAMERA).state = State.NOT_KNOWN;
    } else {
      cameras.values().forEach(camera -> camera.state = State.NOT_KNOWN);
    }
  }

  private boolean hasOwnCameras() {
    return cameras.keySet().stream().anyMatch(id -> id != Frame.AUTOPILOT);
  }

  private static boolean isAutopilot(DatedFrame from) {
    return from.frame().component() == Frame.AUTOPILOT;
  }

  private Camera heard(DatedFrame from) {
    Camera camera = camera(from.frame().component());
    camera.sequence = from.frame().sequence();
    camera.heardMs = Math.max(camera.heardMs, from.timeMs());
    return camera;
  }

  private Camera camera(int component) {
    return cameras.computeIfAbsent(component, _ -> new Camera());
  }
}
