package jigsaw.judge.border;

import static jigsaw.core.sample.Borderland.BORDER_M;
import static jigsaw.judge.border.BorderScene.CELL;
import static jigsaw.judge.border.BorderScene.SITE;
import static jigsaw.judge.border.BorderScene.ZONE;
import static jigsaw.judge.border.BorderScene.at;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import jigsaw.core.bytes.Release;
import jigsaw.core.change.Amendment;
import jigsaw.core.change.KeyTheft;
import jigsaw.core.change.StandDownChanges;
import jigsaw.core.log.Event;
import jigsaw.core.sample.Borderland;
import jigsaw.core.sample.Field;
import jigsaw.core.scope.MissionParts;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Permit;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.Roster;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.Span;
import jigsaw.core.spec.Tolerance;
import jigsaw.core.verdict.Verdict;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The schedules that break a naive border. Numbers are those of the protocol's review in the
 * journal.
 */
class BorderSchedulesTest {
  private static final String CLEAR = "clear complete";
  private static final String JOINT = "violation complete w-2 e-2";

  private BorderScene scene = new BorderScene();

  @Test
  void aCutStopsOnlyTheClearsThatGuestsCouldChange() {
    scene.runTo(15);
    scene.cut();
    collectOnBothSides();
    scene.runTo(45);
    assertThat(scene.owners(SITE, "border", 5)).isEqualTo(CLEAR);
    assertThat(scene.owners(SITE, "border", 15))
        .startsWith("unknown incomplete")
        .contains("e-2 silent");
    assertThat(scene.owners(SITE, "west", 35)).isEqualTo(CLEAR);
    assertThat(scene.owners(SITE, "east", 35)).isEqualTo(CLEAR);
    scene.heal();
    scene.runTo(47);
    assertThat(scene.owners(SITE, "border", 15)).isEqualTo(JOINT);
    assertThat(scene.owners(SITE, "border", 35)).isEqualTo(CLEAR);
  }

  /** 2. */
  @Test
  void aRestoredExportsPositionsAreNotTakenForRepeats() {
    scene.runTo(2);
    Runnable restore = scene.east.backUp();
    scene.runTo(15);
    scene.cut();
    restore.run();
    collectOnBothSides();
    scene.runTo(45);
    scene.heal();
    scene.runTo(48);
    assertThat(scene.owners(SITE, "border", 15)).isEqualTo(JOINT);
  }

  /** 1 and 2. */
  @Test
  void aRestoredOwnerIsSentAgainWhatItHadAcknowledged() {
    scene.runTo(2);
    Runnable restore = scene.west.backUp();
    scene.runTo(15);
    collectOnBothSides();
    scene.runTo(25);
    restore.run();
    scene.runTo(28);
    assertThat(scene.owners(SITE, "border", 15)).isEqualTo(JOINT);
  }

  /** 4, 5 and 14. */
  @Test
  void sealsSayNothingOfAPlaceUntilTheirRegionHasFoldedIt() {
    scene = new BorderScene(BorderScene.mission(), slice -> withoutBorderIn("east", slice));
    scene.world.holdsCopies = true;
    scene.runTo(5);
    collectOnBothSides();
    scene.runTo(25);
    assertThat(scene.owners(SITE, "border", 5))
        .startsWith("unknown incomplete")
        .contains("e-2 folding");
    scene.east.amend(withBorder(scene.east.mission(), 0));
    scene.runTo(27);
    assertThat(scene.owners(SITE, "border", 5)).isEqualTo(JOINT);
    assertThat(scene.owners(ZONE, "border", 15)).isEqualTo(CLEAR);
  }

  @Test
  void anOwnerThatHearsLastOfItsNewPlaceGoesBackForItsDoubts() {
    scene =
        new BorderScene(
            BorderScene.mission(),
            slice -> withoutBorderIn("west", withoutBorderIn("east", slice)));
    scene.runTo(5);
    scene.east.amend(withBorder(scene.east.mission(), at(10)));
    scene.west.fence(at(10));
    scene.runTo(11);
    scene.robot("e-2").blindUntil(18);
    scene.runTo(25);
    scene.west.amend(withBorder(scene.west.mission(), at(10)));
    scene.runTo(45);
    assertThat(scene.owners(SITE, "border", 15)).isEqualTo("unknown lost e-2 blind");
    assertThat(scene.owners(SITE, "border", 35)).isEqualTo(CLEAR);
  }

