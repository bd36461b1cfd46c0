package jigsaw.robot.importing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.Event;
import jigsaw.files.trace.TrackCsv;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SensorFilesTest {
  private static final long START_MS = 1_800_000_000_000L;

  private SensorFiles files = new SensorFiles("imagery", START_MS, START_MS + 60_000);

  @Test
  void aLogVouchesForNoTimeThatItDoubtsOrIsSilentFor() {
    files = new SensorFiles("imagery", 0, Event.MAX_TIME_MS);
    files.addLog(
        List.of(
            Event.position(1000, 1, 1),
            Event.blind(2000, 0, 0, 2500, Concerns.COLLECT),
            Event.blind(3000, 0, 0, 3500, Concerns.POSITION),
            Event.collect(4000, 1, 1, "imagery", ""),
            Event.position(20_000, 1, 1),
            Event.position(21_000, 1, 1)));

    assertThat(files.record().collects()).hasSize(1);
    assertThat(files.record().spans())
        .map(span -> span.fromMs() + "-" + span.untilMs())
        .containsExactly("1000-1999", "2501-3999", "20001-21000");
  }

  @Test
  void aFewBareNumbersOutsideTheStatedSpanMayCountFromABoot(@TempDir Path folder) {
    assertThatThrownBy(() -> add(folder, "a.jpg,1200000000,54.5,-1.5\n"))
        .hasMessageContaining("from when");
  }

  @Test
  void aTimeOfWholeSecondsStandsForItsMiddle(@TempDir Path folder) throws IOException {
    add(folder, "a.jpg,1800000001,54.5,-1.5\n");

    assertThat(files.record().collects())
        .containsExactly(Event.collect(START_MS + 1500, 545_000_000, -15_000_000, "imagery", ""));
  }

  @Test
  void aTableThatIsCutShortIsRefused(@TempDir Path folder) {
    assertThatThrownBy(() -> add(folder, "a.jpg,1800000001,54.5,-1.5\nb.jpg,18000"))
        .hasMessageContaining("others may be missing");
  }

  @ParameterizedTest
  @CsvSource({
    "drone, d-9, no row has d-1",
    "uav, d-2, no row has d-1",
    "Kind, radio, says 'radio'",
    "type, position, says 'position'",
    "site, mill, says 'mill'"
  })
  void aTableThatMaySaySomethingElseIsRefused(
      String heading, String cell, String refusal, @TempDir Path folder) {
    assertThatThrownBy(() -> add(folder, heading, cell + ",1800000001,54.5,-1.5\n"))
        .hasMessageContaining(refusal);
  }

  @Test
  void onlyTheRobotsOwnRowsCount(@TempDir Path folder) throws IOException {
    add(folder, "uav", "d-1,1800000001,54.5,-1.5\nd-2,1800000002,54.5,-1.5\n");
    add(folder, "kind", "Imagery,1800000003,54.5,-1.5\n");

    assertThat(files.record().collects())
        .map(Event::timeMs)
        .containsExactly(START_MS + 1500, START_MS + 3500);
  }

  @Test
  void oneRowWithNoSecondsIsRefused(@TempDir Path folder) {
    assertThatThrownBy(() -> add(folder, "a.jpg,2027-01-09T03:00Z,54.5,-1.5\n"))
        .hasMessageContaining("no seconds");
  }

  @Test
  void aRowOfNoKnownRobotIsRefused(@TempDir Path folder) {
    assertThatThrownBy(
            () -> add(folder, "robot", "d-1,1800000001,54.5,-1.5\nD-1,1800000002,54.5,-1.5\n"))
        .hasMessageContaining("D-1");
  }

  @Test
  void numbersThatMayBeRobotsAreAskedAbout(@TempDir Path folder) {
    assertThatThrownBy(() -> add(folder, "uav", "7,1800000001,54.5,-1.5\n"))
        .hasMessageContaining("--column agent=");
  }

  @Test
  void aRowKeepsItsHeight(@TempDir Path folder) throws IOException {
    add(folder, "agl_m", "80,1800000001,54.5,-1.5\n");

    assertThat(files.record().collects().getFirst().height().aglM()).isEqualTo(80);
  }

  private void add(Path folder, String rows) throws IOException {
    add(folder, "name", rows);
  }

  private void add(Path folder, String heading, String rows) throws IOException {
    Path file = Files.writeString(folder.resolve("card.csv"), heading + ",time,lat,lon\n" + rows);
    files.addTable(
        file,
        new TrackCsv(Map.of(), null, null),
        "d-1",
        List.of("d-1", "d-2", "7")::contains,
        _ -> {});
  }
}
