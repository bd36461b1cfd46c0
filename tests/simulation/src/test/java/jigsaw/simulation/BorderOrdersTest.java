package jigsaw.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import jigsaw.api.configuration.AuditEntry;
import jigsaw.api.feed.Selection;
import jigsaw.control.admin.Administration;
import jigsaw.control.orders.KeyChanges;
import jigsaw.control.orders.MissionApplication;
import jigsaw.control.orders.MissionChanges;
import jigsaw.control.orders.Plans;
import jigsaw.control.orders.StandDownOrders;
import jigsaw.control.placement.Restores;
import jigsaw.control.region.RegionAwayException;
import jigsaw.core.change.FilesBasis;
import jigsaw.core.change.StatedMission;
import jigsaw.core.sample.Borderland;
import jigsaw.core.sample.Field;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Fix;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.Roster;
import jigsaw.core.spec.RosterHistory;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.ServicePeriod;
import jigsaw.core.spec.Span;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Limit;
import jigsaw.core.verdict.Verdict;
import jigsaw.host.sim.Drive;
import jigsaw.host.sim.Machine;
import jigsaw.host.sim.World;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Orders that concern other regions, and the schedules that would break a naive protocol. */
@Tag("slow")
class BorderOrdersTest {
  private static final long WINDOW_MS = ThreeRegions.WINDOW_MS;

  private final ThreeRegions regions = ThreeRegions.withBorder();
  private final World world = regions.world;

  @Test
  void aRegionThatIsCutOffTakesItsOwnOrdersAndRefusesSharedOnes() {
    regions.cutOff("west");
    regions.order("west", row(Borderland.agent("w-3", "west", 100, 200)));
    regions.order("west", zone("yard", -200, 50));
    regions.order("west", row(Borderland.agent("w-2", "west", 1000, 600)));
    regions.order(
        "west",
        KeyChanges.revoke("w-2", ThreeRegions.keyOf("another").publicBase64(), World.START_MS));
    regions.order("west", MissionChanges.end("w-2", MissionChanges.SOON, true));
    int version = regions.slice("west").version();

    for (Administration.Change shared :
        List.of(
            row(Borderland.agent("w-1", "west", 0, 2000)),
            zone("border", Borderland.BORDER_M, 500),
            zone("new", 1400, 5))) {
      assertThatThrownBy(() -> regions.order("west", shared))
          .hasCauseInstanceOf(RegionAwayException.class)
          .hasMessageContaining("east");
    }
    assertThat(regions.slice("west").version()).isEqualTo(version);

    world.network().heal();
    regions.await(() -> guest("east", "w-2").service().lost());
    assertThat(guest("east", "w-2")).isEqualTo(guest("west", "w-2"));
    assertThat(regions.slice("east").trustedUntilMs(0)).isEqualTo(World.START_MS);
    world.runFor(5000);
    long revision = regions.configuration("east").revision();
    world.runFor(10_000);
    assertThat(regions.configuration("east").revision())
        .as("regions that agree are quiet")
        .isEqualTo(revision);
  }

  private static StandDownOrders servingPeriodOrdersFor(String agent) {
    return new StandDownOrders(
        List.of(agent),
        "",
        MissionChanges.SOON,
        _ -> {
          throw new IllegalStateException("no shard is asked");
        });
  }

  /** The cell has room for f-1 alone, and lies far beyond the range of w-1. */
  @Test
  void aStoodDownRobotIsCarriedPastAFarCellFreelyAndCountsInsideIt() {
    regions.order("west", servingPeriodOrdersFor("w-1").standDown(true, 0));
    world.runFor(2 * WINDOW_MS);
    long carriedMs = regions.intoNextWindow(0);
    for (double eastM = 100; eastM < Borderland.FAR_M; eastM += 1000) {
      regions.robot("w-1").jumpTo(eastM);
      world.runFor(500);
    }
    long enteredMs = regions.intoNextWindow(1000);
    regions.robot("w-1").jumpTo(Borderland.FAR_M);
    world.runFor(3 * WINDOW_MS);

    NavigableMap<Long, Verdict> cell = regions.place(regions.any("far"), 2, "far");
    assertThat(cell.subMap(carriedMs, enteredMs).values()).hasSize(2).allMatch(Verdict::isAllClear);
    assertThat(cell.subMap(enteredMs, enteredMs + 3 * WINDOW_MS).values())
        .extracting(Verdict::answer)
        .containsExactly(Answer.VIOLATION, Answer.VIOLATION, Answer.VIOLATION);
    assertThat(
            regions.scan(
                regions.any("west"), new Selection(Verdict.LIMITS, "w-1", 0, Mission.NO_END)))
        .noneMatch(record -> record.answer() == Answer.VIOLATION);
  }

