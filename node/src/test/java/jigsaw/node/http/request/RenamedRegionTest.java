package jigsaw.node.http.request;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Collectors;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.feed.Selector;
import jigsaw.control.admin.Outcome;
import jigsaw.control.orders.MissionChanges;
import jigsaw.core.change.Amendment;
import jigsaw.core.change.FilesBasis;
import jigsaw.core.change.MissionItem;
import jigsaw.core.change.MissionItems;
import jigsaw.core.change.MissionPatch;
import jigsaw.core.change.StatedMission;
import jigsaw.core.region.Heirs;
import jigsaw.core.region.MissionFork;
import jigsaw.core.region.RosterRegion;
import jigsaw.core.sample.Borderland;
import jigsaw.core.sample.Field;
import jigsaw.core.scope.Territory;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.files.text.Json;
import jigsaw.node.http.orders.Confinement;
import jigsaw.node.http.reads.ClusterShape;
import jigsaw.operator.region.Owners;
import jigsaw.regions.orders.MissionDivision;
import jigsaw.regions.orders.MissionSurvey;
import jigsaw.regions.reads.AbsentShards;
import jigsaw.regions.reads.KnownSlice;
import jigsaw.schema.orders.StoredShare;
import jigsaw.schema.orders.SurveyAnswer;
import jigsaw.wire.keys.KeyRing;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.node.ObjectNode;

/** The roster's west becomes upland. */
class RenamedRegionTest {
  private static final RosterRegion UPLAND = new RosterRegion("upland");

  private final Mission first = Borderland.mission();
  private final Mission renamed =
      first.withAgents(
          first.agents().stream()
              .map(row -> row.withGroups(row.squad(), row.region().replace("west", "upland")))
              .toList());

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itKeepsItsPlacesAndThoseThatItShares(boolean placesSaySo) {
    List<Configuration> homes = ClusterShape.REGIONAL.homesOf(first);
    Mission before = homes.getFirst().mission();
    Owners earlier = new Owners(before);
    Set<String> own =
        before.rules().stream()
            .flatMap(rule -> rule.places().stream())
            .filter(place -> place.region().equals("west"))
            .map(PlaceSpec::name)
            .collect(Collectors.toSet());
    Mission files = placesSaySo ? stating(renamed, own) : renamed;

    Mission after = applied(files, homes);

    Owners owners = new Owners(after);
    List<PlaceSpec> places = before.rules().getFirst().places();
    assertThat(own).isNotEmpty();
    for (int place = 0; place < places.size(); place++) {
      assertThat(owners.isOpenTo(UPLAND, 0, place))
          .isEqualTo(earlier.isOpenTo(new RosterRegion("west"), 0, place));
      assertThat(owners.of(places.get(place)).equals(Set.of(UPLAND)))
          .isEqualTo(own.contains(places.get(place).name()));
    }
  }

  @Test
  void itKeepsItsPlacesWhenItGetsNodesOfItsOwn() {
    Mission stated =
        first.withRules(
            first.rules().stream()
                .map(rule -> rule.withEachPlace(place -> place.inRegion("west")))
                .toList());
    Mission after =
        Amendment.apply(stated, stated.withAgents(renamed.agents()), later(1)).mission();

    assertThat(regionsAfterSplit(after, true)).containsOnly("upland");
    assertThat(regionsAfterSplit(after, false)).as("as 0.6.0 divides them").contains("east");
  }

  private static List<String> regionsAfterSplit(Mission mission, boolean byHeirs) {
    return new MissionFork(mission, Territory.NONE, "upland", "east", byHeirs)
        .slice("upland").rules().stream()
            .flatMap(rule -> rule.places().stream())
            .map(PlaceSpec::region)
            .toList();
  }

  @Test
  void anEditOfOnlyAPlacesRegionIsSeen() {
    String name = first.rules().getFirst().places().getFirst().name();

    assertThat(
            MissionPatch.between(renamed, stating(renamed, Set.of(name)), Set.of(), 100)
                .getFirst()
                .items())
        .contains(MissionItem.ofPlace(first.rules().getFirst().name(), name));
  }

