package jigsaw.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import jigsaw.core.log.Event;
import jigsaw.files.text.Times;
import jigsaw.files.text.Values;
import jigsaw.files.trace.TrackCsv;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** As {@link OneChangeOfMissionTest}, for a table of positions. A slash stands for a line break. */
class OneChangeOfTracksTest {
  private static final long START_S = 1_799_128_800;

  @TempDir Path folder;
  private final List<String> notes = new ArrayList<>();
  private final Map<String, String> chosen = new HashMap<>();

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      time;lat;lon;amsl                        |             | 381      | 381
      time;lat;lon;amsl                        |             | 381,000  | 381
      time;lat;lon;amsl                        |             | 1250 ft  | 381
      time;lat;lon;amsl_ft                     |             | 1250     | 381
      time;lat;lon;AltMSL [mm]                 |             | 381000   | 381
      time;lat;lon;AltitudeFt                  | AltitudeFt  | 1250     | 381
      time;lat;lon;ALTITUDEFT                  | ALTITUDEFT  | 1250     | 381
      time;lat;lon;feet_msl                    | feet_msl    | 1250     | 381
      time;lat;lon;alt_aircraft                | alt_aircraft | 381     | 381
      time;lat;lon;altitude                    | altitude:ft | 1250     | 381
      a log/utc;deg;deg;ft msl/time;lat;lon;AltMSL |         | 1250     | 381
      Runway of 900 feet/time;lat;lon;amsl     | amsl:m      | 381      | 381
      time;lat;lon;fix_type;amsl               |             | 3;381    | 381
      time;lat;lon;fix_type;amsl               |             | 2;0      | NaN
      time;lat;lon;fix;amsl                    |             | 2D fix;0 | NaN
      time;lat;lon;satellites;amsl             |             | 3;0      | NaN
      time;lat;lon;amsl                        |             | -9999    | NaN
      """)
  void aHeightIsReadInItsUnitOrNotAtAll(String header, String choice, String cells, double metres)
      throws IOException {
    chosen.compute("amsl", (_, _) -> choice);
    assertThat(read(header, 9, i -> START_S + i + ";53,99;-1,54;" + cells))
        .hasSize(9)
        .allMatch(event -> event.hasFix() && Double.compare(event.height().amslM(), metres) == 0);
    assertThat(notes).anyMatch(note -> note.contains(Double.isNaN(metres) ? "no height" : "' in "));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      time;lat;lon;amsl                        | 1.250   | two readings
      Heights in feet/time;lat;lon;amsl        | 1250    | --column amsl=amsl:
      Heights in cm/time;lat;lon;amsl          | 1250    | --column amsl=amsl:
      time;lat;lon;amsl;alt_unit               | 1250;ft | alt_unit
      s;deg;deg;ft/time;lat;lon;amsl_m         | 1250    | --column amsl=amsl_m:
      1799128700;53,9;-1,5;7/time;lat;lon;amsl | 381     | above the header
      """)
  void whatHasTwoReadingsIsRefusedByName(String header, String cells, String named) {
    assertThatThrownBy(() -> read(header, 9, i -> START_S + i + ";53,99;-1,54;" + cells))
        .hasMessageContaining(named);
  }

  @ParameterizedTest
  @CsvSource({
    "timestamp,1200000000,200000",
    "timestamp,1800000000000,100000000",
    "time_usec,1200000000,1",
    "time_boot,1200000000,1",
    "timestamp,2027010910,1"
  })
  void aCountThatMayNotBeSince1970IsAskedAbout(String heading, long first, long step) {
    chosen.put("time", heading);
    assertThatThrownBy(() -> read(heading + ",lat,lon", 9, i -> first + step * i + ",47,8"))
        .hasMessageContaining("from when");
  }

  @Test
  void andIsTakenOnceItsUnitIsGiven() throws IOException {
    chosen.put("time", "timestamp:s");
    assertThat(read("timestamp,lat,lon", 9, i -> START_S + 86_400L * i + ",47,8")).hasSize(9);
  }

  @Test
  void localTimesGoByCurrentZoneData() throws IOException {
    assertThat(read("time,lat,lon", 1, _ -> "2027-01-09 20:30:00,47,8").getFirst().timeMs())
        .isEqualTo(Times.parse("2027-01-10T03:30:00Z"));
  }

  /** Vehicles 112, 12 and 7 are far apart, and their numbers gain and lose digits. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "time,lat,lon,agl,vehicle",
        "vehicle,time,lat,lon,agl",
        "vehicle,time,agl,lat,lon",
        "vehicle,agl,lat,lon,time",
        "time,lat,lon,agl,vehicle,remark"
      })
  void noWholeRowIsLostForItsValues(String header) throws IOException {
    Random random = new Random(1);
    IntFunction<String> row =
        i ->
            header
                .replace(",remark", "")
                .replace("vehicle", List.of("112", "12", "7").get(i / 100))
                .replace("time", Values.format(START_S + i % 100 * 1.25))
                .replace("lat", "47")
                .replace("lon", Values.format((1_100_000 - i / 100 * 100_000 + i % 100) / 1e5))
                .replace("agl", Integer.toString(i % 100 < 20 ? 101 : 85 + random.nextInt(17)));
    assertThat(read(header, 300, row)).hasSize(300).allMatch(Event::hasFix);
    assertThat(notes).hasSize(1);
  }

  /** The writer leaves out empty cells at a row's end, and last zeros. */
  @ParameterizedTest
  @ValueSource(strings = {"time,lat,lon,vehicle", "time,vehicle,lat,lon"})
  void norIsOneThatFollowsALongerRow(String columns) throws IOException {
    IntFunction<String> row =
        i ->
            columns
                    .replace("vehicle", i % 2 == 0 ? "rover" : "rover2")
                    .replace("time", "" + (START_S + i))
                    .replace("lat", "47")
                    .replace("lon", Values.format((800_001 + i) / 1e5))
                + (i % 3 == 2 ? ",windy" : "");
    assertThat(read(columns + ",remark", 90, row)).hasSize(90).allMatch(Event::hasFix);
  }

  @ParameterizedTest
  @ValueSource(strings = {",54,-1.50", ",54,-1.508930,2"})
  void rowsThatLackCellsWhichAllWholeOnesHaveAreTornWithNoJump(String torn) throws IOException {
    chosen.put("agent", "none");
    IntFunction<String> row =
        i -> START_S + 30L * i + (i % 10 == 5 ? torn : ",54,-1.508930,28.5,88");
    assertThat(read("time,lat,lon,agl,battery", 20, row))
        .filteredOn(event -> !event.hasFix())
        .extracting(event -> event.timeMs() / 1000 - START_S)
        .containsExactly(150L, 450L);
  }

  @Test
  void aCutHeightCostsOnlyItsOwnFix() throws IOException {
    assertThat(read("time,lat,lon,agl", 30, i -> START_S + i + (i == 9 ? ",47,8,1" : ",47,8,120")))
        .filteredOn(event -> !event.hasFix())
        .containsExactly(Event.position((START_S + 9) * 1000, 0, 0));
  }

  @Test
  void aLastRowWithNoLineBreakIsKeptOrRefusedIfItCouldBeWhole() throws IOException {
    String table = "time,lat,lon,vehicle\nT,47,8,1\nT,47,8,12\nT,47,8,12\nT,47,8,";
    assertThat(read(table.replace("T", "" + START_S) + "7")).hasSize(4);
    assertThatThrownBy(() -> read(table.replace("T", "" + START_S) + "1"))
        .hasMessageContainingAll(":5:", "cut short");
  }

  private List<Event> read(String header, int rows, IntFunction<String> row) throws IOException {
    return read(
        IntStream.range(0, rows)
            .mapToObj(row)
            .collect(Collectors.joining("\n", header.replace('/', '\n') + "\n", "\n")));
  }

  private List<Event> read(String table) throws IOException {
    Path file = Files.writeString(folder.resolve("tracks.csv"), table);
    return new TrackCsv(chosen, ZoneId.of("America/Vancouver"), null)
        .read(file, note -> notes.add(note.cause()), _ -> {}).values().stream()
            .flatMap(List::stream)
            .toList();
  }
}