  /** 6 and 12. */
  @Test
  void aCollectThatNamesAFarSiteCountsThere() {
    scene.runTo(15);
    scene.robot("w-1").collect("b", "west");
    scene.robot("f-1").collect("a", "west");
    scene.runTo(45);
    assertThat(scene.owners(SITE, "west", 15)).isEqualTo("violation complete w-1 f-1");
    assertThat(scene.owners(SITE, "west", 35)).isEqualTo(CLEAR);
    assertThat(scene.owners(SITE, "east", 15)).isEqualTo(CLEAR);
  }

  /** 6. */
  @Test
  void aLateRecordOutsideTheBoundMarksTheClearThere() {
    scene.runTo(25);
    assertThat(scene.owners(ZONE, "west", 2)).isEqualTo(CLEAR);
    scene.robot("e-1").recordLate(Event.emit(at(2), Field.lat(0), Field.lon(0), 500));
    scene.runTo(35);
    assertThat(scene.owners(ZONE, "west", 2)).isEqualTo("clear contradicted");
    assertThat(scene.owners(ZONE, "west", 25)).isEqualTo(CLEAR);
  }

  /** 6. */
  @Test
  void aStrayBlocksThePlacesWhereItWasUntilItsRegionHasFoldedThem() {
    scene.runTo(12);
    scene.robot("e-2").moveTo(0).emit(100).moveTo(BORDER_M + 30);
    scene.world.holdsCopies = true;
    scene.runTo(25);
    assertThat(scene.owners(ZONE, "west", 12))
        .startsWith("unknown incomplete")
        .contains("e-2 folding");
    scene.world.holdsCopies = false;
    scene.runTo(45);
    assertThat(scene.owners(ZONE, "west", 12)).isEqualTo("violation complete e-2");
    assertThat(scene.owners(CELL, "west", 12)).isEqualTo(CLEAR);
    assertThat(scene.owners(SITE, "west", 12)).isEqualTo(CLEAR);
    assertThat(scene.owners(CELL, "west", 35)).isEqualTo(CLEAR);
    assertThat(scene.owners(CELL, "far", 12)).isEqualTo(CLEAR);
  }

  /** 6. */
  @Test
  void underTheScopeOfTheFleetAJamAnywhereBlocks() {
    Mission mission = BorderScene.mission();
    List<RuleSpec> rules = new ArrayList<>(mission.rules());
    rules.set(
        CELL,
        new RuleSpec(
            "crowding", "occupancy", RuleSpec.Scope.FLEET, rules.get(CELL).places(), 0, List.of()));
    scene = new BorderScene(mission.withRules(rules), UnaryOperator.identity());
    scene.robot("f-1").jam(true);
    scene.runTo(15);
    assertThat(scene.owners(CELL, "west", 5))
        .startsWith("unknown incomplete")
        .contains("f-1 silent");
    scene.robot("f-1").jam(false);
    scene.runTo(16);
    assertThat(scene.owners(CELL, "west", 5)).isEqualTo(CLEAR);
  }

  /**
   * With no cell, none of its fixes is a piece. It is a guest of nobody, and 2 km from west's zone.
   */
  @ParameterizedTest
  @CsvSource({"true, unknown incomplete", "false, unknown lost"})
  void aStrayThatGoesDarkCanReachAnyPlace(boolean jammed, String expected) {
    Mission mission = BorderScene.mission();
    scene =
        new BorderScene(
            mission.withRules(mission.rules().subList(0, CELL)), UnaryOperator.identity());
    scene.runTo(5);
    scene.robot("f-1").moveTo(-2000);
    scene.runTo(25);
    if (jammed) {
      scene.robot("f-1").jam(true);
    } else {
      scene.robot("f-1").blindUntil(900);
    }
    scene.runTo(300, 500);
    assertThat(scene.owners(ZONE, "west", 105)).isEqualTo(CLEAR);
    assertThat(scene.owners(ZONE, "west", 275)).startsWith(expected).contains("f-1");
  }

