package jigsaw.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.api.configuration.AuditEntry;
import jigsaw.api.configuration.Order;
import jigsaw.api.configuration.RefusedChangeException;
import jigsaw.api.feed.Feed;
import jigsaw.api.feed.Selection;
import jigsaw.api.region.RegionMap;
import jigsaw.control.admin.Administration;
import jigsaw.control.admin.Outcome;
import jigsaw.control.orders.MissionChanges;
import jigsaw.control.placement.NodeChanges;
import jigsaw.control.placement.Restores;
import jigsaw.control.placement.Succession;
import jigsaw.control.region.RegionAwayException;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.change.StatedMission;
import jigsaw.core.log.RangeSet;
import jigsaw.core.sample.Borderland;
import jigsaw.core.scope.Territory;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Awaited;
import jigsaw.core.verdict.Evidence;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import jigsaw.host.Peers;
import jigsaw.host.sim.World;
import jigsaw.node.roles.Node;
import jigsaw.regions.mirror.Partners;
import jigsaw.regions.takeover.AwaitedLogs;
import jigsaw.shard.answer.MissionQueries;
import jigsaw.shard.answer.Rollup;
import jigsaw.wire.Cursor;
import jigsaw.wire.Placement;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** West's machines are lost, and east takes it over. */
@Tag("slow")
class TakeOverTest {
  private static final String[] WEST = {"n1", "n2", "n3"};

  private final ThreeRegions regions = new ThreeRegions(Long.getLong("seed", 1));
  private final World world = regions.world;

  @Test
  void theMirrorIsWithinTwoSecondsAlsoWithANodeDownOnEitherSide() {
    assertThat(worstLagMs()).isLessThan(1500);
    for (String node : List.of("n1", "n5")) {
      regions.machine(node).crash();
      world.runFor(3000);
      assertThat(worstLagMs()).isLessThan(2000);
      regions.machine(node).restart();
      world.runFor(15_000);
    }
  }

  @Test
  void oneMachineAtThePartnerIsNoMirror() {
    regions.machine("n4").crash();
    regions.machine("n5").crash();
    assertThat(worstLagMs()).isGreaterThan(19_000);
  }

  @Test
  void agentsSendWhatTheMirrorLacksAndAllIsDecidedAgain() {
    regions.intoNextWindow(3000);
    regions.cutOff(WEST);
    long brokenMs = breakTheRule();
    regions.intoNextWindow(23_000);
    NavigableMap<Long, Verdict> shown = regions.site(regions.node("n1"), "west");
    assertThat(shown.get(brokenMs)).extracting(Verdict::answer).isEqualTo(Answer.VIOLATION);
    RangeSet acknowledged = regions.robot("w-1").acknowledged.copy();
    regions.burn(WEST);

    long orderMs = regions.takeOver("west", regions.node("n5")).atMs();
    regions.await(
        "the agent",
        orderMs + 30_000 - world.wallMs(),
        () -> acknowledged.minus(regions.robot("w-1").storedAt(regions.any("west"))).isEmpty());
    assertThat(regions.site(regions.any("west"), "west").tailMap(brokenMs).values())
        .allMatch(Verdict::isUnavailable);
    regions.order(regions.any("west"), Restores.resume());
    long lastMs = regions.intoNextWindow(13_000);

    NavigableMap<Long, Verdict> again = regions.site(regions.any("west"), "west");
    assertThat(again.headMap(lastMs, true).values())
        .allMatch(verdict -> verdict.evidence() == Evidence.COMPLETE);
    shown
        .headMap(shown.lastKey())
        .forEach(
            (ms, verdict) ->
                assertThat(again.get(ms)).extracting(Verdict::answer).isEqualTo(verdict.answer()));
    assertThat(regions.troubles).isEmpty();
  }

  @Test
  void itIsRefusedWhileAnyRegionHearsAnyNodeOfIt() {
    assertRefused("still answers");
    regions.burn("n1", "n2");
    assertRefused("through n3");
    IntStream.range(3, 6).forEach(node -> world.network().cut(node, 2));
    assertRefused("through n3");
  }

