package jigsaw.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.configuration.Order;
import jigsaw.api.feed.Selection;
import jigsaw.api.region.RegionMap;
import jigsaw.control.admin.Administration;
import jigsaw.control.admin.Outcome;
import jigsaw.control.orders.KeyChanges;
import jigsaw.control.orders.MissionChanges;
import jigsaw.control.placement.Restores;
import jigsaw.core.change.StatedMission;
import jigsaw.core.sample.Borderland;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Evidence;
import jigsaw.core.verdict.Verdict;
import jigsaw.wire.Placement;
import jigsaw.wire.keys.RevokedKeys;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** West runs on behind a cut, with orders that its next epoch never gets, and then hands over. */
@Tag("slow")
class HandoverTest {
  private final ThreeRegions regions = new ThreeRegions(Long.getLong("seed", 1));

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBreachOfLimitsThatOnlyTheOldEpochSawIsKept(boolean resumesFirst) {
    regions.cutOff("west");
    orderBehindTheCut(
        (current, nowMs) -> {
          Mission stated = StatedMission.latest(current.mission());
          List<AgentSpec> agents = new ArrayList<>(stated.agents());
          agents.replaceAll(row -> row.name().equals("w-3") ? row.ableToDoAll(List.of("a")) : row);
          return MissionChanges.apply(stated.withAgents(agents), MissionChanges.SOON)
              .applyTo(current, nowMs);
        });
    regions.world.runFor(20_000);
    long brokenMs = regions.intoNextWindow(2000);
    regions.robot("w-3").collect("b", "west");
    regions.intoNextWindow(3000);
    Verdict shown = regions.place(regions.node("n1"), Verdict.LIMITS, "w-3").get(brokenMs);
    assertThat(shown).isNotNull();

    takeOverAndHeal(resumesFirst);

    assertThat(regions.place(regions.any("west"), Verdict.LIMITS, "w-3").get(brokenMs))
        .isEqualTo(shown);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aKeyStaysRevokedAndItsClearsStayMarked(boolean resumesFirst) {
    long stolenMs = regions.intoNextWindow(23_000);
    regions.awaitMirrored("west");
    regions.cutOff("west");
    RevokedKeys revoked =
        new RevokedKeys(
            Map.of(
                ThreeRegions.keyOf("w-1").publicBase64(),
                new RevokedKeys.Theft(stolenMs, ThreeRegions.keyOf("new").publicBase64())));
    orderBehindTheCut(KeyChanges.revokeAgain(revoked));
    regions.world.runFor(3000);
    assertThat(regions.site(regions.node("n1"), "west").get(stolenMs))
        .extracting(Verdict::answer, Verdict::evidence)
        .containsExactly(Answer.CLEAR, Evidence.LOST);

    takeOverAndHeal(resumesFirst);

    Configuration present = regions.configuration("west");
    assertThat(revoked.unknownTo(present.mission(), present.keys())).isEmpty();
    NavigableMap<Long, Verdict> windows = regions.site(regions.any("west"), "west");
    assertThat(windows.tailMap(stolenMs).values()).isNotEmpty().noneMatch(Verdict::isAllClear);
  }

  @Test
  void twoRegionsThatHaveTakenEachOtherOverBothHandOver() {
    regions.order("east", (current, _) -> new Outcome(mirroredByWest(current), List.of()));
    regions.world.runFor(5000);
    regions.burn("n7", "n8", "n9");
    regions.awaitMirrored("east");
    regions.cutOff("west");
    regions.takeOver("west", regions.node("n4"));
    regions.takeOver("east", regions.node("n1"));
    regions.world.runFor(10_000);

    regions.world.network().heal();
    regions.world.runFor(40_000);

    for (String region : List.of("west", "east")) {
      assertThat(regions.configuration(region).regionMap().regions())
          .filteredOn(entry -> entry.epoch() > 0)
          .hasSize(2);
      assertThat(regions.configuration(region).audit())
          .filteredOn(entry -> entry.changes().contains("nothing is left on it"))
          .hasSize(3);
    }
  }

  @ParameterizedTest
  @CsvSource({"radio,true", "radio,false", "noise,true", "noise,false"})
  void theVerdictsOfALostPlaceAreShown(String rule, boolean isAddedAgain) {
    regions.cutOff("west");
    orderBehindTheCut(addingZone(rule, 40));
    regions.world.runFor(20_000);
    long brokenMs = regions.intoNextWindow(2000);
    regions.robot("w-3").emit(10);
    regions.intoNextWindow(3000);
    Selection zone = new Selection(Selection.EVERY_RULE, "added", 0, brokenMs + 1);
    List<Verdict> shown = regions.scan(regions.node("n1"), zone);
    assertThat(shown).extracting(Verdict::answer).containsExactly(Answer.CLEAR, Answer.VIOLATION);
    regions.machine("w-3").crash();

    regions.takeOver("west", regions.node("n4"));
    regions.order("west", Restores.resume());
    if (isAddedAgain) {
      regions.order("west", addingZone(rule, 40));
    }
    Mission stated = StatedMission.latest(regions.slice("west"));
    regions.world.network().heal();
    regions.world.runFor(50_000);

    assertThat(regions.scan(regions.any("west"), zone))
        .usingRecursiveFieldByFieldElementComparatorIgnoringFields("rule", "place")
        .isEqualTo(shown);
    assertThat(StatedMission.latest(regions.slice("west")).rules()).isEqualTo(stated.rules());
    assertThatAllIsHandedOver();
  }

  @Test
  void aLostPlaceIsDecidedAgainThoughGuestsHaveComeWithinItsReach() {
    ThreeRegions border = ThreeRegions.withBorder();
    border.cutOff("west");
    border.await(
        border
            .node("n1")
            .control()
            .commit(new Order("lost", "a test", "change", "to see"), addingZone("radio", 1400)));
    border.robot("w-2").jumpTo(1400);
    border.world.runFor(20_000);
    long brokenMs = border.intoNextWindow(2000);
    border.robot("w-2").emit(10);
    border.world.runFor(3000);

    border.takeOver("west", border.node("n4"));
    border.order("west", Restores.resume());
    border.world.network().heal();
    border.world.runFor(50_000);

    assertThat(border.verdict("west", "added", brokenMs).orElseThrow())
        .extracting(Verdict::answer, Verdict::settled)
        .containsExactly(Answer.VIOLATION, true);
  }

  @Test
  void theViolationOfAnAgentThatOnlyTheOldEpochKnowsLeavesNoPlainClear() {
    regions.cutOff("west");
    orderBehindTheCut(
        (current, nowMs) -> {
          Mission stated = StatedMission.latest(current.mission());
          List<AgentSpec> agents = new ArrayList<>(stated.agents());
          agents.add(ThreeRegions.keyed(Borderland.agent("new", "west", 0, 300)));
          return MissionChanges.apply(stated.withAgents(agents), MissionChanges.SOON)
              .applyTo(current, nowMs);
        });
    regions.world.runFor(20_000);
    regions.startRobot("west", "new");
    long brokenMs = regions.intoNextWindow(2000);
    regions.robot("new").emit(1000);
    regions.world.runFor(3000);
    assertThat(regions.verdict("west", "west", brokenMs))
        .map(Verdict::answer)
        .contains(Answer.VIOLATION);

    regions.takeOver("west", regions.node("n4"));
    regions.order("west", Restores.resume());
    regions.world.network().heal();
    regions.world.runFor(50_000);

    assertThat(regions.verdict("west", "west", brokenMs).orElseThrow())
        .matches(now -> now.answer() == Answer.VIOLATION || now.contradicted());
    assertThat(regions.configuration("west").audit())
        .noneMatch(entry -> entry.changes().contains("nothing is left on it"));
  }

  /** Any rule but "radio" is added too, as a copy of that. */
  private static Administration.Change addingZone(String name, double eastM) {
    return (current, nowMs) -> {
      Mission stated = StatedMission.latest(current.mission());
      List<RuleSpec> rules = new ArrayList<>(stated.rules());
      RuleSpec radio =
          rules.stream().filter(rule -> rule.name().equals("radio")).findAny().orElseThrow();
      List<PlaceSpec> places = new ArrayList<>();
      if (rules.removeIf(rule -> rule.name().equals(name))) {
        places.addAll(radio.places());
      }
      places.add(Borderland.place("added", eastM, 5).inRegion("west"));
      rules.add(
          new RuleSpec(
              name, radio.type(), radio.scope(), places, radio.settings(), radio.defaultLimit()));
      return MissionChanges.apply(stated.withRules(rules), MissionChanges.SOON)
          .applyTo(current, nowMs);
    };
  }

  private static Configuration mirroredByWest(Configuration east) {
    Placement next = east.placement().withNodes(east.placement().nodes());
    RegionMap.Region entry =
        new RegionMap.Region("east", next.nodes(), next.version(), "west", 0, "east");
    return east.withPlacement(next).withRegionMap(east.regionMap().with(entry));
  }

  private void orderBehindTheCut(Administration.Change change) {
    regions.await(
        regions
            .node("n1")
            .control()
            .commit(new Order("lost", "a test", "change", "to see"), change));
  }

  private void takeOverAndHeal(boolean resumesFirst) {
    regions.takeOver("west", regions.node("n4"));
    for (boolean resumes : List.of(resumesFirst, !resumesFirst)) {
      if (resumes) {
        regions.order("west", Restores.resume());
      } else {
        regions.world.network().heal();
      }
      regions.world.runFor(35_000);
    }
    assertThatAllIsHandedOver();
  }

  private void assertThatAllIsHandedOver() {
    assertThat(regions.configuration("west").audit())
        .filteredOn(entry -> entry.changes().contains("nothing is left on it"))
        .hasSize(3);
  }
}
