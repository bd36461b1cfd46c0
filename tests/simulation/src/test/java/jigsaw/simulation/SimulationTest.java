package jigsaw.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import jigsaw.core.probe.RareBranch;
import jigsaw.wire.Membership;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The seeds that CI runs. {@code tests/simulation/sweep} runs more, and tells one seed's story. */
class SimulationTest {
  @Test
  void aFixedSetOfSeedsKeepsEveryInvariantAndReachesEveryFault() throws InterruptedException {
    Sweep sweep = new Sweep(1, 60, 3);
    sweep.run(2);

    assertThat(sweep.failures()).isEmpty();
    assertThat(sweep.reached())
        .contains("power loss", "power loss in mid-write", "kill", "pause", "blackout")
        .contains("empty disk", "old disk", "flipped bits", "full disk", "failed sync")
        .contains("cut", "bad network", "jam", "deaf radio", "node clock step", "clock drift")
        .contains("restart beside a silent node", "a pair's member forgets")
        .contains("replacement", "second account", "progress under faults")
        .contains("ends clear complete", "ends violation complete", "ends unknown lost");
  }

  @Test
  void missionsThatChangeDuringAStormAreJudgedRight() throws InterruptedException {
    Sweep sweep = new Sweep(ChangeRun::run, 1, 32, 3);
    sweep.run(2);

    assertThat(sweep.failures()).isEmpty();
    assertThat(sweep.reached())
        .contains("change", "change refused", "agent joins", "declared lost", "concurrent order")
        .contains("node added", "node drained", "key rotated", "thief refused", "retires")
        .contains("added place ends clear", "added place ends violation");
  }

  @Test
  void regionsWorkAloneAndEndAsOneClusterWould() throws InterruptedException {
    Sweep sweep = new Sweep(RegionRun::run, Setup.RANGED_FROM_SEED, 12, 3);
    sweep.run(2);

    assertThat(sweep.failures()).isEmpty();
    assertThat(sweep.reached()).contains("region cut off", "narrow link", "a proxy proves");
  }

  @Test
  @Tag("slow")
  void threeNodesBecomeThreeRegionsWithOneFeed() throws InterruptedException {
    Sweep sweep = new Sweep(GrowthRun::run, Setup.RANGED_FROM_SEED, 8, 3);
    sweep.run(2);

    assertThat(sweep.failures()).isEmpty();
    assertThat(sweep.reached())
        .contains("step region-split")
        .anyMatch(note -> note.startsWith("fault"));
  }

  @Test
  @Tag("slow")
  void aLostRegionIsTakenOverAndNothingGoesBack() throws InterruptedException {
    Sweep sweep = new Sweep(RegionRun::runLosing, 4_100_000_048L, 7, 3);
    sweep.run(2);

    assertThat(sweep.failures()).isEmpty();
    // A seed's fate moves with any change of timing, so further seeds are run until each has come.
    List<String> fates = List.of("lost region BURNS", "lost region RETURNS", "lost region RUNS_ON");
    Set<String> reached = new HashSet<>(sweep.reached());
    for (long seed = 4_100_000_055L; seed < 4_100_000_075L && !reached.containsAll(fates); seed++) {
      reached.addAll(RegionRun.runLosing(seed).counts().keySet());
    }
    assertThat(reached).containsAll(fates).contains("change");
  }

  @Test
  @Tag("slow")
  void regionsSumUpZonesForTheirOwners() throws InterruptedException {
    Sweep sweep = new Sweep(RegionRun::run, 4_500_000_032L, 5, 3);
    sweep.run(2);

    assertThat(sweep.failures()).isEmpty();
    assertThat(sweep.reached()).contains("a summed zone");
  }

  @Test
  @Tag("slow")
  void regionsTakeOrdersOnEverySideOfACut() throws InterruptedException {
    Sweep sweep = new Sweep(RegionRun::runChanging, Setup.RANGED_FROM_SEED + 20, 6, 3);
    sweep.run(2);

    assertThat(sweep.failures()).isEmpty();
    assertThat(sweep.reached()).contains("region cut off", "change", "change refused");
  }

  @Test
  @Tag("slow")
  void agentsAreStoodDownCarriedAndResumedDuringAStorm() throws InterruptedException {
    Sweep alone = new Sweep(ChangeRun::run, Setup.STANDING_DOWN_FROM_SEED, 6, 3);
    Sweep regions = new Sweep(RegionRun::runChanging, Setup.STANDING_DOWN_FROM_SEED, 3, 3);

    alone.run(2);
    regions.run(2);

    for (Sweep sweep : List.of(alone, regions)) {
      assertThat(sweep.failures()).isEmpty();
      assertThat(sweep.reached()).contains("stood down", "resumed");
    }
  }

