package jigsaw.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import jigsaw.api.configuration.AuditEntry;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.configuration.FormatSetting;
import jigsaw.control.admin.Administration;
import jigsaw.control.admin.Outcome;
import jigsaw.control.orders.KeyChanges;
import jigsaw.control.orders.MissionApplication;
import jigsaw.control.orders.MissionChanges;
import jigsaw.control.placement.Growth;
import jigsaw.control.placement.NodeChanges;
import jigsaw.control.placement.Restores;
import jigsaw.core.change.FilesBasis;
import jigsaw.core.change.StatedMission;
import jigsaw.core.sample.Borderland;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Roster;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Evidence;
import jigsaw.core.verdict.Verdict;
import jigsaw.node.roles.Node;
import jigsaw.wire.Placement;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The region mid is homed with west, and gets n10 to n12. It has the border's places, which w-2 and
 * e-2 reach too.
 */
@Tag("slow")
class AddedRegionTest {
  private static final List<Placement.Node> NEW =
      List.of(ThreeRegions.at(10), ThreeRegions.at(11), ThreeRegions.at(12));

  private ThreeRegions regions = withNeighbour("e-2", "east");

  private static ThreeRegions withNeighbour(String agent, String region) {
    return new ThreeRegions(
        Long.getLong("seed", 1),
        Borderland.agent("m-1", "mid", Borderland.BORDER_M, 300),
        Borderland.agent("w-2", "west", Borderland.BORDER_M - 30, 300),
        Borderland.agent(agent, region, Borderland.BORDER_M + 40, 300));
  }

  @Test
  void piecesFromBeforeAndAfterMakeOneViolationAlsoForANeighbourThatWasCutOff() {
    regions = withNeighbour("f-2", "far");
    regions.cutOff("far");
    order();
    assertOneViolationAfterASplitUnheardBy("far", "f-2");
  }

  @Test
  void andForThePartnerIfOnlyItsMirrorHeardOfTheSplit() {
    order();
    regions.world.runFor(2000);
    List<Integer> east = ThreeRegions.machinesOf("east");
    regions
        .world
        .network()
        .dropIf(
            (from, to, topic, _) ->
                east.contains(from) != east.contains(to) && !topic.startsWith("mirror"));
    assertOneViolationAfterASplitUnheardBy("east", "e-2");
  }

  private void assertOneViolationAfterASplitUnheardBy(String neighbour, String itsAgent) {
    long windowMs = regions.intoNextWindow(500);
    regions.robot(itsAgent).collect("a", "border");
    finish();
    regions.robot("w-2").collect("b", "border");
    regions.intoNextWindow(3000);
    assertThat(borderAt(windowMs).answer()).isEqualTo(Answer.UNKNOWN);

    assertThat(regions.configuration(neighbour).regionMap().names()).doesNotContain("mid");
    regions.world.network().heal();
    regions.world.network().dropIf((_, _, _, _) -> false);
    long laterMs = regions.intoNextWindow(23_000) + 10_000;

    assertThat(borderAt(windowMs))
        .extracting(Verdict::answer, Verdict::evidence)
        .containsExactly(Answer.VIOLATION, Evidence.COMPLETE);
    assertThat(borderAt(laterMs)).matches(Verdict::isAllClear);
    // A copy that a statement had to mend would make squads fold their lookback again.
    for (String region : List.of("west", "mid", "east", "far")) {
      assertThat(regions.any(region).control().current().mission().history().changesFromMs())
          .containsExactly(Mission.NO_END);
    }
    assertThat(regions.troubles).isEmpty();
  }

  @Test
  void aKeyThatWasChangedBeforeItsAgentBecameAGuestHoldsUpNoOrder() {
    for (String agent : List.of("m-1", "w-2")) {
      String key = ThreeRegions.keyOf("new " + agent).publicBase64();
      regions.order(regions.node("n1"), KeyChanges.rotate(Map.of(agent, key), 3_600_000));
    }
    order();
    finish();

    for (String node : List.of("n1", "n10")) {
      assertThat(regions.order(regions.node(node), ThreeRegions.NOTE).changes()).isEmpty();
    }
  }