  @Test
  void oneNodeOfAnotherRegionCannotAnnounceIt() {
    byte[] word = new ByteWriter().text("n7").raw(falseTakeOver()).toBytes();
    Peers sender = regions.machine("n7").host().peers();
    for (String node : WEST) {
      assertThat(sender.send(SimProcess.machineOf(node), "former-answers>" + node, word)).isTrue();
    }
    assertThat(westGoesOn()).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "a third region takes any one node's atlas, and its nodes then all tell of it",
      withExceptions = MultipleFailuresError.class)
  void oneNodeCannotAnnounceItThroughAThirdRegion() {
    var _ = regions.node("n7").regionCalls().call("east", "atlas", falseTakeOver(), 5000);
    world.runFor(20_000);
    boolean goesOn = westGoesOn();
    assertSoftly(bug -> bug.assertThat(goesOn).isTrue());
  }

  @Test
  @ExpectedToFail(
      value = "a node that is not revoked can write its own region's atlas",
      withExceptions = MultipleFailuresError.class)
  void norThroughItsOwn() {
    RegionMap told = RegionMap.decode(falseTakeOver());
    regions.order(
        regions.node("n7"),
        (now, _) -> new Outcome(now.withRegionMap(now.regionMap().knowing(told)), List.of("news")));
    world.runFor(20_000);
    boolean goesOn = westGoesOn();
    assertSoftly(bug -> bug.assertThat(goesOn).isTrue());
  }

  private byte[] falseTakeOver() {
    RegionMap.Region west = regions.entryOf("west");
    RegionMap.Region taken =
        new RegionMap.Region(
            "west", west.nodes(), west.placementVersion() + 1, "far", world.wallMs(), "east");
    return new RegionMap(List.of(taken), Territory.NONE).encode();
  }

  private boolean westGoesOn() {
    world.runFor(3000);
    long before = regions.robot("w-1").acknowledged.max();
    world.runFor(10_000);
    return regions.robot("w-1").acknowledged.max() > before;
  }

  @Test
  void ordersThatWereMirroredStandAndTheRestAreInDoubt() {
    AuditEntry mirrored = regions.order(regions.node("n1"), ThreeRegions.NOTE);
    regions.awaitMirrored("west");
    regions.cutOff(WEST);
    AuditEntry lost =
        regions.order(regions.node("n1"), MissionChanges.retire("w-3", MissionChanges.SOON));
    regions.burn(WEST);
    regions.takeOver("west", regions.node("n4"));

    long afterMs = regions.intoNextWindow(25_000);
    assertThat(regions.any("west").control().current().audit())
        .contains(mirrored)
        .doesNotContain(lost);
    assertThat(regions.site(regions.any("west"), "west").tailMap(afterMs).values())
        .isNotEmpty()
        .noneMatch(Verdict::settled);
  }

  @Test
  void itWorksWithOneOfThePartnersNodesDownAndItsStandInsRestart() {
    regions.machine("n4").crash();
    regions.intoNextWindow(3000);
    regions.burn(WEST);
    assertThat(regions.takeOver("west", regions.node("n6")).changes())
        .anyMatch(line -> line.contains("n1@n5") && line.endsWith("empty"));
    regions.order(regions.any("west"), Restores.resume());
    regions.machine("n4").restart();
    world.runFor(5000);
    regions.machine("n6").restart();
    assertClearsSoon("west");
    regions.burn("n6");
    regions.machine("n6").restart();
    assertClearsSoon("west");
    assertThat(regions.nodesOf("west")).hasSize(3).allMatch(node -> node.awaited().isEmpty());
  }

  @Test
  void aRegionThatIsBuiltAgainEmptyDoesNotOverwriteItsMirror() {
    long brokenMs = breakTheRule();
    regions.intoNextWindow(3000);
    regions.awaitMirrored("west");
    regions.burn("n1", "n2", "n3", "w-1", "w-3");
    Stream.of(WEST).forEach(node -> regions.machine(node).restart());
    world.runFor(15_000);
    assertThat(regions.node("n1").guard().orElseThrow().status().refusal()).contains("take-over");

    regions.burn(WEST);
    regions.takeOver("west", regions.node("n4"));
    assertThat(regions.site(regions.any("west"), "west").get(brokenMs))
        .extracting(Verdict::answer)
        .isEqualTo(Answer.VIOLATION);
  }

