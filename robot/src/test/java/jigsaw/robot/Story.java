package jigsaw.robot;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import jigsaw.agent.AgentSettings;
import jigsaw.agent.SensorRecord;
import jigsaw.agent.SimAgent;
import jigsaw.agent.Trouble;
import jigsaw.core.change.Amendment;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.Event;
import jigsaw.core.log.RangeSet;
import jigsaw.core.log.RecoveredSpan;
import jigsaw.core.spec.Mission;
import jigsaw.host.sim.Machine;
import jigsaw.host.sim.World;

/** One seed's two minutes of an honest robot's work and its faults, and then a calm. */
final class Story {
  static final long STEP_MS = 200;
  static final long CALM_FROM_MS = World.START_MS + 120_000;
  static final long ENDS_MS = CALM_FROM_MS + 80_000;

  private static final long[] CLOCK_STEPS_MS = {
    -86_400_000, -20_000, -1500, 1500, 20_000, 3_600_000
  };

  /** How the robot's events reach its agent. */
  enum Way {
    INPUT,
    SOCKET,
    LIBRARY,
    MAVLINK
  }

  /** Each seed has only some of these, so that not all of its time is in doubt. */
  private enum Fault {
    JAM,
    CLOCK,
    POWER_CUT,
    KILL,
    STOP,
    STALL,
    SLEEP,
    FULL_DISK,
    SOFTWARE,
    OFF,
    NEW_KIND,
    LATE_START,
    LATE_REPORTS,
    SMALL_SPOOL
  }

  private enum State {
    AWAKE,
    STALLED,
    ASLEEP,
    CLOSING,
    DOWN
  }

  final RobotTruth truth = new RobotTruth();
  final SimAgent agent;
  final RandomGenerator random;
  final Way way;

  /** The times at which the robot could do nothing. */
  final RangeSet rests = new RangeSet();

  private final World world;
  private final Machine machine;
  private final List<Fault> faults = new ArrayList<>();
  private final List<String> carried = new ArrayList<>(List.of(RobotTruth.IMAGERY));
  private final List<String> notes = new ArrayList<>();
  private final Software software;
  private Mission mission;
  private State state = State.AWAKE;
  private boolean importsCards;
  private long sinceMs;
  private long untilMs;
  private long jammedUntilMs;
  private long radioFromMs = Long.MAX_VALUE;
  private long addsRuleMs = Long.MAX_VALUE;
  private long sprayFromMs = Long.MAX_VALUE;

  Story(long seed) {
    this(seed, false);
  }

  /** A vehicle may be given an emitter too, of which MAVLink tells nothing. */
  Story(long seed, boolean vehicleEmits) {
    this(seed, vehicleEmits, false);
  }

  /** Its software is a {@link RecoveringProgram}. */
  static Story ofRecoveries(long seed) {
    return new Story(seed, false, true);
  }

  /** The same, and now and then its operator imports the camera's card. */
  static Story ofCards(long seed) {
    Story story = ofRecoveries(seed);
    story.importsCards = true;
    return story;
  }

  /** A story in which a rule on spraying is added at some time, whatever else goes on then. */
  static Story ofAddedRule(long seed) {
    // The other ways may name no concerns, and so promise to report every action.
    boolean flies = Math.floorMod(seed, Way.values().length) == Way.MAVLINK.ordinal();
    Story story = flies ? new Story(seed) : ofCards(seed);
    story.addsRuleMs = story.random.nextLong(RobotTruth.STARTS_MS, CALM_FROM_MS);
    return story;
  }

  private Story(long seed, boolean vehicleEmits, boolean recovers) {
    RandomGenerator choices = new World(seed).random();
    way = recovers ? Way.SOCKET : Way.values()[Math.floorMod(seed, Way.values().length)];
    int rarity = choices.nextInt(8);
    for (Fault fault : Fault.values()) {
      if (rarity > 0 && choices.nextInt(1 + rarity / 2) == 0) {
        faults.add(fault);
      }
    }
    if (way != Way.MAVLINK || vehicleEmits) {
      carried.add(RobotTruth.EMIT);
    }
    mission = RobotTruth.mission(carried);
    boolean small = faults.contains(Fault.SMALL_SPOOL);
    boolean paged = Math.floorMod(seed, 5) == 0;
    long spoolBytes =
        small ? 2 * AgentSettings.MIN_SPOOL_BYTES : AgentSettings.DEFAULT.spoolBytes();
    agent =
        new SimAgent(
            seed,
            new AgentSettings(
                spoolBytes,
                AgentSettings.DEFAULT.silenceMs(),
                paged ? 2 * AgentSettings.MIN_SPOOL_BYTES : spoolBytes),
            mission);
    world = agent.world();
    machine = agent.machine();
    random = world.random();
    note("%s with %s", way, faults);
    software =
        way == Way.MAVLINK
            ? new MavlinkSoftware(this)
            : recovers ? new RecoveringProgram(this) : new LineSoftware(this, way, small || paged);
  }

