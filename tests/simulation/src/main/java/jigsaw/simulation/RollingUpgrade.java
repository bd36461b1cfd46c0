package jigsaw.simulation;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.configuration.FormatSetting;
import jigsaw.api.configuration.Order;
import jigsaw.control.Control;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.bytes.Release;
import jigsaw.host.sim.Machine;
import jigsaw.host.sim.SimHost;
import jigsaw.node.roles.ForeignDataException;
import jigsaw.node.roles.Node;

/**
 * An operator who upgrades the nodes one by one, takes them back, upgrades them again and
 * finalizes. In half of the runs a colleague keeps trying to finalize all the while.
 *
 * <p>The two releases differ only in their numbers, unless {@code tests/upgrade/next-release.patch}
 * is applied.
 */
final class RollingUpgrade {
  /** That of the last release. */
  private static final int OLD_FORMAT = 3;

  private static final int NEW_FORMAT = OLD_FORMAT + 1;
  private static final long PATIENCE_MS = 300_000;

  private record Step(SimNodes region, int node, int format) {}

  private final Map<Integer, Integer> installed = new HashMap<>();
  private final Map<SimHost, Release> running = new LinkedHashMap<>();
  private final Deque<Step> steps = new ArrayDeque<>();
  private final Stage stage;
  private final RandomGenerator random;
  private List<SimNodes> regions = List.of();

  /**
   * By machine, how often its disk had been replaced when it was last sure to have, or to be given,
   * its marks.
   */
  private final Map<Integer, Integer> replacementsWhenMarked = new HashMap<>();

  private boolean inUse;
  private int orders;

  /** Make it before any machine starts. */
  RollingUpgrade(Stage stage) {
    this.stage = stage;
    random = stage.random();
    stage.world().runProgramsBy(this::run);
  }

  /** That first configuration as the old release would have made it. */
  static Configuration ofOldRelease(Configuration first) {
    return FormatSetting.with(first, OLD_FORMAT);
  }

  private void run(SimHost host, Runnable code) {
    int machine = host.machine().node();
    int format = installed.getOrDefault(machine, OLD_FORMAT);
    Release release =
        running.computeIfAbsent(host, _ -> new Release("with format " + format, format));
    boolean outdated =
        inUse && release.newestFormat() == OLD_FORMAT && installed.containsKey(machine);
    int malformedBefore = stage.world().network().malformed().size();
    try {
      release.run(code);
    } catch (ForeignDataException refusal) {
      if (replacementsWhenMarked.isEmpty() || format == NEW_FORMAT) {
        throw refusal;
      }
      installAgain(host, "old release refuses its data");
      return;
    } catch (RuntimeException failure) {
      if (!outdated
          || Stream.<Throwable>iterate(failure, Objects::nonNull, Throwable::getCause)
              .noneMatch(MalformedException.class::isInstance)) {
        throw failure;
      }
      installAgain(host, "old release cannot read a log");
    }
    if (release.formatInUse() == NEW_FORMAT && host.machine().up()) {
      inUse = true;
      replacementsWhenMarked.put(machine, host.machine().disk().replacements());
    } else if (outdated) {
      stage.world().network().forgetMalformedFrom(malformedBefore);
      requireIdle(host);
    }
  }

  /**
   * Only the loss of a whole disk, with its marks, lets the old release start. It must then get no
   * further.
   */
  private void requireIdle(SimHost host) {
    Machine machine = host.machine();
    Optional<Control> control =
        regions.stream()
            .flatMap(
                region ->
                    IntStream.range(0, region.size())
                        .filter(node -> region.machine(node).equals(machine))
                        .mapToObj(region::node))
            .filter(Objects::nonNull)
            .map(Node::control)
            .findAny();
    if (machine.disk().replacements() == replacementsWhenMarked.getOrDefault(machine.node(), 0)
        || control.filter(Control::confirmed).isPresent()) {
      stage
          .invariantChecker()
          .broken(Invariant.ALL_READ_THE_FORMAT, "machine %d runs the old release", machine.node());
    } else if (control.filter(own -> own.misfit().isDone()).isPresent()) {
      installAgain(host, "old release learns the format and stops");
    }
  }

  private void installAgain(SimHost host, String cause) {
    stage.invariantChecker().note(cause, host.machine().node());
    installed.put(host.machine().node(), NEW_FORMAT);
    host.machine().kill();
  }

  void begin(List<SimNodes> all) {
    regions = all;
    List<Step> round = new ArrayList<>();
    for (SimNodes region : regions) {
      for (int node = 0; node < region.size(); node++) {
        installed.put(region.machine(node).node(), OLD_FORMAT);
        round.add(new Step(region, node, OLD_FORMAT));
      }
    }
    for (int format : List.of(NEW_FORMAT, OLD_FORMAT, NEW_FORMAT)) {
      Collections.shuffle(round, random);
      round.forEach(step -> steps.add(new Step(step.region, step.node, format)));
    }
    takeStep();
    tryToFinalize(random.nextBoolean());
  }

  /** Runs until every node writes the new format. */
  void finish() {
    stage.await(
        Invariant.REDUNDANCY_RETURNS,
        PATIENCE_MS,
        () ->
            isDone()
                ? awaited()
                : steps.size()
                    + " restarts are left, and then the order to finalize; "
                    + awaited());
    stage.invariantChecker().note("finalized", orders);
  }

  private boolean isDone() {
    return steps.isEmpty()
        && installed.keySet().stream()
            .map(machine -> running.get(stage.world().machine(machine).host()))
            .allMatch(release -> release != null && release.formatInUse() == NEW_FORMAT);
  }

  private String awaited() {
    return regions.stream().map(SimNodes::awaited).collect(Collectors.joining());
  }

  /** Where any machines may fail, the operator does not always wait for the others either. */
  private void takeStep() {
    Step step = steps.getFirst();
    boolean hasty = stage.setup().severity() == Setup.Severity.ANYTHING && random.nextInt(3) == 0;
    if (hasty || step.region.awaited().isEmpty()) {
      steps.removeFirst();
      Machine machine = step.region.machine(step.node);
      installed.put(machine.node(), step.format);
      stage
          .invariantChecker()
          .note(step.format == NEW_FORMAT ? "node upgraded" : "node taken back", machine.node());
      if (machine.up()) {
        machine.kill();
      }
    }
    if (!steps.isEmpty()) {
      stage.world().after(random.nextInt(200, 2500) / regions.size(), this::takeStep);
    }
  }

  private void tryToFinalize(boolean early) {
    SimNodes region = regions.get(random.nextInt(regions.size()));
    Node node = region.anyNode();
    if (node != null && (early || steps.isEmpty())) {
      installed
          .keySet()
          .forEach(
              machine ->
                  replacementsWhenMarked.putIfAbsent(
                      machine, stage.world().machine(machine).disk().replacements()));
      Order order = new Order("finalize " + ++orders, "the simulation", "finalize", "a test");
      region.whenDone(
          node.upgrades().finalization(false),
          change -> {
            var _ = node.administration().commit(order, change);
          });
    }
    if (!isDone()) {
      stage.world().after(random.nextInt(100, 1500), () -> tryToFinalize(early));
    }
  }
}
