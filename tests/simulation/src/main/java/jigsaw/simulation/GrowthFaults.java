package jigsaw.simulation;

import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import jigsaw.api.configuration.Configuration;
import jigsaw.control.placement.Growth;
import jigsaw.host.sim.Machine;
import jigsaw.host.sim.World;

/** Faults that follow closely on the steps by which a region is added. */
final class GrowthFaults {
  private final Stage stage;
  private final World world;
  private final RandomGenerator random;
  private final Supervisor supervisor;
  private final List<Trio> trios;
  private long revision;
  private long untilMs;
  private boolean mayEmpty = true;
  private int left;

  GrowthFaults(Stage stage, Supervisor supervisor, List<Trio> trios) {
    this.stage = stage;
    this.supervisor = supervisor;
    this.trios = trios;
    world = stage.world();
    random = stage.random();
    look();
  }

  /** Each region that is added gets a few. */
  void allow() {
    left = stage.setup().severity() == Setup.Severity.NONE ? 0 : random.nextInt(1, 4);
  }

  /** When the last fault has ended. */
  long untilMs() {
    return untilMs;
  }

  private void look() {
    world.after(1, this::look);
    Configuration latest = trios.getFirst().latest().orElse(null);
    if (latest == null || latest.revision() <= revision || Growth.in(latest).isEmpty()) {
      return;
    }
    revision = latest.revision();
    stage.invariantChecker().note("step " + latest.audit().getLast().order().action(), revision);
    boolean isClose = Growth.isHalted(latest) || Growth.in(latest).orElseThrow().split();
    boolean mayOverlap = stage.setup().severity() == Setup.Severity.ANYTHING;
    if (left > 0
        && (mayOverlap || world.wallMs() > untilMs)
        && random.nextInt(isClose ? 2 : 12) == 0) {
      left--;
      long inMs =
          Setup.oneOf(random, 0, random.nextInt(20), random.nextInt(150), random.nextInt(600));
      long forMs = Setup.oneOf(random, 100, 1000, 4000, 13_000);
      untilMs = Math.max(untilMs, world.wallMs() + inMs + forMs);
      Trio added = trios.get(Growth.newNodes(latest).getFirst() / 3);
      world.after(inMs, () -> strike(added, forMs));
    }
  }

  private void strike(Trio added, long forMs) {
    Trio side =
        List.of(added, added, trios.getFirst(), trios.getFirst(), trios.get(1))
            .get(random.nextInt(5));
    Machine one = world.machine(side.machines().get(random.nextInt(3)));
    int kind = random.nextInt(stage.setup().severity() == Setup.Severity.ANYTHING ? 8 : 5);
    stage.invariantChecker().note("fault " + kind, one.node() + " for " + forMs);
    switch (kind) {
      case 0 -> stop(one, Machine::kill, forMs);
      case 1 -> stop(one, Machine::crash, forMs);
      case 2 -> {
        stop(one, Machine::crash, forMs);
        if (mayEmpty) {
          mayEmpty = false;
          one.disk().wipe();
        }
      }
      case 3 -> {
        one.pause();
        world.after(forMs, one::resume);
      }
      case 4 -> cut(List.of(one.node()), true, forMs);
      case 5, 6 -> cut(side.machines(), kind == 5, forMs);
      default ->
          side.machines().forEach(machine -> stop(world.machine(machine), Machine::crash, forMs));
    }
  }

  private void stop(Machine machine, Consumer<Machine> how, long forMs) {
    supervisor.holdDown(machine, forMs);
    how.accept(machine);
  }

  private void cut(List<Integer> inside, boolean bothWays, long forMs) {
    for (int other = 0; other < 3 * trios.size(); other++) {
      for (int node : inside.contains(other) ? List.<Integer>of() : inside) {
        world.network().cut(node, other);
        if (bothWays) {
          world.network().cut(other, node);
        }
      }
    }
    world.after(forMs, world.network()::heal);
  }
}