  @Test
  void itTakesOrdersThatNeighboursHearOfAndCanBeLost() {
    long brokenMs = regions.intoNextWindow(500);
    List.of("a", "b").forEach(kind -> regions.robot("m-1").collect(kind, "border"));
    order();
    finish();
    regions.order(regions.node("n10"), MissionChanges.retire("m-1", MissionChanges.SOON));
    regions.awaitMirrored("mid");
    regions.world.runFor(2000);
    for (String region : List.of("west", "east")) {
      Mission slice = regions.any(region).control().current().mission();
      assertThat(slice.service(new Roster(slice).agentNamed("m-1")).leaves()).isTrue();
    }

    regions.burn("n10", "n11", "n12", "m-1");
    regions.takeOver("mid", regions.any(regions.entryOf("mid").partner()));
    regions.order(regions.any("mid"), Restores.resume());
    long laterMs = regions.intoNextWindow(23_000);

    assertThat(borderAt(brokenMs).answer()).isEqualTo(Answer.VIOLATION);
    assertThat(regions.site(regions.any("west"), "west").get(laterMs)).matches(Verdict::isAllClear);
  }

  @Test
  void aPlaceThatOnlyOneSideReachesCanBeChangedDuringACut() {
    order();
    finish();
    regions.world.runFor(5000);
    regions.cutOff("n10", "n11", "n12");

    AuditEntry entry =
        regions.order(
            regions.node("n1"),
            (current, nowMs) -> {
              Mission stated = StatedMission.latest(current.mission());
              List<RuleSpec> rules =
                  stated.rules().stream()
                      .map(
                          rule ->
                              rule.withPlaces(
                                  List.of(Borderland.place("inland", -50, rule.defaultLimit()))))
                      .toList();
              return MissionChanges.apply(stated.withRules(rules), MissionChanges.SOON)
                  .applyTo(current, nowMs);
            });
    assertThat(entry.changes()).anyMatch(change -> change.startsWith("- place west"));
    regions.intoNextWindow(31_000);
    List.of("a", "b").forEach(kind -> regions.robot("m-1").collect(kind, "west"));
    regions.world.runFor(3000);

    assertThat(regions.site(regions.any("mid"), "west")).isEmpty();
  }

  @Test
  void aRobotThatWasAwayThroughoutFindsTheRegionAfterItsTakeOver() {
    regions.machine("m-1").radio().jam();
    order();
    finish();
    regions.awaitMirrored("mid");
    regions.burn("n10", "n11", "n12");
    regions.takeOver("mid", regions.any(regions.entryOf("mid").partner()));
    long before = regions.robot("m-1").acknowledged.max();

    regions.machine("m-1").radio().up();

    regions.await("the agent", 30_000, () -> regions.robot("m-1").acknowledged.max() > before + 10);
  }

  @Test
  void drainingANewNodeCallsItOffAndBringsTheSquadBack() {
    regions.world.network().dropIf((_, _, topic, _) -> topic.startsWith("image-progress"));
    order();
    boot();
    regions.world.runFor(10_000);
    assertThat(west().placement().holdsAnything(3)).isTrue();
    assertThatThrownBy(this::order).hasMessageContaining("is still being added");

    regions.order(regions.node("n1"), NodeChanges.drain("n11"));
    long laterMs = regions.intoNextWindow(23_000);

    assertThat(List.of(3, 4, 5)).noneMatch(west().placement()::holdsAnything);
    assertThat(regions.site(regions.node("n1"), "border").get(laterMs))
        .matches(Verdict::isAllClear);
    assertThat(regions.node("n10").disk("ledger-0").list()).isEmpty();
  }

  @Test
  void onlyARegionThatIsHomedWithAnotherCanBeAdded() {
    assertRefused("west", NEW, "already has nodes");
    assertRefused("east", NEW, "already has nodes");
    assertRefused("middle", NEW, "only of west, mid");
    assertRefused("mid", NEW.subList(0, 2), "at least three");
    assertRefused("mid", List.of(NEW.get(0), NEW.get(1), ThreeRegions.at(4)), "one of those names");
  }

  @Test
  void nodesThatRunStandInsKeepTheNameByWhichTheyAreTheirHost() {
    regions.awaitMirrored("far");
    Configuration borrowed = west().withSetting("borrowed-name", "west");
    assertThat(Growth.begin("west", NEW).applyTo(borrowed, 0).changes()).isNotEmpty();
    regions.burn("n7", "n8", "n9");
    regions.takeOver("far", regions.node("n1"));

    Configuration hosting = borrowed.withRegionMap(west().regionMap());

    assertThatThrownBy(() -> Growth.begin("west", NEW).applyTo(hosting, 0))
        .hasMessageContainingAll("runs stand-ins", "'cluster hand-back far'");
    assertThat(Growth.begin("mid", NEW).applyTo(hosting, 0).changes()).isNotEmpty();
  }

