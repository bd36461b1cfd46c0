package jigsaw.robot;

import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import jigsaw.agent.Line;
import jigsaw.agent.SimAgent;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.files.text.Json;
import jigsaw.robot.RobotTruth.Action;
import jigsaw.robot.Story.Way;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** One program or three that speak in lines: on standard input, a socket or to the library. */
final class LineSoftware implements Software {
  private static final long RESENT_MS = 8000;

  /** The library's answer comes before the sync, which follows within this. */
  private static final long SYNCED_MS = 1500;

  private static final String PADDING = "{\"note\":\"" + "x".repeat(3000) + "\"}";

  /** A line, with its times by the robot's clock. */
  private static final class Said {
    final Line line;
    final @Nullable Action action;
    long writtenMs;

    /** When it last went to an agent that did not have it, which may be long after. */
    long takenMs;

    /** The agent's steady clock when it was written. */
    long steadyMs;

    /** How far the clock had been set in all when it was written. */
    long setMs;

    /** Its source has already vouched for its time. */
    boolean late;

    boolean answered;
    boolean stored;

    Said(Line line, @Nullable Action action) {
      this.line = line;
      this.action = action;
    }
  }

  private final Story story;
  private final SimAgent agent;
  private final RobotTruth truth;
  private final RandomGenerator random;
  private final Way way;
  private final boolean padded;
  private final List<Program> programs = new ArrayList<>();
  private final Program pilot;
  private LineInput feed;

  private boolean stoppedCleanly;
  private long setMs;

  private long restsUntilMs;

  private boolean resting;
  private boolean speaksAtRest;

  LineSoftware(Story story, Way way, boolean padded) {
    this.story = story;
    this.way = way;
    this.padded = padded;
    agent = story.agent;
    truth = story.truth;
    random = story.random;
    feed = newFeed();
    boolean numbered = way == Way.SOCKET || random.nextBoolean();
    if (random.nextInt(3) == 0 || !numbered) {
      programs.add(new Program("main", RobotTruth.DEEDS, null, numbered));
    } else {
      boolean named = random.nextInt(3) > 0;

      Concerns camera = Concerns.collect(RobotTruth.IMAGERY);
      List<String> collects =
          named ? List.of(RobotTruth.IMAGERY) : List.of(RobotTruth.IMAGERY, RobotTruth.RADIO);
      programs.add(new Program("pilot", List.of(), named ? Concerns.POSITION : null, numbered));
      programs.add(new Program("camera", collects, named ? camera : null, numbered));
      programs.add(
          new Program("radio", List.of(RobotTruth.EMIT), named ? Concerns.EMIT : null, numbered));
    }
    pilot = programs.getFirst();
    story.note("%s", programs);
  }

  @Override
  public List<String> deeds() {
    return programs.stream().flatMap(program -> program.deeds.stream()).toList();
  }

  @Override
  public void connect() {
    feed = newFeed();
    for (Program program : programs) {
      boolean slow = way == Way.SOCKET && story.isFaulty() && random.nextBoolean();
      program.connectsMs = nowMs() + (slow ? random.nextLong(5000) : 0);
    }
  }

  @Override
  public void disconnect(boolean cleanly) {
    stoppedCleanly = cleanly;
    programs.forEach(program -> program.lose(cleanly));
  }

  @Override
  public void step() {
    if (story.isAsleep()) {
      return;
    }
    // An off with no numbers is taken at its word unless the agent can tell that it was not there.
    boolean mayReturn = pilot.connected || (!story.isRunning() && !stoppedCleanly);
    if (resting && nowMs() >= restsUntilMs && (mayReturn || pilot.numbered)) {
      story.note("returns");
      resting = false;
      pilot.returning = !pilot.numbered;
      pilot.reported = null;
      pilot.dueMs = 0;
    }
    programs.forEach(Program::step);
  }

  @Override
  public void act(String deed, long lateMs) {
    if (story.isAsleep()) {
      return;
    }
    for (Program program : programs) {
      if (program.deeds.contains(deed)) {
        Action action = truth.act(deed);
        Said said = new Said(Line.of(onOwnClock(action.event)), action);
        said.late = lateMs > 0 && program.timed;
        action.late = said.late;
        said.writtenMs = nowMs() + lateMs;

        story.note("%s%s", action, said.late ? ", late by " + lateMs : "");
        if (said.late) {
          program.delayed.add(said);
        } else {
          program.write(said);
        }
      }
    }
  }

  @Override
  public void calm() {}

  @Override
  public void fail() {
    Program program = programs.get(random.nextInt(programs.size()));
    if (way == Way.SOCKET && program.connected && story.isAwake() && random.nextBoolean()) {
      story.note("%s hangs up", program.name);

      program.lose(true);
      program.connectsMs = nowMs() + random.nextLong(random.nextBoolean() ? 1000 : 20_000);
    } else if (random.nextInt(4) == 0) {
      program.garbles = way != Way.LIBRARY;
    } else if (program.timed && !resting) {
      program.stallsUntilMs = nowMs() + random.nextLong(random.nextInt(4) == 0 ? 40_000 : 8000);

      story.note("%s stalls for %d", program.name, program.stallsUntilMs - nowMs());
    }
  }

