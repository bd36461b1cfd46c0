package jigsaw.host.sim;

import java.util.SplittableRandom;
import java.util.function.Consumer;

/** A simulated machine, which outlives the processes that run on it. A test injects faults here. */
public final class Machine {
  private final World world;
  private final int node;
  private final SplittableRandom random;
  private final Drive drive;
  private final Radio radio;
  private Consumer<SimHost> program = _ -> {};
  private SimHost host;
  private boolean powered = true;
  private boolean paused;
  private long clockSetAtMicros;
  private long clockSteps;
  private long clockSetToMicros = World.START_MS * 1000;
  private double clockRate = 1;
  private long workMicros;
  private long workUnits;

  Machine(World world, int node, SplittableRandom random) {
    this.world = world;
    this.node = node;
    this.random = random;
    drive = new Drive(world, this, random.split());
    radio = world.network().newRadio();
    host = new SimHost(world, this, random.split());
  }

  public int node() {
    return node;
  }

  /** The latest process. Each restart makes a new one, and the old one's loops never run again. */
  public SimHost host() {
    return host;
  }

  public Drive disk() {
    return drive;
  }

  /** The radio behind {@link SimHost#dialer()}. */
  public Radio radio() {
    return radio;
  }

  /** Runs the program now, on no loop, and again at each restart. */
  public Machine boot(Consumer<SimHost> newProgram) {
    program = newProgram;
    if (up()) {
      world.guard(host, () -> program.accept(host));
    }
    return this;
  }

  /** From now on, each unit of {@link jigsaw.host.Loop#worked} holds its loop for so long. */
  public void chargeForWork(long microsEach) {
    workMicros = microsEach;
  }

  /** All that its processes have ever told {@link jigsaw.host.Loop#worked}. */
  public long workUnits() {
    return workUnits;
  }

  void work(long units) {
    workUnits += units;
    world.blockUntil(world.nowMicros() + units * workMicros);
  }

  public boolean up() {
    return host.alive();
  }

  /** Cuts the power: unsynced changes are lost or torn, and links fall silent. */
  public void crash() {
    powered = false;
    host.stop();
    drive.losePower();
  }

  /** Kills the process: its links are reset, and its unsynced changes stay, still unsynced. */
  public void kill() {
    if (up()) {
      host.stop();
      drive.loseProcess();
      world.network().closeLinksOf(host);
    }
  }

  /** Starts a new process, after a {@link #crash} if one is still running. */
  public void restart() {
    if (up()) {
      crash();
    }
    powered = true;
    paused = false;
    host = new SimHost(world, this, random.split());
    world.network().resumeLinks();
    boot(program);
  }

  /** Freezes all loops. Messages and timers pile up. */
  public void pause() {
    paused = true;
  }

  public void resume() {
    paused = false;
    host.wakeLoops();
  }

  public boolean paused() {
    return paused;
  }

  /** Moves the wall clock, either way. */
  public void stepClock(long byMs) {
    clockSetToMicros += byMs * 1000;
    clockSteps += byMs == 0 ? 0 : 1;
  }

  public long clockSteps() {
    return clockSteps;
  }

  /** From now on the wall clock gains this many parts in a million; negative loses. */
  public void driftClock(double partsPerMillion) {
    clockSetToMicros = wallMicros();
    clockSetAtMicros = world.nowMicros();
    clockRate = 1 + partsPerMillion / 1e6;
  }

  long wallMicros() {
    return clockSetToMicros + (long) ((world.nowMicros() - clockSetAtMicros) * clockRate);
  }

  boolean powered() {
    return powered;
  }
}
