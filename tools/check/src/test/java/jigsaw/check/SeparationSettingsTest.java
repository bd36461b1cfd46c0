package jigsaw.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.SettingValue;
import jigsaw.files.mission.MissionBundle;
import jigsaw.files.mission.MissionFiles;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SeparationSettingsTest {
  @TempDir Path folder;

  private Mission read(String settings, String properties) throws IOException {
    Files.writeString(
        folder.resolve("roster.csv"),
        """
        agent,squad,region,lat,lon,max_speed,tags
        d-1,s,r,0,0,20,drone
        c-1,s,r,0,0,1,crane
        """);
    Files.writeString(
        folder.resolve("yard.geojson"),
        """
        {"type": "Feature", "id": "yard", "properties": {%s}, "geometry": {"type": "Polygon",
         "coordinates": [[[0, 0], [0.001, 0], [0.001, 0.001], [0, 0.001], [0, 0]]]}}
        """
            .formatted(properties));
    return MissionFiles.read(
        Files.writeString(
            folder.resolve("mission.yaml"),
            """
            name: m
            starts: 2027-01-09T19:59:00Z
            roster: roster.csv
            rules:
            - {name: apart, type: separation, places: yard.geojson, %s}
            """
                .formatted(settings)));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          agents: [drone]                                         | at_least
          at_least: 50                                            | at_least
          at_least: 0m                                            | at_least
          at_least: -5m                                           | at_least
          at_least: 50s                                           | at_least
          at_least: 50m, vertical: 10                             | vertical
          at_least: 50m, verticle: 10m                            | verticle
          at_least: 50m, at_most: 1                               | at_most
          at_least: 50m, within: 5s                               | within
          at_least: 50m, between: [drone]                         | between
          at_least: 50m, between: [drone, drone]                  | twice
          at_least: 50m, between: [drone, cranes]                 | did you mean
          at_least: 50m, between: [drone, crane], agents: [drone] | between
          """)
  void whatCannotMeanOneThingIsRefusedByName(String settings, String named) {
    assertThatThrownBy(() -> read(settings, "")).hasMessageContaining(named);
  }

  @Test
  void aFeatureNeedsItsUnitToo() {
    assertThatThrownBy(() -> read("at_least: 50m", "\"at_least\": 20"))
        .hasMessageContaining("at_least");
  }

  @ParameterizedTest
  @ValueSource(strings = {"at_least: 150ft, vertical: 5m", "between: [drone, crane]"})
  void aFeaturesOwnDistanceWinsAndIsExported(String settings) throws IOException {
    Mission mission = read(settings, "\"at_least\": \"20m\"");

    assertThat(
            mission
                .rules()
                .getFirst()
                .asAt(mission.rules().getFirst().places().getFirst())
                .settings()
                .values())
        .containsEntry("at_least", new SettingValue.Metres(20));
    assertThat(MissionBundle.read(MissionBundle.write(mission))).isEqualTo(mission);
  }
}