  @Override
  public void rest(long forMs) {
    if (!isSettled() || story.isAsleep()) {
      return;
    }
    truth.halt();
    resting = true;
    speaksAtRest = random.nextBoolean();
    restsUntilMs = nowMs() + forMs + 500;
    long untilMs = random.nextBoolean() ? agent.systemMs() + forMs : Event.NO_UNTIL;
    story.note("off for %d%s", forMs, untilMs == Event.NO_UNTIL ? "" : ", with until");
    Event at = truth.place();
    pilot.write(
        new Said(Line.of(Event.off(agent.systemMs(), at.latE7(), at.lonE7(), untilMs)), null));
  }

  @Override
  public boolean isResting() {
    return resting;
  }

  @Override
  public boolean isSettled() {
    return programs.stream()
        .allMatch(
            one -> one.pipe.isEmpty() && one.delayed.isEmpty() && one.stallsUntilMs <= nowMs());
  }

  @Override
  public void clockChanged(long byMs) {
    setMs += byMs;
  }

  @Override
  public boolean mayStopCleanly() {
    return !pilot.returning;
  }

  private long nowMs() {
    return agent.world().wallMs();
  }

  private LineInput newFeed() {
    return new LineInput("robot", agent::mission, agent::steadyMs, agent::submit);
  }

  private Event onOwnClock(Event event) {
    return new Event(
        0,
        agent.systemMs(),
        event.type(),
        event.latE7(),
        event.lonE7(),
        event.value(),
        event.label(),
        "",
        padded && random.nextInt(4) == 0 ? PADDING : "");
  }

  private static String json(Line line) {
    Event event = line.event();
    ObjectNode fields = Json.MAPPER.createObjectNode();
    if (line.kind() == Line.Kind.ALIVE) {
      fields.put("type", "alive");
    } else {
      fields.put("type", event.type().name().toLowerCase(Locale.ROOT));
      fields.put("lat", event.latE7() / 1e7).put("lon", event.lonE7() / 1e7);
    }
    if (event.type() == EventType.COLLECT) {
      fields.put("kind", event.label());
    } else if (event.value() != 0) {
      fields.put(event.type() == EventType.EMIT ? "amount" : "until", event.value());
    }
    if (line.ownTime()) {
      fields.put("t", event.timeMs());
    }
    if (!line.source().equals(Line.UNNUMBERED)) {
      fields.put("source", line.source()).put("source_seq", line.number());
    }
    if (line.concerns() != null) {
      line.concerns().words().forEach(fields.putArray("concerns")::add);
    }
    if (!event.extra().isEmpty()) {
      fields.put("note", event.extra());
    }
    return fields.toString();
  }

  private final class Program {
    final String name;
    final List<String> deeds;
    final @Nullable Concerns concerns;
    final boolean numbered;
    final boolean timed = way == Way.SOCKET || random.nextInt(4) > 0;
    final boolean resends = random.nextBoolean();

    /** It is a client as the manual asks: it keeps each line until that is answered, and greets. */
    final boolean keeps = way == Way.SOCKET && random.nextBoolean();

    final List<Said> kept = new ArrayList<>();

    /** No program here crashes or loses its count. */
    final String numbersId = Math.max(0, agent.systemMs()) + "-a";

    /** Written, and not yet read by the agent. */
    final Deque<Said> pipe = new ArrayDeque<>();

    final List<Said> delayed = new ArrayList<>();
    final Deque<Said> recent = new ArrayDeque<>();

    long number;
    boolean connected;

    boolean garbles;
    boolean greeted;

    /** It has no numbers, and its return from an off is unread. */
    boolean returning;

    long connectsMs;
    long stallsUntilMs;
    long dueMs;
    @Nullable Event reported;

    Program(String name, List<String> deeds, @Nullable Concerns concerns, boolean numbered) {
      this.name = name;
      this.deeds = deeds;
      this.concerns = concerns;
      this.numbered = numbered;
    }

    void step() {
      if (!connected && story.isRunning() && nowMs() >= connectsMs) {
        connect();
      }
      while (connected && !delayed.isEmpty() && delayed.getFirst().writtenMs <= nowMs()) {
        write(delayed.removeFirst());
      }
      if (nowMs() >= dueMs && (!resting || speaksAtRest)) {
        dueMs = nowMs() + 1000;
        Event place = truth.place();
        if (isPilot()
            && !resting
            && (reported == null
                || reported.lonE7() != place.lonE7()
                || reported.timeMs() < nowMs() - 15_000)) {
          reported = place;
          write(new Said(Line.of(onOwnClock(place)), null));
        } else {
          sayAlive();
        }
      }
      flush();
    }