  @Test
  void anAgentIsStoodDownDuringACutButResumedOnlyOnceItsNewNeighbourHasHeard() {
    StandDownOrders orders = servingPeriodOrdersFor("w-1");
    Administration.Change resume =
        orders.resume(new Fix(0, Field.lat(0), Field.lon(Borderland.EAST_M)), 100);
    regions.cutOff("west");

    regions.order("west", orders.standDown(true, 0));
    world.runFor(3 * WINDOW_MS);
    assertThatThrownBy(() -> regions.order("west", resume))
        .hasCauseInstanceOf(RegionAwayException.class)
        .hasMessageContaining("east");
    world.network().heal();
    world.runFor(3 * WINDOW_MS);
    regions.order("west", resume);
    regions.cutOff("west");

    long resumesMs = guest("east", "w-1").service().standDowns().all().getLast().untilMs();
    world.runFor(resumesMs + 2 * WINDOW_MS - world.wallMs());
    expect(Answer.CLEAR, "east", "east", resumesMs - WINDOW_MS - 1);
    expect(Answer.UNKNOWN, "east", "east", resumesMs);
  }

  @Test
  void noRegionChangesWhatIsAnothers() {
    for (Administration.Change foreign :
        List.of(
            MissionChanges.end("w-2", MissionChanges.SOON, false),
            row(Borderland.agent("w-9", "west", 3000, 10)),
            zone("border", 1450, 1),
            KeyChanges.revoke(
                "w-2", ThreeRegions.keyOf("another").publicBase64(), World.START_MS))) {
      assertThatThrownBy(() -> regions.order("east", foreign))
          .hasMessageContaining("homed in west");
    }
  }

  @Test
  void aNewAgentBlocksItsNeighboursPlaceFromItsFirstWindowAndOnlyThatRegionIsAsked() {
    regions.cutOff("far");
    regions.order("west", row(Borderland.agent("w-3", "west", Borderland.EAST_M, 100)));
    regions.cutOff("west");
    long joinsMs = guest("east", "w-3").service().joinsMs();
    world.runFor(joinsMs + 2 * WINDOW_MS - world.wallMs());

    expect(Answer.CLEAR, "east", "east", joinsMs - 1);
    expect(Answer.UNKNOWN, "east", "east", joinsMs);
    assertThat(openZones("west")).containsKey("east");
  }

  @Test
  void aCutInTheMiddleOfAnOrderHoldsUpOnlyThePlacesThatItConcerns() {
    CompletableFuture<AuditEntry> order =
        regions.give("west", row(Borderland.agent("w-4", "west", Borderland.EAST_M, 100)));
    regions.await(() -> new Roster(regions.slice("east")).agentNamed("w-4") >= 0);
    regions.cutOff("east");
    regions.order("east", zone("yard", Borderland.EAST_M + 250, 100));
    world.runFor(4 * WINDOW_MS);
    long lastMs = world.wallMs() - 2 * WINDOW_MS;

    assertThat(order).isCompletedExceptionally();
    expect(Answer.CLEAR, "west", "west", lastMs);
    expect(Answer.CLEAR, "east", "yard", lastMs);
    expect(Answer.UNKNOWN, "east", "east", lastMs);

    world.network().heal();
    world.runFor(2 * WINDOW_MS);
    expect(Answer.CLEAR, "east", "east", lastMs);
  }

  @Test
  void aRegionThatMissesTheOutcomeProvesNothingUnderTheOldBudget() {
    regions.order("east", row(Borderland.agent("e-3", "east", Borderland.BORDER_M, 50)));
    regions.startRobot("east", "e-3");
    world.runFor(2 * WINDOW_MS);
    long beforeMs = emitOverTheFirstBudget();

    CompletableFuture<AuditEntry> raise =
        regions.give("west", zone("border", Borderland.BORDER_M, 1000));
    regions.await(raise);
    regions.cutOff("east");
    world.runFor(2 * WINDOW_MS);
    long afterMs = emitOverTheFirstBudget();

    expect(Answer.VIOLATION, "east", "border", beforeMs);
    assertThat(regions.verdict("east", "border", afterMs).map(Verdict::answer))
        .isNotEqualTo(Optional.of(Answer.VIOLATION));
    world.network().heal();
    regions.await(() -> openZones("east").containsKey("border"));
    assertThat(openZones("east").get("border")).isEqualTo(openZones("west").get("border"));
  }

  @Test
  void anOrderWhoseNodeDiesIsUndoneEverywhere() {
    var _ = regions.give("west", zone("border", Borderland.BORDER_M, 1000));
    regions.await(() -> !openZones("east").containsKey("border"));
    world.machine(0).crash();
    regions.await(() -> openZones("east").containsKey("border"));
    assertThat(Stream.of("west", "east").map(region -> openZones(region).get("border")))
        .extracting(PlaceSpec::limit)
        .containsOnly(100L);
  }

