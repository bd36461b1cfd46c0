package jigsaw.simulation;

import java.util.List;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import jigsaw.api.configuration.Order;
import jigsaw.api.region.RegionMap;
import jigsaw.control.placement.Restores;
import jigsaw.host.sim.Machine;
import jigsaw.host.sim.World;
import jigsaw.node.roles.Node;

/**
 * A region is cut off, and its partner takes it over. Its machines have burnt, or are down and will
 * return, or run on because the operator was mistaken.
 */
final class RegionLoss {
  private static final long FOR_GOOD_MS = 3_600_000;
  private static final long RETRY_MS = 300;

  /** Promise 7 gives a take-over this long. */
  private static final long PATIENCE_MS = 30_000;

  private enum Fate {
    BURNS,
    RETURNS,
    RUNS_ON
  }

  private final Stage stage;
  private final World world;
  private final RandomGenerator random;
  private final List<SimRegion> regions;
  private final BorderFaults borders;
  private final SimRegion lost;
  private final SimRegion partner;

  RegionLoss(Stage stage, List<SimRegion> regions, BorderFaults borders) {
    this.stage = stage;
    this.regions = regions;
    this.borders = borders;
    world = stage.world();
    random = stage.random();
    lost = regions.get(random.nextInt(regions.size()));
    String name = entryAt(lost).partner();
    partner = regions.stream().filter(one -> one.name().equals(name)).findAny().orElseThrow();
  }

  SimRegion victim() {
    return lost;
  }

  /**
   * Runs until the stand-ins serve, the operator has resumed them, and all links have healed.
   *
   * @return the time by which agents must have followed
   */
  long run() {
    awaitMirror();
    world.runFor(random.nextInt(1000));
    borders.cutOff(lost, FOR_GOOD_MS);
    world.runFor(random.nextInt(Setup.oneOf(random, 50, 5000)));
    Fate fate = Fate.values()[random.nextInt(Fate.values().length)];
    stage.invariantChecker().note("lost region " + fate, lost.name());
    if (fate == Fate.BURNS) {
      lost.nodes().burn();
    } else if (fate == Fate.RETURNS) {
      lost.machines().forEach(node -> lost.faults().losePower(world.machine(node), FOR_GOOD_MS));
    }

    regions.forEach(SimRegion::expectTakeOver);
    orderTakeOver();
    await(() -> isTakenOver() ? "" : "the take-over is not committed");
    long followedByMs = world.wallMs() + PATIENCE_MS;
    lost.passTo(partner, entryAt(partner));
    if (random.nextBoolean()) {
      Machine host = partner.nodes().machine(random.nextInt(partner.nodes().size()));
      partner.faults().losePowerInMidWrite(host, 1500);
    }
    await(() -> lost.nodes().awaited());

    OrderSender operator = new OrderSender(lost.stage(), lost.nodes(), () -> {});
    operator.after(random.nextInt(3000), () -> operator.give("resume", Restores.resume(), _ -> {}));
    operator.after(random.nextInt(3000), () -> regions.forEach(one -> one.faults().mend()));
    await(operator::awaited);
    return followedByMs;
  }

  /** What the mirror lacks after this, the agents still have. */
  private void awaitMirror() {
    long nowMs = world.wallMs();
    regions.forEach(region -> await(region.nodes()::awaited));
    await(
        () ->
            Stream.ofNullable(lost.nodes().anyNode())
                    .anyMatch(node -> node.guard().orElseThrow().status().throughMs() > nowMs)
                ? ""
                : "the mirror of " + lost.name() + " is behind");
  }

  private void orderTakeOver() {
    Node node = partner.nodes().anyNode();
    if (isTakenOver()) {
      return;
    }
    if (node != null) {
      Order order = new Order("take-over", "the simulation", "take-over", "a test");
      var _ =
          node.guard()
              .orElseThrow()
              .planner()
              .plan(lost.name(), 0, false)
              .thenCompose(change -> node.administration().commit(order, change));
    }
    world.after(RETRY_MS, this::orderTakeOver);
  }

  private boolean isTakenOver() {
    return entryAt(partner).epoch() > 0;
  }

  private RegionMap.Region entryAt(SimRegion region) {
    return region.nodes().configuration().regionMap().region(lost.name()).orElseThrow();
  }

  private void await(Supplier<String> awaited) {
    stage.await(Invariant.A_REGION_CAN_BE_LOST, PATIENCE_MS, awaited);
  }
}
