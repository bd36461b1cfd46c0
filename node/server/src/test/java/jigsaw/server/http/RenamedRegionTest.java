package jigsaw.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Collectors;
import jigsaw.core.change.FilesBasis;
import jigsaw.core.change.MissionItem;
import jigsaw.core.change.MissionItems;
import jigsaw.core.change.MissionPatch;
import jigsaw.core.sample.Borderland;
import jigsaw.core.sample.Field;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.mission.control.Configuration;
import jigsaw.mission.control.MissionChanges;
import jigsaw.mission.neighbour.MissionDivision;
import jigsaw.mission.neighbour.MissionSurvey;
import jigsaw.operator.region.Owners;
import jigsaw.operator.region.RosterRegion;
import jigsaw.schema.orders.StoredShare;
import jigsaw.schema.orders.SurveyAnswer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
  void anEditOfOnlyAPlacesRegionIsSeen() {
    String name = first.rules().getFirst().places().getFirst().name();

    assertThat(
            MissionPatch.between(renamed, stating(renamed, Set.of(name)), Set.of(), 100)
                .getFirst()
                .items())
        .contains(MissionItem.ofPlace(first.rules().getFirst().name(), name));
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