  @Test
  void aClearThatRestedOnABoundIsContradictedByWhoeverBrokeIt() {
    scene.cut();
    scene.runTo(12);
    scene.robot("e-1").moveTo(0).emit(100).moveTo(Borderland.EAST_M);
    scene.runTo(25);
    assertThat(scene.owners(ZONE, "west", 12)).isEqualTo(CLEAR);
    scene.heal();
    scene.runTo(32);
    assertThat(scene.owners(ZONE, "west", 12)).isEqualTo("clear contradicted");
    assertThat(scene.world.verdicts())
        .filteredOn(record -> !record.contradicts().isEmpty())
        .extracting(Verdict::place)
        .containsExactly(scene.world.agentNamed("e-1"));
  }

  /** 9. */
  @Test
  void aGuestsDoubtCrossesAheadOfItsSeal() {
    scene.runTo(11);
    scene.robot("e-2").blindUntil(18);
    scene.runTo(45);
    assertThat(scene.owners(SITE, "border", 15)).isEqualTo("unknown lost e-2 blind");
    assertThat(scene.owners(SITE, "border", 35)).isEqualTo(CLEAR);
  }

  /** 10. Both are in the cell from 14 s to 15 s, by west's time. */
  @ParameterizedTest
  @ValueSource(longs = {-4000, 4000})
  void aCrowdIsNotClearedBecauseRegionsKeepDifferentTimes(long eastAheadMs) {
    scene.east.aheadMs = eastAheadMs;
    int second = 11;
    for (double awayM : new double[] {30, 28, 19, 9, 9, 19, 28, 37}) {
      scene.runTo(second++);
      scene.robot("w-2").moveTo(BORDER_M - awayM);
      scene.robot("e-2").moveTo(BORDER_M + awayM);
    }
    scene.runTo(50);
    assertThat(scene.owners(CELL, "border", 14))
        .isEqualTo("unknown lost w-2 too_close e-2 too_close");
    assertThat(scene.owners(CELL, "border", 35)).isEqualTo(CLEAR);
  }

  /** 10. The pieces are 9 s apart, and their stamps 12 s. One that is alone costs no Clear. */
  @Test
  void norIsASiteAfterACutInWhichTheirTimesDriftedApart() {
    scene.runTo(5);
    scene.cut();
    scene.east.aheadMs = 3000;
    scene.runTo(12);
    scene.robot("w-2").collect("a", "border");
    scene.runTo(21);
    scene.robot("e-2").collect("b", "border");
    scene.runTo(52);
    scene.robot("e-2").collect("b", "border");
    scene.runTo(65);
    scene.heal();
    scene.runTo(69);
    assertThat(scene.owners(SITE, "border", 21))
        .startsWith("unknown lost")
        .contains("e-2 too_close");
    assertThat(scene.owners(SITE, "border", 55)).isEqualTo(CLEAR);
  }

  /** 10. */
  @ParameterizedTest
  @CsvSource({"70, unknown lost", "20, clear complete"})
  void norIsAZone(long ofWest, String expected) {
    scene.east.aheadMs = 4000;
    enterFromBothSides();
    scene.runTo(11);
    scene.robot("w-2").emit(ofWest);
    scene.runTo(15);
    scene.robot("e-2").emit(30);
    scene.runTo(25);
    assertThat(scene.owners(ZONE, "border", 15)).startsWith(expected);
  }

  /**
   * The pieces are 10.44 s apart, which the agents' own tolerance covers, and their stamps 10.55 s.
   */
  @Test
  void norIsASiteWhereTheirTimesDifferByLittle() {
    scene.east.aheadMs = 110;
    scene.runTo(11, 10);
    scene.robot("w-2").collect("a", "border");
    scene.runTo(21.44, 10);
    scene.robot("e-2").collect("b", "border");
    scene.runTo(32, 10);
    assertThat(scene.owners(SITE, "border", 21)).startsWith("unknown lost");
  }

  @Test
  void norIsOneWhereTheyDifferByLessThanTheLinksDelay() {
    scene.east.aheadMs = 110;
    scene.runTo(11.04, 120);
    scene.robot("w-2").collect("a", "border");
    scene.runTo(21.48, 120);
    scene.robot("e-2").collect("b", "border");
    scene.runTo(36, 120);
    assertThat(scene.owners(SITE, "border", 21)).startsWith("unknown lost");
  }

