package jigsaw.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.NavigableMap;
import jigsaw.api.region.RegionMap;
import jigsaw.control.admin.Outcome;
import jigsaw.control.placement.NodeChanges;
import jigsaw.control.placement.Restores;
import jigsaw.control.placement.Succession;
import jigsaw.core.log.RangeSet;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Verdict;
import jigsaw.node.roles.Node;
import jigsaw.node.roles.RevocationGuard;
import jigsaw.regions.mirror.Partners;
import jigsaw.wire.Placement;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** East runs west's stand-ins, and its own nodes come and go. */
@Tag("slow")
class StandInHostsTest {
  private final ThreeRegions regions = new ThreeRegions(Long.getLong("seed", 1));

  @Test
  void aHostIsNotDrainedUntilItsStandInIs() {
    takeWestOver();
    regions.order("east", NodeChanges.add(ThreeRegions.at(10)));
    assertThatThrownBy(() -> regions.order("east", NodeChanges.drain("n4")))
        .hasMessageContaining("n1@n4");

    regions.order("west", NodeChanges.add(ThreeRegions.at(11)));
    regions.boot("n11", "west", regions.configuration("west").placement());
    regions.order("west", NodeChanges.drain("n1@n4"));
    regions.await(
        "the moves", 60_000, () -> !NodeChanges.hasPlannedMoves(regions.configuration("west")));
    regions.order("west", NodeChanges.revoke("n1@n4"));
    regions.world.runFor(3000);

    assertThat(regions.order(regions.node("n5"), NodeChanges.drain("n4")).changes())
        .contains("- node n4");
  }

  @Test
  void aHostThatWasDrainedBeforeTheTakeOverIsNotRevokedAsIfItHeldNothing() {
    takeWestOver();
    RevocationGuard guard = regions.await(regions.node("n5").revocations().ask("n4"));

    assertThatThrownBy(() -> regions.order("east", guard.revocation(false)))
        .hasMessageContaining("n1@n4");
  }