  @Test
  @Tag("slow")
  void evidenceExpiresDuringAStormAndNothingNeededGoes() throws InterruptedException {
    Sweep sweep = new Sweep(ChangeRun::runExpiring, 1, 6, 3);
    sweep.run(2);
    assertThat(sweep.failures()).isEmpty();
    assertThat(sweep.reached())
        .contains("event expires", "events are kept", "evidence read as expired", "empty disk");
  }

  @Test
  @Tag("slow")
  void placesMoveToNewShardsWithNoWrongOrLostVerdict() throws InterruptedException {
    Sweep sweep = new Sweep(ChangeRun::runGainingShards, 1, 8, 3);
    sweep.run(2);
    assertThat(sweep.failures()).isEmpty();
    assertThat(sweep.reached()).contains("places moved to a new shard");
  }

  @Test
  void movesLoseNothingWhateverFailsAtAnyStep() throws InterruptedException {
    Sweep sweep = new Sweep(MoveRun::run, 1, 30, 3);
    sweep.run(2);
    assertThat(sweep.failures()).isEmpty();
    assertThat(sweep.reached())
        .contains("node drained", "audit: rebalanced", "audit: move-retreat");
    for (Membership.State state : Membership.State.values()) {
      assertThat(sweep.reached())
          .contains(state + ": cut of survivor", state + ": lost disk of survivor");
    }
  }

  @Test
  void theSameHoldsUnderATolerance() throws InterruptedException {
    Sweep plain = new Sweep(Setup.TOLERANT_FROM_SEED, 8, 3);
    Sweep changing = new Sweep(ChangeRun::run, Setup.TOLERANT_FROM_SEED, 3, 3);
    plain.run(2);
    changing.run(2);

    assertThat(plain.failures()).isEmpty();
    assertThat(changing.failures()).isEmpty();
    assertThat(plain.reached()).contains("ends clear complete", "ends unknown lost");
  }

  @Test
  void theSameHoldsForRobotsThatAskForTheTimeAndKeepABacklogOnDisk() throws InterruptedException {
    Sweep plain = new Sweep(SimRobot.OWN_CLOCKS_FROM_SEED, 12, 3);
    plain.run(2);

    assertThat(plain.failures()).isEmpty();
    assertThat(plain.reached())
        .contains("ends clear complete", "backlog on disk", "agent clock step");
  }

  @Test
  void aRobotWhoseNodeIsCutOffAsksAnotherWhatTheClusterHolds() throws InterruptedException {
    Sweep found = new Sweep(9_000_002_249L, 1, 3);
    found.run(1);

    assertThat(found.failures()).isEmpty();
  }

  @Test
  @Tag("slow")
  void andWithEveryFormOfRule() throws InterruptedException {
    for (Sweep sweep :
        List.of(
            new Sweep(Setup.NARROWED_FROM_SEED, 3, 3),
            new Sweep(Setup.OTHER_FORMS_FROM_SEED, 4, 3),
            new Sweep(RegionRun::run, Setup.OTHER_FORMS_FROM_SEED, 6, 3),
            new Sweep(ChangeRun::run, Setup.OTHER_FORMS_FROM_SEED, 4, 3),
            new Sweep(RegionRun::run, Setup.SEPARATION_FROM_SEED, 2, 3),
            new Sweep(ChangeRun::run, Setup.SEQUENCE_FROM_SEED, 2, 3),
            new Sweep(ChangeRun::run, Setup.SHORTFALL_FROM_SEED, 2, 3))) {
      sweep.run(2);
      assertThat(sweep.failures()).isEmpty();
    }
  }

  @Test
  @Tag("slow")
  void replicasAreRefilledByStoredBlocks() throws InterruptedException {
    Sweep sweep = new Sweep(MoveRun::run, Setup.SHIPPING_FROM_SEED, 20, 3);
    sweep.run(2);

    assertThat(sweep.failures()).isEmpty();
    assertThat(RareBranch.REPAIR_TAKES_STORED_BLOCKS.wasReached()).isTrue();
  }