  @Test
  void whichCostsASiteNoMoreThanThatDelay() {
    scene.runTo(11.04, 120);
    scene.robot("w-2").collect("a", "border");
    scene.runTo(21.72, 120);
    scene.robot("e-2").collect("b", "border");
    scene.runTo(36, 120);
    assertThat(scene.owners(SITE, "border", 21)).isEqualTo(CLEAR);
  }

  /** The emissions lie within one lookback, and their stamps do not. */
  @ParameterizedTest
  @CsvSource({"20, 16.92", "0, 16.92", "1000, 18.96"})
  void norIsAZoneUnderAnyTolerance(long clockMs, double second) {
    finalized(
        () -> {
          enterBehindAHiddenLag(clockMs);
          emitOnBothSides(60, second, 60);
          assertThat(scene.owners(ZONE, "border", 15)).startsWith("unknown lost");
        });
  }

  @ParameterizedTest
  @CsvSource({"12.6, 39", "16.92, 39", "18.12, 99"})
  void whichCountsNoTotalTwiceAndCostsAZoneOneSecond(double second, long ofEast) {
    finalized(
        () -> {
          enterBehindAHiddenLag(0);
          emitOnBothSides(60, second, ofEast);
          assertThat(scene.owners(ZONE, "border", 15)).isEqualTo(CLEAR);
          assertThat(scene.owners(ZONE, "border", 25)).isEqualTo(CLEAR);
        });
  }

  private void enterBehindAHiddenLag(long clockMs) {
    scene =
        new BorderScene(
            BorderScene.mission().withTolerance(new Tolerance(clockMs, 5, 3000)), slice -> slice);
    scene.east.aheadMs = 110;
    for (int step = 0; step < 3; step++) {
      scene.runTo(1.2 * (step + 1), 120);
      scene.robot("w-2").moveTo(BORDER_M - 21 + 9 * step);
      scene.robot("e-2").moveTo(BORDER_M + 21 - 9 * step);
    }
  }

  private void emitOnBothSides(long ofWest, double secondOfEast, long ofEast) {
    scene.runTo(12.48, 120);
    scene.robot("w-2").emit(ofWest);
    scene.runTo(secondOfEast, 120);
    scene.robot("e-2").emit(ofEast);
    scene.runTo(36, 120);
  }

  /**
   * East's piece happens at 19.92 s and is stamped 20.03 s. It arrives after that window's Clear.
   * West's counts until 19.98 s, or 19.74 s.
   */
  @ParameterizedTest
  @CsvSource({"9.48, unknown lost", "9.24, clear complete"})
  void theNextWindowStandsInForAClearThatAGuestsPieceReachesBackTo(double second, String next) {
    finalized(
        () -> {
          scene.east.aheadMs = 110;
          scene.runTo(second, 120);
          scene.robot("w-2").collect("a", "border");
          scene.runTo(19.92, 120);
          scene.robot("e-2").sendAndJam().collect("b", "border");
          scene.runTo(22, 120);
          assertThat(scene.owners(SITE, "border", 15)).isEqualTo(CLEAR);
          scene.robot("e-2").jam(false);
          scene.runTo(48, 120);
          assertThat(scene.owners(SITE, "border", 15)).isEqualTo(CLEAR);
          assertThat(scene.owners(SITE, "border", 25)).startsWith(next);
          assertThat(scene.owners(SITE, "border", 35)).isEqualTo(CLEAR);
        });
  }

  private static void finalized(Runnable test) {
    Release release = new Release("test", 4);
    release.use(4);
    release.run(test);
  }

  @Test
  void whichCostsAZoneNoRoom() {
    scene.east.aheadMs = 400;
    enterFromBothSides();
    scene.runTo(15);
    scene.robot("e-2").emit(99);
    scene.runTo(25);
    assertThat(scene.owners(ZONE, "border", 15)).isEqualTo(CLEAR);
  }