  /** West then says just what it said before the order. */
  @Test
  void anOrderThatComesAndGoesBetweenTwoOfANeighboursQuestionsIsUndoneThere() {
    world.runFor(100);
    CompletableFuture<AuditEntry> order =
        regions.give("west", row(Borderland.agent("w-3", "west", 1000, 700)));
    regions.await(() -> new Roster(regions.slice("east")).agentNamed("w-3") >= 0);
    regions.cutOff("east");
    regions.await(order::isCompletedExceptionally);
    world.runFor(1000);
    world.network().heal();
    world.runFor(2 * WINDOW_MS);

    assertThat(guest("east", "w-3").service()).matches(ServicePeriod::leaves);
  }

  /** Neither home has heard of the other, and they meet only on the ground of a third. */
  @ParameterizedTest
  @ValueSource(ints = {-1000, -3, 0, 3, 1000})
  void anAgentAndAPlaceThatAreAddedAtOnceFindEachOther(int placeLaterMs) {
    List<CompletableFuture<AuditEntry>> orders = new ArrayList<>();
    world.after(
        1000,
        () -> orders.add(regions.give("west", row(Borderland.agent("w-3", "west", 8000, 100)))));
    world.after(
        1000 + placeLaterMs, () -> orders.add(regions.give("far", zone("outpost", 8000, 100))));
    regions.await(() -> orders.size() == 2);
    orders.forEach(regions::await);

    assertThat(regions.slice("far").agents()).extracting(AgentSpec::name).contains("w-3");
    regions.await(() -> openZones("west").containsKey("outpost"));
  }

  @Test
  void aNewPlaceGetsTheAgentsThatOnceCouldReachIt() {
    regions.order("west", MissionChanges.end("w-1", MissionChanges.SOON, false));
    world.runFor(2 * WINDOW_MS);
    regions.order("far", zone("outpost", 100, 100));
    assertThat(guest("far", "w-1")).isEqualTo(guest("west", "w-1"));
  }