  void play() {
    if (faults.contains(Fault.LATE_START)) {
      machine.disk().wipe();
      enter(State.DOWN, random.nextLong(20_000));
    } else {
      software.connect();
    }
    while (world.wallMs() < ENDS_MS) {
      truth.advanceTo(world.wallMs());
      recover();
      software.step();
      if (software.isResting() || isAsleep()) {
        rests.add(world.wallMs(), world.wallMs() + STEP_MS);
      }
      if (world.wallMs() >= addsRuleMs) {
        addRule();
      }
      if (importsCards
          && isAwake()
          && world.wallMs() < CALM_FROM_MS + 20_000
          && random.nextInt(100) == 0) {
        importCard();
      }
      if (world.wallMs() < CALM_FROM_MS) {
        work();
      } else if (!software.isResting()) {
        truth.headFor(0);
        software.calm();
      }
      world.runFor(STEP_MS / 2);
      if (isFaulty() && world.wallMs() < CALM_FROM_MS && random.nextInt(25) == 0) {
        suffer(faults.get(random.nextInt(faults.size())));
      }
      world.runFor(STEP_MS / 2);
    }
  }

  /** The mission as the cluster has it. */
  Mission mission() {
    return mission;
  }

  /** From when the robot may spray where a rule forbids it. */
  long sprayFromMs() {
    return sprayFromMs;
  }

  boolean isFaulty() {
    return !faults.isEmpty();
  }

  /** Whether the agent has had cause to doubt when something happened that it has stored. */
  boolean mayLoseTimes() {
    return faults.contains(Fault.CLOCK)
        || faults.contains(Fault.SLEEP)
        || faults.contains(Fault.POWER_CUT);
  }

  /** Whether the robot has been given a kind that nothing reports. */
  boolean hasUnreportedKind() {
    return carried.contains(RobotTruth.RADIO) && !software.deeds().contains(RobotTruth.RADIO);
  }

  boolean isRunning() {
    return state != State.DOWN && state != State.CLOSING;
  }

  boolean isAwake() {
    return state == State.AWAKE;
  }

  boolean isAsleep() {
    return state == State.ASLEEP;
  }

  @SuppressWarnings("AnnotateFormatMethod") // Its annotation is not on the class path.
  void note(String format, Object... values) {
    notes.add((world.wallMs() - World.START_MS) + ": " + format.formatted(values));
  }

  @Override
  public String toString() {
    return String.join("\n", notes);
  }

  private void work() {
    if (software.isResting()) {
      return;
    }
    if (random.nextInt(40) == 0) {
      truth.headFor(random.nextDouble(RobotTruth.LENGTH_M));
    }
    String deed = carried.get(random.nextInt(carried.size()));
    long nowMs = world.wallMs();
    if (random.nextInt(20) > 0
        || nowMs < RobotTruth.STARTS_MS + 1000
        || (deed.equals(RobotTruth.RADIO) && nowMs < radioFromMs)) {
      return;
    }
    if (software.deeds().contains(deed)) {
      boolean late = faults.contains(Fault.LATE_REPORTS) && random.nextInt(3) == 0;
      software.act(deed, late ? random.nextLong(1, 9000) : 0);
    } else if (!isAsleep()) {
      note("%s, which nothing reports", truth.act(deed));
    }
  }

  private void importCard() {
    long toMs = world.wallMs() - random.nextLong(10_000);
    long fromMs = random.nextBoolean() ? World.START_MS - 10_000 : toMs - random.nextLong(40_000);
    List<Event> card =
        truth.actions.stream()
            .filter(action -> action.deed.equals(RobotTruth.IMAGERY))
            .map(action -> action.event)
            .filter(picture -> fromMs <= picture.timeMs() && picture.timeMs() <= toMs)
            .toList();
    RecoveredSpan span = new RecoveredSpan(fromMs, toMs, Concerns.collect(RobotTruth.IMAGERY));
    agent.recover(
        new SensorRecord(card, List.of(span), true),
        receipt ->
            note(
                "a card of %d to %d: %s",
                fromMs - World.START_MS, toMs - World.START_MS, String.valueOf(receipt)));
  }

