package jigsaw.control.orders;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.configuration.ConfigurationDelta;
import jigsaw.api.configuration.Order;
import jigsaw.api.configuration.RefusedChangeException;
import jigsaw.control.Fleets;
import jigsaw.control.admin.Administration;
import jigsaw.control.admin.Outcome;
import jigsaw.control.placement.PlacementPlanner;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.change.FilesBasis;
import jigsaw.core.change.MissionItem;
import jigsaw.core.change.MissionItems;
import jigsaw.core.change.StatedMission;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.Span;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryFactory;

/** What {@code mission apply} does with files that several people edit, for now and for later. */
class MissionApplicationTest {
  private static final long DAY_MS = 86_400_000;

  private final Mission first = Fleets.mission(2);
  private long nowMs = DAY_MS;
  private Configuration known =
      new Configuration(first, PlacementPlanner.plan(first, Fleets.nodes(3, 1), 1));

  @Test
  void olderFilesKeepWhatTheirAuthorHasNotSeen() {
    apply(first, withAgent(withSite(first, "quay", 50), "new"), MissionChanges.SOON);

    List<String> changes = apply(first, withSite(first, "depot", 60), MissionChanges.SOON);

    assertThat(sites()).contains("quay", "depot");
    assertThat(stated().agents()).extracting(AgentSpec::name).contains("new");
    assertThat(changes)
        .contains("= place quay of jigsaw, agent new: kept, as changed since these files");
  }

  @Test
  void olderFilesAreRefusedIfBothChangesTouch() {
    apply(first, withSite(first, "quay", 50), MissionChanges.SOON);

    for (Mission files : List.of(withSite(first, "quay", 60), first.withRules(List.of()))) {
      assertThatThrownBy(() -> apply(first, files, MissionChanges.SOON))
          .isInstanceOf(RefusedChangeException.class)
          .hasMessageContaining("another order has changed");
    }
  }

  @Test
  void filesOfWhichOnlyTheVersionIsKnownMayUndoNothing() {
    Mission withQuay = withSite(first, "quay", 50);
    apply(first, withQuay, MissionChanges.SOON);
    FilesBasis older = new FilesBasis.Version(1);
    Mission withDepot = withSite(first, "depot", 60);

    assertThatThrownBy(() -> give(application(withDepot, older, false)))
        .hasMessageContainingAll("version 1", "place quay of jigsaw", "--overwrite");
    give(application(withSite(withQuay, "mill", 70), older, false));
    give(application(withDepot, new FilesBasis.Overwrite(), false));

    assertThat(sites()).contains("depot").doesNotContain("quay", "mill");
  }

  @Test
  void nobodyRetiresWithoutTheFlagOrComesBackByARow() {
    Mission fewer = first.withAgents(first.agents().subList(1, 4));
    FilesBasis basis = new FilesBasis.Version(1);

    assertThatThrownBy(() -> give(application(fewer, basis, false)))
        .hasMessageContainingAll("agent a0", "--retire");
    give(application(fewer, basis, true));

    assertThatThrownBy(() -> apply(fewer, first, MissionChanges.SOON))
        .hasMessageContainingAll("agent a0", "reenrol");
  }

  @Test
  void anEditedKeyIsRefusedAndAnOldOneIsNot() {
    Mission keyed = withAgent(first, "new");
    apply(first, keyed, MissionChanges.SOON);
    give(KeyChanges.rotate(Map.of("new", "second"), 0));
    Mission edited =
        keyed.withAgents(keyed.agents().stream().map(row -> row.withKey("edited")).toList());

    assertThatThrownBy(() -> apply(keyed, withSite(edited, "quay", 50), MissionChanges.SOON))
        .hasMessageContaining("key rotate");
    apply(keyed, withSite(keyed, "quay", 50), MissionChanges.SOON);
  }

  @Test
  void aPlanHoldsUpNoEarlierChangeAndComesOnTime() {
    Mission planned = withSite(first, "planned", 50);
    apply(first, planned, 21 * DAY_MS);

    apply(planned, withSite(planned, "urgent", 60), MissionChanges.SOON);
    give(MissionChanges.enrolAgain("a0", "fresh", null, MissionChanges.SOON));

    assertThat(known.mission().history().latestFromMs()).isLessThan(nowMs + 60_000);
    assertThat(sites()).contains("urgent").doesNotContain("planned");
    assertThat(Plans.heldFromMs(known)).isEqualTo(21 * DAY_MS);
    assertThat(Plans.due(known, 21 * DAY_MS - 60_000)).isEmpty();

    give(Plans.takeIn(Plans.due(known, 21 * DAY_MS - 10_000).orElseThrow().id()));

    assertThat(sites()).contains("urgent", "planned");
    assertThat(known.mission().history().latestFromMs()).isEqualTo(21 * DAY_MS);
    assertThat(known.plans()).isEmpty();
  }