  @Test
  void aStandInIsRevokedWithItsHost() {
    takeWestOver();

    regions.order("east", NodeChanges.revoke("n4"));
    regions.world.runFor(5000);

    assertThat(Partners.inService(regions.entryOf("west")))
        .map(Placement.Node::name)
        .containsExactly("n2@n5", "n3@n6");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void standInsThatShareAMachinePartOnceTheThirdIsBack(boolean beforeTheResume) {
    long brokenMs = breakTheRule();
    takeWestOverWithout("n6");
    if (!beforeTheResume) {
      regions.order("west", Restores.resume());
    }
    regions.machine("n6").restart();
    awaitWestOn("n1@n4", "n2@n5", "n3@n6");
    if (beforeTheResume) {
      regions.order("west", Restores.resume());
    }
    regions.machine("n6").restart();
    regions.world.runFor(10_000);

    regions.burn("n4");
    regions.order(regions.node("n5"), NodeChanges.revoke("n4"));

    awaitWestOn("n2@n5", "n3@n6");
    assertWestServes(brokenMs);
  }

  @Test
  void aRevokedHostsStandInGoesToTheHostThatReplacesIt() {
    long brokenMs = breakTheRule();
    takeWestOver();
    regions.burn("n4");
    regions.order(regions.node("n5"), NodeChanges.revoke("n4"));
    regions.order(regions.node("n5"), NodeChanges.add(ThreeRegions.at(10)));
    regions.boot("n10", "east", regions.configuration("east").placement());

    awaitWestOn("n2@n5", "n3@n6", "n1@n10");
    regions.world.runFor(30_000);
    regions.burn("n5");

    assertWestServes(brokenMs);
  }

  @Test
  void aHostWhoseStandInWasRevokedGetsNoOther() {
    takeWestOver();

    regions.order("west", NodeChanges.revoke("n1@n4"));
    regions.world.runFor(20_000);

    assertThat(westsNodes()).containsExactly("n2@n5", "n3@n6");
  }

  @ParameterizedTest
  @CsvSource({"n4, 0", "n6, 0", "n4, 30", "n6, 30", "n4, 100", "n6, 100", "n6, 200"})
  void aTakeOverWhoseHostDiesAsItBeginsIsGivenAgain(String host, long afterMs) {
    long brokenMs = breakTheRule();
    regions.burn("n1", "n2", "n3");
    orderTakeOver(false);
    regions.world.runFor(afterMs);
    regions.machine(host).crash();
    regions.world.runFor(15_000);

    assertThatThrownBy(() -> orderTakeOver(false)).hasMessageContaining("--accept-loss");
    orderTakeOver(true);
    resumeOnceServing();
    assertWestServes(brokenMs);

    regions.machine(host).restart();
    regions.await(
        "a stand-in on each host",
        60_000,
        () ->
            westsNodes().stream()
                .map(Placement.Node::certifiedAs)
                .sorted()
                .toList()
                .equals(List.of("n4", "n5", "n6")));
    regions.burn("n5");
    assertWestServes(brokenMs);
  }

  @Test
  void aRegionGoesOnFromItsLastStandInIfTheMachineOfTheOtherTwoIsRevoked() {
    takeWestOverWithout("n6");
    regions.order("west", Restores.resume());
    long brokenMs = breakTheRule();
    regions.machine("n4").crash();
    regions.machine("n6").restart();
    regions.world.runFor(5000);
    regions.node("n6").groups().forEach(group -> group.overrideGate(_ -> {}));
    regions.node("n5").groups().forEach(group -> group.overrideGate(_ -> {}));
    regions.order(regions.node("n5"), NodeChanges.revoke("n4"));

    orderTakeOver(true);
    regions.world.runFor(10_000);

    assertThat(westsNodes()).hasSize(3).noneMatch(name -> name.endsWith("n4"));
    assertThat(Succession.formerNodes(regions.configuration("west")))
        .filteredOn(node -> node.name().endsWith("n4"))
        .hasSize(2)
        .allMatch(Placement.Node::isRevoked);
    resumeOnceServing();
    assertWestServes(brokenMs);
  }

  @Test
  void aTakeOverIsNotGivenAgainWhileTheStandInsCanServe() {
    takeWestOver();
    assertThatThrownBy(() -> orderTakeOver(true)).hasMessageContaining("still answers");

    regions.machine("n4").crash();
    regions.world.runFor(3000);

    assertThatThrownBy(() -> orderTakeOver(true)).hasMessageContaining("still answers");
  }

  @Test
  void aStandInOnAnAddedNodeGetsThePortsAfterThatNodes() {
    regions.order("east", NodeChanges.add(new Placement.Node("n10", "", "host-10", 70, 71, 72)));
    regions.boot("n10", "east", regions.configuration("east").placement());
    regions.world.runFor(3000);

    takeWestOverWithout("n6");

    assertThat(regions.entryOf("west").nodes())
        .contains(new Placement.Node("n3@n10", "", "host-10", 73, 74, 75));
  }

  @Test
  void nodesThatWereHandedARegionTakeUpItsEpochIfTheirBackupLacksIt() {
    long brokenMs = breakTheRule();
    RegionMap.Region backedUp = regions.entryOf("west");
    takeWestOver();
    List<String> standIns = westsNodes();
    for (int number = 10; number <= 12; number++) {
      regions.order("west", NodeChanges.add(ThreeRegions.at(number)));
      regions.boot("n" + number, "west", regions.configuration("west").placement());
      regions.world.runFor(2000);
    }
    standIns.forEach(name -> regions.order("west", NodeChanges.drain(name)));
    regions.world.runFor(20_000);
    standIns.forEach(name -> regions.order("west", NodeChanges.revoke(name)));
    regions.world.runFor(3000);

    regions.order(
        "west",
        (now, _) -> new Outcome(now.withRegionMap(now.regionMap().with(backedUp)), List.of()));

    assertWestServes(brokenMs);
    assertThat(Partners.own(regions.configuration("west")).epoch())
        .isEqualTo(regions.entryOf("west").epoch());
  }

  @Test
  void twoNodesAnswerForTheirEvidenceOnceTheThirdIsRevokedThoughThereIsNoSpare() {
    long brokenMs = breakTheRule();
    regions.burn("n1");
    regions.order("west", NodeChanges.revoke("n1"));
    regions.world.runFor(3000);

    regions.machine("n2").restart();
    regions.machine("n3").restart();

    assertWestServes(brokenMs);
  }

  private void orderTakeOver(boolean acceptLoss) {
    Node host = regions.node("n5");
    regions.order(
        host, regions.await(host.guard().orElseThrow().planner().plan("west", 0, acceptLoss)));
  }

  private void resumeOnceServing() {
    regions.world.runFor(1000);
    regions.await(
        "the stand-ins",
        20_000,
        () ->
            regions.nodesOf("west").size() == 3
                && regions.nodesOf("west").stream().allMatch(node -> node.awaited().isEmpty()));
    regions.order("west", Restores.resume());
  }

  private long breakTheRule() {
    long windowMs = regions.intoNextWindow(2000);
    regions.robot("w-1").collect("a", "west");
    regions.robot("w-3").collect("b", "west");
    regions.world.runFor(4000);
    return windowMs;
  }

  private void assertWestServes(long brokenMs) {
    long startMs = regions.intoNextWindow(33_000) + 20_000;
    NavigableMap<Long, Verdict> windows = regions.site(regions.any("west"), "west");
    assertThat(windows.get(brokenMs)).matches(verdict -> verdict.answer() == Answer.VIOLATION);
    assertThat(windows.get(startMs)).matches(Verdict::settled);
    ThreeRegions.Robot robot = regions.robot("w-1");
    RangeSet acknowledged = robot.acknowledged;
    long lastSeq = acknowledged.max();
    assertThat(robot.storedAt(regions.any("west")).containsAll(1, lastSeq)).isTrue();
  }

  private void awaitWestOn(String... names) {
    regions.await(List.of(names).toString(), 60_000, () -> westsNodes().equals(List.of(names)));
  }

  private List<String> westsNodes() {
    return Partners.inService(regions.entryOf("west")).map(Placement.Node::name).toList();
  }

  private void takeWestOverWithout(String host) {
    regions.machine(host).crash();
    regions.burn("n1", "n2", "n3");
    regions.takeOver("west", regions.node("n4"));
  }

  private void takeWestOver() {
    regions.burn("n1", "n2", "n3");
    regions.takeOver("west", regions.node("n4"));
    regions.order("west", Restores.resume());
  }
}
