package jigsaw.simulation;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import jigsaw.agent.Agent;
import jigsaw.agent.AgentGroup;
import jigsaw.agent.AgentSettings;
import jigsaw.agent.GroupListener;
import jigsaw.agent.Line;
import jigsaw.agent.Trouble;
import jigsaw.agent.clock.RobotClock;
import jigsaw.agent.mission.Member;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.log.LateRecord;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Tolerance;
import jigsaw.host.Dialer;
import jigsaw.host.Loop;
import jigsaw.host.sim.Machine;
import jigsaw.host.sim.SimHost;
import jigsaw.host.sim.World;
import jigsaw.wire.keys.SigningKey;
import org.jspecify.annotations.Nullable;

/** A machine that acts by its own clock, and records that through the agent library when it can. */
final class SimRobot implements GroupListener {
  /** From this seed on, robots take their time from the cluster, and keep a backlog on disk. */
  static final long OWN_CLOCKS_FROM_SEED = 9_000_000_000L;

  private static final long ALIVE_EVERY_MS = 250;
  private static final String PADDING = "{\"note\":\"" + "x".repeat(3000) + "\"}";
  private static final AgentSettings SMALL_SPOOL =
      new AgentSettings(2 * AgentSettings.MIN_SPOOL_BYTES, AgentSettings.DEFAULT.silenceMs());

  private static final AgentSettings SMALL_MEMORY =
      new AgentSettings(
          1 << 20, AgentSettings.DEFAULT.silenceMs(), 2 * AgentSettings.MIN_SPOOL_BYTES);

  private final Stage stage;
  private final int index;
  private final Machine machine;
  private final Deque<Event> toDo;

  /** Each action as the library stamped it, or without a number if it never reached the library. */
  private final List<Event> done = new ArrayList<>();

  private @Nullable Agent agent;
  private SigningKey key;
  private boolean keyMayBeRevoked;
  private boolean scrapped;
  private boolean endMayMove;
  private boolean wasSentAway;
  private boolean clockWentBack;

  /** Its events are large and its spool is small, so it runs out of credit and of room. */
  private final boolean bulky;

  private final boolean asksTime;
  private final boolean dialsByName;
  private final List<Event> deeds = new ArrayList<>();

  SimRobot(Stage stage, int index) {
    this(stage, index, stage.mission().homes().isSlice());
  }

  /** {@code dialsByName} is for nodes that run as a {@link SimProcess}. */
  SimRobot(Stage stage, int index, boolean dialsByName) {
    this.dialsByName = dialsByName;
    this.stage = stage;
    this.index = index;
    key = stage.setup().keyOf(index);
    bulky = stage.random().nextInt(stage.world().seed() >= OWN_CLOCKS_FROM_SEED ? 4 : 16) == 0;
    asksTime = stage.world().seed() >= OWN_CLOCKS_FROM_SEED;
    toDo = new ArrayDeque<>(stage.setup().actions().log(index).events());
    machine = stage.world().addMachine();
    machine.boot(this::boot);
    AcknowledgementWaits waits = stage.logs().get(index).waits();
    World world = stage.world();
    world.checkAlways(
        () ->
            waits.watch(
                machine.up() && !machine.paused() && machine.radio().isUp(), world.wallMs()));
  }

  int index() {
    return index;
  }

  Machine machine() {
    return machine;
  }

  /** Until it has another key. */
  void expectRejections() {
    keyMayBeRevoked = true;
  }

  void expectAnotherEnd() {
    endMayMove = true;
  }

  void restartWith(SigningKey next) {
    key = next;
    keyMayBeRevoked = false;
    machine.kill();
  }

  /** It stops for good, and its spool is gone. */
  void scrap() {
    scrapped = true;
    machine.kill();
  }

  void stepClock(long byMs) {
    clockWentBack |= byMs < 0;
    machine.stepClock(byMs);
  }

  /** Whether it has marked the mission's end, and all that it has made is acknowledged. */
  boolean finished() {
    return finished(stage.mission().endsMs());
  }

  /** The same, if a change has moved the end. What it sent after that may never be acknowledged. */
  boolean finished(long endsMs) {
    return hasEnded(endsMs, false);
  }

  /**
   * All is acknowledged, but it may still be asking what the cluster holds. No node can say, if one
   * replica is away and another has found damage: only those two may have had an event.
   */
  boolean finishedButForAsking() {
    return hasEnded(stage.mission().endsMs(), true);
  }

