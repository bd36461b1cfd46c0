package jigsaw.robot.mavlink;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import jigsaw.robot.mavlink.CameraReport.Abilities;

/**
 * Whether each of a vehicle's cameras is recording, idle or not known. One packet may be all that
 * tells of minutes of video, so a start, a lost packet, a reboot and an order make it not known,
 * until that camera says. A recording can also begin or end with no packet, so each is asked
 * always.
 */
final class Recordings {
  private static final int NO_SEQUENCE = -1;

  /** For this long after it is told to start, a camera may say idle and yet roll. */
  private static final long ROLL_MS = 10_000;

  /** The same after a lost packet, which is seldom a start. */
  private static final long UNHEARD_ROLL_MS = 3000;

  /** A camera that answers the questions gives its status at least this often. */
  private static final long ANSWER_MS = 2500;

  /** Each question is asked in two forms, and a camera may answer both. */
  private static final long SAME_ANSWER_MS = 300;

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

    /** It was told to start, and has neither rolled nor stopped, so "idle" holds only briefly. */
    boolean startPending;

    long statusMs;
    boolean wasAsked;
    boolean answersRegularly;

    /** When its latest answer of each sort began to come, and the one about streams before that. */
    long statusRoundMs;

    long streamRoundMs;
    long earlierStreamRoundMs;
    boolean streamRoundWasIdle;

    /** It tells of its streams again and again while none runs, so it does when it is asked. */
    boolean answersOfStreams;

    boolean hasSaidRecording;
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
  private final boolean autopilotIsNamed;
  private final boolean areAsked;
  private int boots;
  private long nowMs;

  /** {@code named} is empty if the cameras are to be found by listening. */
  Recordings(Set<Integer> named) {
    named.forEach(this::camera);
    areAsked = !named.isEmpty();
    autopilotIsNamed = named.contains(Frame.AUTOPILOT);
    autopilotMayRecord = named.isEmpty() || autopilotIsNamed;
    cameras.values().forEach(camera -> camera.videoUnheard = true);
  }

  boolean anyRecords() {
    return cameras.values().stream()
        .anyMatch(camera -> camera.state == State.RECORDING && !isOverdue(camera));
  }

  List<Integer> notKnown() {
    return cameras.keySet().stream().filter(this::isNotKnown).toList();
  }

  /** The caller asks them. */
  List<Integer> toAsk() {
    cameras.values().forEach(camera -> camera.wasAsked = true);
    return List.copyOf(cameras.keySet());
  }

  /** The first moment that is not known, if all was known up to that time. */
  long notKnownSinceMs(long timeMs) {
    long sinceMs = timeMs;
    for (Camera camera : cameras.values()) {
      sinceMs = Math.min(sinceMs, isOverdue(camera) ? camera.statusMs : timeMs);
      sinceMs = Math.min(sinceMs, areStreamsOverdue(camera) ? camera.streamRoundMs : timeMs);
    }
    return sinceMs;
  }

  /** The oldest last answer of the cameras that answer when asked, or Long.MAX_VALUE. */
  long answeredMs() {
    long oldestMs = Long.MAX_VALUE;
    for (Camera camera : areAsked ? cameras.values() : List.<Camera>of()) {
      oldestMs = camera.answersRegularly ? Math.min(oldestMs, camera.statusMs) : oldestMs;
      oldestMs = camera.answersOfStreams ? Math.min(oldestMs, camera.streamRoundMs) : oldestMs;
    }
    return oldestMs;
  }

  /** The earliest that the sender can have begun what it now tells of, if it tells when asked. */
  long unseenSinceMs(DatedFrame from) {
    Camera camera = cameras.get(from.frame().component());
    return camera != null && camera.answersRegularly ? camera.statusMs : from.timeMs();
  }