  /** A region that was cut off from its source of time too is set right as the link returns. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void norIsASiteIfAClockWasSetRightBeforeTheCutHealed(boolean ofTheOwner) {
    StagedRegion wrong = ofTheOwner ? scene.west : scene.east;
    scene.runTo(5);
    scene.cut();
    for (double second = 5; second < 35; second += 0.1) {
      wrong.aheadMs += 10;
      scene.runTo(second);
    }
    scene.robot(ofTheOwner ? "e-2" : "w-2").collect("a", "border");
    scene.runTo(44);
    scene.robot(ofTheOwner ? "w-2" : "e-2").collect("b", "border");
    scene.runTo(52);
    wrong.aheadMs = 0;
    scene.runTo(56);
    scene.heal();
    scene.runTo(65);
    assertThat(scene.owners(SITE, "border", 45)).startsWith("unknown lost");
  }

  /** The longer jam outlasts what a shard keeps in memory. */
  @ParameterizedTest
  @ValueSource(ints = {95, 995})
  void aBacklogsViolationDoesNotWaitForAGuestWhoseEarlierTotalItCanDoWithout(int jamEnds) {
    enterFromBothSides();
    scene.robot("w-2").jam(true);
    scene.runTo(18);
    scene.robot("e-2").emit(60);
    scene.runTo(19);
    scene.cut();
    scene.robot("w-2").emit(50);
    scene.runTo(23);
    scene.robot("w-2").emit(50);
    scene.runTo(jamEnds, 1000);
    scene.robot("w-2").emit(1).jam(false);
    scene.runTo(jamEnds + 2);
    assertThat(scene.owners(ZONE, "border", 25)).isEqualTo("violation incomplete w-2");
  }

  /** 15. */
  @Test
  void whatAProxyProvesAgainstAClearMarksIt() {
    scene.runTo(25);
    scene.cut();
    for (String kind : List.of("a", "b")) {
      scene
          .robot("e-2")
          .recordLate(Event.collect(at(2), Field.lat(0), Field.lon(BORDER_M + 30), kind, ""));
    }
    scene.runTo(26);
    assertThat(scene.proxyShows(SITE, 2)).isTrue();
    scene.heal();
    scene.runTo(29);
    assertThat(scene.owners(SITE, "border", 2)).isEqualTo("clear contradicted");
  }

  /** 16. */
  @Test
  void aCutOffRegionShowsWhatABacklogProvesAndTheOwnerAdoptsItWithoutAsking() {
    enterFromBothSides();
    scene.cut();
    scene.robot("e-2").jam(true);
    scene.robot("e-2").emit(100);
    scene.runTo(35);
    scene.robot("e-2").jam(false);
    scene.runTo(36);
    assertThat(scene.proxyShows(ZONE, 5)).isTrue();
    scene.east.answersRequests = false;
    scene.heal();
    scene.runTo(39);
    assertThat(scene.owners(ZONE, "border", 5)).isEqualTo("violation complete e-2");
  }

  /** The totals come first, so the window is archived as broken while its events are asked for. */
  @Test
  void aProxysProofAnswersARequestWhoseWindowHasLeftMemory() {
    enterFromBothSides();
    scene.robot("w-2").jam(true);
    scene.robot("e-2").jam(true);
    scene.robot("e-2").emit(100);
    for (int second = 100; second <= 3000; second += 100) {
      scene.runTo(second, 1000);
      scene.robot("e-2").emit(1);
    }
    scene.east.answersRequests = false;
    scene.robot("e-2").jam(false);
    scene.runTo(3020);
    scene.cut();
    scene.east.answersRequests = true;
    scene.runTo(3022);
    assertThat(scene.proxyShows(ZONE, 5)).isTrue();
    scene.east.answersRequests = false;
    scene.heal();
    scene.runTo(3026);
    assertThat(scene.owners(ZONE, "border", 5)).isEqualTo("violation incomplete e-2");
  }

  /** 18. */
  @Test
  void afterALongCutALiveViolationWaitsForNoBacklogAndMemoryHasNotGrown() {
    enterFromBothSides();
    scene.cut();
    IntSummaryStatistics early = new IntSummaryStatistics();
    IntSummaryStatistics late = new IntSummaryStatistics();
    for (int second = 10; second <= 6000; second++) {
      scene.runTo(second, 1000);
      scene.robot("e-2").emit(1);
      if (second % 50 == 0) {
        (second <= 2000 ? early : late).accept(scene.east.borderShard().backUp().state().length);
      }
    }
    assertThat(late.getMax()).isLessThan(early.getMax() * 11 / 10);
    scene.robot("e-2").collect("a", "border");
    scene.world.holdsBacklogs = true;
    scene.runTo(6001);
    scene.heal();
    scene.runTo(6002);
    scene.robot("w-2").collect("b", "border");
    scene.runTo(6002.5);
    assertThat(scene.owners(SITE, "border", 6002)).isEqualTo("violation incomplete w-2 e-2");
    assertThat(scene.owners(ZONE, "border", 500)).startsWith("unknown incomplete");
    scene.world.holdsBacklogs = false;
    scene.runTo(6025);
    assertThat(scene.owners(ZONE, "border", 500)).isEqualTo(CLEAR);
    assertThat(scene.owners(ZONE, "border", 6005)).isEqualTo(CLEAR);
    assertThat(scene.owners(CELL, "border", 500)).isEqualTo(JOINT);
  }

