package jigsaw.simulation;

import static jigsaw.core.sample.Borderland.BORDER_M;
import static jigsaw.core.sample.Borderland.FAR_M;
import static jigsaw.simulation.Quayside.BARN;
import static jigsaw.simulation.Quayside.HOUR_MS;
import static jigsaw.simulation.Quayside.KINDS;
import static jigsaw.simulation.Quayside.MILL;
import static jigsaw.simulation.Quayside.QUAY;
import static jigsaw.simulation.Quayside.ROSTER;
import static jigsaw.simulation.Quayside.collectBoth;
import static jigsaw.simulation.Quayside.place;
import static jigsaw.simulation.Quayside.sites;
import static jigsaw.simulation.Quayside.stray;
import static jigsaw.simulation.Quayside.twins;
import static jigsaw.simulation.TwinClusters.WINDOW_MS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.LongStream;
import jigsaw.control.orders.MissionChanges;
import jigsaw.core.sample.Borderland;
import jigsaw.core.sample.Field;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Permit;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.Tolerance;
import jigsaw.core.verdict.Limit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Once its links work, a regional cluster has the verdicts of a plain one, whatever the orders
 * were. {@code -Dtwin.from=N -Dtwin.seeds=M} runs other seeds.
 */
class RegionsAsOneTest {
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

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void aCollectForASiteThatIsRemovedInACutCountsForTheSiteBesideIt(boolean planned) {
    assertThat(breaksTheQuayInACut(List.of(MILL, QUAY), List.of(QUAY), planned)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void oneForASiteThatIsAddedInACutDoesNot(boolean planned) {
    assertThat(breaksTheQuayInACut(List.of(QUAY), List.of(MILL, QUAY), planned)).isFalse();
  }

  /** East is cut off before it hears the order's outcome, and its robot then names the mill. */
  private static boolean breaksTheQuayInACut(
      List<PlaceSpec> before, List<PlaceSpec> after, boolean planned) {
    RuleSpec rule = sites("jigsaw", HOUR_MS);
    TwinClusters twins = twins(1, rule.withPlaces(before));
    twins.apply(
        List.of(rule.withPlaces(after)),
        planned ? twins.nowMs() + 3 * WINDOW_MS : MissionChanges.SOON);
    twins.regional.cutOff("east");
    twins.runFor(planned ? 5 * WINDOW_MS : 2 * WINDOW_MS);
    collectBoth(twins, "e-2", "mill");
    twins.runFor(2 * WINDOW_MS);
    twins.assertAlike(false);
    return twins.isBroken("jigsaw", "quay");
  }

  @Test
  void aCollectThatNamesAFarSiteBreaksLimitsAlsoOnceItsCopyHasEnded() {
    TwinClusters twins = twins(1, sites("jigsaw", WINDOW_MS, BARN));
    collectBoth(twins, "w-2", "barn");
    twins.runFor(2000);
    twins.apply(List.of(sites("jigsaw", 2 * WINDOW_MS, BARN)));
    twins.runFor(4 * WINDOW_MS);
    twins.apply(List.of(sites("jigsaw", WINDOW_MS, place("barn", FAR_M + 50, "far"))));
    twins.runFor(2 * WINDOW_MS);
    twins.regional.cutOff("far");
    long namedMs = twins.nowMs();
    collectBoth(twins, "w-2", "barn");
    twins.runFor(2 * WINDOW_MS);

    assertThat(twins.regional.verdicts("west", "w-2", namedMs))
        .anyMatch(verdict -> verdict.broke() == Limit.SENSOR_RANGE);
  }

  @ParameterizedTest
  @CsvSource({"w-1,west", "f-1,far"})
  void aStraysCloseCallMarksAClearThatDidNotWaitForIt(String robot, String home) {
    TwinClusters twins =
        new TwinClusters(
            1,
            Borderland.mission()
                .withAgents(ROSTER.stream().filter(row -> row.name().endsWith("-1")).toList())
                .withRules(List.of(sites("jigsaw", WINDOW_MS, QUAY)))
                .withTolerance(Tolerance.DEFAULT));
    twins.regional.cutOff(home);
    stray(twins, robot, BORDER_M - 32);
    twins.runFor(2 * WINDOW_MS);
    twins.assertAlike(true);
  }

  @ParameterizedTest
  @CsvSource({"west", "east", "far"})
  void aRenamedPlaceKeepsWhatWasPermitted(String home) {
    List<Permit> job = List.of(new Permit("job", List.of("w-2"), 0, Mission.NO_END));
    TwinClusters twins = twins(1, sites("jigsaw", HOUR_MS, MILL.withPermits(job)));
    collectBoth(twins, "w-2", "");
    List<RuleSpec> renamed =
        List.of(sites("jigsaw", HOUR_MS, place("weir", BORDER_M - 30, home).withPermits(job)));
    if (home.equals(MILL.region())) {
      twins.apply(renamed);
      twins.assertAlike(false);
      assertThat(twins.isBroken("jigsaw", "weir")).isFalse();
    } else {
      assertThatThrownBy(() -> twins.apply(renamed))
          .hasMessageContainingAll("mill", "weir", "cannot move");
    }
  }

  static LongStream seeds() {
    long first = Long.getLong("twin.from", 0);
    return LongStream.range(first, first + Long.getLong("twin.seeds", 8));
  }

  @Tag("slow")
  @ParameterizedTest
  @MethodSource("seeds")
  void anyOrdersGiveTheVerdictsOfAPlainCluster(long seed) {
    RandomShift.ofRuleChanges(seed).playAndCompare();
  }

  @Tag("slow")
  @ParameterizedTest
  @MethodSource("seeds")
  void anyOrdersOfEveryKindDoToo(long seed) {
    RandomShift.ofEveryOrder(seed).playAndCompare();
  }
}