  @Test
  void theSameHoldsWithRanges() throws InterruptedException {
    Sweep plain = new Sweep(Setup.RANGED_FROM_SEED, 6, 3);
    plain.run(2);

    assertThat(plain.failures()).isEmpty();
    assertThat(plain.reached()).contains("ends clear complete");
  }

  @Test
  @Tag("slow")
  void oneHistoryEndsAlikeInAnyOrderOfArrival() throws InterruptedException {
    Sweep exact = new Sweep(ArrivalRun::run, 1, 5, 3);
    Sweep tolerant = new Sweep(ArrivalRun::run, Setup.TOLERANT_FROM_SEED + 41, 5, 3);
    exact.run(2);
    tolerant.run(2);

    assertThat(exact.failures()).isEmpty();
    assertThat(tolerant.failures()).isEmpty();
    assertThat(Stream.concat(exact.reached().stream(), tolerant.reached().stream()))
        .contains("compared", "marked Clear", "event expires", "agent joins", "power loss");
  }

  @Test
  @Tag("slow")
  void aRestoredClusterDecidesByTheOrdersThatAreGivenAgain() throws InterruptedException {
    Sweep sweep = new Sweep(ArrivalRun::runRestoring, 1, 20, 3);
    sweep.run(2);

    assertThat(sweep.failures()).isEmpty();
    assertThat(sweep.reached())
        .contains("restore of all", "restore beside a survivor", "restore beside an empty disk")
        .contains("lost order", "order after a restore");
  }

  @Test
  @Tag("slow")
  void nodesAreUpgradedTakenBackAndFinalizedDuringAStorm() throws InterruptedException {
    Sweep sweep = new Sweep(ChangeRun::runUpgrading, 1, 6, 3);
    sweep.run(2);

    assertThat(sweep.failures()).isEmpty();
    assertThat(sweep.reached())
        .contains("node taken back", "finalized", "old release refuses its data");
    assertThat(RegionRun.runUpgrading(1).counts()).containsKey("finalized");
  }

  @Test
  void aSeedRepeatsExactly() {
    Simulation.Result first = Simulation.run(7);

    assertThat(Simulation.run(7)).isEqualTo(first);
    assertThat(Simulation.run(8).fingerprint()).isNotEqualTo(first.fingerprint());
  }

  /** See journal/bugs-found-by-simulation.md. */
  @ParameterizedTest
  @ValueSource(longs = {2, 161, 294, 429, 531, 1478, 7700, 2072809, 2001985, 2059539})
  void aSeedThatFoundABugPasses(long seed) {
    Simulation.run(seed);
  }

  @Test
  void aParkedAgentsBreachIsDueOnlyOnceItHasSignedForIt() {
    assertThatCode(() -> Simulation.run(21_000_000_033L)).doesNotThrowAnyException();
  }

  @ParameterizedTest
  @ValueSource(longs = {21_000_001_044L, 21_000_001_101L})
  @Tag("slow")
  void oneFaultJustAfterAnOutageHoldsUpNoAcknowledgement(long seed) {
    assertThatCode(() -> Simulation.run(seed)).doesNotThrowAnyException();
  }

  @Test
  void aLostAgentStaysInDoubtForAsLongAsItsClockMayBeOff() {
    ChangeRun.run(1_000_000_010);
  }

  /** The asked node's clock is a day behind, and an unreachable shard has added places. */
  @Test
  void anAddedPlaceIsNamedAsUnavailableWhateverTheClockSays() {
    ChangeRun.run(2103664);
  }

  @Test
  @Tag("slow")
  void aDoubtThatIsReadBackForAnAddedPlaceIsNarrowedLikeAnyOther() {
    assertThatCode(() -> ArrivalRun.run(176)).doesNotThrowAnyException();
  }

  @Test
  @Tag("slow")
  void aLateBlindThatIsHandedInMayLeaveAMarkInOnlyOneOrderOfArrival() {
    assertThatCode(() -> ArrivalRun.run(21_000_000_106L)).doesNotThrowAnyException();
  }

  @Test
  @Tag("slow")
  void aMarkerBeyondAMovedEndHoldsUpNoLines() {
    assertThatCode(() -> ChangeRun.runExpiring(21_000_000_158L)).doesNotThrowAnyException();
  }

  @Test
  @Tag("slow")
  void aLateRecordThatAProofDoesNotNeedHidesNoOffender() {
    assertThatCode(() -> ArrivalRun.run(77_002_037)).doesNotThrowAnyException();
  }
}
