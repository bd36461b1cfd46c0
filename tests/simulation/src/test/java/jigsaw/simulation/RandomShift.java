package jigsaw.simulation;

import static jigsaw.simulation.Quayside.BARN;
import static jigsaw.simulation.Quayside.KINDS;
import static jigsaw.simulation.Quayside.MILL;
import static jigsaw.simulation.Quayside.QUAY;
import static jigsaw.simulation.Quayside.ROSTER;
import static jigsaw.simulation.Quayside.SPOTS_M;
import static jigsaw.simulation.Quayside.collectBoth;
import static jigsaw.simulation.Quayside.place;
import static jigsaw.simulation.Quayside.sites;
import static jigsaw.simulation.Quayside.stray;
import static jigsaw.simulation.Quayside.twins;
import static jigsaw.simulation.TwinClusters.WINDOW_MS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import jigsaw.api.configuration.RefusedChangeException;
import jigsaw.control.admin.Outcome;
import jigsaw.control.orders.MissionChanges;
import jigsaw.control.orders.RetentionSetting;
import jigsaw.control.orders.StandDownOrders;
import jigsaw.core.sample.Borderland;
import jigsaw.core.sample.Field;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Fix;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Permit;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RangeLimit;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.Tolerance;
import jigsaw.host.sim.World;

/** A seeded run of actions, faults and orders on {@link TwinClusters}. */
final class RandomShift {
  /** Longer than any lookback, so that no verdict depends on when a node deletes. */
  private static final long KEEP_MS = 8 * WINDOW_MS;

  private final boolean drawsAll;
  private final Random random;
  private final TwinClusters twins;
  private final List<String> story = new ArrayList<>();
  private final Set<String> stoodDown = new HashSet<>();
  private boolean isCut;
  private boolean wasCut;

  /** It changes only rules and places, and so does that more often. */
  static RandomShift ofRuleChanges(long seed) {
    return new RandomShift(seed, false);
  }

  static RandomShift ofEveryOrder(long seed) {
    return new RandomShift(seed, true);
  }

  private RandomShift(long seed, boolean drawsAll) {
    this.drawsAll = drawsAll;
    random = new Random(new SplittableRandom(seed).nextLong());
    RuleSpec other = Field.mission().rules().get(1 + random.nextInt(2));
    Tolerance tolerance = drawsAll && random.nextBoolean() ? Tolerance.DEFAULT : Tolerance.NONE;
    twins =
        new TwinClusters(
            seed,
            Borderland.mission()
                .withAgents(ROSTER)
                .withRules(
                    List.of(
                        sites("jigsaw", 3 * WINDOW_MS, MILL, QUAY, BARN),
                        withNewPlace(other.withPlaces(List.of()))))
                .withTolerance(tolerance));
    tell(tolerance + " and " + twins.files().rules().getLast());
  }

  void playAndCompare() {
    try {
      for (int step = 0; step < (drawsAll ? 16 : 14); step++) {
        if (drawsAll) {
          takeAnyStep(step);
        } else {
          actOrChangeRules(step);
        }
      }
      twins.assertAlike(wasCut);
    } catch (AssertionError | RuntimeException e) {
      throw new AssertionError(e + "\nafter:\n" + String.join("\n", story), e);
    }
  }

  private void takeAnyStep(int step) {
    runIntoNextWindow();
    if (random.nextInt(9) < 5) {
      act(any(twins.files().agents()).name(), step, random.nextInt(8));
    } else {
      orderAndPerhapsCut();
    }
  }

  private void actOrChangeRules(int step) {
    String robot = any(ROSTER).name();
    runIntoNextWindow();
    List<Integer> actions = List.of(0, 1, 3, 4, 6);
    int drawn = random.nextInt(9);
    if (drawn < actions.size()) {
      act(robot, step, actions.get(drawn));
    } else {
      orderAndPerhapsCut();
    }
  }

  /** No step lies near a window's edge, where the two clusters' robots could differ. */
  private void runIntoNextWindow() {
    twins.runFor(WINDOW_MS - twins.nowMs() % WINDOW_MS + 1000 + random.nextInt(6000));
  }

  private void tell(String what) {
    story.add((twins.nowMs() - World.START_MS) / 1000.0 + " " + what);
  }

