package jigsaw.host.sim;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/**
 * Machines and their network on one thread, in virtual time. A seed repeats exactly.
 *
 * <p>A task runs to its end at once, but each sync in it moves that task's own clock ahead: what it
 * then sends, schedules or writes takes effect at the later time, or never if the machine crashes
 * first. A field that it sets is visible at once, so results must cross loops by {@code execute}.
 */
public final class World {
  /** The wall clock when a world begins: 2027-01-05T06:00:00Z. */
  public static final long START_MS = 1_799_128_800_000L;

  /** An exception that stopped a machine. */
  public record Failure(int node, long atMs, Throwable cause) {}

  private record Due(long atMicros, long order, Runnable action) implements Comparable<Due> {
    @Override
    public int compareTo(Due other) {
      return atMicros == other.atMicros
          ? Long.compare(order, other.order)
          : Long.compare(atMicros, other.atMicros);
    }
  }

  private final long seed;
  private final SplittableRandom random;
  private final PriorityQueue<Due> workQueue = new PriorityQueue<>();
  private final List<Machine> machines = new ArrayList<>();
  private final List<Failure> failures = new ArrayList<>();
  private final List<Runnable> invariants = new ArrayList<>();
  private final Network network;
  private boolean failuresEndTheRun = true;
  private boolean inTask;
  private BiConsumer<SimHost, Runnable> programRunner = (_, code) -> code.run();
  private long stepMicros;
  private long taskMicros;
  private long scheduled;
  private long fingerprint;

  public long seed() {
    return seed;
  }

  public World(long seed) {
    this.seed = seed;
    random = new SplittableRandom(seed);
    network = new Network(this, random.split());
  }

  /** Adds a running machine. Its node index is the number of machines before it. */
  public Machine addMachine() {
    Machine machine = new Machine(this, machines.size(), random.split());
    machines.add(machine);
    return machine;
  }

  public Machine machine(int node) {
    return machines.get(node);
  }

  public List<Machine> machines() {
    return Collections.unmodifiableList(machines);
  }

  public Network network() {
    return network;
  }

  /** For a test's own choices. */
  public RandomGenerator random() {
    return random;
  }

  /** Time since the world began. Inside a task it includes that task's syncs. */
  public long nowMicros() {
    return stepMicros + taskMicros;
  }

  /** The true time, in epoch milliseconds. */
  public long wallMs() {
    return START_MS + nowMicros() / 1000;
  }

  /** Runs a test's action later, on no machine. */
  public void after(long delayMs, Runnable action) {
    at(nowMicros() + delayMs * 1000, action);
  }

  /** Runs the check after every step. */
  public void checkAlways(Runnable invariant) {
    invariants.add(invariant);
  }

  public void runFor(long durationMs) {
    runUntil(() -> false, durationMs);
  }

  /** Runs until the condition holds, which it returns, or the time is up. */
  public boolean runUntil(BooleanSupplier condition, long limitMs) {
    long endMicros = stepMicros + limitMs * 1000;
    while (!condition.getAsBoolean()) {
      Due next = workQueue.peek();
      if (next == null || next.atMicros > endMicros) {
        stepMicros = endMicros;
        return condition.getAsBoolean();
      }
      workQueue.remove();
      stepMicros = next.atMicros;
      trace(stepMicros);
      next.action.run();
      for (int i = 0; i < invariants.size(); i++) {
        invariants.get(i).run();
      }
    }
    return true;
  }

  /** Every exception that has stopped a machine, injected disk faults included. */
  public List<Failure> failures() {
    return Collections.unmodifiableList(failures);
  }

  /** By default an exception that no injected fault caused also fails the run. This ends that. */
  public void onlyRecordFailures() {
    failuresEndTheRun = false;
  }

  /** A hash of every step's time and every message so far: equal in two runs of one seed. */
  public long fingerprint() {
    return fingerprint;
  }

  void trace(long value) {
    fingerprint = fingerprint * 1_000_003 + value;
  }

  void at(long atMicros, Runnable action) {
    workQueue.add(new Due(atMicros, scheduled++, action));
  }

  /** The time that all machines have reached, whatever the running task has waited for. */
  long stepMicros() {
    return stepMicros;
  }

  /** Blocks the running task. A test's own calls, outside any task, take no time. */
  void blockUntil(long untilMicros) {
    if (inTask) {
      taskMicros = Math.max(taskMicros, untilMicros - stepMicros);
    }
  }

  /** Runs one task of a loop, and returns the time at which it ends. */
  long runTask(SimHost host, Runnable task) {
    inTask = true;
    try {
      guard(host, task);
      return nowMicros();
    } finally {
      inTask = false;
      taskMicros = 0;
    }
  }

  /** From now on {@code wrapper} runs each start and task of a machine's program. */
  public void runProgramsBy(BiConsumer<SimHost, Runnable> wrapper) {
    programRunner = wrapper;
  }

  void guard(SimHost host, Runnable code) {
    try {
      programRunner.accept(host, code);
    } catch (RuntimeException | Error thrown) {
      if (!host.alive()) {
        return; // The machine stopped in the middle of this code, which only unwinds.
      }
      Machine machine = host.machine();
      failures.add(new Failure(machine.node(), wallMs(), thrown));
      machine.kill();
      if (failuresEndTheRun && !DiskFault.caused(thrown)) {
        throw new AssertionError(
            "seed %d: node %d stopped at %d ms".formatted(seed, machine.node(), stepMicros / 1000),
            thrown);
      }
    }
  }
}