  private boolean hasEnded(long endsMs, boolean mayStillAsk) {
    Mission mission = stage.mission().endingAt(Math.min(endsMs, stage.mission().endsMs()));
    SentLog log = stage.logs().get(index);
    // The end may have moved to before its first window, or its plan may have been cancelled.
    boolean hasNoWindow =
        mission.windowOf(mission.joinsMs(index)) > mission.lastWindow()
            || (agent != null && agent.rows().service().isOverBy(mission.joinsMs(index)));
    return scrapped
        || (machine.up()
            && agent != null
            && toDo.isEmpty()
            && !agent.hasStagedLines()
            && (hasNoWindow
                || log.markers().ceilingKey(mission.lastWindow()) != null
                || cameBackAfter(mission)
                || isMarkedThroughItsService(agent))
            && (agent.unacknowledgedEvents() + agent.unacknowledgedMarkers() == 0
                || (mayStillAsk
                    && agent.unacknowledgedMarkers() == 0
                    && agent.unacknowledgedEvents() == 1
                    && agent.allAnswered()
                    && isAcknowledgedBefore(Long.MAX_VALUE))
                || (wasSentAway && isAcknowledgedBefore(mission.endsMs()))));
  }

  /** Once it has heard that its service has ended, an agent marks no window by itself. */
  private boolean isMarkedThroughItsService(Agent running) {
    Mission known = running.mission();
    return running.rows().service().leaves()
        && running.allPrepared()
        && stage
                .logs()
                .get(index)
                .markers()
                .ceilingKey(known.windowOf(running.rows().service().leavesMs() - 1))
            != null;
  }

  /** A sealed off outlasted the end, and later events leave no place for another marker. */
  private boolean cameBackAfter(Mission mission) {
    SentLog log = stage.logs().get(index);
    long sealedSeq = log.markers().isEmpty() ? 0 : log.markers().lastEntry().getValue().lastSeq();
    Event sealed = log.events().get(sealedSeq);
    return sealed != null
        && sealed.type() == EventType.OFF
        && sealed.value() >= mission.endOf(mission.lastWindow())
        && log.events().containsKey(sealedSeq + 1);
  }

  private boolean isAcknowledgedBefore(long endsMs) {
    SentLog log = stage.logs().get(index);
    return log.events().values().stream()
        .allMatch(event -> event.timeMs() >= endsMs || log.acknowledged().contains(event.seq()));
  }

  @Override
  public void trouble(Trouble trouble) {
    stage.invariantChecker().note("agent " + trouble.kind(), trouble.message());
    if (trouble.kind() == Trouble.Kind.FAILED) {
      machine.kill();
    } else if (endMayMove && trouble.message().contains("outside the cluster's mission")) {
      wasSentAway = true;
    } else if (trouble.kind() == Trouble.Kind.REJECTED && !keyMayBeRevoked) {
      stage.invariantChecker().broken(Invariant.NOTHING_IS_DROPPED, "%s", trouble.message());
    }
  }

  /**
   * Once the whole log is sent. A clock that goes back over a crash hides from the agent how long
   * it was down.
   */
  void checkActions() {
    Map<Long, Event> sent = stage.logs().get(index).events();
    deeds.forEach(deed -> checkDated(deed, sent.values()));
    for (int i = 0; i < done.size(); i++) {
      Event action = done.get(i);
      if (!clockWentBack
          && !action.equals(sent.get(action.seq()))
          && action.timeMs() < stage.mission().endsMs()
          && sent.values().stream()
              .map(LateRecord::unwrapped)
              .noneMatch(event -> spans(event, action.timeMs()))) {
        stage
            .invariantChecker()
            .broken(Invariant.ACTION_IS_LOGGED_OR_BLIND, "agent %d: %s", index, action);
      }
    }
  }

