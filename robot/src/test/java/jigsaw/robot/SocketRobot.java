package jigsaw.robot;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import jigsaw.agent.AgentSettings;
import jigsaw.agent.SimAgent;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.log.LateRecord;
import jigsaw.core.log.RecoveredSpan;
import jigsaw.core.spec.Mission;

/** A simulated agent with two programs on its socket: one gives fixes, and one is a camera. */
final class SocketRobot {
  final SimAgent agent;

  /** The number of the camera's last event. */
  long pictures;

  private final String gpsId;
  private LineInput gps;
  private LineInput camera;
  private boolean gpsHasGreeted;
  private long fixes;

  SocketRobot() {
    this(RobotTruth.mission(List.of(RobotTruth.IMAGERY)));
  }

  SocketRobot(Mission mission) {
    agent = new SimAgent(1, AgentSettings.DEFAULT, mission);
    gpsId = newId();
    gps = connect();
    camera = connect();
  }

  /** A greeting's field for numbers that begin now. */
  String newId() {
    return ",'numbers_id':'%d-a'".formatted(agent.systemMs());
  }

  long nowMs() {
    return agent.systemMs();
  }

  /** The camera opens a new connection. Each further field has a comma before it. */
  CompletableFuture<String> greet(String fields) {
    return greet(fields, 0);
  }

  /** The same, by a greeting whose time was read before the clock was set by so much. */
  CompletableFuture<String> greet(String fields, long setByMs) {
    camera = connect();
    String greeting =
        "'type':'alive','clock_set':%d,'concerns':['collect']%s".formatted(setByMs, fields);
    return say(camera, "camera", pictures, nowMs() - setByMs, greeting, LineInput.Place.GREETING);
  }

  CompletableFuture<String> cameraSays(String fields) {
    return say(camera, "camera", pictures, fields, LineInput.Place.CONNECTION);
  }

  /** Its last event's line, with that time, as a client would send it again. */
  CompletableFuture<String> cameraRepeats(long timeMs, String fields) {
    return say(camera, "camera", pictures, timeMs, fields, LineInput.Place.CONNECTION);
  }

  CompletableFuture<String> cameraRecords(String fields) {
    pictures++;
    return cameraSays(fields);
  }

  /** Returns what ends the camera's present connection, also once it has opened another. */
  Runnable cameraHangUp() {
    return camera::hangUp;
  }

  /** A fix each second, while the camera is silent. */
  void fly(int seconds) {
    for (int second = 0; second < seconds; second++) {
      if (!gpsHasGreeted) {
        gpsHasGreeted = true;
        String greeting = "'type':'alive','clock_set':0,'concerns':['position']" + gpsId;
        var _ = say(gps, "gps", fixes, greeting, LineInput.Place.GREETING);
      }
      String fix = "'type':'position','lat':50,'lon':10";
      var _ = say(gps, "gps", ++fixes, fix, LineInput.Place.CONNECTION);
      agent.world().runFor(980);
    }
  }

  /** The same, while the camera says that it is alive. */
  void watch(int seconds, String fields) {
    for (int second = 0; second < seconds; second++) {
      var _ = cameraSays("'type':'alive'" + fields);
      fly(1);
    }
  }

  void killAgentFor(long downMs) {
    agent.machine().kill();
    agent.world().runFor(downMs);
    agent.machine().restart();
    gps = connect();
    gpsHasGreeted = false;
  }

  List<Event> blindsOfPictures() {
    return agent.log().stream()
        .map(LateRecord::unwrapped)
        .filter(event -> event.type() == EventType.BLIND)
        .filter(blind -> Concerns.of(blind).collectionOf(RobotTruth.IMAGERY))
        .toList();
  }

  /** Whether a blind covers a picture of that time, and no recovery does. */
  boolean doubtsPictureAt(long timeMs) {
    return blindsOfPictures().stream()
            .anyMatch(one -> one.timeMs() <= timeMs && timeMs <= one.value())
        && agent.log().stream()
            .map(RecoveredSpan::of)
            .noneMatch(span -> span != null && span.fromMs() <= timeMs && timeMs <= span.untilMs());
  }

  private LineInput connect() {
    return new LineInput("robot", agent::mission, agent::steadyMs, agent::submit);
  }

  private CompletableFuture<String> say(
      LineInput input, String source, long number, String fields, LineInput.Place place) {
    return say(input, source, number, nowMs(), fields, place);
  }

  private CompletableFuture<String> say(
      LineInput input,
      String source,
      long number,
      long timeMs,
      String fields,
      LineInput.Place place) {
    String line =
        "{%s,'source':'%s','source_seq':%d,'t':%d}".formatted(fields, source, number, timeMs);
    byte[] text = line.replace('\'', '"').getBytes(StandardCharsets.UTF_8);
    CompletableFuture<String> answer =
        input.answer(
            new TimedLines.Timed(text, agent.steadyMs(), agent.steadyMs(), true, true), place);
    agent.world().runFor(10);
    return answer;
  }
}