  @Test
  void standInsThatComeDuringTheSplitAreFoundByTheirNodes() {
    regions.awaitMirrored("far");
    regions.burn("n7", "n8", "n9");
    regions.order(
        regions.node("n1"),
        (now, _) -> new Outcome(now.withSetting("borrowed-name", ""), List.of()));
    regions.order(regions.node("n1"), Growth.begin("west", NEW));
    regions.takeOver("far", regions.node("n1"));
    regions.order("far", Restores.resume());
    boot();
    regions.await("the new region", 30_000, () -> Growth.in(west()).isEmpty());
    regions.world.runFor(5000);

    assertThat(west().region()).isEqualTo("mid");
    assertThat(regions.entryOf("far").host()).isEqualTo("mid");
    regions.awaitMirrored("far");
    regions.burn("n1", "n2", "n3");
    regions.takeOver("far", regions.any(regions.entryOf("far").partner()));
  }

  @ParameterizedTest
  @ValueSource(strings = {"mid", "west"})
  void neitherSideIsRenamedUntilTheSplit(String side) {
    Administration.Change renaming =
        new MissionApplication(
            held -> {
              Mission files = StatedMission.latest(held);
              return files.withAgents(
                  files.agents().stream()
                      .map(
                          row ->
                              row.region().equals(side) ? row.withGroups(row.squad(), "vale") : row)
                      .toList());
            },
            new FilesBasis.Overwrite(),
            false,
            MissionChanges.SOON);
    long nowMs = regions.world.wallMs();
    assertThat(renaming.applyTo(west(), nowMs).changes()).isNotEmpty();

    order();

    assertThatThrownBy(() -> renaming.applyTo(west(), nowMs))
        .hasMessageContaining("region " + side + " cannot be renamed");
  }

  @Test
  void noSplitGoesAheadOfTheMirror() {
    regions.cutOff("n4", "n5", "n6");
    order();
    boot();
    regions.world.runFor(20_000);
    assertThat(west().regionMap().names()).doesNotContain("mid");

    regions.world.network().heal();
    regions.await("the new region", 20_000, () -> Growth.in(west()).isEmpty());
    regions.burn("n1", "n2", "n3");
    regions.takeOver("west", regions.node("n4"));

    assertThat(regions.configuration("west").regionMap().names()).contains("mid");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMirrorThatHasJustMissedTheSplitIsNotTakenOver(boolean partnerHears) {
    order();
    boot();
    regions.await(() -> Growth.isHalted(west()));
    if (partnerHears) {
      regions.world.network().dropIf((_, _, topic, _) -> topic.startsWith("mirror@"));
    } else {
      regions.cutOff("east", "far");
    }
    regions.world.runFor(5000);
    assertThat(regions.node("n10").control().current().region()).isEqualTo("mid");
    regions.burn("n1", "n2", "n3");
    regions.world.network().heal();
    regions.world.runFor(5000);

    assertThatThrownBy(() -> regions.takeOver("west", regions.node("n4")))
        .hasMessageContaining("two owners");
  }

  @Test
  void norWhileTheNewRegionIsCutOffUnlessItIsGivenUp() {
    regions.order(
        "west", (current, _) -> new Outcome(FormatSetting.forNewCluster(current), List.of()));
    order();
    boot();
    regions.await(() -> Growth.isHalted(west()));
    regions.cutOff("east", "far");
    regions.await(
        "the split", 5000, () -> regions.node("n10").control().current().region().equals("mid"));
    regions.burn("n1", "n2", "n3");

    assertThatThrownBy(() -> regions.takeOver("west", regions.node("n4")))
        .hasMessageContaining("two owners");

    regions.burn("n10", "n11", "n12");
    Node partner = regions.node("n4");
    regions.order(
        partner, regions.await(partner.guard().orElseThrow().planner().plan("west", 0, true)));
    regions.world.network().heal();
    regions.world.runFor(10_000);
    regions.order("west", Restores.resume());
    long laterMs = regions.intoNextWindow(23_000);
    assertThat(regions.site(regions.nodesOf("west").getFirst(), "west").get(laterMs))
        .matches(Verdict::isAllClear);
  }

  private void assertRefused(String region, List<Placement.Node> nodes, String cause) {
    assertThatThrownBy(() -> regions.order(regions.node("n1"), Growth.begin(region, nodes)))
        .hasMessageContaining(cause);
  }

  private void order() {
    regions.order(regions.node("n1"), Growth.begin("mid", NEW));
  }

  private void boot() {
    NEW.forEach(node -> regions.boot(node.name(), "west", west().placement()));
  }

  private void finish() {
    boot();
    regions.await("the new region", 8000, () -> Growth.in(west()).isEmpty());
  }

  private Configuration west() {
    return regions.node("n1").control().current();
  }

  private Verdict borderAt(long windowMs) {
    return Objects.requireNonNull(regions.site(regions.any("mid"), "border").get(windowMs));
  }
}
