package jigsaw.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import jigsaw.core.spec.Mission;
import jigsaw.files.mission.MissionBundle;
import jigsaw.files.mission.MissionFiles;
import jigsaw.files.text.FileProblem;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class UnmatchableRulesTest {
  @TempDir Path folder;
  private final List<FileProblem> notes = new ArrayList<>();

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          of: emission                          | did you mean 'emit'
          of: radioEmissions                    | did you mean 'emit'
          of: emti                              | did you mean 'emit'
          of: transmit                          | did you mean 'emit'
          of: colect                            | did you mean 'collect'
          of: photo                             | did you mean 'collect'
          of: positon                           | did you mean 'position'
          of: sprey                             | did you mean 'spray'
          of: collect, where: {kind: imagry}    | no agent carries the kind 'imagry'; did you mean 'imagery'
          of: collect, where: {kind: lidar}     | no agent carries the kind 'lidar'
          where: {kind: imagery}                | only events of the type 'collect'
          where: {dbm: '>20'}                   | looks like a comparison
          where: {dbm: '<= -3'}                 | looks like a comparison
          where: {dbm: dbm > 20}                | looks like a comparison
          where: {dbm: over 20}                 | looks like a comparison
          where: {dbm: 10..20}                  | looks like a comparison
          where: {dbm: 20<}                     | looks like a comparison
          where: {band: not 2.4GHz}             | looks like a comparison
          where: {band: 5.8*}                   | looks like a comparison
          where: {dbm: 20+}                     | looks like a comparison
          where: {mix: '!= water'}              | looks like a comparison
          """)
  void aNewRuleIsRefusedAndAStoredOneLoads(String keys, String cause) throws IOException {
    Path file = missionWith(keys);

    assertThatThrownBy(() -> MissionFiles.read(file, notes::add))
        .hasMessageContainingAll("mission.yaml:5", cause);

    Mission stored = MissionFiles.read(file, notes::add, _ -> false);
    assertThat(notes).anyMatch(note -> note.toString().contains(cause));
    assertThat(MissionBundle.read(MissionBundle.write(stored))).isEqualTo(stored);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "of: exit",
        "of: takeoff",
        "of: connect",
        "of: gas_scan",
        "of: spray, where: {kind: herbicide}",
        "of: collect, where: {kind: imagery}",
        "where: {band: 5.8GHz, dbm: -20, channels: 1-11, mode: <none>, route: a->2, at: over water}"
      })
  void aRuleThatCanMatchIsTakenWithNoNote(String keys) throws IOException {
    assertThat(MissionFiles.read(missionWith(keys), notes::add).rules()).hasSize(2);
    assertThat(notes).isEmpty();
  }

  private Path missionWith(String keys) throws IOException {
    Files.writeString(
        folder.resolve("roster.csv"),
        "agent,squad,region,max_speed,kinds,sensor_range\na,s,r,1,imagery,100\n");
    Files.writeString(
        folder.resolve("yard.json"),
        """
        {"id":"yard","geometry":{"type":"Polygon","coordinates":[[[8,47],[8.1,47],[8,47.1],[8,47]]]}}
        """);
    return Files.writeString(
        folder.resolve("mission.yaml"),
        """
        name: m
        starts: 2027-01-01T00:00:00Z
        roster: roster.csv
        rules:
          - {name: tried, type: budget, places: yard.json, under: 9, within: 1h, %s}
          - {name: other, type: budget, places: yard.json, under: 9, within: 1h, of: spray}
        """
            .formatted(keys));
  }
}
