package jigsaw.api.configuration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.UnaryOperator;
import jigsaw.control.Fleets;
import jigsaw.control.admin.Administration;
import jigsaw.control.admin.NothingToChangeException;
import jigsaw.control.admin.Outcome;
import jigsaw.control.orders.MissionApplication;
import jigsaw.control.orders.MissionChanges;
import jigsaw.control.orders.PermitEnd;
import jigsaw.control.orders.Plans;
import jigsaw.control.placement.PlacementPlanner;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.change.FilesBasis;
import jigsaw.core.change.MissionItems;
import jigsaw.core.change.StatedMission;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Hours;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Permit;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.PlaceTerms;
import jigsaw.core.spec.RangeLimit;
import jigsaw.core.spec.RuleSpec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryFactory;

/** A plan changes only what its author changed, whatever is ordered before its time. */
class PlanAndOrderTest {
  private static final long DAY_MS = 86_400_000;
  private static final long PLANNED_MS = 5 * DAY_MS;

  /** Edits of the files, no two of which set the same field. */
  private enum Edit {
    DEFAULT_LIMIT,
    WITHIN,
    SCOPE,
    OWN_LIMIT,
    OUTLINE,
    HOURS,
    PERMIT_ADDED,
    PERMIT_EXTENDED,
    PERMIT_ENDED,
    HOLDER_ADDED,
    HOLDER_REMOVED,
    OWN_LIMIT_DROPPED,
    PLACE_ADDED,
    PLACE_REMOVED,
    SQUAD,
    SPEED,
    KIND,
    SENSOR_RANGE,
    MAX_EMIT,
    AREA_REDRAWN,
    OTHER_AREA,
    BASE,
    RANGE,
    TAG_ADDED,
    TAG_REMOVED,
    HEIGHT
  }

  private final Mission first = filesWith(Set.of());
  private Configuration known = founded();

  @Test
  void plansAndOrdersTogetherMakeAllTheirEdits() {
    for (int seed = 0; seed < 200; seed++) {
      Random random = new Random(seed);
      List<Set<Edit>> parts = List.of(edits(), edits(), edits(), edits());
      for (Edit edit : Edit.values()) {
        parts.get(random.nextInt(parts.size())).add(edit);
      }
      known = founded();

      apply(parts.get(0), PLANNED_MS);
      apply(parts.get(1), PLANNED_MS - DAY_MS);
      apply(parts.get(2), MissionChanges.SOON);

      Set<Edit> all = edits();
      parts.subList(0, 3).forEach(all::addAll);
      assertThat(fromThen(Plans.eventual(known)).differingFrom(fromThen(filesWith(all))))
          .as("seed %d: %s", seed, parts)
          .isEmpty();
    }
  }

  @Test
  void aPlannedNewNameKeepsWhatWasOrderedUnderTheOld() {
    apply(_ -> renamed(first), PLANNED_MS);
    Set<Edit> meanwhile = edits(Edit.PERMIT_ENDED, Edit.PERMIT_ADDED, Edit.OWN_LIMIT, Edit.OUTLINE);
    apply(meanwhile, MissionChanges.SOON);

    assertThat(
            fromThen(Plans.eventual(known)).differingFrom(fromThen(renamed(filesWith(meanwhile)))))
        .isEmpty();
  }

  @Test
  void whereANewNameMayOrMayNotBeTheSameThingTheOrderIsRefused() {
    Mission newRule = first.withRules(List.of(ruleWith(Set.of(), "wireless")));
    Map<Mission, List<Mission>> ordersByPlan =
        Map.of(
            renamed(filesWith(edits(Edit.OUTLINE))),
            List.of(filesWith(edits(Edit.PERMIT_ENDED))),
            newRule,
            List.of(filesWith(edits(Edit.WITHIN)), filesWith(edits(Edit.PLACE_ADDED))),
            filesWith(edits(Edit.OWN_LIMIT)),
            List.of(renamed(first), newRule),
            filesWith(edits(Edit.PLACE_ADDED)),
            List.of(newRule));
    ordersByPlan.forEach(
        (plan, orders) -> {
          known = founded();
          apply(_ -> plan, PLANNED_MS);
          for (Mission order : orders) {
            assertThatThrownBy(() -> apply(_ -> order, MissionChanges.SOON))
                .hasMessageContainingAll("plan 2", "mission cancel");
          }
          apply(edits(Edit.SPEED), MissionChanges.SOON);
        });
  }

