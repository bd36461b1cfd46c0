package jigsaw.robot.mavlink;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import jigsaw.robot.mavlink.CameraReport.Abilities;

/**
 * Whether each of a vehicle's cameras is recording, idle or not known. One packet may be all that
 * tells of minutes of video, so a start, a lost packet, a reboot and an order make it not known,
 * until that camera says.
 */
final class Recordings {
  private static final int NO_SEQUENCE = -1;

  /** For this long after it is told to start, a camera may say idle and yet roll. */
  private static final long ROLL_MS = 10_000;

  /** The same after a lost packet, which is seldom a start. */
  private static final long UNHEARD_ROLL_MS = 3000;

  /** For this long, a camera that has said nothing of streams is asked without cause. */
  private static final long FIRST_QUESTIONS_MS = 10_000;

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

    long mayRollUntilMs;
    long firstHeardMs;
    Abilities can = new Abilities(true, true);
    boolean hasToldAbilities;
    boolean hasToldOfStreams;

    /** Something may have been started unheard that "idle" does not deny. */
    boolean streamUnheard;

    boolean videoUnheard;

    void missed() {
      state = State.NOT_KNOWN;
      streamUnheard = true;
      videoUnheard = true;
    }
  }

  private final Map<Integer, Camera> cameras = new TreeMap<>();
  private final boolean autopilotMayRecord;
  private int boots;
  private long nowMs;

  /** {@code named} is empty if the cameras are to be found by listening. */
  Recordings(Set<Integer> named) {
    named.forEach(this::camera);
    autopilotMayRecord = named.isEmpty() || named.contains(Frame.AUTOPILOT);
  }

  boolean anyRecords() {
    return cameras.values().stream().anyMatch(camera -> camera.state == State.RECORDING);
  }

  List<Integer> notKnown() {
    return cameras.keySet().stream().filter(this::isNotKnown).toList();
  }

  List<Integer> toAsk() {
    return cameras.keySet().stream().filter(id -> isNotKnown(id) || isNew(camera(id))).toList();
  }

  private boolean isNotKnown(int id) {
    Camera camera = camera(id);
    return camera.state == State.NOT_KNOWN
        || (camera.streamUnheard && camera.can.streams())
        || (camera.videoUnheard && camera.can.records() && id == Frame.AUTOPILOT);
  }

  private boolean isNew(Camera camera) {
    return camera.can.streams()
        && !camera.hasToldOfStreams
        && nowMs - camera.firstHeardMs < FIRST_QUESTIONS_MS;
  }

  /** An earlier run may have heard a start, and nobody listened since. */
  void resume() {
    cameras.values().forEach(Camera::missed);
  }

  void streamsTold(DatedFrame from) {
    Camera camera = cameras.get(from.frame().component());
    if (camera != null) {
      camera.hasToldOfStreams = true;
      camera.streamUnheard = false;
    }
  }

  /** An autopilot answers for each of its cameras, so what any of them can do counts. */
  void abilities(DatedFrame from, Abilities can) {
    Camera camera = cameras.get(from.frame().component());
    if (camera != null) {
      camera.can =
          camera.hasToldAbilities
              ? new Abilities(
                  can.records() || camera.can.records(), can.streams() || camera.can.streams())
              : can;
      camera.hasToldAbilities = true;
      camera.streamUnheard |= can.streams() && !camera.hasToldOfStreams;
    }
  }

  /** Takes each frame, before its reports. Returns whether the vehicle has rebooted. */
  boolean hear(DatedFrame dated) {
    Frame frame = dated.frame();
    nowMs = Math.max(nowMs, dated.timeMs());
    boolean rebooted = dated.epoch() != null && dated.epoch().boots > boots;
    if (rebooted) {
      boots++;
      cameras.replaceAll((_, _) -> new Camera());
      cameras.values().forEach(camera -> camera.streamUnheard = true);
    }
    for (Camera camera : cameras.values()) {
      if (dated.timeMs() - camera.heardMs > CaptureWatch.MAX_HOLD_MS) {
        lost(camera);
      }
    }
    if (frame.hasCameraId() || cameras.containsKey(frame.component())) {
      Camera camera = camera(frame.component());
      if (frame.sequence() != camera.sequence && !frame.follows(camera.sequence)) {
        lost(camera);
      }
      heard(dated);
    }
    return rebooted;
  }

  private void lost(Camera camera) {
    camera.state = State.NOT_KNOWN;
    if (camera.sequence != NO_SEQUENCE) {
      camera.missed();
      camera.mayRollUntilMs = Math.max(camera.mayRollUntilMs, nowMs + UNHEARD_ROLL_MS);
    }
  }

  void status(DatedFrame from, boolean recording) {
    Camera camera = heard(from);
    if (recording) {
      camera.state = State.RECORDING;
      camera.mayRollUntilMs = 0;
      camera.videoUnheard = false;
    } else if (!camera.idleIsNoWord) {
      boolean mayRoll = camera.can.records() && nowMs < camera.mayRollUntilMs;
      camera.state = mayRoll ? State.NOT_KNOWN : State.IDLE;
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
      camera.videoUnheard = false;
      camera.mayRollUntilMs = recording ? nowMs + ROLL_MS : 0;
    }
    if (passedOn) {
      cameras.forEach(
          (id, camera) -> {
            if (id != Frame.AUTOPILOT && (recording || camera.state == State.RECORDING)) {
              told(camera, recording);
            }
          });
    }
  }

  void mayRecord(DatedFrame from) {
    if (isAutopilot(from) && !autopilotMayRecord) {
      ordered(0, true);
    } else {
      Camera camera = heard(from);
      told(camera, true);
      camera.idleIsNoWord = isAutopilot(from);
    }
  }

  /** {@code component} is 0 for all cameras, of which there may be one that was never heard. */
  void ordered(int component, boolean mayStart) {
    if (component != 0 || cameras.isEmpty()) {
      told(camera(component != 0 ? component : Frame.FIRST_CAMERA), mayStart);
    } else {
      cameras.values().forEach(camera -> told(camera, mayStart));
    }
  }

  private void told(Camera camera, boolean mayStart) {
    camera.state = State.NOT_KNOWN;
    if (mayStart) {
      camera.mayRollUntilMs = nowMs + ROLL_MS;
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
    if (camera.sequence == NO_SEQUENCE) {
      camera.firstHeardMs = from.timeMs();
    }
    camera.sequence = from.frame().sequence();
    camera.heardMs = Math.max(camera.heardMs, from.timeMs());
    return camera;
  }

  private Camera camera(int component) {
    return cameras.computeIfAbsent(component, _ -> new Camera());
  }
}