  @Test
  void newPartnersAreNamedSoTheRegionThatTookOverMayBeLostNext() {
    long brokenMs = breakTheRule();
    regions.awaitMirrored("west");
    regions.burn(WEST);
    regions.takeOver("west", regions.node("n4"));
    regions.order(regions.any("west"), Restores.resume());
    Borderland.REGIONS.forEach(regions::awaitMirrored);
    assertThat(Borderland.REGIONS)
        .map(region -> regions.any(region).guard().orElseThrow().status().partner())
        .containsExactly("far", "far", "east");
    assertClearsSoon("west");

    regions.burn("n4", "n5", "n6");
    regions.takeOver("west", regions.node("n7"));
    // It cannot know what it had promised a region that is away.
    assertThatThrownBy(() -> regions.order(regions.any("west"), Restores.resume()))
        .hasRootCauseInstanceOf(RegionAwayException.class);
    regions.takeOver("east", regions.node("n7"));
    for (String region : List.of("west", "east")) {
      regions.order(regions.any(region), Restores.resume());
      assertClearsSoon(region);
    }
    assertThat(regions.site(regions.any("west"), "west").get(brokenMs))
        .extracting(Verdict::answer)
        .isEqualTo(Answer.VIOLATION);
  }

  @Test
  void whatWentWithARobotStaysUnavailableAndNamesIt() {
    regions.cutOff(WEST);
    long brokenMs = breakTheRule();
    regions.intoNextWindow(3000);
    Cursor cursor = regions.await(regions.node("n1").missionTier().queries().now());
    regions.burn("n1", "n2", "n3", "w-3");
    regions.takeOver("west", regions.node("n4"));
    regions.order(regions.any("west"), Restores.resume());
    long laterMs = regions.intoNextWindow(13_000);
    assertThat(westAt(brokenMs)).matches(Verdict::isUnavailable).matches(open -> !open.settled());
    assertThat(westAt(laterMs))
        .matches(later -> later.answer() == Answer.UNKNOWN && !later.isUnavailable());

    regions.order(regions.any("west"), MissionChanges.end("w-3", MissionChanges.SOON, true));
    regions.intoNextWindow(23_000);
    assertThat(westAt(brokenMs))
        .matches(Verdict::isUnavailable)
        .matches(lost -> lost.evidence() == Evidence.LOST);
    assertThat(westAt(brokenMs).missing())
        .extracting(Missing::agent)
        .containsExactly(regions.robot("w-3").index);
    assertThat(feedAfter(cursor))
        .filteredOn(record -> record.fromMs() <= brokenMs)
        .isNotEmpty()
        .allMatch(record -> record.isUnavailable() || record.answer() != Answer.UNKNOWN);
    for (Rollup.Level level : List.of(Rollup.Level.MISSION, Rollup.Level.SQUAD)) {
      assertThat(
              regions.await(
                  regions
                      .any("west")
                      .missionTier()
                      .queries()
                      .rollups(
                          level, new Selection(Selection.EVERY_RULE, "", brokenMs, brokenMs + 1))))
          .extracting(Rollup::awaits)
          .containsExactly(Awaited.TAKE_OVER);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLiftedClearThatTheMirrorLacksIsUnavailableUntilItIsLiftedAgain(boolean robotIsLost) {
    long mirroredMs = goBlind();
    regions.awaitMirrored("west");
    regions.cutOff(WEST);
    List<Long> lifted = List.of(mirroredMs, goBlind());
    regions.robot("w-1").recover();
    long blindMs = goBlind();
    assertThat(lifted).map(this::westAt).allMatch(Verdict::isAllClear);
    Cursor cursor = regions.await(regions.node("n1").missionTier().queries().now());

    regions.machine("w-1").radio().jam();
    regions.burn(WEST);
    regions.takeOver("west", regions.node("n4"));
    regions.order(regions.any("west"), Restores.resume());
    regions.intoNextWindow(13_000);
    assertThat(lifted).map(this::westAt).allMatch(Verdict::isUnavailable);

    if (robotIsLost) {
      regions.order(regions.any("west"), MissionChanges.end("w-1", MissionChanges.SOON, true));
    } else {
      regions.machine("w-1").radio().up();
    }
    regions.intoNextWindow(33_000);
    List<Verdict> feed =
        feedAfter(cursor).stream().filter(one -> one.rule() == 0 && one.place() == 0).toList();
    for (long ms : lifted) {
      assertThat(westAt(ms)).matches(robotIsLost ? Verdict::isUnavailable : Verdict::isAllClear);
      assertThat(covering(feed, ms))
          .allMatch(record -> record.isUnavailable() || record.isAllClear());
    }
    assertThat(List.of(westAt(blindMs), covering(feed, blindMs).getLast()))
        .allMatch(blind -> blind.answer() == Answer.UNKNOWN && blind.settled())
        .allMatch(blind -> blind.isUnavailable() == robotIsLost);
  }

  @Test
  void theFeedCallsADoubtUnknownOnlyOnceItsAgentIsHeardPastTheOldEpoch() {
    regions.cutOff(WEST);
    long blindMs = goBlind();
    regions.burn(WEST);
    regions.takeOver("west", regions.node("n4"));
    Cursor cursor = regions.await(regions.any("west").missionTier().queries().now());
    regions.intoNextWindow(33_000);
    regions.machine("w-1").radio().jam();
    regions.order(regions.any("west"), Restores.resume());
    regions.intoNextWindow(13_000);
    regions.machine("n4").restart();
    regions.machine("n5").restart();
    regions.machine("n6").restart();
    regions.machine("w-1").radio().up();
    regions.intoNextWindow(23_000);

    assertThat(covering(feedAfter(cursor), blindMs))
        .filteredOn(one -> one.rule() == 0 && one.place() == 0 && one.settled())
        .extracting(Verdict::isUnavailable)
        .containsExactly(true, false);
    assertThat(westAt(blindMs)).matches(blind -> blind.settled() && !blind.isUnavailable());
  }

  @Test
  void aBreachOfLimitsThatTheMirrorLacksIsUnavailableAndNotAbsent() {
    regions.cutOff(WEST);
    long brokenMs = regions.intoNextWindow(2000);
    regions.robot("w-3").collect("a kind that it lacks", "west");
    world.runFor(1000);
    assertThat(regions.place(regions.node("n1"), Verdict.LIMITS, "w-3").get(brokenMs))
        .extracting(Verdict::answer)
        .isEqualTo(Answer.VIOLATION);

    regions.burn("n1", "n2", "n3", "w-3");
    regions.takeOver("west", regions.node("n4"));
    regions.order(regions.any("west"), Restores.resume());
    long laterMs = regions.intoNextWindow(33_000);

    NavigableMap<Long, Verdict> limits = regions.place(regions.any("west"), Verdict.LIMITS, "w-3");
    assertThat(limits.get(brokenMs)).isNotNull().matches(Verdict::isUnavailable);
    assertThat(limits.tailMap(laterMs)).isEmpty();
    assertThat(regions.place(regions.any("west"), Verdict.LIMITS, "w-1")).isEmpty();
  }

  @Test
  void aRegionThatWasOnlyCutOffStopsAndHandsOverWhatOnlyItHas() {
    regions.cutOff(WEST);
    regions.takeOver("west", regions.node("n4"));
    regions.order(regions.any("west"), Restores.resume());
    long brokenMs = breakTheRule();
    regions.intoNextWindow(23_000);
    NavigableMap<Long, Verdict> shown = regions.site(regions.node("n1"), "west");
    RangeSet acknowledged = regions.robot("w-3").acknowledged.copy();
    regions.burn("w-3");
    world.network().heal();

    regions.await(
        "the old epoch's end", 5000, regions.node("n1").guard().orElseThrow().superseded()::isDone);
    Cursor cursor = regions.await(regions.node("n1").missionTier().queries().now());
    assertThat(westAt(brokenMs)).matches(Verdict::isUnavailable);
    long afterMs = regions.intoNextWindow(23_000);
    shown
        .headMap(shown.lastKey())
        .forEach(
            (ms, verdict) ->
                assertThat(westAt(ms))
                    .extracting(Verdict::answer, Verdict::evidence, Verdict::contradicted)
                    .containsExactly(verdict.answer(), Evidence.COMPLETE, false));
    assertThat(acknowledged.minus(regions.robot("w-3").storedAt(regions.any("west"))).isEmpty())
        .isTrue();
    assertThat(regions.robot("w-1").storedAt(regions.any("west")).max())
        .isGreaterThan(regions.robot("w-1").storedAt(regions.node("n1")).max() + 50);
    assertThat(regions.site(regions.node("n1"), "west").tailMap(afterMs).values())
        .noneMatch(Verdict::settled);
    assertThat(regions.any("west").control().current().audit())
        .filteredOn(entry -> entry.changes().contains("nothing is left on it"))
        .hasSize(3);
    assertThat(feedAfter(cursor))
        .anyMatch(record -> record.fromMs() <= afterMs && afterMs < record.toMs());
  }

  /** The old epoch changes the rule by an order that the new one never gets. */
  @ParameterizedTest
  @CsvSource({"a b c, true, VIOLATION", "a b c, false, VIOLATION", "a, true, CLEAR"})
  void whereTheEpochsDifferTheVerdictIsMarked(
      String formerKinds, boolean decidedFirst, Answer answer) {
    regions.order(regions.node("n1"), ThreeRegions.NOTE);
    regions.cutOff(WEST);
    Administration.Change change =
        (current, nowMs) -> {
          Mission stated = StatedMission.latest(current.mission());
          List<RuleSpec> rules = new ArrayList<>(stated.rules());
          rules.set(
              0,
              new RuleSpec(
                  "jigsaw",
                  "collection",
                  RuleSpec.Scope.REACH,
                  rules.getFirst().places(),
                  10_000,
                  List.of(formerKinds.split(" "))));
          return MissionChanges.apply(stated.withRules(rules), MissionChanges.SOON)
              .applyTo(current, nowMs);
        };
    regions.await(
        regions
            .node("n1")
            .control()
            .commit(new Order("lost", "a test", "change", "to see"), change));
    world.runFor(20_000);
    long windowMs = regions.intoNextWindow(2000);
    regions.robot("w-1").collect("a", "west");
    if (answer == Answer.VIOLATION) {
      regions.robot("w-3").collect("b", "west");
    }
    regions.intoNextWindow(13_000);
    assertThat(regions.site(regions.node("n1"), "west").get(windowMs))
        .matches(former -> former.settled() && former.answer() != answer);

    Stream.of(WEST).forEach(node -> regions.machine(node).crash());
    world.network().heal();
    regions.takeOver("west", regions.node("n4"));
    Cursor cursor = regions.await(regions.any("west").missionTier().queries().now());
    for (boolean resumes : List.of(decidedFirst, !decidedFirst)) {
      if (resumes) {
        regions.order(regions.any("west"), Restores.resume());
      } else {
        Stream.of(WEST).forEach(node -> regions.machine(node).restart());
      }
      world.runFor(25_000);
    }
    assertThat(westAt(windowMs))
        .matches(
            marked ->
                marked.answer() == answer && marked.contradicted() && !marked.events().isEmpty());
    assertThat(feedAfter(cursor))
        .anyMatch(record -> record.contradicted() && record.fromMs() == windowMs);
    assertThat(westAt(windowMs - 10_000)).matches(Verdict::isAllClear);
  }

  @Test
  void aFormerNodeThatIsRevokedIsNotBelieved() {
    regions.cutOff(WEST);
    regions.takeOver("west", regions.node("n4"));
    long brokenMs = breakTheRule();
    regions.burn("w-3");
    for (String node : WEST) {
      regions.order(
          regions.any("west"), (current, _) -> Succession.distrust(current, node).orElseThrow());
    }
    regions.order(regions.any("west"), Restores.resume());
    world.network().heal();
    world.runFor(20_000);
    assertThat(westAt(brokenMs)).matches(Verdict::isUnavailable);
  }

  /** New members of the shard may take long to catch up, as with a month's ledger. */
  @ParameterizedTest
  @ValueSource(longs = {0, 25_000})
  void itIsHandedBackToNewMachinesWithNoVerdictLate(long catchUpMs) {
    long brokenMs = breakTheRule();
    regions.burn(WEST);
    regions.takeOver("west", regions.node("n4"));
    regions.order(regions.any("west"), Restores.resume());
    assertClearsSoon("west");
    List<String> standIns =
        Partners.inService(regions.entryOf("west")).map(Placement.Node::name).toList();
    Node standIn = regions.node(standIns.getFirst());
    for (int number = 10; number <= 12; number++) {
      regions.order(standIn, NodeChanges.add(ThreeRegions.at(number)));
    }
    List.of("n10", "n11", "n12")
        .forEach(node -> regions.boot(node, "west", standIn.control().current().placement()));
    long caughtUpMs = world.wallMs() + catchUpMs;
    world
        .network()
        .dropIf(
            (_, to, topic, _) ->
                to >= SimProcess.machineOf("n10")
                    && topic.contains("raft-shard-0")
                    && world.wallMs() < caughtUpMs);
    standIns.forEach(name -> regions.order(standIn, NodeChanges.drain(name)));
    for (int window = 0; NodeChanges.hasPlannedMoves(standIn.control().current()); window++) {
      assertThat(regions.site(standIn, "west").get(regions.intoNextWindow(2000) - 20_000))
          .matches(Verdict::isAllClear);
      assertThat(window).isLessThan(12);
    }
    standIns.forEach(name -> regions.order(regions.node("n10"), NodeChanges.revoke(name)));
    assertClearsSoon("west");
    regions.awaitMirrored("west");

    assertThat(standIns).allMatch(name -> regions.running(name).isEmpty());
    assertThat(regions.entryOf("west").host()).isEqualTo("west");
    assertThat(westAt(brokenMs).answer()).isEqualTo(Answer.VIOLATION);
    assertThat(
            regions
                .robot("w-1")
                .acknowledged
                .copy()
                .minus(regions.robot("w-1").storedAt(regions.node("n11")))
                .isEmpty())
        .isTrue();
  }

  @Test
  void anAgentThatHasNeverLinkedFollowsToo() {
    ThreeRegions late = new ThreeRegions(2, Borderland.agent(ThreeRegions.JAMMED, "west", 20, 300));
    late.burn(WEST);
    late.takeOver("west", late.node("n4"));
    assertThat(late.robot(ThreeRegions.JAMMED).acknowledged).matches(RangeSet::isEmpty);

    late.machine(ThreeRegions.JAMMED).radio().up();

    late.await("the agent", 30_000, () -> late.robot(ThreeRegions.JAMMED).acknowledged.contains(1));
  }

  @Test
  void agentsFollowAlsoFromNodesThatTakeCallsAndHang() {
    Stream.of(WEST).forEach(node -> regions.machine(node).pause());
    long orderMs = regions.takeOver("west", regions.node("n4")).atMs();
    long before = regions.robot("w-1").acknowledged.max();
    regions.await(
        "the agent",
        orderMs + 30_000 - world.wallMs(),
        () -> regions.robot("w-1").acknowledged.max() > before);
  }

  @Test
  void aViolationThatItHadShownAtANeighboursPlaceIsUnavailableThere() {
    ThreeRegions border =
        new ThreeRegions(
            2,
            Borderland.agent("e-2", "east", Borderland.BORDER_M + 30, 300),
            Borderland.agent("w-2", "west", Borderland.BORDER_M - 40, 300));
    border.cutOff(WEST);
    long brokenMs = border.intoNextWindow(2000);
    List.of("a", "b").forEach(kind -> border.robot("w-2").collect(kind, "border"));
    border.world.runFor(1000);
    assertThat(border.site(border.node("n1"), "border").get(brokenMs))
        .extracting(Verdict::answer)
        .isEqualTo(Answer.VIOLATION);
    border.burn("n1", "n2", "n3", "w-2");
    border.takeOver("west", border.node("n4"));
    assertThat(border.site(border.node("n5"), "border").get(brokenMs))
        .matches(Verdict::isUnavailable);

    border.order(border.any("west"), Restores.resume());
    border.order(border.any("west"), MissionChanges.end("w-2", MissionChanges.SOON, true));
    border.intoNextWindow(23_000);
    assertThat(border.site(border.node("n5"), "border").get(brokenMs))
        .matches(lost -> lost.isUnavailable() && lost.evidence() == Evidence.LOST);
  }

  @Test
  void soIsOneThatItShowedThereAsItRanOnBehindACut() {
    ThreeRegions border =
        new ThreeRegions(
            2,
            Borderland.agent("e-2", "east", Borderland.BORDER_M + 30, 300),
            Borderland.agent("w-2", "west", Borderland.BORDER_M - 40, 300));
    border.cutOff(WEST);
    border.takeOver("west", border.node("n4"));
    border.order(border.any("west"), Restores.resume());
    border.intoNextWindow(12_000);
    long brokenMs = border.intoNextWindow(2000);
    List.of("a", "b").forEach(kind -> border.robot("w-2").collect(kind, "border"));
    border.world.runFor(1000);
    assertThat(border.site(border.node("n1"), "border").get(brokenMs))
        .extracting(Verdict::answer)
        .isEqualTo(Answer.VIOLATION);
    border.burn("w-2");

    border.world.network().heal();
    border.await(border.node("n1").guard().orElseThrow().superseded());

    assertThat(border.site(border.node("n5"), "border").get(brokenMs))
        .matches(Verdict::isUnavailable);
    border.intoNextWindow(23_000);
    assertThat(border.site(border.node("n5"), "border").get(brokenMs))
        .extracting(Verdict::answer)
        .isEqualTo(Answer.VIOLATION);
  }

  @Test
  void aLogIsNotWholeUntilItHasAllThatTheOldEpochAcknowledged() {
    long mirroredMs = regions.intoNextWindow(3000);
    regions.cutOff(WEST);
    regions.takeOver("west", regions.node("n4"));
    regions.order(regions.any("west"), Restores.resume());
    regions.intoNextWindow(14_000);
    assertThat(isWhole("w-1", mirroredMs)).isTrue();
    assertThat(isWhole("w-1", Mission.NO_END)).isFalse();

    regions.burn("n1", "n2", "n3", "w-3");
    RangeSet acknowledged = regions.robot("w-1").acknowledged.copy();
    regions.await("the log", 30_000, () -> isWhole("w-1", Mission.NO_END));

    assertThat(acknowledged.minus(regions.robot("w-1").storedAt(regions.any("west"))))
        .matches(RangeSet::isEmpty);
    assertThat(isWhole("w-3", Mission.NO_END)).isFalse();
    regions.order(regions.any("west"), MissionChanges.end("w-3", MissionChanges.SOON, true));
    assertThat(isWhole("w-3", Mission.NO_END)).isTrue();
  }

  private boolean isWhole(String robot, long toMs) {
    return regions.await(
            regions
                .any("west")
                .awaitedLogs()
                .stateOf(regions.robot(robot).index, 1, Long.MAX_VALUE, 0, toMs))
        == AwaitedLogs.State.WHOLE;
  }

  private Verdict westAt(long windowMs) {
    return Objects.requireNonNull(regions.site(regions.any("west"), "west").get(windowMs));
  }

  private List<Verdict> feedAfter(Cursor cursor) {
    MissionQueries queries = regions.any("west").missionTier().queries();
    Cursor end = regions.await(queries.now());
    Feed feed = queries.feed(cursor);
    List<Verdict> records = new ArrayList<>();
    for (Cursor at = cursor; at.history() < end.history() || !at.covers(end); ) {
      Feed.Page page = regions.await(feed.next());
      page.items().forEach(item -> records.add(item.verdict()));
      at = page.cursor();
    }
    return records;
  }

  private static List<Verdict> covering(List<Verdict> records, long timeMs) {
    return records.stream().filter(one -> one.fromMs() <= timeMs && timeMs < one.toMs()).toList();
  }

  /** Returns the start of the window in which w-1 was blind, once that has settled. */
  private long goBlind() {
    long windowMs = regions.intoNextWindow(2000);
    regions.robot("w-1").goBlind();
    regions.intoNextWindow(23_000);
    assertThat(westAt(windowMs).evidence()).isEqualTo(Evidence.LOST);
    return windowMs;
  }

  private long breakTheRule() {
    long windowMs = regions.intoNextWindow(2000);
    regions.robot("w-1").collect("a", "west");
    regions.robot("w-3").collect("b", "west");
    world.runFor(1000);
    return windowMs;
  }

  private void assertClearsSoon(String region) {
    long startMs = regions.intoNextWindow(33_000) + 20_000;
    assertThat(regions.site(regions.any(region), region).get(startMs)).matches(Verdict::isAllClear);
  }

  private void assertRefused(String cause) {
    assertThatThrownBy(() -> regions.takeOver("west", regions.node("n4")))
        .hasRootCauseInstanceOf(RefusedChangeException.class)
        .hasMessageContaining(cause);
  }

  private long worstLagMs() {
    long worstMs = 0;
    for (int look = 0; look < 200; look++) {
      world.runFor(100);
      worstMs =
          Math.max(
              worstMs,
              world.wallMs() - regions.node("n3").guard().orElseThrow().status().throughMs());
    }
    return worstMs;
  }
}