  /** 19. */
  @ParameterizedTest
  @CsvSource({"true, clear complete", "false, violation complete w-2 e-2"})
  void aParkedGuestMakesNoCrowdUnlessItsRegionStillSaysThatItServes(
      boolean retired, String expected) {
    fly("e-2", 1, 1);
    scene.robot("e-2").offUntil(3600);
    scene.runTo(15);
    scene.cut();
    if (retired) {
      scene.east.amend(Amendment.end(scene.east.mission(), "e-2", at(20), false).mission());
    }
    fly("w-2", -1, 31);
    scene.runTo(55);
    assertThat(scene.owners(CELL, "border", 45)).startsWith("unknown incomplete");
    scene.heal();
    if (retired) {
      scene.west.amend(Amendment.end(scene.west.mission(), "e-2", at(20), false).mission());
    }
    scene.runTo(58);
    if (!retired) {
      assertThat(scene.owners(CELL, "border", 45)).startsWith("unknown lost e-2");
      wake("e-2", 72);
    }
    assertThat(scene.owners(CELL, "border", 45)).isEqualTo(expected);
  }

  /** Its permit ends at 18 s, and w-2 comes just before. */
  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void aParkedGuestThatLeavesEarlyUnderItsPermitMakesNoCrowd(boolean leaves, boolean tolerant) {
    finalized(
        () -> {
          parkUnderAPermit(tolerant);
          scene.robot("e-2").jam(true);
          for (int step = 0; leaves && step < 4; step++) {
            scene.robot("e-2").comeBack().moveTo(BORDER_M + 3 + 9 * step);
            scene.runTo(12 + step);
          }
          fly("w-2", -1, 15);
          scene.runTo(35);
          assertThat(scene.owners(CELL, "border", 18)).isEqualTo("unknown lost e-2 parked");

          scene.robot("e-2").jam(false);
          wake("e-2", 55);
          assertThat(scene.owners(CELL, "border", 18))
              .isEqualTo(leaves ? CLEAR : "violation complete w-2 e-2");
        });
  }

  @Test
  void aGuestThatIsStoodDownStillMakesACrowdByItsFixes() {
    scene.runTo(5);
    // West has not heard of the order.
    List<Integer> guest = List.of(new Roster(scene.east.mission()).agentNamed("e-2"));
    scene.east.amend(
        new StandDownChanges(scene.east.mission(), at(10), 0)
            .standDown(guest)
            .orElseThrow()
            .mission());
    scene.runTo(11);
    fly("w-2", -1, 11);
    fly("e-2", 1, 21);
    scene.runTo(45);

    assertThat(scene.owners(CELL, "border", 5)).isEqualTo(CLEAR);
    assertThat(scene.owners(CELL, "border", 35)).isEqualTo(JOINT);
  }

  private void parkUnderAPermit(boolean tolerant) {
    Mission mission =
        BorderScene.mission().withTolerance(tolerant ? Tolerance.DEFAULT : Tolerance.NONE);
    List<Permit> permits = List.of(new Permit("work", List.of("e-2"), at(0), at(18)));
    List<RuleSpec> rules = new ArrayList<>(mission.rules());
    rules.set(CELL, rules.get(CELL).withEachPlace(place -> place.withPermits(permits)));
    scene = new BorderScene(mission.withRules(rules), UnaryOperator.identity());
    fly("e-2", 1, 1);
    scene.robot("e-2").offUntil(3600);
    scene.runTo(11);
  }

  private void wake(String robot, double untilSecond) {
    scene.robot(robot).comeBack();
    scene.runTo(untilSecond);
  }

