package jigsaw.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import jigsaw.core.filter.Narrowing;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.MissionCodec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.files.mission.MissionBundle;
import jigsaw.files.mission.MissionFiles;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** How tags, permits, hours and heights are read, refused, stored and exported. */
class RuleTermsFilesTest {

  @TempDir Path folder;
  private String permits = "";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      ed269-interuss-sample.json    | 0 | ''
      ed269-luxembourg.json         | 0 | up to 120 m above ground
      ed269-luxembourg.json         | 1 | up to 50 m above sea level, from 2026-08-01T06:00:00Z until 2026-08-01T18:00:00Z
      ed318-example-circle.json     | 0 | from 50 m up to 150 m above ground
      ed318-example-two-layers.json | 0 | from 50 m up to 150 m above ground and up to 50 m above ground, daily 16:00 to 17:00 Z from 2018-12-31T15:59:59Z until 2019-12-31T15:59:59Z and sun 10:00 to 12:00 Z from 2018-12-31T15:59:59Z until 2019-12-31T15:59:59Z
      """)
  void publishedZonesKeepTheirTermsThroughStorageAndExport(String file, int place, String words)
      throws IOException {
    Mission mission = read(Samples.realData("zones").resolve(file).toAbsolutePath(), "");
    RuleSpec rule = mission.rules().getFirst();
    assertThat(Narrowing.inWords(rule, rule.places().get(place))).isEqualTo(words);
    assertSurvives(mission);
  }

  @Test
  void aFeatureOverridesItsRuleUnlessTheRuleWaivesIt() throws IOException {
    String bounds =
        "heights: {to: 400ft, above: ground}, during: [{from: '9:00', to: '24:00', zone: UTC}]";
    assertThat(wordsOf(bounds, "", ""))
        .isEqualTo("up to 121.92 m above ground, daily 09:00 to 00:00 UTC");
    assertThat(wordsOf(bounds, ",'layer':{'lower':0,'upper':99999}", "'during':'always'"))
        .isEqualTo("at any height");
    String mixed =
        ",'layer':{'lower':30,'lowerReference':'AGL','upper':900,'upperReference':'AMSL'}";
    assertThat(wordsOf("", mixed, ""))
        .isEqualTo("from 30 m above ground up to 900 m above sea level");
    assertThat(wordsOf("heights: ignore", mixed, "")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      agents: [dorne]                                                 | | did you mean 'drone'
      agents: []                                                      | | at least one tag
      heights: {to: 120m}                                             | | 'above' is missing
      heights: {from: 120m, to: 60m, above: sea}                      | | below its floor
      heights: 120m                                                   | | expected 'ignore'
      during: [{from: '20:00', to: '23:00'}]                          | | 'zone' is missing
      during: [{from: '20:00', to: '23:00', zone: Europe/Londn}]      | | did you mean 'Europe/London'
      during: [{days: [sta], from: '20:00', to: '23:00', zone: UTC}]  | | unknown day
      during: [{from: 2027-01-02T00:00:00Z, to: 2027-01-01T00:00:00Z}] | | must end after
      during: []                                                      | | expected 'always'
      scope: reach | 'limitedApplicability':[{'schedule':[{'day':['ANY'],'startEvent':'SR','endEvent':'SS'}]}] | ('yard'): it applies only at some times: its schedule goes by daylight
      """)
  void whatCannotBeObeyedIsRefused(String keys, @Nullable String properties, String cause) {
    assertThatThrownBy(() -> wordsOf(keys, "", Objects.toString(properties, "")))
        .hasMessageContaining(cause);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      p,bna,yard,a,0,1799128800000             | unknown rule
      p,ban,yrad,a,0,1799128800000             | unknown place
      p,ban,yard,b,0,1799128800000             | unknown agent or squad
      p,ban,yard,,0,1799128800000              | needs names
      p,ban,yard,a,1799128800000,1799128800000 | must end after
      p,ban,yard,a,0,1799128800                | is not a time
      """)
  void soIsAPermitThatWouldCoverNothing(String row, String cause) {
    permits = row;
    assertThatThrownBy(() -> wordsOf("", "", ""))
        .hasMessageContainingAll("permits.csv", "2", cause);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      'units':'km',                    | ""                      | units
      'metadata':{'radius_unit':'km'}, | ""                      | radius_unit
      ""                               | 'length_unit':'km',     | length_unit
      ""                               | 'unit_of_measure':'km', | unit_of_measure
      """)
  void aUnitThatMayBeThatOfARadiusIsNotLeftOut(String top, String own, String key)
      throws IOException {
    String circle =
        "{'type':'FeatureCollection',%s'features':[{'id':'p','geometry':{'type':'Point','coordinates':[8,47]},'properties':{%s'radius':2}}]}"
            .formatted(top, own)
            .replace('\'', '"');
    Path file = Files.writeString(folder.resolve("circle.json"), circle);
    assertThatThrownBy(() -> read(file, "")).hasMessageContaining("'" + key + "' would be left");
    assertSurvives(read(Files.writeString(file, circle.replace("km", "m")), ""));
  }

  @Test
  void aPermitOutlivesItsAgentsRow() throws IOException {
    permits = "p,ban,yard,a s,0,1799128800000";
    Mission mission = read(yard("", ""), "agents: [drone]");
    assertSurvives(mission);
    assertSurvives(
        mission.withAgents(List.of(mission.agents().getFirst().withGroups("other", "r"))));
  }

  private String wordsOf(String keys, String layer, String properties) throws IOException {
    Mission mission = read(yard(layer, properties), keys);
    assertSurvives(mission);
    return Narrowing.inWords(
        mission.rules().getFirst(), mission.rules().getFirst().places().getFirst());
  }

  private Path yard(String layer, String properties) throws IOException {
    return Files.writeString(
        folder.resolve("yard.json"),
        "{'id':'yard','geometry':{'type':'Polygon','coordinates':[[[8,47],[8.1,47],[8,47.1],[8,47]]]%s},'properties':{%s}}"
            .formatted(layer, properties)
            .replace('\'', '"'));
  }

  private static void assertSurvives(Mission mission) {
    assertThat(MissionCodec.decode(MissionCodec.encode(mission))).isEqualTo(mission);
    assertThat(MissionBundle.read(MissionBundle.write(mission))).isEqualTo(mission);
  }

  private Mission read(Path places, String keys) throws IOException {
    Files.writeString(
        folder.resolve("roster.csv"),
        "agent,squad,region,max_speed,tags,max_height\na,s,r,1,drone,120\n");
    Files.writeString(
        folder.resolve("permits.csv"), "permit,rule,place,agents,from,to\n" + permits);
    return MissionFiles.read(
        Files.writeString(
            folder.resolve("mission.yaml"),
            "{name: m, starts: 2019-01-01T00:00:00Z, tolerance: {height: 2m}, roster: roster.csv, permits: permits.csv, rules: [{name: ban, type: occupancy, at_most: 0, places: %s, %s}]}"
                .formatted(places, keys)));
  }
}
