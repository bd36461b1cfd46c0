package jigsaw.node.http.reads;

import static org.assertj.core.api.Assertions.assertThat;

import java.security.SecureRandom;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.stream.Stream;
import jigsaw.api.configuration.Configuration;
import jigsaw.control.orders.MissionChanges;
import jigsaw.core.change.FilesBasis;
import jigsaw.core.change.MissionItems;
import jigsaw.core.change.MissionPatch;
import jigsaw.core.change.StatedMission;
import jigsaw.core.region.RosterRegion;
import jigsaw.core.sample.Borderland;
import jigsaw.core.sample.Field;
import jigsaw.core.spec.Mission;
import jigsaw.operator.region.Owners;
import jigsaw.regions.orders.MissionDivision;
import jigsaw.regions.orders.MissionSurvey;
import jigsaw.schema.orders.StoredShare;
import jigsaw.schema.orders.SurveyAnswer;
import jigsaw.wire.keys.SigningKey;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NewRegionsPlaceTest {
  private static final long LATER_MS = Field.START_MS + 3_600_000;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPlaceThatComesWithItsRegionsFirstAgentIsNotItsHosts(boolean planned) {
    Mission first = Borderland.mission();
    String key = SigningKey.generate(new SecureRandom()).publicBase64();
    Mission files =
        first
            .withAgents(
                with(first.agents(), Borderland.agent("n-1", "new", -5000, 300).withKey(key)))
            .withRules(
                first.rules().stream()
                    .map(
                        rule ->
                            rule.withPlaces(
                                with(
                                    rule.places(),
                                    Borderland.place("barn", -5000, rule.defaultLimit())
                                        .inRegion("new"))))
                    .toList());
    List<Configuration> homes = ClusterShape.REGIONAL.homesOf(first);
    MissionPatch patch =
        new MissionPatch(MissionItems.of(files).differingFrom(MissionItems.of(first)), files);
    SequencedMap<String, SurveyAnswer> answers = new LinkedHashMap<>();
    homes.forEach(
        home -> answers.put(home.region(), MissionSurvey.answer(home, MissionSurvey.write(patch))));
    FilesBasis basis = new FilesBasis.Overwrite();
    Configuration west = homes.getFirst();
    StoredShare share =
        new MissionDivision(west, "", new MissionDivision.Request(patch, false, basis), answers)
            .shares()
            .get("west");

    Configuration next =
        MissionDivision.orderOf(
                Objects.requireNonNull(share),
                basis,
                false,
                planned ? LATER_MS : MissionChanges.SOON)
            .applyTo(west, Field.START_MS + 1000)
            .next();

    Mission own =
        planned
            ? next.plans().getFirst().edit().statedAfter(next.mission())
            : StatedMission.latest(next.mission());
    assertThat(own.rules().getFirst().places())
        .filteredOn(place -> place.name().equals("barn"))
        .flatMap(new Owners(own)::of)
        .containsExactly(new RosterRegion("new"));
  }

  private static <T> List<T> with(List<T> list, T last) {
    return Stream.concat(list.stream(), Stream.of(last)).toList();
  }
}