  /** The deed has its true time, and the log must have it within the tolerance of that. */
  private void checkDated(Event deed, Collection<Event> log) {
    long slackMs = Math.max(Tolerance.DEFAULT.clockMs(), stage.mission().tolerance().clockMs());
    boolean counts =
        (deed.type() == EventType.COLLECT || deed.type() == EventType.EMIT)
            && deed.timeMs() - slackMs >= stage.mission().countsFromMs(index)
            && deed.timeMs() + slackMs < stage.mission().endsMs();
    Predicate<Event> shows =
        event ->
            event.type() == EventType.BLIND
                ? event.timeMs() - slackMs <= deed.timeMs()
                    && deed.timeMs() <= event.value() + slackMs
                : event.type() == deed.type()
                    && event.latE7() == deed.latE7()
                    && event.lonE7() == deed.lonE7()
                    && Math.abs(event.timeMs() - deed.timeMs()) <= slackMs;
    if (counts && log.stream().map(LateRecord::unwrapped).noneMatch(shows)) {
      stage
          .invariantChecker()
          .broken(Invariant.ACTION_IS_LOGGED_OR_BLIND, "agent %d: %s", index, deed);
    }
  }

  private static boolean spans(Event event, long timeMs) {
    return event.type() == EventType.BLIND && event.timeMs() <= timeMs && timeMs <= event.value();
  }

  /** A dishonest script dates some actions back, but they happen in order. */
  private Event unrecorded(Event action) {
    return action.stamped(
        0, Math.max(action.timeMs(), done.isEmpty() ? 0 : done.getLast().timeMs()));
  }

  private static Event padded(Event e) {
    return new Event(
        e.seq(),
        e.timeMs(),
        e.type(),
        e.latE7(),
        e.lonE7(),
        e.value(),
        e.label(),
        e.site(),
        e.extra().isEmpty() || e.label().matches("late|recovered")
            ? PADDING
            : e.extra().replaceFirst("}$", ",") + PADDING.substring(1));
  }

  private void boot(SimHost host) {
    agent = null;
    if (scrapped) {
      return;
    }
    Setup setup = stage.setup();
    Loop loop = host.newLoop("robot");
    Dialer dialer =
        stage.logs().get(index).tap(dialsByName ? SimProcess.dialer(host.dialer()) : host.dialer());
    RobotClock clock =
        asksTime
            ? new RobotClock(
                loop::wallMs, () -> loop.monotonicNanos() / 1_000_000, setup.mission().tolerance())
            : RobotClock.trusted(loop::wallMs, loop::wallMs);
    AgentGroup group =
        new AgentGroup(
            host,
            loop,
            "spool",
            new AgentGroup.Setup(
                setup.rulebook(),
                setup.placement(),
                asksTime ? SMALL_MEMORY : bulky ? SMALL_SPOOL : AgentSettings.DEFAULT,
                clock::nowMs,
                setup.mission().endsMs()),
            List.of(new Member(index, key, dialer)),
            this,
            clock);
    while (!toDo.isEmpty() && toDo.getFirst().timeMs() < loop.wallMs()) {
      Event missed = toDo.removeFirst();
      if (!asksTime) {
        done.add(unrecorded(missed));
      }
    }

    Agent started = group.agents().getFirst();
    loop.execute(
        () -> {
          group.start(0);
          agent = started;
          act(loop, group);
        });
  }

  private void act(Loop loop, AgentGroup group) {
    while (!toDo.isEmpty() && toDo.getFirst().timeMs() <= loop.wallMs()) {
      perform(bulky ? padded(toDo.removeFirst()) : toDo.removeFirst(), group);
    }
    if (asksTime) {
      group.agents().getFirst().tell(Line.of(Line.Kind.TRACKED, 0).onArrival());
    } else {
      group.agents().getFirst().alive();
    }
    long dueInMs = toDo.isEmpty() ? ALIVE_EVERY_MS : toDo.getFirst().timeMs() - loop.wallMs();
    loop.schedule(Math.min(dueInMs, ALIVE_EVERY_MS) * 1000, () -> act(loop, group));
  }

  /** It awaits no answer, not even to its return from an off. */
  private void perform(Event action, AgentGroup group) {
    if (asksTime) {
      deeds.add(action.stamped(0, stage.world().wallMs()));
      group.agents().getFirst().tell(Line.of(action).onArrival());
      if (!machine.disk().fileNames("spool").stream()
          .filter(name -> name.startsWith("backlog-"))
          .toList()
          .isEmpty()) {
        stage.invariantChecker().note("backlog on disk", "agent " + index);
      }
      return;
    }
    Event recorded = group.agents().getFirst().record(action);
    done.add(Objects.requireNonNullElse(recorded, unrecorded(action)));
  }
}
