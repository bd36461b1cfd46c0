package jigsaw.simulation;

import static jigsaw.core.sample.Borderland.BORDER_M;
import static jigsaw.core.sample.Borderland.EAST_M;
import static jigsaw.core.sample.Borderland.FAR_M;

import java.util.List;
import java.util.Objects;
import jigsaw.core.sample.Borderland;
import jigsaw.core.sample.Field;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Fix;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;

/** The places and robots that {@link TwinClusters} are mostly given. */
final class Quayside {
  static final long HOUR_MS = 3_600_000;
  static final List<String> KINDS = List.of("a", "b");

  /** From between these two, w-2 and e-2 can collect at both. */
  static final PlaceSpec MILL = place("mill", BORDER_M - 30, "west");

  static final PlaceSpec QUAY = place("quay", BORDER_M + 30, "east");
  static final PlaceSpec BARN = place("barn", FAR_M, "far");

  static final List<Double> SPOTS_M =
      List.of(0.0, BORDER_M - 30, BORDER_M, BORDER_M + 30, EAST_M, FAR_M);

  static final List<AgentSpec> ROSTER =
      List.of(
          Borderland.agent("w-1", "west", 0, 300),
          Borderland.agent("w-2", "west", BORDER_M - 5, 300),
          Borderland.agent("e-1", "east", EAST_M, 300),
          Borderland.agent("e-2", "east", BORDER_M + 5, 300),
          Borderland.agent("f-1", "far", FAR_M, 300));

  private Quayside() {}

  static void collectBoth(TwinClusters twins, String robot, String site) {
    KINDS.forEach(kind -> twins.robot(robot, one -> one.collect(kind, site)));
    twins.runFor(500);
  }

  static void stray(TwinClusters twins, String robot, double eastM) {
    Fix start =
        Objects.requireNonNull(
            twins.files().agents().stream()
                .filter(row -> row.name().equals(robot))
                .findAny()
                .orElseThrow()
                .start());
    twins.robot(robot, one -> one.jumpTo(eastM));
    twins.robot(robot, one -> one.emit(150));
    collectBoth(twins, robot, "");
    twins.robot(robot, one -> one.jumpTo(Field.eastM(start.lonE7())));
    twins.runFor(1500);
  }

  static TwinClusters twins(long seed, RuleSpec... rules) {
    return new TwinClusters(
        seed, Borderland.mission().withAgents(ROSTER).withRules(List.of(rules)));
  }

  static RuleSpec sites(String rule, long withinMs, PlaceSpec... sites) {
    return new RuleSpec(rule, "collection", RuleSpec.Scope.REACH, List.of(sites), withinMs, KINDS);
  }

  static PlaceSpec place(String name, double eastM, String home) {
    return Borderland.place(name, eastM, 0).inRegion(home);
  }
}
