package jigsaw.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import jigsaw.core.log.Event;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.files.text.TextFile;
import jigsaw.files.trace.TraceReader;
import jigsaw.files.trace.TrackCsv;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Files that could be read as less than they say are read in full, or refused with the cause. */
class MisreadInputTest {
  private static final String COLLECTION =
      "name: r, type: collection, within: 1h, kinds: [imagery]";
  private static final String BAN = "name: r, type: occupancy, at_most: 0";
  private static final String ROSTER = Checked.HEADER + "a,s,r,1,2,10,imagery,100\n";
  private static final String POINT = "\"geometry\":{\"type\":\"Point\",\"coordinates\":[2,1]";
  private static final String SITE = "{\"id\":\"p\"," + POINT + "}}";
  private static final String CELL =
      """
      {"id":"%s","properties":{%s},"geometry":{"type":"Polygon","coordinates":[[[2,1],[3,1],[3,2],[2,1]]]}}""";
  private static final String LINE = "{\"agent\":\"d-17\",\"t\":5000,%s}\n";

  private final List<String> notes = new ArrayList<>();
  @TempDir Path folder = Path.of("");

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'type':'COLLECT','kind':'imagery'",
        "'type':'','kind':'imagery'",
        "'type':'collect ','kind':'x'",
        "'type':'snap','kind':'imagery'",
        "'type':'colect','kind':'x'",
        "'type':'Emit'",
        "'type':'','amount':1",
        "'type':'emission','amount':1",
        "'type':'Blind','until':6000",
        "'type':'OFF'",
        "'type':'position','kind':'imagery'",
        "'type':'position','site':'mill'",
        "'type':'position','amount':1"
      })
  void anActionUnderAnotherTypeIsRefused(String fields) {
    assertThatThrownBy(() -> events(bytes(LINE.formatted(fields.replace('\'', '"')))))
        .hasMessageContainingAll("trace:1", "would count only as a position");
  }

  @ParameterizedTest
  @ValueSource(strings = {"collect", "emit"})
  void aLineWithTwoActionsIsRefused(String type) {
    String fields = "\"type\":\"%s\",\"kind\":\"imagery\",\"amount\":5".formatted(type);

    assertThatThrownBy(() -> events(bytes(LINE.formatted(fields))))
        .hasMessageContainingAll("trace:1", "write a 'collect' and an 'emit'");
  }

  @Test
  void alsoAfterHarmlessLinesOfThatType() {
    String trace =
        LINE.formatted("\"type\":\"radio\"")
            + "\n"
            + LINE.formatted("\"type\":\"radio\",\"amount\":2");

    assertThatThrownBy(() -> events(bytes(trace)))
        .hasMessageContaining("would count only as a position");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'type':'exit'",
        "'type':'takeoff'",
        "'type':'fault','kind':'motor'",
        "'type':'refuel','amount':2",
        "'type':'position','kind':'rtk','alt':12,'site':null"
      })
  void anotherTypeIsStillAPosition(String fields) {
    assertThat(events(bytes(LINE.formatted(fields.replace('\'', '"'))))).isOne();
  }

  @Test
  void everyByteOfAGzippedFileIsReadOrItIsRefused() throws IOException {
    byte[] line = bytes(LINE.formatted("\"type\":\"position\""));
    assertThat(events(joined(gzip(line), gzip(line)))).isEqualTo(2);
    assertThatThrownBy(() -> events(joined(gzip(line), line)))
        .hasMessageContaining("after a valid .gz");
    Path text = Files.write(folder.resolve("a.gz"), joined(gzip(line), line));
    assertThatThrownBy(() -> TextFile.read(text)).hasMessageContaining("after a valid .gz");
  }

  @Test
  void aZipArchivesTailIsRefused() throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (ZipOutputStream zip = new ZipOutputStream(bytes)) {
      zip.setComment("é");
      zip.putNextEntry(new ZipEntry("é.csv"));
      zip.write('x');
    }
    assertThat(TextFile.read(Files.write(folder.resolve("a.zip"), bytes.toByteArray())))
        .isEqualTo("x");
    Path longer = Files.write(folder.resolve("b.zip"), joined(bytes.toByteArray(), bytes("more")));
    assertThatThrownBy(() -> TextFile.read(longer)).hasMessageContaining("more follows");
  }

  @Test
  void aZipArchiveThatFailsItsChecksumIsRefused() throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (ZipOutputStream zip = new ZipOutputStream(bytes)) {
      zip.setLevel(0);
      zip.putNextEntry(new ZipEntry("a.csv"));
      zip.write(bytes("8.0671"));
    }
    String damaged = bytes.toString(StandardCharsets.ISO_8859_1).replace("8.0671", "8.0471");
    Path file = Files.writeString(folder.resolve("a.zip"), damaged, StandardCharsets.ISO_8859_1);

    assertThatThrownBy(() -> TextFile.read(file)).hasMessageContaining("checksum");
  }

  @Test
  void compressedTracksAreReadOrNamedAsSuch() throws IOException {
    Path file =
        Files.write(
            folder.resolve("bus.csv.gz"), gzip(bytes("time,lat,lon\n2027-07-01T12:00:00Z,1,2\n")));
    assertThat(tracks(file, Map.of())).containsOnlyKeys("bus");
    Files.write(file, bytes("BZh91AY"));
    assertThatThrownBy(() -> tracks(file, Map.of())).hasMessageContaining("compressed with bzip2");
  }

  @ParameterizedTest
  @CsvSource({
    "valid,true,false",
    "Valid,1,0",
    "gps_valid,yes,no",
    "is_valid,1,''",
    "valid,A,V",
    "status,A,V",
    "fix,3d,none",
    "fix,1,0",
    "fix,3,1",
    "fix_type,3,1",
    "GPS_RAW_INT.fix_type,GPS_FIX_TYPE_3D_FIX,GPS_FIX_TYPE_NO_FIX",
    "GPS.Status,3,1",
    "gps_status,3D Fix,No Fix",
    "gps_status,GPS OK,GPS jammed",
    "gps_status,RTK fixed,GNSS lost",
    "gps_status,DGPS,No 3D fix",
    "status,flying,GPS off",
    "fix_quality,1,0",
    "fix_quality,1,6",
    "NSats,9,0",
    "satellites_visible,12,2",
    "OSD.gpsNum,12,0",
    "hdop,0.9,99.99",
    "outdated,false,true",
    "gps_jammed,false,true",
    "jammed,0,1",
    "is_spoofed,no,yes",
    "gnss_denied,0,1",
    "gps_error,false,true",
    "gps_fail,0,1",
    "gps_glitch,0,1",
    "dead_reckoning,0,1",
    "no_gps,false,true",
    "invalid,0,1"
  })
  void aRowThatDeniesItsFixHasNone(String heading, String good, String bad) throws IOException {
    assertThat(tracks(twoRows(heading, good, bad), Map.of()).get("a"))
        .extracting(Event::hasFix)
        .containsExactly(true, false);
  }

  @ParameterizedTest
  @CsvSource({"gps_error,1,2.5", "radio_jammed,false,true"})
  void anErrorInMetresOrAnotherPartsFaultDeniesNoFix(String heading, String first, String second)
      throws IOException {
    assertThat(tracks(twoRows(heading, first, second), Map.of()).get("a")).allMatch(Event::hasFix);
  }

  @ParameterizedTest
  @ValueSource(strings = {"status", "usual"})
  void anAnswerAboutOneColumnLeavesTheOthersInForce(String answer) throws IOException {
    Path file = twoRows("valid,satellites,status", "true,9,1", "false,0,1");
    assertThatThrownBy(() -> tracks(file, Map.of())).hasMessageContaining("fix=" + answer);

    assertThat(tracks(file, Map.of("fix", answer)).get("a"))
        .extracting(Event::hasFix)
        .containsExactly(true, false);
  }

  @Test
  void aColumnThatMayTellOfTheFixIsAQuestion() throws IOException {
    Path file = twoRows("Status", "3", "1");
    assertThatThrownBy(() -> tracks(file, Map.of())).hasMessageContaining("--column fix=Status");
    assertThat(tracks(file, Map.of("fix", "status")).get("a"))
        .extracting(Event::hasFix)
        .containsExactly(true, false);
    assertThat(tracks(file, Map.of("fix", "none")).get("a")).allMatch(Event::hasFix);
    assertThatThrownBy(() -> tracks(twoRows("valid", "true", "perhaps"), Map.of()))
        .hasMessageContaining("'perhaps' in the column 'valid'");
    assertThatThrownBy(() -> tracks(twoRows("gps_status", "GPS", "GPS degraded"), Map.of()))
        .hasMessageContaining("'GPS degraded' in the column");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "time,lat,lon/1814443200,47,0001,8,0002|5 cells",
        "time,lat,lon,note/1814443200,1,2,\"5 in/1814443201,3,4/1814443202,5,6,5\"|quotation mark",
        "time,note,lat,lon,a,b/1814443200,\",1,2/1814443201,\",5,6|quotation mark",
        "time,lat,lon,lat,lon/1814443200,1,2,3,4|'lat' twice",
        "time,note,lat,lon/1814443200,\",1,2/1814443201,,3,4/1814443202,\",5,6|quotation mark"
      })
  void aTrackWhoseRowsHaveAnotherReadingIsRefused(String rows, String cause) throws IOException {
    Path file = Files.writeString(folder.resolve("a.csv"), rows.replace('/', '\n'));
    assertThatThrownBy(() -> tracks(file, Map.of("time", "time:s"))).hasMessageContaining(cause);
  }

  @Test
  void aNoteOfSeveralLinesAndEmptySurplusCellsAreRead() throws IOException {
    Path file = twoRows("note", "\"windy, so\nlow, slow\"", "calm,,");
    assertThat(tracks(file, Map.of()).get("a")).hasSize(2);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "'at_most':0,'properties':{}|among its 'properties'",
        "'properties':{'at_most':null,'AT_MOST':0}|'AT_MOST'",
        "'properties':{'at_most':0,'at_most':3}|at_most"
      })
  void aLimitThatWouldBeIgnoredIsRefused(String fields, String cause) {
    String cell = CELL.formatted("c", "").replace("\"properties\":{}", fields.replace('\'', '"'));
    assertThatThrownBy(() -> mission("name: r, type: occupancy, at_most: 3", cell))
        .hasMessageContaining(cause);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"1,5|1.500", "1.5|1,500", "1.5|1.500", "1|1,500"})
  void aNumberWithTwoReadingsIsRefused(String lat, String range) {
    assertThatThrownBy(() -> range(lat, range))
        .hasMessageContainingAll("sensor_range", "two readings", "1500");
  }

  @Test
  void aMarkThatTheFileShowsToBeDecimalIsSo() throws IOException {
    assertThat(range("1,500", "1,500")).isEqualTo(1.5);
    assertThat(range("1,5", "1.50")).isEqualTo(1.5);
  }

  @Test
  void aWholeNumberWithThreeDecimalsIsRefused() {
    assertThatThrownBy(
            () ->
                mission("name: r, type: budget, within: 1s, under: 5.000", CELL.formatted("z", "")))
        .hasMessageContaining("two readings");
    assertThatThrownBy(() -> mission(BAN, CELL.formatted("z", "\"at_most\":\"1.000\"")))
        .hasMessageContaining("two readings");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "},'properties':{'radius':500}",
        "},'properties':{'Radius':'500 m'}",
        ",'radius':500}",
        "},'radius':500",
        "},'properties':{'radius_km':0.5}",
        "},'properties':{'radius':0.5,'units':'kilometers'}",
        "},'properties':{'options':{'radius':500}}"
      })
  void aPointWithARadiusIsACircle(String rest) throws IOException {
    Mission mission = mission(COLLECTION, "{\"id\":\"p\"," + POINT + rest.replace('\'', '"') + "}");
    String picture =
        "{\"agent\":\"a\",\"t\":9000,\"type\":\"collect\",\"kind\":\"imagery\",\"lat\":%s,\"lon\":2}";
    assertThat(Checked.broken(mission, picture.formatted(1.0027))).contains("r");
    assertThat(Checked.broken(mission, picture.formatted(1.006))).doesNotContain("r");
    assertThat(notes).anyMatch(note -> note.contains("radius of 500 m"));
  }

  @Test
  void aRadiusMayBeInFeet() throws IOException {
    mission(COLLECTION, "{\"id\":\"p\"," + POINT + "},\"properties\":{\"radius_ft\":1250}}");
    assertThat(notes).anyMatch(note -> note.contains("radius of 381 m"));
  }

  @Test
  void aRadiusThatIsNotUnderstoodIsNamed() throws IOException {
    String site = "{\"id\":\"p\"," + POINT + "},\"properties\":{%s}}";
    assertThatThrownBy(() -> mission(COLLECTION, site.formatted("\"radius_yd\":5")))
        .hasMessageContaining("'radius_yd'. Is that its size?");
    assertThatThrownBy(() -> mission(COLLECTION, site.formatted("\"radius\":5,\"unit\":\"nm\"")))
        .hasMessageContaining("radius is in 'nm'");
  }

  @Test
  void aZoneThatRestrictsNothingIsNotBanned() throws IOException {
    String zones =
        "{\"features\":[%s,%s,%s]}"
            .formatted(
                CELL.formatted("a", "\"restriction\":\"NO_RESTRICTION\""),
                CELL.formatted("b", "\"type\":\"NO_RESTRICTION\""),
                CELL.formatted("c", "\"restriction\":\"PROHIBITED\""));
    assertThat(mission(BAN, zones).rules().getFirst().places())
        .extracting(PlaceSpec::name)
        .containsExactly("c");
    assertThat(notes).filteredOn(note -> note.contains("it is left out")).hasSize(2);
    assertThat(mission(BAN.replace('0', '3'), zones).rules().getFirst().places()).hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'exceededTransferLimit':true",
        "'properties':{'exceededTransferLimit':true}",
        "'numberMatched':2",
        "'totalFeatures':2",
        "'links':[{'rel':'next'}]"
      })
  void onePageOfSeveralIsRefused(String sign) throws IOException {
    String file = "{\"features\":[" + CELL.formatted("z", "") + "],%s}";
    assertThatThrownBy(() -> mission(BAN, file.formatted(sign.replace('\'', '"'))))
        .hasMessageContaining("one page of several");
    assertThat(
            mission(BAN, file.formatted("\"numberMatched\":1,\"totalFeatures\":\"unknown\""))
                .rules())
        .hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {5000, 100_000})
  @Timeout(value = 20, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aTangledRingIsRefusedQuickly(int corners) {
    Random random = new Random(1);
    String ring =
        IntStream.range(0, corners)
            .mapToObj(_ -> List.of(random.nextDouble(), random.nextDouble()))
            .toList()
            .toString();
    String cell =
        "{\"id\":\"z\",\"geometry\":{\"type\":\"Polygon\",\"coordinates\":[" + ring + "]}}";
    assertThatThrownBy(() -> mission(BAN, cell))
        .hasMessageContainingAll("self-intersection", "map editor");
  }

  @Test
  void aNameThatOnlyLooksLikeAnotherIsNamed() throws IOException {
    String rule = COLLECTION.replace("imagery", "ir");
    new Checked(folder)
        .mission(
            rule,
            Checked.HEADER + "a,north,r,,,1,ir,1\nb,NORTH.,r,,,1,ir,1",
            SITE,
            note -> notes.add(note.cause()));
    assertThat(notes).containsExactly("'NORTH.' is another squad than 'north'");
    assertThatThrownBy(
            () ->
                new Checked(folder)
                    .mission(
                        rule, Checked.HEADER + "a,s,r,,,1,ir,1\nb,s,r,,,1,ir.,1", SITE, _ -> {}))
        .hasMessageContaining("no rule knows the kind 'ir.'");
  }

  private Mission mission(String rule, String places) throws IOException {
    return new Checked(folder).mission(rule, ROSTER, places, note -> notes.add(note.cause()));
  }

  private double range(String lat, String range) throws IOException {
    String roster =
        Checked.HEADER.replace(',', ';') + "a;s;r;%s;2;10;imagery;%s\n".formatted(lat, range);
    return new Checked(folder)
        .mission(COLLECTION, roster, SITE, _ -> {})
        .agents()
        .getFirst()
        .sensorRangeM();
  }

  private Path twoRows(String heading, String first, String second) throws IOException {
    return Files.writeString(
        folder.resolve("a.csv"),
        "time,lat,lon,%s\n2027-07-01T12:00:00Z,1,2,%s\n2027-07-01T12:00:01Z,1,2,%s\n"
            .formatted(heading, first, second));
  }

  private static Map<String, List<Event>> tracks(Path file, Map<String, String> columns) {
    return new TrackCsv(columns, null, null).read(file, _ -> {}, _ -> {});
  }

  private static int events(byte[] trace) {
    try (TraceReader reader =
        TraceReader.open(new ByteArrayInputStream(trace), "trace", Samples.mission(), _ -> {})) {
      return (int) Stream.generate(reader::next).takeWhile(Objects::nonNull).count();
    }
  }

  private static byte[] bytes(String text) {
    return text.getBytes(StandardCharsets.UTF_8);
  }

  private static byte[] joined(byte[] one, byte[] other) {
    return ByteBuffer.allocate(one.length + other.length).put(one).put(other).array();
  }

  private static byte[] gzip(byte[] plain) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (OutputStream out = new GZIPOutputStream(bytes)) {
      out.write(plain);
    }
    return bytes.toByteArray();
  }
}