  private void suffer(Fault fault) {
    long forMs = random.nextLong(random.nextBoolean() ? 3000 : 20_000);
    switch (fault) {
      case JAM -> {
        note("jammed for %d", 2 * forMs);
        machine.radio().jam();
        jammedUntilMs = world.wallMs() + 2 * forMs;
      }
      case CLOCK -> stepClock();
      case SOFTWARE -> software.fail();
      case OFF -> {
        if (!software.isResting()) {
          software.rest(forMs);
        }
      }
      case NEW_KIND -> addKind();
      case POWER_CUT, KILL, STOP, STALL, SLEEP, FULL_DISK -> {
        if (isAwake()) {
          interrupt(fault, forMs);
        }
      }
      case LATE_START, LATE_REPORTS, SMALL_SPOOL -> {}
    }
  }

  private void interrupt(Fault fault, long forMs) {
    if ((fault == Fault.SLEEP && !software.isSettled())
        || (fault == Fault.STOP && !software.mayStopCleanly())) {
      return;
    }
    note("%s for %d", fault, forMs);
    switch (fault) {
      case POWER_CUT -> {
        agent.cutPower();
        software.losePower();
        goDown(false, forMs);
      }
      case KILL -> goDown(false, forMs);
      case STOP -> {
        enter(State.CLOSING, forMs);
        software.disconnect(true);
        agent.close(() -> world.after(0, () -> goDown(true, forMs)));
      }
      case FULL_DISK -> {
        machine.disk().leaveFree(0);
        world.after(forMs, machine.disk()::mend);
      }
      default -> {
        machine.pause();
        enter(fault == Fault.SLEEP ? State.ASLEEP : State.STALLED, forMs);
      }
    }
  }

  private void stepClock() {
    if (software.isSettled() && !isAsleep()) {
      long byMs = CLOCK_STEPS_MS[random.nextInt(CLOCK_STEPS_MS.length)];
      note("the clock steps by %d", byMs);
      machine.stepClock(byMs);
      software.clockChanged(byMs);
    }
  }

  private void addKind() {
    if (!carried.contains(RobotTruth.RADIO)) {
      carried.add(RobotTruth.RADIO);
      radioFromMs = amend(sprayFromMs != Long.MAX_VALUE);
      note("it may collect radio from %d", radioFromMs - World.START_MS);
      radioFromMs += 1000;
    }
  }

  private void addRule() {
    addsRuleMs = Long.MAX_VALUE;
    sprayFromMs = amend(true);
    note("it may not spray from %d", sprayFromMs - World.START_MS);
  }

  /** Returns the time from which the change holds. */
  private long amend(boolean forbidsSpraying) {
    long fromMs = Math.ceilDiv(world.wallMs() + 1, RobotTruth.WINDOW_MS) * RobotTruth.WINDOW_MS;
    Mission stated = RobotTruth.mission(carried);
    stated = forbidsSpraying ? RobotTruth.withSprayRule(stated) : stated;
    mission = Amendment.apply(mission, stated, fromMs).mission();
    agent.announce(mission);
    return fromMs;
  }

  private void goDown(boolean cleanly, long forMs) {
    machine.kill();
    software.disconnect(cleanly);
    enter(State.DOWN, forMs);
  }

  private void enter(State next, long forMs) {
    state = next;
    sinceMs = world.wallMs();
    untilMs = sinceMs + forMs;
  }

  /** Ends what is over, and restarts a failed agent as its supervisor would. */
  private void recover() {
    long nowMs = world.wallMs();
    if (jammedUntilMs != 0 && nowMs >= jammedUntilMs) {
      jammedUntilMs = 0;
      machine.radio().up();
    }
    if (state != State.AWAKE && state != State.CLOSING && nowMs >= untilMs) {
      note("the agent runs");
      State was = state;
      state = State.AWAKE;
      if (was == State.DOWN) {
        machine.restart();
        software.connect();
      } else {
        agent.wake(was == State.ASLEEP ? nowMs - sinceMs : 0);
      }
    }
    boolean failed = state != State.DOWN && !machine.up();
    for (Trouble trouble : agent.takeTroubles()) {
      note("%s", trouble.message());
      failed |= trouble.kind() == Trouble.Kind.FAILED && state != State.DOWN;
      if (trouble.kind() == Trouble.Kind.REJECTED) {
        throw new AssertionError(trouble.message());
      }
    }
    if (failed) {
      goDown(false, 1000);
    }
  }
}
