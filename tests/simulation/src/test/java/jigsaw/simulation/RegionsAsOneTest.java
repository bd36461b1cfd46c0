package jigsaw.simulation;

import static jigsaw.core.sample.Borderland.BORDER_M;
import static jigsaw.core.sample.Borderland.EAST_M;
import static jigsaw.core.sample.Borderland.FAR_M;
import static jigsaw.simulation.TwinClusters.WINDOW_MS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import jigsaw.core.sample.Borderland;
import jigsaw.core.sample.Field;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Fix;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Permit;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.Tolerance;
import jigsaw.mission.control.MissionChanges;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/**
 * Once its links work, a regional cluster has the verdicts of a plain one, whatever the orders
 * were. {@code -Dtwin.from=N -Dtwin.seeds=M} runs other seeds.
 */
class RegionsAsOneTest {
  private static final long HOUR_MS = 3_600_000;
  private static final List<String> KINDS = List.of("a", "b");

  /** From between these two, w-2 and e-2 can collect at both. */
  private static final PlaceSpec MILL = place("mill", BORDER_M - 30, "west");

  private static final PlaceSpec QUAY = place("quay", BORDER_M + 30, "east");
  private static final PlaceSpec BARN = place("barn", FAR_M, "far");

  private static final List<Double> SPOTS_M =
      List.of(0.0, BORDER_M - 30, BORDER_M, BORDER_M + 30, EAST_M, FAR_M);

  private static final List<AgentSpec> ROSTER =
      List.of(
          Borderland.agent("w-1", "west", 0, 300),
          Borderland.agent("w-2", "west", BORDER_M - 5, 300),
          Borderland.agent("e-1", "east", EAST_M, 300),
          Borderland.agent("e-2", "east", BORDER_M + 5, 300),
          Borderland.agent("f-1", "far", FAR_M, 300));