  /** The same for a stream, of which a status of captures says nothing. */
  long streamUnseenSinceMs(DatedFrame from) {
    Camera camera = cameras.get(from.frame().component());
    if (camera == null) {
      return from.timeMs();
    }
    long toldMs =
        from.timeMs() - camera.streamRoundMs > SAME_ANSWER_MS
            ? camera.streamRoundMs
            : camera.earlierStreamRoundMs;
    return Math.min(
        unseenSinceMs(from), from.timeMs() - toldMs <= ANSWER_MS ? toldMs : from.timeMs());
  }

  private boolean isNotKnown(int id) {
    Camera camera = camera(id);
    return camera.state == State.NOT_KNOWN
        || isOverdue(camera)
        || areStreamsOverdue(camera)
        || (camera.streamUnheard && camera.can.streams())
        || (id == Frame.AUTOPILOT && mayHideVideo(camera));
  }

  /** Its last status no longer holds, since it was about to roll or its answers have stopped. */
  private boolean isOverdue(Camera camera) {
    boolean mayHaveRolled =
        camera.state == State.IDLE && camera.startPending && camera.can.records();
    return (mayHaveRolled || (areAsked && camera.answersRegularly))
        && nowMs - camera.statusMs > ANSWER_MS;
  }

  private boolean areStreamsOverdue(Camera camera) {
    return areAsked && camera.answersOfStreams && nowMs - camera.streamRoundMs > ANSWER_MS;
  }

  /** ArduPilot starts video on arming, by a switch and in a mission, and still reports it idle. */
  private boolean mayHideVideo(Camera autopilot) {
    boolean isBlindToIt =
        autopilot.hasToldAbilities
            && autopilot.state != State.RECORDING
            && !autopilot.hasSaidRecording
            && (autopilotIsNamed || !hasOwnCameras());
    return autopilot.can.records() && (autopilot.videoUnheard || isBlindToIt);
  }

  /** An earlier run may have heard a start, and nobody listened since. */
  void resume() {
    cameras.values().forEach(Camera::missed);
  }

  void streamsTold(DatedFrame from, boolean noneRuns) {
    Camera camera = cameras.get(from.frame().component());
    if (camera != null) {
      if (from.timeMs() - camera.streamRoundMs > SAME_ANSWER_MS) {
        camera.answersOfStreams |= noneRuns && camera.streamRoundWasIdle;
        camera.streamRoundWasIdle = noneRuns;
        camera.earlierStreamRoundMs = camera.streamRoundMs;
        camera.streamRoundMs = from.timeMs();
      }
      camera.hasToldOfStreams = true;
      camera.streamUnheard = false;
    }
  }

  /** An autopilot answers for each of its cameras, so what any of them can do counts. */
  void abilities(DatedFrame from, Abilities can) {
    boolean wired = isAutopilot(from) && can.records() && !hasOwnCameras();
    Camera camera = wired ? heard(from) : cameras.get(from.frame().component());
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

  boolean showsReboot(DatedFrame dated) {
    return dated.epoch() != null && dated.epoch().boots > boots;
  }

  /** Takes each frame, before its reports. */
  void hear(DatedFrame dated) {
    Frame frame = dated.frame();
    nowMs = Math.max(nowMs, dated.timeMs());
    if (showsReboot(dated)) {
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
    if (from.timeMs() - camera.statusRoundMs > SAME_ANSWER_MS) {
      camera.statusRoundMs = from.timeMs();
      // One that has shown that it answers is overdue whenever it does not, however poor its link.
      camera.answersRegularly =
          from.timeMs() - camera.statusMs <= ANSWER_MS
              || (areAsked
                  && camera.wasAsked
                  && (camera.answersRegularly || camera.hasToldAbilities));
    }
    camera.statusMs = from.timeMs();
    if (recording) {
      camera.state = State.RECORDING;
      camera.hasSaidRecording = true;
      camera.startPending = false;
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
      camera.startPending = recording;
      camera.can = new Abilities(recording || camera.can.records(), camera.can.streams());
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
      camera.startPending = true;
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