  private void act(String robot, int step, int action) {
    switch (action) {
      case 0, 1, 2 -> {
        String collector = any(List.of("w-2", "e-2"));
        String site =
            !drawsAll || random.nextBoolean()
                ? any(List.of("", "mill", "quay"))
                : any(twins.files().rules().getFirst().places()).name();
        if (serves(collector)) {
          tell(collector + " collects at '" + site + "'");
          collectBoth(twins, collector, site);
        }
      }
      case 3 -> {
        tell(robot + " emits");
        twins.robot(robot, one -> one.emit(150));
      }
      case 4, 5 -> {
        double eastM = any(SPOTS_M);
        tell(robot + " strays to " + eastM);
        stray(twins, robot, eastM);
      }
      case 6 -> {
        if (step > 1 && !isCut) {
          tell(robot + " records late");
          KINDS.forEach(kind -> twins.robot(robot, one -> one.collectLate(kind, 3 * WINDOW_MS)));
        }
      }
      default -> {
        boolean recovers = random.nextBoolean();
        tell(robot + " is blind" + (recovers ? ", and recovers" : ""));
        twins.robot(robot, ThreeRegions.Robot::goBlind);
        twins.runFor(1500);
        if (recovers) {
          twins.robot(robot, ThreeRegions.Robot::recover);
        }
      }
    }
  }

  private boolean serves(String robot) {
    return twins.files().agents().stream().anyMatch(row -> row.name().equals(robot));
  }

  private void orderAndPerhapsCut() {
    twins.regional.world.network().heal();
    twins.runFor(isCut ? 2 * WINDOW_MS : 0);
    long laterMs = twins.nowMs() + 3 * WINDOW_MS;
    boolean planned = false;
    switch (drawsAll ? random.nextInt(12) : -1) {
      case 0, 1 -> orderAgent(any(twins.files().agents()));
      case 2 -> {
        tell("retention is set");
        twins.orderAll(
            (current, _) ->
                new Outcome(RetentionSetting.with(current, OptionalLong.of(KEEP_MS)), List.of()));
      }
      case 3 -> {
        Mission before = twins.files();
        changeFiles(laterMs + 2 * WINDOW_MS);
        twins.runFor(random.nextInt(2) * WINDOW_MS);
        tell("the plan is cancelled");
        twins.cancelPlans(before);
        planned = true;
      }
      default -> {
        planned = random.nextInt(4) == 0;
        changeFiles(planned ? laterMs : MissionChanges.SOON);
      }
    }
    isCut = random.nextInt(drawsAll ? 3 : 4) == 0;
    wasCut |= isCut;
    if (isCut) {
      twins.runFor(drawsAll ? random.nextInt(2) * 1500L : 0);
      String region = any(Borderland.REGIONS);
      tell(region + " is cut off");
      twins.regional.cutOff(region);
    }
    twins.runFor(planned ? 4 * WINDOW_MS : 0);
  }

  private void orderAgent(AgentSpec row) {
    String name = row.name();
    long edgeMs = (twins.nowMs() / WINDOW_MS + 2) * WINDOW_MS;
    StandDownOrders servingPeriods =
        new StandDownOrders(
            List.of(name),
            "",
            edgeMs,
            _ -> {
              throw new IllegalStateException("these orders ask no shard");
            });
    // Each region keeps a robot.
    int kind = random.nextInt(name.endsWith("-1") ? 3 : 5);
    if (stoodDown.remove(name)) {
      tell(twins.order(row.region(), servingPeriods.resume(row.start(), 20)));
    } else if (kind < 2) {
      stoodDown.add(name);
      tell(twins.order(row.region(), servingPeriods.standDown(true, 0)));
    } else if (kind == 2) {
      AgentSpec added =
          ThreeRegions.keyed(Borderland.agent(newName(), row.region(), any(SPOTS_M), 300));
      twins.enrol(added);
      tell(added + " joins");
    } else {
      tell(twins.order(row.region(), MissionChanges.end(name, edgeMs, kind == 4)));
      twins.leaveOutOfFiles(name);
    }
  }

  private void changeFiles(long fromMs) {
    Mission files = twins.files();
    // Both clusters would cut a permit from before the order, each at its own window.
    long permitsFromMs = Math.max(fromMs, twins.nowMs() + WINDOW_MS) + 15_000;
    List<RuleSpec> rules = changed(files.rules(), permitsFromMs);
    Mission next =
        drawsAll && random.nextInt(3) == 0
            ? files.withRules(rules).withAgents(changedRoster(files.agents()))
            : files.withRules(changed(rules, permitsFromMs));
    try {
      tell((fromMs == MissionChanges.SOON ? "" : "planned: ") + twins.apply(next, fromMs));
    } catch (RefusedChangeException e) {
      assertThat(e).hasMessageContaining("cannot move");
    }
  }