    void write(Said said) {
      number += said.line.kind() == Line.Kind.EVENT ? 1 : 0;
      Line line = numbered ? said.line.numbered(name, number) : said.line;
      Said written = new Said(timed ? line : line.onArrival(), said.action);
      written.writtenMs = nowMs();
      written.setMs = setMs;
      written.steadyMs = agent.steadyMs();
      written.late = said.late;
      recent.add(written);
      if (keeps && line.kind() == Line.Kind.EVENT) {
        kept.add(written);
      }
      recent.removeIf(old -> old.writtenMs < nowMs() - RESENT_MS && (old.answered || !old.late));
      if (connected) {
        pipe.add(written);
        flush();
      }
    }

    /** Its connection is gone. */
    void lose(boolean keepsWhatWasRead) {
      // What has been stuck in the program for long is no longer among the recent.
      for (Said said : Stream.concat(recent.stream(), pipe.stream()).toList()) {
        boolean unsynced =
            !keepsWhatWasRead && Math.max(said.writtenMs, said.takenMs) > nowMs() - SYNCED_MS;
        boolean lost = !said.answered || ((way == Way.LIBRARY || !said.stored) && unsynced);
        said.stored &= !lost;
        if (lost && said.late && said.action != null) {
          said.action.hidden = true;
        }
      }

      connected = false;
      stallsUntilMs = 0;
      pipe.clear();
    }

    private boolean isPilot() {
      return name.equals(pilot.name);
    }

    private void connect() {
      connected = true;
      greeted = false;

      story.note("%s connects", name);

      if (keeps) {
        Line first = kept.isEmpty() ? null : kept.getFirst().line;
        Line greeting =
            Line.of(Line.Kind.ALIVE, first == null ? agent.systemMs() : first.event().timeMs())
                .numbered(name, first == null ? number : first.number() - 1);
        Said said = new Said(concerns == null ? greeting : greeting.concerning(concerns), null);
        said.setMs = kept.isEmpty() ? setMs : kept.getFirst().setMs;
        pipe.add(said);
        pipe.addAll(kept);
      } else if (numbered && timed && resends) {
        recent.stream().filter(said -> said.line.kind() == Line.Kind.EVENT).forEach(pipe::add);
      }
      // It says that it has not moved only if that is so.
      if (isPilot() && !resting) {
        reported = truth.place();
        write(new Said(Line.of(onOwnClock(truth.place())), null));
      }
      sayAlive();
    }

    private void sayAlive() {
      Line alive = Line.of(Line.Kind.ALIVE, agent.systemMs());
      write(new Said(concerns == null ? alive : alive.concerning(concerns), null));
    }

    private void flush() {
      // A call of the library is dated as it is made, though the agent's loop stands still.
      boolean taken = story.isAwake() || way == Way.LIBRARY;
      while (taken && !pipe.isEmpty() && nowMs() >= stallsUntilMs) {
        Said said = pipe.remove();
        returning &= !said.line.event().hasFix() || said.line.event().type() == EventType.OFF;
        said.writtenMs = said.late ? nowMs() : said.writtenMs;
        said.takenMs = said.stored ? said.takenMs : nowMs();
        var _ = deliver(said).thenAccept(recorded -> hear(said, recorded));
      }
    }

    private CompletableFuture<Boolean> deliver(Said said) {
      if (way == Way.LIBRARY) {
        return agent.tell(said.line).thenApply(receipt -> receipt.refusal() == null);
      }
      String text = json(said.line);
      if (keeps && (said.writtenMs < nowMs() || said.setMs != setMs)) {
        text = "{\"clock_set\":" + (setMs - said.setMs) + "," + text.substring(1);
      }
      if (garbles && said.action != null && !said.late && nowMs() == said.writtenMs) {
        story.note("%s is garbled", said.action);
        garbles = false;
        text = text.substring(0, 20);
      }
      LineInput.Place place =
          way != Way.SOCKET
              ? LineInput.Place.ONLY_STREAM
              : greeted ? LineInput.Place.CONNECTION : LineInput.Place.GREETING;
      if (place == LineInput.Place.GREETING && text.endsWith("}")) {
        text = "{\"numbers_id\":\"" + numbersId + "\"," + text.substring(1);
      }
      greeted = true;
      TimedLines.Timed read =
          new TimedLines.Timed(
              text.getBytes(StandardCharsets.UTF_8),
              Math.min(said.steadyMs, agent.steadyMs()),
              agent.steadyMs(),
              pipe.isEmpty(),
              true);
      return feed.answer(read, place).thenApply(reply -> reply.contains("\"recorded\":true"));
    }

    private void hear(Said said, boolean recorded) {
      said.answered = true;
      kept.remove(said);
      said.stored |= recorded;

      if (said.action != null && recorded && way != Way.LIBRARY) {
        said.action.confirmed = true;
      } else if (said.action != null && !recorded) {
        story.note("%s is refused", said.action);
      }
    }

    @Override
    public String toString() {
      return name
          + (numbered ? " numbered" : "")
          + (timed ? " timed" : "")
          + (keeps ? " keeps" : resends ? " resends" : "")
          + (concerns == null ? "" : " named");
    }
  }
}