  @Test
  void aZoneCanBePlannedToComeAndToGo() {
    Mission planned = withSite(first, "fair", 50);
    apply(first, planned, 2 * DAY_MS);
    apply(planned, first, 3 * DAY_MS);

    nowMs = 4 * DAY_MS;
    apply(first, withSite(first, "later", 60), MissionChanges.SOON);

    assertThat(known.mission().rules().getFirst().places())
        .filteredOn(place -> place.name().equals("fair"))
        .extracting(PlaceSpec::span)
        .containsExactly(new Span(1, 2 * DAY_MS, 3 * DAY_MS));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPlaceFollowsItsRulesLimitWhicheverOfThemWasPlanned(boolean placeIsPlanned) {
    PlaceSpec zone = new PlaceSpec("zone", square(), 100);
    RuleSpec rule =
        new RuleSpec("radio", "budget", RuleSpec.Scope.REACH, List.of(zone), 10_000, List.of());
    Mission both = first.withRules(List.of(first.rules().getFirst(), rule));
    apply(first, both, MissionChanges.SOON);
    RuleSpec wider = rule.withPlaces(List.of(zone, new PlaceSpec("added", square(), 100)));
    RuleSpec lower =
        rule.withDefaultLimit(7).withPlaces(List.of(new PlaceSpec("zone", square(), 7)));
    RuleSpec sites = first.rules().getFirst();

    apply(both, both.withRules(List.of(sites, placeIsPlanned ? wider : lower)), 2 * DAY_MS);
    List<String> changes =
        apply(
            both,
            both.withRules(List.of(sites, placeIsPlanned ? lower : wider)),
            MissionChanges.SOON);
    give(Plans.takeIn(known.plans().getFirst().id()));

    assertThat(changes).anyMatch(line -> line.contains("plan 3 bears on it"));
    assertThat(stated().rules().getLast().places())
        .extracting(PlaceSpec::limit)
        .containsExactly(7L, 7L);
  }

  @ParameterizedTest
  @ValueSource(longs = {MissionChanges.SOON, 2 * DAY_MS})
  void aPlaceThatKeepsTheOldLimitAsItsOwnKeepsIt(long fromMs) {
    List<PlaceSpec> zones = List.of(new PlaceSpec("zone", square(), 100));
    RuleSpec rule = new RuleSpec("radio", "budget", RuleSpec.Scope.REACH, zones, 10_000, List.of());
    Mission budget = first.withRules(List.of(rule));
    apply(first, budget, MissionChanges.SOON);

    apply(budget, budget.withRules(List.of(rule.withDefaultLimit(7))), fromMs);
    known.plans().forEach(plan -> give(Plans.takeIn(plan.id())));

    assertThat(stated().rules()).containsExactly(rule.withDefaultLimit(7));
  }

  @Test
  void aPlannedPlaceBringsNoRemovedRuleBack() {
    apply(first, withSite(first, "planned", 50), 2 * DAY_MS);
    apply(first, first.withRules(List.of()), MissionChanges.SOON);

    give(Plans.takeIn(2));

    assertThat(stated().rules()).isEmpty();
  }

  @Test
  void aCancelledPlanLeavesNothingInForce() {
    apply(first, withAgent(withSite(first, "planned", 50), "new"), 2 * DAY_MS);
    give(MissionChanges.retire("a1", 3 * DAY_MS));
    assertThat(known.mission().joinsMs(4)).isEqualTo(2 * DAY_MS);

    known.plans().forEach(plan -> give(Plans.cancel(plan.id())));

    assertThat(Plans.heldFromMs(known)).isEqualTo(Mission.NO_END);
    assertThat(MissionItems.of(stated()).differingFrom(MissionItems.of(first))).isEmpty();
    assertThat(known.mission().service(4).leavesMs()).isEqualTo(2 * DAY_MS);
  }

  @Test
  void noOrderLeavesAPlanThatCannotBeCarriedOut() {
    apply(first, withSite(first, "planned", 50), 3 * DAY_MS);

    assertThatThrownBy(() -> apply(first, first.endingAt(2 * DAY_MS), MissionChanges.SOON))
        .hasMessageContainingAll("plan 2", "mission cancel");
  }

  private List<String> apply(Mission exported, Mission files, long fromMs) {
    MissionItems before = MissionItems.of(exported);
    Map<MissionItem, List<String>> seen = new HashMap<>();
    MissionItems.of(files)
        .differingFrom(before)
        .forEach(item -> seen.put(item, List.of(before.digest(item))));
    return give(new MissionApplication(_ -> files, new FilesBasis.Seen(seen), false, fromMs));
  }

  private static MissionApplication application(Mission files, FilesBasis basis, boolean retire) {
    return new MissionApplication(_ -> files, basis, retire, MissionChanges.SOON);
  }

  /** Each configuration passes through its stored form. */
  private List<String> give(Administration.Change change) {
    Outcome outcome = change.applyTo(known, nowMs);
    Order order = new Order("" + known.revision(), "ann", "change", "a test");
    byte[] delta =
        ConfigurationDelta.between(known, outcome.next().audited(nowMs, order, outcome.changes()));
    known = ConfigurationDelta.read(List.of(known), new ByteReader(delta)).orElseThrow();
    return outcome.changes();
  }

  private Mission stated() {
    return StatedMission.latest(known.mission());
  }

  private List<String> sites() {
    return stated().rules().getFirst().places().stream().map(PlaceSpec::name).toList();
  }

  private static Geometry square() {
    return new GeometryFactory().toGeometry(new Envelope(0, 1000, 0, 1000));
  }

  private static Mission withSite(Mission mission, String name, int east) {
    RuleSpec rule = mission.rules().getFirst();
    PlaceSpec site =
        new PlaceSpec(name, new GeometryFactory().createPoint(new Coordinate(east, 0)), 0);
    return mission.withRules(
        List.of(rule.withPlaces(Stream.concat(rule.places().stream(), Stream.of(site)).toList())));
  }

  private static Mission withAgent(Mission mission, String name) {
    AgentSpec added =
        new AgentSpec(name, "s0", "r", null, 1, List.of(), 0, 5, AgentSpec.NO_AREA, "key " + name);
    return mission.withAgents(Stream.concat(mission.agents().stream(), Stream.of(added)).toList());
  }
}
