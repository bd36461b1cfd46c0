package jigsaw.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import jigsaw.core.log.Event;
import jigsaw.files.text.FileProblem;
import jigsaw.files.text.Times;
import jigsaw.files.trace.TrackCsv;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Where a table of positions has two readings, the reader asks, and obeys the answer. */
class TwoReadingsOfTracksTest {
  private static final long START_S = 1_799_128_800;

  private final List<FileProblem> notes = new ArrayList<>();
  private Path file = Path.of("");

  @BeforeEach
  void nameFile(@TempDir Path folder) {
    file = folder.resolve("tracks.csv");
  }

  /** Two fly one above the other and report at random, and a column gives both one name. */
  @ParameterizedTest
  @ValueSource(strings = {"G-AB", "70"})
  void aCloseFormationThatReportsIrregularlyIsAskedAbout(String prefix) throws IOException {
    Random random = new Random(1);
    String table =
        table(
            "drone,reg,time,lat,lon",
            400,
            i ->
                "Kestrel,%s%d,%d,%s"
                    .formatted(prefix, random.nextInt(5) / 4, START_S + i, at(0, 10 * i)));

    assertThatThrownBy(() -> read(table, Map.of())).hasMessageContaining("--column agent=reg");
    assertThat(read(table, Map.of("agent", "reg"))).hasSize(2);
  }

  /** The rows arrive 30 s late, and just after midnight. */
  @Test
  void aTimeOfDayThatDiffersIsAskedAboutAndTakesItsDayFromTheOtherColumn() throws IOException {
    long midnightS = START_S - 6 * 3600;
    String table =
        table(
            "agent,gps_time,timestamp,lat,lon",
            9,
            i -> "a,23:59:4%d,%d,%s".formatted(i, midnightS + 10 + i, at(i, 0)));

    assertThatThrownBy(() -> read(table, Map.of()))
        .hasMessageContaining("--column time=gps_time or --column time=timestamp");
    assertThat(track(read(table, Map.of("time", "gps_time"))).getFirst().timeMs())
        .isEqualTo((midnightS - 20) * 1000);
  }

  @Test
  void theSameTimeOfDayInAnotherZoneIsNoQuestion() throws IOException {
    String table =
        table(
            "agent,local,timestamp,lat,lon",
            9,
            i -> "a,11:30:0%d,%d,%s".formatted(i, START_S + i, at(i, 0)));

    assertThat(track(read(table, Map.of()))).hasSize(9);
  }

  @ParameterizedTest
  @ValueSource(strings = {"fix_age_s", "utcOffset"})
  void aColumnThatMayCorrectTheTimeIsAskedAbout(String heading) throws IOException {
    String table =
        table(
            "agent,timestamp,lat,lon," + heading,
            9,
            i -> "a,%d,%s,2".formatted(START_S + i, at(i, 0)));

    assertThatThrownBy(() -> read(table, Map.of())).hasMessageContaining(heading);
    assertThat(track(read(table, Map.of("time", "timestamp")))).hasSize(9);
  }

  /** The four fly abreast. Their rows share each instant, or take turns. */
  @ParameterizedTest
  @CsvSource({
    "serial,drone,20,0",
    "tail,drone,20,0",
    "tail,drone,1,100",
    "tail,model,20,0",
    "tail,model,20,250"
  })
  void aColumnThatTellsVehiclesApartIsAskedAbout(String own, String shared, int speed, long turnMs)
      throws IOException {
    String table =
        table(
            own + "," + shared + ",time,lat,lon",
            240,
            i ->
                "SN-%d,Kestrel,%d,%s"
                    .formatted(
                        i % 4,
                        (START_S + i / 4) * 1000 + i % 4 * turnMs,
                        at(6 * (i % 4), speed * (i / 4))));
    assertThatThrownBy(() -> read(table, Map.of()))
        .hasMessageContaining("--column agent=" + own + " or --column agent=");
    assertThat(read(table, Map.of("agent", own))).hasSize(4);
    assertThat(read(table, Map.of("agent", "none"))).containsOnlyKeys("tracks");
  }

  @Test
  void columnsThatAgreeOrSayOtherThingsRaiseNoQuestionAndAreNamed() throws IOException {
    Random random = new Random(1);
    String table =
        table(
            "id,vehicle,name,time,utc,took_off_at,lat,lon,battery,mode_name,speed",
            2000,
            i ->
                "%d,%d,bus %d,%d,%s,%d,%s,%d,%s,%d"
                    .formatted(
                        i,
                        i % 2,
                        i % 2,
                        (START_S + i) * 1000 + 700,
                        Times.format((START_S + i) * 1000),
                        START_S,
                        at(Math.max(0, i - 1000) * 5 + random.nextInt(3), 90 * (i % 2)),
                        100 - i / 25,
                        i / 200 % 2 == 0 ? "a" : "b",
                        random.nextInt(3)));
    assertThat(read(table, Map.of())).containsOnlyKeys("0", "1");
    assertThat(notes.getFirst().cause())
        .endsWith("left out: id, name, utc, took_off_at, battery, mode_name, speed");
  }