  @Test
  void aPlanNeedsTheNeighbourWhenItIsMadeAndNotWhenItComes() {
    long fromMs = World.START_MS + 8 * WINDOW_MS;
    regions.order(
        "west", edit(fromMs, own -> withRow(own, Borderland.agent("w-2", "west", 1000, 2500))));
    regions.cutOff("west");
    world.runFor(fromMs + 2 * WINDOW_MS - world.wallMs());

    assertThat(guest("east", "w-2")).isEqualTo(guest("west", "w-2"));
    assertThat(guest("west", "w-2").amendedMs()).isEqualTo(fromMs);
    expect(Answer.CLEAR, "west", "west", fromMs);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRegionThatIsCutOffJudgesByAPlanUnlessItWasCancelled(boolean cancelled) {
    regions.order("east", row(Borderland.agent("e-3", "east", Borderland.BORDER_M, 50)));
    regions.startRobot("east", "e-3");
    long fromMs = World.START_MS + 6 * WINDOW_MS;
    regions.order(
        "west",
        edit(
            fromMs,
            own ->
                own.withRules(
                    own.rules().stream()
                        .map(
                            rule -> rule.withEachPlace(place -> place.withLimit(place.limit() / 2)))
                        .toList())));
    world.runFor(2000);
    if (cancelled) {
      regions.order("west", Plans.cancel(regions.configuration("west").plans().getFirst().id()));
    }
    regions.cutOff("east");
    world.runFor(fromMs + 2000 - world.wallMs());
    regions.robot("e-3").emit(70);
    world.runFor(2000);

    assertThat(regions.verdict("east", "border", fromMs).map(Verdict::answer))
        .isEqualTo(cancelled ? Optional.empty() : Optional.of(Answer.VIOLATION));
  }

  @Test
  void aRestoredRegionResumesOnlyWhenEveryOtherHasRestatedItsGuests() {
    List<Machine> far = ThreeRegions.machinesOf("far").stream().map(world::machine).toList();
    List<Drive.Image> backups = far.stream().map(machine -> machine.disk().image()).toList();
    regions.order("west", row(Borderland.agent("w-3", "west", Borderland.FAR_M, 100)));
    regions.cutOff("west");
    for (Machine machine : far) {
      machine.crash();
      machine.disk().restore(backups.get(far.indexOf(machine)));
    }
    regions.restartAsRestored("far");
    regions.await(() -> Restores.doubtSinceMs(regions.any("far").control().current()).isPresent());

    assertThatThrownBy(() -> regions.order("far", Restores.resume()))
        .hasMessageContaining("west is away");
    world.network().heal();
    regions.order("far", Restores.resume());
    assertThat(guest("far", "w-3")).isEqualTo(guest("west", "w-3"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"far", "added"})
  void aCollectThatNamesAFarSiteCountsForNoSiteNearbyAndBreaksLimits(String site) {
    regions.order("far", place("jigsaw", "added", Borderland.FAR_M + 100, 0));
    world.runFor(2 * WINDOW_MS);
    long atMs = world.wallMs();
    regions.robot("w-1").collect("a", site);
    regions.robot("w-1").collect("b", site);
    world.runFor(2 * WINDOW_MS);

    assertThat(regions.verdicts("west", "west", atMs))
        .extracting(Verdict::answer)
        .containsOnly(Answer.CLEAR);
    assertThat(regions.verdicts("west", "w-1", atMs))
        .extracting(Verdict::broke)
        .containsExactly(Limit.SENSOR_RANGE);
  }

  @Test
  void aStraysPiecesProveTheirViolationAndItsRegionIsFencedForAWhile() {
    long atMs = world.wallMs();
    regions.robot("w-1").collect("a", "far");
    regions.robot("f-1").collect("b", "far");
    world.runFor(2000);

    assertThat(regions.verdicts("far", "far", atMs))
        .extracting(Verdict::answer)
        .contains(Answer.VIOLATION);
    regions.cutOff("west");
    assertThatThrownBy(() -> regions.order("far", place("jigsaw", "far", Borderland.FAR_M + 50, 0)))
        .hasMessageContaining("west is away");

    world.runFor(64 * WINDOW_MS);
    regions.order("far", place("jigsaw", "far", Borderland.FAR_M + 50, 0));
    assertThat(regions.slice("west").rules().getFirst().places())
        .filteredOn(site -> site.name().equals("far"))
        .singleElement()
        .matches(copy -> copy.span().toMs() < world.wallMs());
  }

  @Test
  void staysAtACellCountThoughItsNewTermsArriveLate() {
    regions.order("east", row(Borderland.agent("e-3", "east", Borderland.BORDER_M, 50)));
    regions.startRobot("east", "e-3");
    world.runFor(2 * WINDOW_MS);
    regions.order("west", place("crowding", "border", Borderland.BORDER_M, 0));
    regions.cutOff("east");
    world.runFor(4 * WINDOW_MS);
    long atMs = world.wallMs() - 2 * WINDOW_MS;
    world.network().heal();
    world.runFor(2 * WINDOW_MS);

    assertThat(regions.verdicts("west", "border", atMs))
        .extracting(Verdict::answer)
        .containsExactly(Answer.CLEAR, Answer.CLEAR, Answer.VIOLATION);
  }

  private long emitOverTheFirstBudget() {
    long atMs = world.wallMs();
    regions.robot("e-3").emit(200);
    world.runFor(WINDOW_MS);
    return atMs + 1000;
  }

  private void expect(Answer answer, String region, String zone, long timeMs) {
    Verdict shown = regions.verdict(region, zone, timeMs).orElseThrow();
    assertThat(shown.answer()).as("at %d: %s", timeMs, shown).isEqualTo(answer);
  }

  private RosterHistory guest(String region, String name) {
    return regions.slice(region).rosterHistory(new Roster(regions.slice(region)).agentNamed(name));
  }

  private Map<String, PlaceSpec> openZones(String region) {
    return regions.slice(region).rules().stream()
        .filter(rule -> rule.name().equals("radio"))
        .flatMap(rule -> rule.places().stream())
        .filter(place -> place.span().open())
        .collect(
            Collectors.toMap(
                PlaceSpec::name,
                place -> place.during(new Span(0, place.span().fromMs(), Mission.NO_END))));
  }

  static Administration.Change row(AgentSpec row) {
    return edit(MissionChanges.SOON, own -> withRow(own, row));
  }

  private static Mission withRow(Mission own, AgentSpec row) {
    return own.withAgents(
        Stream.concat(
                own.agents().stream().filter(other -> !other.name().equals(row.name())),
                Stream.of(ThreeRegions.keyed(row)))
            .toList());
  }

  static Administration.Change zone(String name, double eastM, long under) {
    return place("radio", name, eastM, under);
  }

  private static Administration.Change place(String ofRule, String name, double eastM, long under) {
    UnaryOperator<RuleSpec> change =
        rule ->
            rule.name().equals(ofRule)
                ? rule.withPlaces(
                    Stream.concat(
                            rule.places().stream().filter(other -> !other.name().equals(name)),
                            Stream.of(Borderland.place(name, eastM, under)))
                        .toList())
                : rule;
    return edit(
        MissionChanges.SOON, own -> own.withRules(own.rules().stream().map(change).toList()));
  }

  static Administration.Change edit(long fromMs, UnaryOperator<Mission> change) {
    return new MissionApplication(
        slice -> change.apply(StatedMission.latest(slice)),
        new FilesBasis.Overwrite(),
        false,
        fromMs);
  }
}
