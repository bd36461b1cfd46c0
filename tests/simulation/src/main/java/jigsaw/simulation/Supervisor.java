package jigsaw.simulation;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import jigsaw.core.bytes.MalformedException;
import jigsaw.host.sim.DiskFault;
import jigsaw.host.sim.Machine;
import jigsaw.host.sim.World;

/** Restarts every process that has stopped, unless a fault holds its machine down. */
final class Supervisor {
  private static final long ROUND_MS = 100;

  private final Stage stage;
  private final List<World.Failure> failures;
  private final Map<Integer, Long> heldUntilMs = new HashMap<>();
  private int failuresSeen;

  Supervisor(Stage stage) {
    this.stage = stage;
    failures = stage.world().failures();
    stage.world().checkAlways(this::checkFailures);
    round();
  }

  /** The machine, once it is down, stays down until this much time has passed. */
  void holdDown(Machine machine, long forMs) {
    heldUntilMs.put(machine.node(), stage.elapsedMs() + forMs);
    stage.world().after(forMs, () -> restartIfDue(machine));
  }

  void release(Machine machine) {
    heldUntilMs.remove(machine.node());
  }

  private void round() {
    stage.world().machines().forEach(this::restartIfDue);
    List<MalformedException> malformed = stage.world().network().malformed();
    if (!malformed.isEmpty()) {
      stage
          .invariantChecker()
          .broken(Invariant.ONLY_FAULTS_STOP_A_PROCESS, "refused", malformed.getFirst());
    }
    stage.world().after(ROUND_MS, this::round);
  }

  private void restartIfDue(Machine machine) {
    if (!machine.up() && heldUntilMs.getOrDefault(machine.node(), 0L) <= stage.elapsedMs()) {
      stage.invariantChecker().note("restart", machine.node());
      machine.restart();
    }
  }

  private void checkFailures() {
    while (failuresSeen < failures.size()) {
      World.Failure failure = failures.get(failuresSeen++);
      if (DiskFault.caused(failure.cause())) {
        stage.invariantChecker().note("stopped by its disk", failure.node());
      } else {
        stage
            .invariantChecker()
            .broken(
                Invariant.ONLY_FAULTS_STOP_A_PROCESS,
                "machine " + failure.node() + " threw " + failure.cause(),
                failure.cause());
      }
    }
  }
}