  private List<AgentSpec> changedRoster(List<AgentSpec> before) {
    AgentSpec row = any(before);
    Fix start = Objects.requireNonNull(row.start());
    int column = random.nextInt(6);
    AgentSpec next =
        new AgentSpec(
            row.name(),
            column == 0 ? row.region() + any(List.of("-squad", "-reserve")) : row.squad(),
            row.region(),
            start,
            column == 1 ? any(List.of(1, 10, 100)) : row.maxSpeedMps(),
            column == 2 ? any(List.of(KINDS, List.of("a"), List.<String>of())) : row.kinds(),
            column == 3 ? any(List.of(20, 50, 2000)) : row.sensorRangeM(),
            column == 4 ? any(List.of(0, 100, 1000)) : row.maxEmit(),
            row.area(),
            row.key(),
            column == 5
                ? new RangeLimit(start.latE7(), start.lonE7(), any(List.of(10, 300, 4000)))
                : row.rangeLimit());
    return before.stream().map(one -> one.equals(row) ? next : one).toList();
  }

  /** Ends those that the place has, or adds one. */
  private List<Permit> changedPermits(PlaceSpec place, long fromMs) {
    List<Permit> before = place.terms().permits();
    if (!before.isEmpty() && random.nextBoolean()) {
      return before.stream().flatMap(one -> one.cutTo(0, fromMs).stream()).toList();
    }
    String holder = any(List.of("w-1", "e-1", "f-1", "west-squad", "east-squad", "w-2", "e-2"));
    Permit added =
        new Permit(newName(), List.of(holder), fromMs, fromMs + random.nextInt(1, 20) * WINDOW_MS);
    return Stream.concat(before.stream(), Stream.of(added)).toList();
  }

  private List<RuleSpec> changed(List<RuleSpec> before, long fromMs) {
    List<RuleSpec> rules = new ArrayList<>(before);
    int index = random.nextInt(rules.size());
    RuleSpec rule = rules.get(index);
    PlaceSpec chosen = any(rule.places());
    UnaryOperator<RuleSpec> without =
        all -> all.withPlaces(all.places().stream().filter(one -> !one.equals(chosen)).toList());
    Function<PlaceSpec, RuleSpec> with =
        next -> rule.withEachPlace(one -> one.equals(chosen) ? next : one);
    switch (drawsAll ? random.nextInt(10) : any(List.of(0, 1, 2, 3, 4, 5, 9))) {
      case 0 -> rules.set(index, withNewPlace(rule));
      case 1 -> rules.set(index, without.apply(withNewPlace(rule)));
      case 2 ->
          rules.set(
              index,
              with.apply(
                  new PlaceSpec(newName(), chosen.shape(), chosen.limit())
                      .inRegion(any(Borderland.REGIONS))));
      case 3 ->
          rules.set(
              index,
              with.apply(
                  place(chosen.name(), any(SPOTS_M), chosen.region()).withLimit(chosen.limit())));
      case 4 ->
          rules.set(
              index,
              rule.withinMs() == 0
                  ? with.apply(chosen.withLimit(1 - chosen.limit()))
                  : new RuleSpec(
                      rule.name(),
                      rule.type(),
                      rule.scope(),
                      rule.places(),
                      (1 + random.nextInt(6)) * WINDOW_MS,
                      rule.kinds()));
      case 5 ->
          rules.add(
              new RuleSpec(
                  newName(),
                  rule.type(),
                  rule.scope(),
                  rule.places(),
                  rule.withinMs(),
                  rule.kinds()));
      case 6, 7, 8 ->
          rules.set(index, with.apply(chosen.withPermits(changedPermits(chosen, fromMs))));
      default -> {
        RuleSpec form = any(Field.mission().rules());
        rules.set(
            index,
            withNewPlace(
                new RuleSpec(
                        newName(),
                        form.type(),
                        form.scope(),
                        form.places(),
                        form.withinMs(),
                        form.kinds())
                    .withPlaces(List.of())));
      }
    }
    return rules;
  }

  private RuleSpec withNewPlace(RuleSpec rule) {
    PlaceSpec added =
        place(newName(), any(SPOTS_M), any(Borderland.REGIONS)).withLimit(rule.defaultLimit());
    return rule.withPlaces(Stream.concat(rule.places().stream(), Stream.of(added)).toList());
  }

  private String newName() {
    return "added-" + random.nextInt(1 << 30);
  }

  private <T> T any(List<T> all) {
    return all.get(random.nextInt(all.size()));
  }
}
