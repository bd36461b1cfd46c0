package jigsaw.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.OptionalLong;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import jigsaw.control.admin.Outcome;
import jigsaw.control.orders.MissionApplication;
import jigsaw.control.orders.MissionChanges;
import jigsaw.control.orders.RetentionSetting;
import jigsaw.core.change.FilesBasis;
import jigsaw.core.change.StatedMission;
import jigsaw.core.log.LogBase;
import jigsaw.core.log.RangeSet;
import jigsaw.core.sample.Borderland;
import jigsaw.core.sample.Field;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.Roster;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Evidence;
import jigsaw.core.verdict.Verdict;
import jigsaw.host.sim.World;
import org.junit.jupiter.api.Test;

/** A zone of west's, with a budget of 100 in 5 s, in which w-2 and east's e-2 stand. */
class SharedZoneTest {
  private static final long WINDOW_MS = ThreeRegions.WINDOW_MS;

  private final ThreeRegions regions = ThreeRegions.withBorder();
  private final World world = regions.world;

  /** The start of the window in which each test begins. */
  private final long fromMs;

  SharedZoneTest() {
    PlaceSpec wide = new PlaceSpec("wide", Field.square(900, -600, 1200), 100).inRegion("west");
    UnaryOperator<RuleSpec> added =
        rule ->
            rule.name().equals("radio")
                ? rule.withPlaces(Stream.concat(rule.places().stream(), Stream.of(wide)).toList())
                : rule;
    UnaryOperator<Mission> stated = own -> own.withRules(own.rules().stream().map(added).toList());
    regions.order(
        "west",
        new MissionApplication(
            slice -> stated.apply(StatedMission.latest(slice)),
            new FilesBasis.Overwrite(),
            false,
            MissionChanges.SOON));
    fromMs = regions.slice("west").history().latestFromMs() + WINDOW_MS;
    world.runFor(fromMs + 200 - world.wallMs());
  }

  @Test
  void aGuestThatIsCutOffHoldsUpNoBreachThatTheOwnersAgentsProve() {
    regions.robot("e-2").emit(10);
    world.runFor(1000);
    regions.cutOff("east");
    world.runFor(2000);
    regions.robot("w-2").emit(95);
    world.runFor(1000);
    regions.robot("w-2").emit(10);
    world.runFor(2000);
    assertThat(verdict().answer()).isEqualTo(Answer.VIOLATION);
  }

  @Test
  void aBreachAcrossTheBorderOutlastsTheLossOfBothLeaders() {
    for (String region : List.of("west", "east")) {
      int leader = regions.any(region).missionTier().groups().getFirst().leader();
      world.machine(ThreeRegions.machinesOf(region).get(leader)).kill();
    }
    emitOnBothSides();
    world.runFor(3000);
    assertThat(verdict().events()).hasSize(2);
    world.runFor(WINDOW_MS);
    assertThat(verdict().evidence()).isEqualTo(Evidence.COMPLETE);
  }

  @Test
  void aRegionKeepsTheEventsThatItsNeighboursViolationNames() {
    regions.order(
        "east",
        (current, _) ->
            new Outcome(RetentionSetting.with(current, OptionalLong.of(10_000)), List.of()));
    long emittedMs = world.wallMs();
    emitOnBothSides();
    world.runFor(12 * WINDOW_MS);
    long named =
        regions.verdict("west", "wide", emittedMs).orElseThrow().events().stream()
            .filter(range -> regions.slice("west").isGuest(range.agent()))
            .findFirst()
            .orElseThrow()
            .first();
    int guest = new Roster(regions.slice("east")).agentNamed("e-2");
    RangeSet expired =
        regions.await(regions.any("east").squads().base(guest)).orElseThrow().expiredEvents();
    assertThat(expired.max()).as("the last event that has expired").isGreaterThan(named);
    assertThat(expired.contains(named)).isFalse();
  }

  @Test
  void aRegionThatIsAwayHoldsBackOnlyTheSquadsInReachOfWhatTheyShare() {
    for (String region : List.of("west", "east")) {
      double eastM = region.equals("west") ? -1000 : 4000;
      regions.order(
          region,
          BorderOrdersTest.row(
              Borderland.agent(region + "-inland", region, eastM, 100)
                  .withGroups(region + "-inland", region)));
      regions.order(region, BorderOrdersTest.zone(region + "-inland", eastM, 100));
      regions.startRobot(region, region + "-inland");
      regions.order(
          region,
          (current, _) ->
              new Outcome(RetentionSetting.with(current, OptionalLong.of(10_000)), List.of()));
    }
    regions.cutOff("east");
    long cutMs = world.wallMs();
    world.runFor(28 * WINDOW_MS);

    assertThat(expiredThroughMs("west", "west-inland")).isGreaterThan(cutMs + 4 * WINDOW_MS);
    assertThat(expiredThroughMs("east", "east-inland")).isGreaterThan(cutMs + 4 * WINDOW_MS);
    assertThat(expiredThroughMs("west", "w-2")).isLessThan(cutMs);
    assertThat(expiredThroughMs("east", "e-2")).isLessThan(cutMs);
  }

  private long expiredThroughMs(String region, String name) {
    int agent = new Roster(regions.slice(region)).agentNamed(name);
    return regions
        .await(regions.any(region).squads().base(agent))
        .map(LogBase::throughMs)
        .orElse(0L);
  }

  private void emitOnBothSides() {
    regions.robot("w-2").emit(60);
    regions.robot("e-2").emit(60);
  }

  private Verdict verdict() {
    return regions.verdict("west", "wide", fromMs).orElseThrow();
  }
}
