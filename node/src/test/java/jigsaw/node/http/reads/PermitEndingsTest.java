package jigsaw.node.http.reads;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.configuration.Order;
import jigsaw.control.admin.Administration;
import jigsaw.control.admin.Outcome;
import jigsaw.control.orders.MissionApplication;
import jigsaw.control.orders.MissionChanges;
import jigsaw.control.orders.PermitEnd;
import jigsaw.control.orders.Plans;
import jigsaw.core.bytes.FormatChange;
import jigsaw.core.bytes.Release;
import jigsaw.core.change.FilesBasis;
import jigsaw.core.change.StatedMission;
import jigsaw.core.sample.Borderland;
import jigsaw.core.sample.Field;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Permit;
import jigsaw.regions.orders.PermitEndings;
import jigsaw.regions.orders.ShareRehearsals;
import jigsaw.schema.orders.PermitEnding;
import jigsaw.schema.orders.ShareRehearsal;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A permit ends with its last place in the whole cluster, and not with one region's last. */
class PermitEndingsTest {
  private static final long HOUR_MS = 3_600_000;
  private static final long NOW_MS = Field.START_MS + 1000;
  private static final long SOON = MissionChanges.SOON;
  private static final long DATED_MS = Field.START_MS + HOUR_MS;
  private static final long PLANNED_MS = Field.START_MS + 2 * HOUR_MS;
  private static final Permit JOB = new Permit("job", List.of("w-1"), 0, 9 * HOUR_MS + NOW_MS);

  private final Map<String, Configuration> homes = new LinkedHashMap<>();

  @ParameterizedTest
  @ValueSource(longs = {SOON, DATED_MS})
  void deletingItsLastRowEndsItInAnotherRegionsPlan(long fromMs) {
    withJobInTheWest(
        () -> {
          order("east", "radio", true, PLANNED_MS);
          order("west", "radio", false, fromMs);
          assertThat(regionsWithJobAtLast()).isEmpty();
        });
  }

  @ParameterizedTest
  @ValueSource(longs = {SOON, DATED_MS})
  void itStaysInAllPlansWhileAThirdRegionHasIt(long fromMs) {
    withJobInTheWest(
        () -> {
          order("far", "radio", true, SOON);
          order("east", "radio", true, PLANNED_MS);
          order("west", "jigsaw", true, PLANNED_MS);
          order("west", "radio", false, fromMs);
          assertThat(regionsWithJobAtLast()).containsExactly("west", "east", "far");

          order("far", "radio", false, SOON);
          assertThat(regionsWithJobAtLast()).isEmpty();
        });
  }

  @Test
  void aPlanForBeforeADatedDeletionKeepsIt() {
    withJobInTheWest(
        () -> {
          order("east", "radio", true, DATED_MS);
          order("west", "radio", false, PLANNED_MS);
          assertThat(regionsWithJobAtLast()).containsExactly("east");
        });
  }

  @Test
  void aPlanThatIsMadeAfterTheDeletionGivesItAgain() {
    withJobInTheWest(
        () -> {
          order("west", "radio", false, DATED_MS);
          order("east", "radio", true, PLANNED_MS);
          order("far", "radio", true, PLANNED_MS);
          assertThat(regionsWithJobAtLast()).containsExactly("east", "far");
        });
  }

  private void withJobInTheWest(Runnable test) {
    Release release = new Release("finalized", FormatChange.PERMIT_TIMELINES.format());
    release.use(release.newestFormat());
    release.run(
        () -> {
          ClusterShape.REGIONAL
              .homesOf(Borderland.mission())
              .forEach(home -> homes.put(home.region(), home));
          order("west", "radio", true, SOON);
          test.run();
        });
  }

  /** Gives or deletes the permit at a region's own place, by the steps of {@code OrderRound}. */
  private void order(String region, String rule, boolean isGiven, long fromMs) {
    Mission held = StatedMission.latest(home(region).mission());
    Mission files =
        held.withRules(
            held.rules().stream()
                .map(
                    one ->
                        one.withEachPlace(
                            place ->
                                one.name().equals(rule) && place.name().equals(region)
                                    ? place.withPermits(isGiven ? List.of(JOB) : List.of())
                                    : place))
                .toList());
    FilesBasis basis = new FilesBasis.Overwrite();
    Map<String, ShareRehearsal> rehearsals = new HashMap<>();
    homes.forEach((name, home) -> rehearsals.put(name, ShareRehearsals.of(home, home)));
    Outcome rehearsed =
        new MissionApplication(_ -> files, basis, false, fromMs).applyTo(home(region), NOW_MS);
    rehearsals.put(region, ShareRehearsals.of(home(region), rehearsed.next()));
    PermitEndings permits = new PermitEndings(rehearsals);
    for (PermitEnding ending : permits.ended()) {
      permits
          .regionsThatRevive(ending)
          .forEach(other -> commit(other, PermitEnd.onlyInPlans("job", ending.getAtMs())));
    }
    commit(
        region,
        new MissionApplication(_ -> files, basis, false, fromMs, Set.copyOf(permits.kept())));
  }

  private void commit(String region, Administration.Change change) {
    Configuration known = home(region);
    Outcome outcome = change.applyTo(known, NOW_MS);
    Order order = new Order("" + known.revision(), "ann", "change", "a test");
    homes.put(region, outcome.next().audited(NOW_MS, order, outcome.changes()));
  }

  private Configuration home(String region) {
    return Objects.requireNonNull(homes.get(region));
  }

  private List<String> regionsWithJobAtLast() {
    return homes.keySet().stream()
        .filter(
            region ->
                StatedMission.latest(Plans.eventual(home(region))).rules().stream()
                    .flatMap(rule -> rule.places().stream())
                    .flatMap(place -> place.terms().permits().stream())
                    .anyMatch(permit -> permit.toMs() > PLANNED_MS))
        .toList();
  }
}