  @Test
  void anOrderOfTheOwnerTakesNoGuestsSightingBack() {
    scene.runTo(5);
    scene.west.fence(at(10));
    scene.runTo(12);
    collectOnBothSides();
    scene.runTo(14);
    scene.west.amend(withSensorRange(scene.west.mission(), "w-1", at(10)));
    scene.runTo(25);
    assertThat(scene.owners(SITE, "border", 12)).isEqualTo(JOINT);
  }

  @Test
  void anOrderDuringACutStopsNoClearThatGuestsCannotChange() {
    scene.runTo(5);
    scene.cut();
    scene.west.amend(withSensorRange(scene.west.mission(), "w-1", at(10)));
    scene.runTo(25);
    assertThat(scene.owners(SITE, "west", 15)).isEqualTo(CLEAR);
  }

  @Test
  void aSightingThatAnOrderMayYetTakeBackDoesNotLeave() {
    scene.runTo(5);
    scene.east.fence(at(10));
    scene.runTo(12);
    scene.robot("w-2").collect("a", "");
    scene.robot("e-2").collect("b", "");
    scene.runTo(14);
    scene.east.amend(withSensorRange(scene.east.mission(), "e-2", at(10)));
    scene.runTo(25);
    assertThat(scene.owners(SITE, "border", 12)).isEqualTo(CLEAR);
  }

  @Test
  void sealsFromARegionThatHasNotHeardOfATheftCountForNothing() {
    scene.runTo(15);
    Mission west = scene.west.mission();
    scene.west.amend(
        new KeyTheft(new Roster(west).agentNamed("e-2"), at(10)).amend(west).mission());
    scene.runTo(25);
    assertThat(scene.owners(SITE, "border", 15)).startsWith("unknown incomplete");
    Mission east = scene.east.mission();
    scene.east.amend(
        new KeyTheft(new Roster(east).agentNamed("e-2"), at(10)).amend(east).mission());
    scene.runTo(27);
    assertThat(scene.owners(SITE, "border", 15)).isEqualTo(CLEAR);
  }

  private void collectOnBothSides() {
    scene.robot("w-2").collect("a", "border");
    scene.robot("e-2").collect("b", "border");
  }

  private void enterFromBothSides() {
    fly("w-2", -1, 1);
    fly("e-2", 1, 4);
  }

  /** Takes the robot from its start into the places, in three seconds. */
  private void fly(String robot, int side, int fromSecond) {
    for (int step = 0; step < 3; step++) {
      scene.runTo(fromSecond + step);
      scene.robot(robot).moveTo(BORDER_M + side * (21 - 9 * step));
    }
  }

  private static Mission withSensorRange(Mission slice, String agent, long fromMs) {
    Mission own = MissionParts.own(slice);
    Mission stated =
        own.withAgents(
            own.agents().stream()
                .map(
                    row ->
                        !row.name().equals(agent)
                            ? row
                            : new AgentSpec(
                                    row.name(),
                                    row.squad(),
                                    row.region(),
                                    row.start(),
                                    row.maxSpeedMps(),
                                    row.kinds(),
                                    1,
                                    row.maxEmit(),
                                    row.area(),
                                    row.key())
                                .withRangeLimit(row.rangeLimit()))
                .toList());
    return Amendment.apply(slice, stated, fromMs).mission();
  }

  private static Mission withoutBorderIn(String region, Mission slice) {
    return !slice.homes().own().equals(region)
        ? slice
        : MissionParts.only(
            slice,
            _ -> true,
            (rule, place) -> !slice.rules().get(rule).places().get(place).name().equals("border"));
  }

  private static Mission withBorder(Mission slice, long fromMs) {
    Span span = new Span(slice.changeNumber() + 1, fromMs, Mission.NO_END);
    List<RuleSpec> rules = new ArrayList<>();
    for (RuleSpec rule : slice.rules()) {
      PlaceSpec added =
          Borderland.place("border", BORDER_M, rule.defaultLimit()).inRegion("west").during(span);
      rules.add(rule.withPlaces(Stream.concat(rule.places().stream(), Stream.of(added)).toList()));
    }
    return StagedRegion.nextVersion(slice.withRules(rules), fromMs == 0 ? Mission.NO_END : fromMs);
  }
}