  @Test
  void aRenamedSiteKeepsTheCollectsOfARegionThatHearsOfItLate() {
    TwinClusters twins = twins(1, sites("jigsaw", HOUR_MS, QUAY));
    collectBoth(twins, "w-2", "quay");
    twins.apply(List.of(sites("jigsaw", HOUR_MS, place("pier", BORDER_M + 30, "east"))));
    twins.regional.cutOff("west");
    twins.runFor(2 * WINDOW_MS);
    twins.assertAlike(false);
    assertThat(twins.isBroken("jigsaw", "pier")).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"quay,mill,false", "mill,quay,false", "quay,mill,true"})
  void anAddedRuleCountsACollectOnlyForTheSiteThatItNamed(
      String named, String other, boolean planned) {
    RuleSpec first = sites("jigsaw", HOUR_MS, MILL, QUAY);
    TwinClusters twins = twins(1, first);
    collectBoth(twins, "w-2", named);
    collectBoth(twins, "e-2", named);
    twins.apply(
        List.of(first, sites("pair", HOUR_MS, MILL, QUAY)),
        planned ? twins.nowMs() + 3 * WINDOW_MS : MissionChanges.SOON);
    twins.runFor(3 * WINDOW_MS);
    twins.assertAlike(false);
    assertThat(twins.isBroken("pair", named)).isTrue();
    assertThat(twins.isBroken("pair", other)).isFalse();
  }

  @Test
  void aSiteThatTakesThePlaceOfAnotherRegionsGetsItsCollects() {
    TwinClusters twins = twins(1, sites("jigsaw", HOUR_MS, QUAY));
    collectBoth(twins, "w-2", "quay");
    twins.apply(List.of(sites("jigsaw", HOUR_MS, MILL)));
    twins.assertAlike(false);
    assertThat(twins.isBroken("jigsaw", "mill")).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"jigsaw,true", "jigsaw,false", "added,true", "added,false"})
  void aLaterRuleSeesAStrayOfARegionThatHasNoPlaceOfIt(String rule, boolean straysFirst) {
    TwinClusters twins = twins(1, sites("jigsaw", HOUR_MS, BARN));
    if (straysFirst) {
      stray(twins, "w-1", FAR_M);
    }
    twins.apply(List.of(sites(rule, 2 * HOUR_MS, BARN)));
    if (!straysFirst) {
      twins.runFor(2 * WINDOW_MS);
      stray(twins, "w-1", FAR_M);
    }
    twins.assertAlike(false);
    assertThat(twins.isBroken(rule, "barn")).isTrue();
  }

  @Test
  void aRegionThatHearsOfARuleLateGoesBackToItsStart() {
    TwinClusters twins = twins(1, sites("jigsaw", WINDOW_MS, BARN));
    twins.apply(List.of(sites("added", WINDOW_MS, BARN)));
    twins.regional.cutOff("west");
    twins.runFor(2 * WINDOW_MS);
    stray(twins, "w-1", FAR_M);
    twins.runFor(5 * WINDOW_MS);
    twins.assertAlike(true);
  }

  @Test
  void anAddedSiteSeesAStrayUnderALookbackOfMonths() {
    TwinClusters twins = twins(1, sites("jigsaw", 1440 * HOUR_MS, MILL, BARN));
    stray(twins, "w-1", FAR_M + 5000);
    twins.apply(
        List.of(sites("jigsaw", 1440 * HOUR_MS, MILL, BARN, place("shed", FAR_M + 5000, "far"))));
    twins.assertAlike(false);
    assertThat(twins.isBroken("jigsaw", "shed")).isTrue();
  }

  @Test
  void aLateRecordIsNoViolationInTheRegionThatGotIt() {
    TwinClusters twins = twins(1, sites("jigsaw", WINDOW_MS, QUAY));
    twins.runFor(3 * WINDOW_MS);
    KINDS.forEach(kind -> twins.robot("w-2", one -> one.collectLate(kind, 3 * WINDOW_MS)));
    twins.assertAlike(false);
  }

  @Test
  void aPlannedSiteComesThoughItsRegionHasGivenUpItsLastOther() {
    TwinClusters twins = twins(1, sites("jigsaw", HOUR_MS, MILL, BARN));
    PlaceSpec fair = place("fair", 0, "west");
    collectBoth(twins, "w-1", "");
    twins.apply(List.of(sites("jigsaw", HOUR_MS, MILL, BARN, fair)), twins.nowMs() + 3 * WINDOW_MS);
    twins.apply(List.of(sites("jigsaw", HOUR_MS, BARN, fair)));
    twins.runFor(2 * WINDOW_MS);
    twins.assertAlike(false);
    assertThat(twins.isBroken("jigsaw", "fair")).isTrue();
  }

  @Test
  void noOrderLeavesRegionsWithDifferentTermsOfARule() {
    TwinClusters twins = twins(1, sites("jigsaw", HOUR_MS, MILL));
    twins.apply(List.of(sites("jigsaw", 2 * HOUR_MS, MILL)), twins.nowMs() + HOUR_MS);

    assertThatThrownBy(() -> twins.apply(List.of(sites("jigsaw", HOUR_MS, MILL, BARN))))
        .hasMessageContaining("rule jigsaw by different terms");
  }

  @Test
  void norForTheTimeBetweenTwoPlans() {
    TwinClusters twins = twins(1, sites("jigsaw", HOUR_MS, MILL));
    twins.apply(List.of(sites("jigsaw", 2 * HOUR_MS, MILL)), twins.nowMs() + HOUR_MS);
    twins.apply(List.of(sites("jigsaw", HOUR_MS, MILL)), twins.nowMs() + 2 * HOUR_MS);

    assertThatThrownBy(() -> twins.apply(List.of(sites("jigsaw", HOUR_MS, MILL, BARN))))
        .hasMessageContaining("rule jigsaw by different terms");
    twins.apply(List.of(sites("jigsaw", HOUR_MS, MILL, BARN)), twins.nowMs() + 3 * HOUR_MS);
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void noRegionKeepsARuleThatIsRemoved(boolean isRemovalPlanned) {
    RuleSpec other = sites("other", HOUR_MS, QUAY);
    TwinClusters twins = twins(1, other, sites("jigsaw", HOUR_MS, MILL));
    List<RuleSpec> removed = List.of(other);
    List<RuleSpec> grown = List.of(other, sites("jigsaw", HOUR_MS, MILL, BARN));
    twins.apply(isRemovalPlanned ? removed : grown, twins.nowMs() + HOUR_MS);

    assertThatThrownBy(() -> twins.apply(isRemovalPlanned ? grown : removed))
        .hasMessageContainingAll("rule jigsaw", "mission cancel");
  }

  @Test
  void aRuleMayBePlannedToGoAndToComeBackInAnotherRegion() {
    RuleSpec other = sites("other", HOUR_MS, QUAY);
    TwinClusters twins = twins(1, other, sites("jigsaw", HOUR_MS, MILL));
    collectBoth(twins, "f-1", "");
    twins.apply(List.of(other), twins.nowMs() + 4 * WINDOW_MS);
    twins.apply(List.of(other, sites("jigsaw", HOUR_MS, BARN)), twins.nowMs() + 6 * WINDOW_MS);
    twins.runFor(6 * WINDOW_MS);

    twins.assertAlike(false);
    assertThat(twins.isBroken("jigsaw", "barn")).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"0", "8", "12"})
  void aRobotThatIsParkedAtANeighboursCellHoldsUpNoOrder(double fromCentreM) {
    PlaceSpec cell =
        place("quay", BORDER_M - 5 + fromCentreM, "east")
            .withPermits(List.of(new Permit("job", List.of("e-2"), 0, Mission.NO_END)));
    RuleSpec cells = Field.mission().rules().getLast().withPlaces(List.of(cell.withLimit(2)));
    TwinClusters twins =
        new TwinClusters(
            1,
            Borderland.mission()
                .withAgents(ROSTER)
                .withRules(List.of(cells))
                .withTolerance(Tolerance.DEFAULT));
    twins.robot("w-2", ThreeRegions.Robot::park);
    twins.runFor(2 * WINDOW_MS);
    long givenMs = twins.nowMs();

    twins.apply(List.of(cells.withPlaces(List.of(cell.withLimit(3), MILL))));

    assertThat(twins.regional.slice("east").latestOrderedFromMs())
        .isBetween(givenMs, givenMs + 2 * WINDOW_MS);
    twins.assertAlike(false);
  }

  @Test
  @ExpectedToFail(
      value = "a cut-off region still credits the collect to the site that is gone",
      withExceptions = AssertionFailedError.class)
  void aCollectForASiteThatAPlanRemovesInACutCountsForTheSiteBesideIt() {
    TwinClusters twins = twins(1, sites("jigsaw", 3 * WINDOW_MS, MILL, QUAY));
    twins.apply(List.of(sites("jigsaw", 3 * WINDOW_MS, QUAY)), twins.nowMs() + 3 * WINDOW_MS);
    twins.regional.cutOff("east");
    twins.runFor(5 * WINDOW_MS);
    collectBoth(twins, "e-2", "mill");
    twins.runFor(6 * WINDOW_MS);

    Throwable difference = catchThrowable(() -> twins.assertAlike(true));

    if (difference != null) {
      assertThat(difference).hasMessageContaining("is CLEAR, and with no regions VIOLATION");
    }
    assertThat(difference == null).as("the two clusters agree").isTrue();
  }

  static LongStream seeds() {
    long first = Long.getLong("twin.from", 0);
    return LongStream.range(first, first + Long.getLong("twin.seeds", 8));
  }

  @Tag("slow")
  @ParameterizedTest
  @MethodSource("seeds")
  void anyOrdersGiveTheVerdictsOfAPlainCluster(long seed) {
    Random random = new Random(new SplittableRandom(seed).nextLong());
    List<RuleSpec> field = Field.mission().rules();
    TwinClusters twins =
        twins(
            seed,
            sites("jigsaw", 3 * WINDOW_MS, MILL, QUAY, BARN),
            withNewPlace(field.get(1 + random.nextInt(2)).withPlaces(List.of()), random));
    boolean isCut = false;
    boolean wasCut = false;
    boolean brokeLimits = false;
    for (int step = 0; step < 14; step++) {
      String robot = any(ROSTER, random).name();
      // No step lies near a window's edge, where the two clusters' robots could differ.
      twins.runFor(WINDOW_MS - twins.nowMs() % WINDOW_MS + 1000 + random.nextInt(6000));
      switch (random.nextInt(9)) {
        case 0, 1 ->
            collectBoth(
                twins,
                any(List.of("w-2", "e-2"), random),
                any(List.of("", "mill", "quay"), random));
        case 2 -> twins.robot(robot, one -> one.emit(150));
        case 3 -> {
          stray(twins, robot, any(SPOTS_M, random));
          brokeLimits = true;
        }
        case 4 -> {
          if (step > 1 && !isCut) {
            KINDS.forEach(kind -> twins.robot(robot, one -> one.collectLate(kind, 3 * WINDOW_MS)));
          }
        }
        default -> {
          twins.regional.world.network().heal();
          twins.runFor(isCut ? 2 * WINDOW_MS : 0);
          boolean planned = random.nextInt(4) == 0;
          twins.apply(
              changed(changed(twins.files().rules(), random), random),
              planned ? twins.nowMs() + 3 * WINDOW_MS : MissionChanges.SOON);
          isCut = random.nextInt(4) == 0;
          wasCut |= isCut;
          if (isCut) {
            twins.regional.cutOff(any(Borderland.REGIONS, random));
          }
          twins.runFor(planned ? 4 * WINDOW_MS : 0);
        }
      }
    }
    twins.assertAlike(wasCut && brokeLimits);
  }

  private static List<RuleSpec> changed(List<RuleSpec> before, Random random) {
    List<RuleSpec> rules = new ArrayList<>(before);
    int index = random.nextInt(rules.size());
    RuleSpec rule = rules.get(index);
    PlaceSpec chosen = any(rule.places(), random);
    UnaryOperator<RuleSpec> without =
        all -> all.withPlaces(all.places().stream().filter(one -> !one.equals(chosen)).toList());
    Function<PlaceSpec, RuleSpec> with =
        next -> rule.withEachPlace(one -> one.equals(chosen) ? next : one);
    switch (random.nextInt(7)) {
      case 0 -> rules.set(index, withNewPlace(rule, random));
      case 1 -> rules.set(index, without.apply(withNewPlace(rule, random)));
      case 2 ->
          rules.set(
              index,
              with.apply(
                  new PlaceSpec(newName(random), chosen.shape(), chosen.limit())
                      .inRegion(any(Borderland.REGIONS, random))));
      case 3 ->
          rules.set(
              index,
              with.apply(
                  place(chosen.name(), any(SPOTS_M, random), chosen.region())
                      .withLimit(chosen.limit())));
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
                  newName(random),
                  rule.type(),
                  rule.scope(),
                  rule.places(),
                  rule.withinMs(),
                  rule.kinds()));
      default -> {
        RuleSpec form = any(Field.mission().rules(), random);
        rules.set(
            index,
            withNewPlace(
                new RuleSpec(
                        newName(random),
                        form.type(),
                        form.scope(),
                        form.places(),
                        form.withinMs(),
                        form.kinds())
                    .withPlaces(List.of()),
                random));
      }
    }
    return rules;
  }

  private static RuleSpec withNewPlace(RuleSpec rule, Random random) {
    PlaceSpec added =
        place(newName(random), any(SPOTS_M, random), any(Borderland.REGIONS, random))
            .withLimit(rule.defaultLimit());
    return rule.withPlaces(Stream.concat(rule.places().stream(), Stream.of(added)).toList());
  }

  private static String newName(Random random) {
    return "added-" + random.nextInt(1 << 30);
  }

  private static <T> T any(List<T> all, Random random) {
    return all.get(random.nextInt(all.size()));
  }

  private static void collectBoth(TwinClusters twins, String robot, String site) {
    KINDS.forEach(kind -> twins.robot(robot, one -> one.collect(kind, site)));
    twins.runFor(500);
  }

  private static void stray(TwinClusters twins, String robot, double eastM) {
    Fix start =
        Objects.requireNonNull(
            ROSTER.stream()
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

  private static TwinClusters twins(long seed, RuleSpec... rules) {
    return new TwinClusters(
        seed, Borderland.mission().withAgents(ROSTER).withRules(List.of(rules)));
  }

  private static RuleSpec sites(String rule, long withinMs, PlaceSpec... sites) {
    return new RuleSpec(rule, "collection", RuleSpec.Scope.REACH, List.of(sites), withinMs, KINDS);
  }

  private static PlaceSpec place(String name, double eastM, String home) {
    return Borderland.place(name, eastM, 0).inRegion(home);
  }
}
