package jigsaw.robot;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import jigsaw.agent.SimAgent;
import jigsaw.core.log.Event;
import jigsaw.files.text.Json;
import jigsaw.robot.RobotTruth.Action;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/**
 * A program that crashes, and recovers as the clients' {@code recover} does. Its sensors go on
 * meanwhile, and keep a log of their own. It speaks as the Python and C clients do.
 */
final class RecoveringProgram implements Software {
  private static final List<String> DEEDS = List.of(RobotTruth.IMAGERY, RobotTruth.EMIT);
  private static final long UNKNOWN_BOOT = -1;

  private record Noted(Action action, long systemMs) {}

  private record Kept(ObjectNode fields, long boot, long setMs, @Nullable Action action) {}

  private enum State {
    WORKING,
    DEAD,
    FLUSHING
  }

  private final Story story;
  private final SimAgent agent;
  private final String numbersId;
  private final List<Noted> ownLog = new ArrayList<>();
  private final List<Kept> kept = new ArrayList<>();
  private @Nullable LineInput connection;
  private State state = State.WORKING;
  private long untilMs;
  private long dialsMs;
  private long dueMs;
  private long number;
  private long boot;
  private long setMs;
  private long crashedAfterMs;

  /** The clock has been set since the agent last answered a line of a working program. */
  private boolean setUnheard;

  RecoveringProgram(Story story) {
    this.story = story;
    agent = story.agent;
    crashedAfterMs = agent.systemMs();
    numbersId = Math.max(0, agent.systemMs()) + "-a";
  }

  @Override
  public List<String> deeds() {
    return DEEDS;
  }

  @Override
  public void connect() {}

  @Override
  public void disconnect(boolean cleanly) {
    connection = null;
  }

  @Override
  public void step() {
    if (story.isAsleep()) {
      return;
    }
    if (state == State.DEAD && nowMs() >= untilMs) {
      story.note("the program starts");
      state = State.FLUSHING;
      untilMs = nowMs() + 10_000;
      number++;
    }
    if (state != State.DEAD && connection == null && story.isAwake() && nowMs() >= dialsMs) {
      greet();
    }
    if (state == State.FLUSHING && ((connection != null && kept.isEmpty()) || nowMs() >= untilMs)) {
      recover();
    }
    if (state == State.WORKING && nowMs() >= dueMs) {
      dueMs = nowMs() + 1000;
      keep(placed("position", story.truth.place(), agent.systemMs()), boot, null);
    }
  }

  @Override
  public void act(String deed, long lateMs) {
    if (story.isAsleep()) {
      return;
    }
    Noted noted = new Noted(story.truth.act(deed), agent.systemMs());
    story.note("%s", noted.action);
    ownLog.add(noted);
    if (state == State.WORKING && lateMs > 0) {
      keep(placed("position", story.truth.place(), agent.systemMs()), boot, null);
      fail();
    } else if (state == State.WORKING) {
      record(noted, boot);
    }
  }

  @Override
  public void fail() {
    story.note("the program crashes");
    state = State.DEAD;
    connection = null;
    untilMs = nowMs() + story.random.nextLong(story.random.nextInt(4) == 0 ? 40_000 : 8000);
  }

  @Override
  public void losePower() {
    boot++;
    fail();
  }

  @Override
  public void clockChanged(long byMs) {
    setMs += byMs;
    setUnheard = true;
  }

  /** Nobody could tell of a clock that is set and set back while the program is dead. */
  @Override
  public boolean isSettled() {
    return !setUnheard;
  }

  @Override
  public void calm() {}

  @Override
  public void rest(long forMs) {}

  @Override
  public boolean isResting() {
    return false;
  }

  @Override
  public boolean mayStopCleanly() {
    return true;
  }

  private void recover() {
    story.note("it recovers");
    state = State.WORKING;
    long fromMs = crashedAfterMs;
    ownLog.stream().filter(one -> one.systemMs > fromMs).forEach(one -> record(one, UNKNOWN_BOOT));
    if (fromMs <= agent.systemMs()) {
      ObjectNode span = concerning(line("recovered", fromMs));
      keep(span.put("from", fromMs).put("until", agent.systemMs()), UNKNOWN_BOOT, null);
    }
  }

  private void record(Noted noted, long ofBoot) {
    if (noted.systemMs > agent.systemMs()) {
      number++;
    } else if (noted.action.deed.equals(RobotTruth.EMIT)) {
      keep(
          placed("emit", noted.action.event, noted.systemMs).put("amount", 1),
          ofBoot,
          noted.action);
    } else {
      ObjectNode collect = placed("collect", noted.action.event, noted.systemMs);
      keep(collect.put("kind", noted.action.deed), ofBoot, noted.action);
    }
  }

  private void keep(ObjectNode fields, long ofBoot, @Nullable Action action) {
    if (action != null) {
      crashedAfterMs = Math.max(crashedAfterMs, fields.path("t").asLong());
    }
    Kept line = new Kept(fields.put("source_seq", ++number), ofBoot, setMs, action);
    kept.add(line);
    send(line, false, LineInput.Place.CONNECTION);
  }

  private void greet() {
    connection = new LineInput("robot", agent::mission, agent::steadyMs, agent::submit);
    Kept next =
        kept.isEmpty()
            ? new Kept(line("", agent.systemMs()).put("source_seq", number + 1), boot, setMs, null)
            : kept.getFirst();
    ObjectNode alive = concerning(line("alive", next.fields.path("t").asLong()));
    alive
        .put("numbers_id", numbersId)
        .put("source_seq", next.fields.path("source_seq").asLong() - 1);
    send(new Kept(alive, next.boot, next.setMs, null), true, LineInput.Place.GREETING);
    List.copyOf(kept).forEach(line -> send(line, true, LineInput.Place.CONNECTION));
  }

  private void send(Kept line, boolean hasWaited, LineInput.Place place) {
    LineInput input = connection;
    if (input == null) {
      return;
    }
    ObjectNode fields = line.fields.deepCopy();
    if (hasWaited && line.boot == boot) {
      fields.put("clock_set", setMs - line.setMs);
    }
    byte[] text = fields.toString().getBytes(StandardCharsets.UTF_8);
    var _ =
        input
            .answer(
                new TimedLines.Timed(text, agent.steadyMs(), agent.steadyMs(), true, true), place)
            .thenAccept(
                reply -> {
                  if (input.equals(connection)) {
                    hear(line, reply);
                  }
                });
  }

  private void hear(Kept line, String reply) {
    if (reply.contains("\"retry\":true")) {
      connection = null;
      dialsMs = nowMs() + 1000;
    } else if (kept.remove(line)) {
      setUnheard &= state != State.WORKING || !kept.isEmpty() || line.setMs != setMs;
      if (line.action != null) {
        line.action.confirmed = line.boot != UNKNOWN_BOOT && reply.contains("\"recorded\":true");
      }
    }
  }

  private long nowMs() {
    return agent.world().wallMs();
  }

  private static ObjectNode line(String type, long systemMs) {
    return Json.MAPPER
        .createObjectNode()
        .put("type", type)
        .put("source", "main")
        .put("t", systemMs);
  }

  private static ObjectNode placed(String type, Event at, long systemMs) {
    return line(type, systemMs).put("lat", at.latE7() / 1e7).put("lon", at.lonE7() / 1e7);
  }

  private static ObjectNode concerning(ObjectNode line) {
    line.putArray("concerns").add("position").add("emit").add("collect:" + RobotTruth.IMAGERY);
    return line;
  }
}
