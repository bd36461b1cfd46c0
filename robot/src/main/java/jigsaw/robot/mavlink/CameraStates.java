package jigsaw.robot.mavlink;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.Event;
import jigsaw.robot.mavlink.CameraReport.Abilities;
import jigsaw.robot.mavlink.CameraReport.Order;
import jigsaw.robot.mavlink.CameraReport.State;
import jigsaw.robot.mavlink.CameraReport.Total;
import jigsaw.robot.mavlink.CameraReport.Word;
import jigsaw.robot.mavlink.packet.DatedFrame;
import jigsaw.robot.mavlink.packet.Frame;

/**
 * A vehicle's cameras. It passes each report to the one that it concerns, and records as doubt all
 * the time in which any is not {@linkplain CameraState idle}.
 */
final class CameraStates {
  /** Doubt that goes on is recorded in steps, well within the time for which events are held. */
  private static final long DOUBT_STEP_MS = 1000;

  private static final long NO_DOUBT = Long.MAX_VALUE;

  private final Map<Integer, CameraState> cameras = new TreeMap<>();
  private final boolean areAsked;
  private final boolean vouchesForWired;
  private final Concerns concerns;
  private int boots;
  private long nowMs;
  private long doubtSinceMs = NO_DOUBT;

  /** New doubt begins no earlier: the first frame, or the end of the last doubt. */
  private long settledMs;

  /** {@code areAsked} is false in a log. */
  CameraStates(Collection<Camera> named, boolean areAsked, Concerns concerns) {
    named.forEach(camera -> cameras.put(camera.component(), new CameraState(camera, areAsked)));
    this.areAsked = areAsked;
    vouchesForWired =
        named.stream()
            .anyMatch(one -> one.component() == Frame.AUTOPILOT && !one.ruledOut().isEmpty());
    this.concerns = concerns;
  }

  Set<Integer> components() {
    return cameras.keySet();
  }

  boolean mayLackTotals(int component) {
    return camera(component).mayLackTotals();
  }

  /**
   * Whether its report may be of another camera's picture. An autopilot reports each that it has
   * ordered. A wired camera that nobody vouches for is in doubt anyway.
   */
  boolean mayBeEchoedBy(int component) {
    return component == Frame.AUTOPILOT
        && !vouchesForWired
        && cameras.keySet().stream().anyMatch(other -> other != component);
  }

  boolean anyRecords() {
    return cameras.values().stream().anyMatch(camera -> camera.records(nowMs));
  }

  List<String> advice() {
    return cameras.values().stream().flatMap(camera -> camera.advice().stream()).toList();
  }

  /** Takes each frame, before its reports. */
  void hear(DatedFrame dated) {
    Frame frame = dated.frame();
    settledMs = nowMs == 0 ? dated.timeMs() : settledMs;
    nowMs = Math.max(nowMs, dated.timeMs());
    if (dated.epoch() != null && dated.epoch().boots > boots) {
      boots = dated.epoch().boots;
      cameras.values().forEach(CameraState::forget);
    }
    if (frame.hasCameraId()) {
      camera(frame.component());
    }
    cameras.values().forEach(camera -> camera.hear(frame, dated.timeMs()));
    noteDoubt();
  }

  void said(int from, Word word) {
    boolean ends = word.state() == State.IDLE || word.state() == State.STOPPED;
    boolean isStatus = word.state() == State.IDLE || word.state() == State.RUNNING;
    if (passesOn(from) && !isStatus) {
      ordered(from, new Order(from, word.activity(), !ends));
    } else if (isCamera(from) || !ends) {
      camera(from).said(word, nowMs);
    }
    noteDoubt();
  }

  void ordered(int from, Order order) {
    int target = order.component();
    if (target != 0 && !passesOn(target)) {
      if (order.starts() || cameras.containsKey(target)) {
        camera(target).ordered(order, nowMs);
      }
    } else {
      // ArduPilot orders a camera that may never be heard, and names no target.
      if (order.starts() && cameras.keySet().stream().allMatch(id -> id == from)) {
        camera(Frame.FIRST_CAMERA);
      }
      cameras.keySet().stream()
          .filter(id -> id != from)
          .forEach(id -> camera(id).ordered(order, nowMs));
    }
    noteDoubt();
  }

  /** ArduPilot claims only stills for a scripted camera that films. */
  void able(int from, Abilities can) {
    if (from != Frame.AUTOPILOT) {
      camera(from).able(can);
    }
  }

  void failed(int from) {
    if (isCamera(from)) {
      camera(from).failed(nowMs);
    }
    noteDoubt();
  }

  void counted(int from, Total total) {
    if (isCamera(from)) {
      camera(from).expectTotals(total, nowMs);
      noteDoubt();
      camera(from).counted(total, nowMs);
      noteDoubt();
    }
  }

  void reportedPicture(int from) {
    if (isCamera(from)) {
      camera(from).reportedPicture(nowMs);
    }
  }

  /** Takes the end of each frame, and of the feed. */
  void recordDoubt(boolean isLast, List<Event> out) {
    boolean goesOn = !isLast && !areIdle();
    if (doubtSinceMs <= nowMs - (goesOn ? DOUBT_STEP_MS : 1)) {
      out.add(Event.blind(doubtSinceMs, 0, 0, nowMs, concerns));
      settledMs = nowMs;
      doubtSinceMs = NO_DOUBT;
    }
    doubtSinceMs = goesOn ? Math.min(doubtSinceMs, nowMs) : NO_DOUBT;
  }

  /** No answer will tell what the cameras have done since their last one. */
  void giveUp(List<Event> out) {
    doubtSinceMs = unsettledMs();
    recordDoubt(true, out);
  }

  /** The earliest time at which doubt may still have to begin, or Long.MAX_VALUE. */
  long unsettledMs() {
    long idleMs =
        cameras.values().stream().mapToLong(CameraState::idleThroughMs).min().orElse(NO_DOUBT);
    return Math.min(doubtSinceMs, Math.max(idleMs, settledMs));
  }

  private void noteDoubt() {
    doubtSinceMs = areIdle() ? doubtSinceMs : unsettledMs();
  }

  private boolean areIdle() {
    return cameras.values().stream().allMatch(camera -> camera.isIdle(nowMs));
  }

  /** An autopilot speaks of cameras whether or not one is wired to it. */
  private boolean isCamera(int component) {
    return component != Frame.AUTOPILOT || cameras.containsKey(component);
  }

  private boolean passesOn(int component) {
    return !isCamera(component) && !cameras.isEmpty();
  }

  private CameraState camera(int component) {
    return cameras.computeIfAbsent(
        component, _ -> new CameraState(new Camera(component, Set.of()), areAsked));
  }
}