  @ParameterizedTest
  @ValueSource(strings = {"fix_time", "recorded"})
  void anotherTimeIsAskedAbout(String heading) throws IOException {
    String table =
        table(
            "agent," + heading + ",timestamp,lat,lon",
            9,
            i ->
                "a,%s,%d,%s"
                    .formatted(
                        Times.format((START_S + i) * 1000),
                        START_S + i + (i > 5 ? 30 : 0),
                        at(i, 0)));
    assertThatThrownBy(() -> read(table, Map.of()))
        .hasMessageContaining("--column time=" + heading + " or --column time=timestamp");
    assertThat(track(read(table, Map.of("time", heading))).getLast().timeMs())
        .isEqualTo((START_S + 8) * 1000);
  }

  @Test
  void anotherLatitudeIsAskedAbout() {
    assertThatThrownBy(() -> read("time,lat,lon,latitude\n2027-01-05 06:00,47,8,47.1\n", Map.of()))
        .hasMessageContaining("--column lat=latitude or --column lat=lat");
  }

  @Test
  void andSoIsOneUnderALongerHeading() {
    assertThatThrownBy(() -> read("time,lat,lon,drone_lat\n2027-01-05 06:00,47,8,47.1\n", Map.of()))
        .hasMessageContaining("--column lat=drone_lat");
  }

  /**
   * The logger drops last zeros. Its power fails in a row, and it may begin a new line when it is
   * back.
   */
  @ParameterizedTest
  @CsvSource({"54.0,false,1", "54.0,true,1", "54.0998,true,0"})
  void aCutNumberIsNoFixThoughOthersAreAsShort(String cell, boolean goesOn, int noFixes)
      throws IOException {
    IntFunction<String> row =
        i ->
            "a,"
                + (START_S + i)
                + ",8,"
                + BigDecimal.valueOf(5_410_000 - i, 5).stripTrailingZeros();
    String table =
        table("id,time,lon,lat", 20, row)
            + "a,"
            + (START_S + 20)
            + ",8,"
            + cell
            + (goesOn ? "\n" + row.apply(21) + "\n" : "");
    assertThat(track(read(table, Map.of()))).filteredOn(event -> !event.hasFix()).hasSize(noFixes);
  }

  @Test
  void aDateAndATimeApartAreJoined() throws IOException {
    assertThat(track(read("DATE,TIME,LATITUDE,LONGITUDE\n13/01/2027,06:00:01,47,8\n", Map.of())))
        .containsExactly(
            Event.position(Times.parse("2027-01-13T06:00:01Z"), 470_000_000, 80_000_000));
  }

  /** Wherever the power fails, no event is read that the whole file lacks, unless it has no fix. */
  @ParameterizedTest
  @ValueSource(
      strings = {"rover,T,P,512.5", "rover,T,P", "P,T,rover", "P,rover,T", "\"rover\",\"T\",P"})
  void aTornTailCostsOnlyItself(String form) throws IOException {
    String header =
        form.replace("rover", "agent")
            .replace("T", "time")
            .replace("P", "lat,lon")
            .replace("512.5", "alt");
    String table =
        table(
            header,
            9,
            i -> form.replace("T", Long.toString(START_S + i)).replace("P", at(i + 1, 105)));
    List<Event> whole = track(read(table, Map.of()));
    assertThat(track(read(table.strip(), Map.of()))).isEqualTo(whole);
    for (int end = table.strip().lastIndexOf('\n') + 1; end < table.length(); end++) {
      for (String tail : List.of("", "\0\0\0")) {
        Map<String, List<Event>> read = read(table.substring(0, end) + tail, Map.of());
        assertThat(read).containsOnlyKeys("rover");
        assertThat(track(read))
            .startsWith(whole.subList(0, 8).toArray(Event[]::new))
            .allMatch(
                event ->
                    whole.contains(event)
                        || event.equals(Event.position(whole.getLast().timeMs(), 0, 0)));
      }
    }
    assertThat(notes).anyMatch(note -> note.line() == 10 && note.cause().contains("cut short"));
  }

  private static List<Event> track(Map<String, List<Event>> tracks) {
    return Objects.requireNonNull(tracks.values().iterator().next());
  }

  private static String at(int northM, int eastM) {
    return String.format(Locale.ROOT, "%.6f,%.6f", 47 + northM / 111_171.0, 8 + eastM / 76_056.0);
  }

  private static String table(String header, int rows, IntFunction<String> row) {
    return IntStream.range(0, rows)
        .mapToObj(row)
        .collect(Collectors.joining("\n", header + "\n", "\n"));
  }

  private Map<String, List<Event>> read(String table, Map<String, String> chosen)
      throws IOException {
    return new TrackCsv(chosen, ZoneOffset.UTC, null)
        .read(Files.writeString(file, table), notes::add, _ -> {});
  }
}