  @Test
  void aHolderWithTimesOfItsOwnGetsNoneOfAnothers() {
    Permit extended = new Permit("job", List.of("a0", "a1"), 0, 9 * DAY_MS);
    Permit own = new Permit("job", List.of("a2"), 0, 6 * DAY_MS);
    apply(_ -> permitting(extended), PLANNED_MS);
    apply(_ -> permitting(extended.cutTo(0, 8 * DAY_MS).orElseThrow(), own), MissionChanges.SOON);

    assertThat(fromThen(Plans.eventual(known)).differingFrom(fromThen(permitting(extended, own))))
        .isEmpty();
  }

  @Test
  void aPermitThatIsEndedAtItsLastPlaceIsGivenAtNoOtherByAPlan() {
    Permit job = new Permit("job", List.of("a0"), 0, 8 * DAY_MS);
    Mission ended = filesWith(edits(Edit.PERMIT_ENDED));
    Mission wider = filesWith(edits(Edit.PLACE_ADDED));
    UnaryOperator<PlaceSpec> further =
        place -> place.name().equals("yard") ? place : place.withPermits(List.of(job));
    Mission planned = wider.withRules(List.of(wider.rules().getFirst().withEachPlace(further)));
    apply(_ -> planned, PLANNED_MS);
    apply(_ -> permitting(job), MissionChanges.SOON);
    assertThat(Plans.eventual(known).rules().getFirst().places().getLast().terms().permits())
        .isNotEmpty();

    apply(_ -> ended, MissionChanges.SOON);
    Mission expected = filesWith(edits(Edit.PERMIT_ENDED, Edit.PLACE_ADDED));
    assertThat(fromThen(Plans.eventual(known)).differingFrom(fromThen(expected))).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void soIsOneWhoseEndIsPlannedUnlessThatWasKnown(boolean endIsKnown) {
    Permit job = new Permit("job", List.of("a0"), 0, 8 * DAY_MS);
    Mission ended = filesWith(edits(Edit.PERMIT_ENDED));
    UnaryOperator<Mission> further =
        files ->
            files.withRules(
                List.of(
                    files
                        .rules()
                        .getFirst()
                        .withEachPlace(
                            place ->
                                place.name().equals("pier")
                                    ? place.withPermits(List.of(job))
                                    : place)));
    if (!endIsKnown) {
      apply(_ -> further.apply(first), PLANNED_MS);
    }
    apply(_ -> ended, PLANNED_MS - DAY_MS);
    if (endIsKnown) {
      apply(_ -> further.apply(ended), PLANNED_MS);
    }

    MissionItems expected = fromThen(endIsKnown ? further.apply(ended) : ended);
    assertThat(fromThen(Plans.eventual(known)).differingFrom(expected)).isEmpty();
    assertThat(fromThen(Plans.stages(known).lastEntry().getValue()).differingFrom(expected))
        .isEmpty();
  }

  @Test
  void aPlanLeavesAPermitThatWasEndedAndGivenAgain() {
    apply(edits(Edit.OUTLINE), PLANNED_MS);
    apply(edits(Edit.PERMIT_ENDED), MissionChanges.SOON);
    apply(_ -> first, MissionChanges.SOON);

    Mission expected = filesWith(edits(Edit.OUTLINE));
    assertThat(fromThen(Plans.eventual(known)).differingFrom(fromThen(expected))).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {MissionChanges.SOON, PLANNED_MS - DAY_MS, PLANNED_MS, PLANNED_MS + DAY_MS})
  void anEndByNameLeavesThePermitNowhereWheneverItIsDated(long endMs) {
    for (boolean isInForce : List.of(true, false)) {
      known = founded();
      Mission files = isInForce ? first : filesWith(edits(Edit.PERMIT_ENDED));
      if (!isInForce) {
        apply(_ -> files, MissionChanges.SOON);
      }
      apply(_ -> withJobAtPier(files), PLANNED_MS);

      give(new PermitEnd("job", endMs));

      assertThat(placesWithJobAt(PLANNED_MS + DAY_MS)).isEmpty();
      assertThat(placesWithJobAt(PLANNED_MS).contains("pier")).isEqualTo(endMs > PLANNED_MS);
      assertThatThrownBy(() -> give(new PermitEnd("jog", endMs)))
          .isInstanceOf(NothingToChangeException.class);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {MissionChanges.SOON, PLANNED_MS - DAY_MS})
  void aPermitThatAnotherRegionKeepsStaysInThePlans(long endMs) {
    apply(_ -> withJobAtPier(first), PLANNED_MS);
    Mission files = filesWith(edits(Edit.PERMIT_ENDED));

    give(
        new MissionApplication(
            _ -> files, new FilesBasis.Overwrite(), false, endMs, Set.of("job")));

    assertThat(placesWithJobAt(PLANNED_MS)).containsExactly("pier");
  }

  @Test
  void itIsNotLeftToAPlanThatEndsThePermitLater() {
    give(new PermitEnd("job", PLANNED_MS));
    assertThat(placesWithJobAt(2 * DAY_MS)).containsExactly("yard");

    give(new PermitEnd("job", MissionChanges.SOON));
    assertThat(placesWithJobAt(2 * DAY_MS)).isEmpty();
    assertThat(placesWithJobAt(PLANNED_MS)).isEmpty();
  }

  @Test
  void itCannotReachBack() {
    Runnable backdated = () -> give(new PermitEnd("job", DAY_MS / 2));
    assertThatThrownBy(backdated::run).hasMessageContaining("cannot reach back");
    apply(edits(Edit.PERMIT_ENDED), MissionChanges.SOON);
    apply(_ -> withJobAtPier(filesWith(edits(Edit.PERMIT_ENDED))), PLANNED_MS);
    assertThatThrownBy(backdated::run).isInstanceOf(RefusedChangeException.class);
    assertThat(placesWithJobAt(PLANNED_MS)).containsExactly("pier");
  }

  private static Mission withJobAtPier(Mission files) {
    List<Permit> job = List.of(new Permit("job", List.of("a0"), 0, 8 * DAY_MS));
    UnaryOperator<PlaceSpec> atPier =
        place -> place.name().equals("pier") ? place.withPermits(job) : place;
    return files.withRules(List.of(files.rules().getFirst().withEachPlace(atPier)));
  }

  private List<String> placesWithJobAt(long timeMs) {
    return StatedMission.rulesAt(Plans.eventual(known), timeMs).getFirst().places().stream()
        .filter(
            place ->
                place.terms().permits().stream()
                    .anyMatch(one -> one.name().equals("job") && one.overlaps(timeMs, timeMs + 1)))
        .map(PlaceSpec::name)
        .toList();
  }

  private Mission permitting(Permit... permits) {
    UnaryOperator<PlaceSpec> atYard =
        place -> place.name().equals("yard") ? place.withPermits(List.of(permits)) : place;
    return first.withRules(List.of(first.rules().getFirst().withEachPlace(atYard)));
  }

  @Test
  void aFieldThatBothSetIsThePlansFromItsTime() {
    apply(edits(Edit.SPEED, Edit.HEIGHT), PLANNED_MS);
    apply(edits(Edit.SPEED), MissionChanges.SOON);
    apply(edits(Edit.KIND), MissionChanges.SOON);

    Mission expected = filesWith(edits(Edit.SPEED, Edit.HEIGHT, Edit.KIND));
    assertThat(fromThen(Plans.eventual(known)).differingFrom(fromThen(expected))).isEmpty();
  }

  /** Release 0.6.0 stored its plans without the items that their authors had found. */
  @Test
  void anOrderThatAPlanWithNoBaseWouldUndoIsRefused() {
    apply(edits(Edit.DEFAULT_LIMIT), PLANNED_MS);
    known = known.withPlans(known.plans().stream().map(PlanAndOrderTest::withoutBase));

    assertThatThrownBy(() -> apply(edits(Edit.PERMIT_ENDED), MissionChanges.SOON))
        .hasMessageContainingAll("plan 2", "place yard of radio", "mission cancel");
    apply(edits(Edit.SPEED), MissionChanges.SOON);
  }

  private static Plan withoutBase(Plan plan) {
    return new Plan(
        plan.id(),
        plan.fromMs(),
        plan.edit(),
        plan.joining(),
        Optional.empty(),
        plan.keptPermits());
  }

  private Configuration founded() {
    return new Configuration(first, PlacementPlanner.plan(first, Fleets.nodes(3, 1), 1));
  }

  private static Mission renamed(Mission files) {
    return files.withRules(
        List.of(
            files
                .rules()
                .getFirst()
                .withEachPlace(
                    old ->
                        new PlaceSpec("new-" + old.name(), old.shape(), old.limit())
                            .withTerms(old.terms()))));
  }

  private void apply(Set<Edit> edits, long fromMs) {
    if (!edits.isEmpty()) {
      apply(_ -> filesWith(edits), fromMs);
    }
  }

  private void apply(UnaryOperator<Mission> files, long fromMs) {
    give(new MissionApplication(files, new FilesBasis.Overwrite(), false, fromMs));
  }

  /** Each configuration passes through its stored form. */
  private void give(Administration.Change change) {
    Outcome outcome = change.applyTo(known, DAY_MS);
    Order order = new Order("" + known.revision(), "ann", "change", "a test");
    byte[] delta =
        ConfigurationDelta.between(known, outcome.next().audited(DAY_MS, order, outcome.changes()));
    known = ConfigurationDelta.read(List.of(known), new ByteReader(delta)).orElseThrow();
  }

  /** What is in force from the last plan's time on. */
  private static MissionItems fromThen(Mission mission) {
    Mission stated = StatedMission.latest(mission);
    RuleSpec rule =
        stated
            .rules()
            .getFirst()
            .withEachPlace(
                place ->
                    place.withPermits(
                        place.terms().permits().stream()
                            .flatMap(permit -> permit.cutTo(PLANNED_MS, Mission.NO_END).stream())
                            .toList()));
    return MissionItems.of(stated.withRules(List.of(rule)));
  }

  private static Set<Edit> edits(Edit... edits) {
    Set<Edit> all = EnumSet.noneOf(Edit.class);
    all.addAll(List.of(edits));
    return all;
  }

  private static Mission filesWith(Set<Edit> edits) {
    List<String> tags = new ArrayList<>();
    if (!edits.contains(Edit.TAG_REMOVED)) {
      tags.add("crane");
    }
    if (edits.contains(Edit.TAG_ADDED)) {
      tags.add("drone");
    }
    AgentSpec row =
        new AgentSpec(
            "a0",
            edits.contains(Edit.SQUAD) ? "s1" : "s0",
            "r",
            null,
            edits.contains(Edit.SPEED) ? 2 : 1,
            edits.contains(Edit.KIND) ? List.of("imagery") : List.of(),
            edits.contains(Edit.SENSOR_RANGE) ? 20 : 10,
            edits.contains(Edit.MAX_EMIT) ? 6 : 5,
            0,
            "",
            new RangeLimit(
                edits.contains(Edit.BASE) ? 9 : 0, 0, edits.contains(Edit.RANGE) ? 200 : 100),
            tags,
            edits.contains(Edit.HEIGHT) ? 60 : 50);
    PlaceSpec area =
        edits.contains(Edit.OTHER_AREA)
            ? new PlaceSpec("moor", square(7000), 0)
            : new PlaceSpec("field", square(edits.contains(Edit.AREA_REDRAWN) ? 6000 : 5000), 0);
    return new Mission(
        "m",
        1,
        0,
        Mission.NO_END,
        10_000,
        30,
        List.of(row, Fleets.agent(1, 1), Fleets.agent(2, 1)),
        List.of(area),
        List.of(ruleWith(edits, "radio")));
  }

  private static RuleSpec ruleWith(Set<Edit> edits, String name) {
    List<Permit> permits = new ArrayList<>();
    if (!edits.contains(Edit.PERMIT_ENDED)) {
      List<String> holders = new ArrayList<>(List.of("a0"));
      if (!edits.contains(Edit.HOLDER_REMOVED)) {
        holders.add("a1");
      }
      boolean isExtended = edits.contains(Edit.PERMIT_EXTENDED);
      // This one would be over just when the later plan comes.
      permits.add(new Permit("shift", holders, 0, (isExtended ? 9 : 5) * DAY_MS));
      if (edits.contains(Edit.HOLDER_ADDED)) {
        holders.add("a2");
      }
      permits.add(new Permit("job", holders, 0, (isExtended ? 9 : 8) * DAY_MS));
    }
    if (edits.contains(Edit.PERMIT_ADDED)) {
      permits.add(new Permit("survey", List.of("a1"), 0, 8 * DAY_MS));
    }
    long limit = edits.contains(Edit.DEFAULT_LIMIT) ? 7 : 100;
    List<PlaceSpec> places = new ArrayList<>();
    places.add(
        new PlaceSpec(
                "yard",
                square(edits.contains(Edit.OUTLINE) ? 2000 : 1000),
                edits.contains(Edit.OWN_LIMIT) ? 50 : limit)
            .withTerms(
                new PlaceTerms(
                    List.of(), edits.contains(Edit.HOURS) ? Hours.ALWAYS : null, permits)));
    places.add(
        new PlaceSpec("pier", square(3500), edits.contains(Edit.OWN_LIMIT_DROPPED) ? limit : 30));
    if (!edits.contains(Edit.PLACE_REMOVED)) {
      places.add(new PlaceSpec("quay", square(3000), limit));
    }
    if (edits.contains(Edit.PLACE_ADDED)) {
      places.add(new PlaceSpec("mill", square(-4000), limit));
    }
    return new RuleSpec(
            name,
            "budget",
            edits.contains(Edit.SCOPE) ? RuleSpec.Scope.FLEET : RuleSpec.Scope.REACH,
            places,
            edits.contains(Edit.WITHIN) ? 20_000 : 10_000,
            List.of())
        .withDefaultLimit(limit);
  }

  private static Geometry square(int side) {
    return new GeometryFactory().toGeometry(new Envelope(0, side, 0, side));
  }
}