  @Test
  void itsAdminMayChangeItsPlaces() {
    List<Configuration> homes = ClusterShape.REGIONAL.homesOf(first);
    Configuration west = homes.getFirst().withMission(applied(renamed, homes));
    Mission stated = StatedMission.latest(west.mission());
    Mission edited =
        stated.withRules(
            stated.rules().stream()
                .map(
                    rule ->
                        rule.withPlaces(
                            rule.places().stream()
                                .filter(place -> !place.region().equals("west"))
                                .toList()))
                .toList());
    Mission next = Amendment.apply(west.mission(), edited, later(10)).mission();
    ObjectNode body = Json.MAPPER.createObjectNode();
    body.putArray(Rights.FIELD).add("upland");

    assertThat(
            Confinement.around(
                    "mission-apply",
                    body,
                    (now, _) -> new Outcome(now.withMission(next), List.of()))
                .applyTo(west, later(9))
                .next()
                .mission())
        .isEqualTo(next);
  }

  @Test
  void aRegionThatLentARobotAndThenRetiredTheRestHasNoHeir() {
    List<AgentSpec> rows = new ArrayList<>(first.agents());
    rows.set(0, rows.getFirst().withGroups(rows.getFirst().squad(), "east"));
    Mission mission = Amendment.apply(first, first.withAgents(rows), later(1)).mission();
    for (AgentSpec row : rows) {
      mission =
          row.region().equals("west")
              ? Amendment.end(mission, row.name(), later(2), false).mission()
              : mission;
    }

    assertThat(first.agents().getFirst().region()).isEqualTo("west");
    assertThat(new Heirs(mission).of(new RosterRegion("west")))
        .containsExactly(new RosterRegion("west"));
  }

  @Test
  void aRegionOnOtherNodesThatItIsMergedIntoCountsItsPlaces() {
    List<Configuration> homes = ClusterShape.REGIONAL.homesOf(first);
    Mission merged =
        applied(
            first.withAgents(
                first.agents().stream()
                    .map(row -> row.withGroups(row.squad(), row.region().replace("west", "east")))
                    .toList()),
            homes);
    Map<String, KnownSlice> slices = new HashMap<>();
    homes.forEach(
        home ->
            slices.put(
                home.region(),
                new KnownSlice(
                    home.region().equals("west") ? merged : home.mission(),
                    home.placement(),
                    KeyRing.NONE)));

    Viewpoint atWest =
        new Viewpoint(
            "west",
            false,
            new ReaderScope.Outlook(List.of("east"), false, false),
            new AbsentShards(new Selector(merged, homes.getFirst().placement()), 0),
            name -> Objects.requireNonNull(slices.get(name)),
            name -> name);

    assertThat(atWest.holdsEveryPlaceOf(merged)).isTrue();
  }

  private long later(int windows) {
    return first.startOf(first.windowOf(Field.START_MS) + windows);
  }

  private static Mission stating(Mission files, Set<String> places) {
    return files.withRules(
        files.rules().stream()
            .map(
                rule ->
                    rule.withEachPlace(
                        place -> places.contains(place.name()) ? place.inRegion("upland") : place))
            .toList());
  }

  private Mission applied(Mission files, List<Configuration> homes) {
    List<MissionItem> items =
        new ArrayList<>(MissionItems.of(files).differingFrom(MissionItems.of(first)));
    files
        .rules()
        .forEach(
            rule ->
                rule.places().stream()
                    .filter(place -> place.region().equals("upland"))
                    .forEach(place -> items.add(MissionItem.ofPlace(rule.name(), place.name()))));
    MissionPatch patch = new MissionPatch(items, files);
    SequencedMap<String, SurveyAnswer> answers = new LinkedHashMap<>();
    homes.forEach(
        home -> answers.put(home.region(), MissionSurvey.answer(home, MissionSurvey.write(patch))));
    FilesBasis basis = new FilesBasis.Overwrite();
    Configuration west = homes.getFirst();
    StoredShare share =
        new MissionDivision(west, "", new MissionDivision.Request(patch, false, basis), answers)
            .shares()
            .get("west");
    return MissionDivision.orderOf(Objects.requireNonNull(share), basis, false, MissionChanges.SOON)
        .applyTo(west, Field.START_MS + 1000)
        .next()
        .mission();
  }
}
