package jigsaw.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.core.log.Event;
import jigsaw.files.text.InputException;
import jigsaw.files.trace.RowOrder;
import jigsaw.files.trace.TrackCsv;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Whatever a table says about its numbers is obeyed, or refused with an option that settles it. A
 * tilde ends a line, and an at sign stands for 14:30 UTC.
 */
class WhatTablesSayTest {
  private static final Instant NOW = Instant.parse("2026-07-25T14:30:00Z");

  @TempDir Path folder;
  private final Map<String, String> chosen = new HashMap<>();
  private final List<String> ignored = new ArrayList<>();
  private @Nullable ZoneId zone;
  private @Nullable RowOrder rowOrder;
  private double errorM;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          lon=Longitude (W)         | time,lat,Longitude (W)~@,54,1.5
          lon=lon [°W]              | time,lat,lon [°W]~@,54,1.5
          lon=degrees_west          | time,lat,degrees_west~@,54,1.5
          lon=Lon (W+)              | time,lat,Lon (W+)~@,54,1.5
          lon=Lon (E/W)             | time,lat,Lon (E/W)~@,54,-1.5
          lon=Lon (west negative)   | time,lat,Lon (west negative)~@,54,-1.5
          lon=West longitude        | time,lat,West longitude~@,54,1.5
          lat=Lat (south is negative) | time,Lat (south is negative),lon~@,54,-1.5
          lat=Lat (neg. south)      | time,Lat (neg. south),lon~@,54,-1.5
          lat=Lat (N or S)          | time,Lat (N or S),lon~@,54,-1.5
                                    | WGS 84 datum; depot 3~time,lat,lon,type~@,54,-1.5,IP67 rover
                                    | Datum: Samstag 25. Juli~time,lat,lon,accuracy (%)~@,54,-1.5,97.5
                                    | time,lat,lon,accuracy~@,54,-1.5,-1
          lon=Lon (W):E             | time,lat,Lon (W)~@,54,-1.5
          lon=lon_w:W               | time,lat,lon_w~@,54,1.5
          lat=lat:S                 | Latitudes are positive to the south~time,lat,lon~@,-54,-1.5
                                    | time,lat,lon~UTC,deg N,deg W~@,54,1.5
                                    | Depot at 54°N 1.5°W of the South West fleet~time,lat,lon~@,54,-1.5
                                    | Datum: WGS 84~time,lat,lon,srid~@,54,-1.5,4326
                                    | Datum: 25.07.2026~time,lat,lon,Datum,crs~@,54,-1.5,25. Juli 2026,271.5
                                    | time,lat,lon,vertical_datum,lat_gcj02_error~@,54,-1.5,NAVD88,3
                                    | time,lat,lon,lat_min,weight_unit,link_type~@,54,-1.5,53,lbs,wifi
                                    | GPS log of the Tokyo office~time,lat,lon,mode~@,54,-1.5,MANUAL
                                    | time,lat,lon,icao,uuid~@,54,-1.5,4ed50a,0a1b2c3d-ed50-4bd0-9abc
          time=time:buddhist        | time,lat,lon~25/07/2569 14:30:00Z,54,-1.5
          time=time:s               | time,lat,lon~1784989800,54,-1.5
          time=UnixTime             | UnixTime,lat,lon~1784989800,54,-1.5
          time=time_s               | Time: seconds since 1 Jan 1970~time_s,lat,lon~1784989800,54,-1.5
          time=GPSTime              | GPSTime,lat,lon~@,54,-1.5
          """)
  void itIsObeyedOrChangesNothing(@Nullable String choice, String table) throws IOException {
    choose(choice);
    assertThat(read(table))
        .containsExactly(Event.position(NOW.toEpochMilli(), 540_000_000, -15_000_000));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          datum    | coord_type |                  | time,lat,lon,coord_type~@,54,1.5,GCJ02
          datum    | remark     |                  | time,lat,lon,remark~@,54,1.5,~@,54,1.5,shifted to GCJ-02
          datum    | crs        |                  | time,lat,lon,crs~@,54,1.5,4277
          datum    | MapDatum   |                  | time,lat,lon,MapDatum~@,54,1.5,Potsdam
          datum    | title      |                  | Datum: Tokyo~time,lat,lon~@,54,1.5
          datum    | title      |                  | All in the Tokyo datum~time,lat,lon~@,54,1.5
          datum    | title      |                  | Datum: Tokyo (exported 2026-07-25)~time,lat,lon~@,54,1.5
          datum    | title      |                  | Datum: Tokyo (not WGS84)~time,lat,lon~@,54,1.5
          south    | S_LAT      | lat=S_LAT        | time,S_LAT,lon~@,54,1.5
          west     | lon_w84    | lon=lon_w84      | time,lat,lon_w84~@,54,1.5
          west     | west_gate  | lon=west_gate    | time,lat,west_gate~@,54,1.5
          low      | accuracy   |                  | time,lat,lon,accuracy~@,54,1.5,low
          no fix   | message    | fix=usual        | time,lat,lon,message~@,54,1.5,GPS signal lost
          between  | message    | fix=message      | time,lat,lon,message~@,54,1.5,GPS lost~@,54,1.5,~@,54,1.5,GPS restored
          datum    | lat_nad27  | lat=lat_nad27    | time,lat_nad27,lon~@,54,1.5
          decimal  | lat_dms    | lat=lat_dms      | time,lat_dms,lon~@,54.3015,1.5
          decimal  | title      |                  | Positions as DD.MMSS~time,lat,lon~@,54.3015,1.5
          radians  | title      |                  | Coordinates in radians~time,lat,lon~@,0.9,0.1
          minutes  | lat_min    |                  | time,lat,lon,lat_min~@,54,1,59.4
          west     | title      |                  | Longitude in degrees west~time,lat,lon~@,54,1.5
          south    | lat_s      | lat=lat_s        | time,lat_s,lon~@,54,1.5
          count    | title      | time=time_s      | Seconds since 1980-01-06~time_s,lat,lon~1469025018,54,1.5
          count    | time_base  | time=time_s      | time_s,lat,lon,time_base~1469025018,54,1.5,GPS
          atomic   | GPST       | time=GPST        | GPST,lat,lon~@,54,1.5
          month    | title      |                  | Dates as MM/DD/YYYY~time,lat,lon~13/02/2026 10:00Z,54,1.5
          neither  | alt_ref    |                  | time,lat,lon,amsl,alt_ref~@,54,1.5,90,ellipsoid
          neither  | rel_alt    | agl=rel_alt      | time,lat,lon,rel_alt~@,54,1.5,90
          the sea  | title      | agl=h            | Heights above mean sea level~time,lat,lon,h~@,54,1.5,90
          no fix   | message    |                  | time,lat,lon,message~@,54,1.5,ok~@,54,1.5,GPS signal lost
          no fix   | gps_on     |                  | time,lat,lon,gps_on~@,54,1.5,false
          no fix   | Ortung     |                  | time,lat,lon,Ortung~@,54,1.5,LBS
          """)
  void orItIsRefusedByNameUntilItIsIgnored(
      String topic, String name, @Nullable String choice, String table) throws IOException {
    choose(choice);
    assertThatThrownBy(() -> read(table)).hasMessageContainingAll(topic, "--ignore " + name);
    ignored.add(name);
    assertThat(read(table)).isNotEmpty().allMatch(Event::hasFix);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          lon=Lon (W)  | time,lat,Lon (W)~@,54,-1.5                | Lon (W):E
                       | time,lat,lon~25/07/2569 14:30Z,54,1.5     | :buddhist
          time=gpstime | gpstime,lat,lon~1469025018,54,1.5~1469025019,54,1.5~1469025020,54,1.5~1469025021,54,1.5 | time=gpstime:UNIT
                       | time,lat,lon~1200000000,54,1.5            | time=time:UNIT
                       | time,lat,lon~1200000000,5,1~1200000061,5,1~1200000122,5,1~1200000183,5,1 | time=time:UNIT
                       | time,lat,lon,fix~@,54,1.5,1~@,54,1.5,6    | fix=fix:quality
                       | time,lat,lon,hAcc~@,54,1.5,65             | fix=hAcc:mm
          time=my time | my time,lat,lon~1200000000,54,1.5         | --column 'time=my time:UNIT'
          """)
  void orUntilItsColumnIsGivenASuffix(@Nullable String choice, String table, String suffix) {
    choose(choice);
    assertThatThrownBy(() -> read(table)).hasMessageContaining(suffix);
  }

  @Test
  void aHeadingGivesTheOrderOfDayAndMonth() throws IOException {
    choose("time=Time (mm/dd/yyyy)");
    assertThat(read("Time (mm/dd/yyyy),lat,lon~07/01/2026 14:30Z,54,1.5").getFirst().timeMs())
        .isEqualTo(Instant.parse("2026-07-01T14:30:00Z").toEpochMilli());
  }

  @ParameterizedTest
  @CsvSource({
    "mode,A,E,",
    "gps_mode,R,S,",
    "fix,1,6,fix=fix:quality",
    "fix,6,1,fix=fix:type",
    "GPS.Status,6,1,",
    "provider,gps,network,",
    "Type of position,GPS,LBS,",
    "locationSource,fused,WiFi,",
    "OSD.isGPSUsed,True,False,",
    "is_mock_location,false,true,",
    "gpslevel,4,0,",
    "accuracy,12,1500,",
    "Accuracy (ft),90,110,",
    "accuracy,12 m,±450 m,",
    "accuracy,nan,1.5e+03,",
    "horizontalAccuracy,4.7,-1,",
    "h_acc,900,45000,",
    "hAcc,5,1500,",
    "hAcc,14,45000,fix=hAcc:mm",
    "acc,14,65,fix=acc:m",
    "message,Take-off,GPS signal lost,fix=message"
  })
  void aRowThatIsNoReceiversFixHasNone(
      String heading, String good, String bad, @Nullable String choice) throws IOException {
    choose(choice);
    chosen.put("ns", "none");
    String table =
        "time,lat,lon,%s~@,54,1.5,%s~2026-07-25T14:30:01Z,54,1.5,%s".formatted(heading, good, bad);
    assertThat(read(table)).extracting(Event::hasFix).containsExactly(true, false);
    chosen.remove("fix");
    ignored.add(heading);
    assertThat(read(table)).allMatch(Event::hasFix);
  }

  @Test
  void aMessageAboutAnotherHeightIsNoQuestion() throws IOException {
    assertThat(read("time,lat,lon,amsl,message~@,54,1.5,90,It will return at 30 m above take-off"))
        .hasSize(1);
  }

  @Test
  void amongManyIdsOneThatSpellsADatumIsNoQuestion() throws IOException {
    String rows =
        IntStream.range(0, 1200).mapToObj(i -> "~@,54,1.5,msg_a" + i).collect(Collectors.joining());
    String table = "time,lat,lon,record" + rows + "~@,54,1.5,";
    assertThat(read(table + "msg_ed50")).hasSize(1201);
    assertThatThrownBy(() -> read(table + "now in ED50")).hasMessageContaining("datum");
  }

  @Test
  void theErrorOfAFixThatIsKeptIsPassedOn() throws IOException {
    read("time,lat,lon,accuracy~@,54,1.5,12.5~2026-07-25T14:30:01Z,54,1.5,1500");
    assertThat(errorM).isEqualTo(12.5);
  }

  /** Each zone's word stands in each place, and the table is read with each option. */
  @ParameterizedTest
  @CsvSource({
    "UTC,UTC",
    "Zulu,UTC",
    "Europe/Berlin,Europe/Berlin",
    "europe/berlin,Europe/Berlin",
    "Berlin,Europe/Berlin",
    "CEST,Europe/Berlin",
    "MESZ,Europe/Berlin",
    "CET/CEST,Europe/Berlin",
    "UTC+2,Europe/Berlin",
    "GMT +02:00,Europe/Berlin",
    "+0200,Europe/Berlin",
    "+2h,Europe/Berlin",
    "EDT,America/New_York",
    "UTC-4,America/New_York",
    "America/New_York,America/New_York",
    "UTC+5.5,Asia/Kolkata"
  })
  void noStatedZoneIsPassedOver(String word, ZoneId meant) throws IOException {
    String row = "~" + LocalDateTime.ofInstant(NOW, meant) + ",54,1.5";
    for (String form :
        List.of(
            "Time %s,lat,lon",
            "time_%s,lat,lon",
            "%s time,lat,lon",
            "Time (local %s),lat,lon",
            "Time [%s] of fix,lat,lon",
            "# Time zone: %s~time,lat,lon",
            "All in %s time as logged~time,lat,lon",
            "time,lat,lon,timezone")) {
      String header = form.formatted(word);
      String heading = header.replaceAll(".*~|,.*", "");
      String table = header + row + (form.endsWith("timezone") ? "," + word : "");
      for (String option : List.of("UTC", "Europe/Berlin", "America/New_York", "Asia/Kolkata")) {
        zone = ZoneId.of(option);
        choose("time=" + heading);
        if (zone.equals(meant) && !(option.equals("UTC") && form.contains("local"))) {
          assertThat(read(table).getFirst().timeMs()).as(table).isEqualTo(NOW.toEpochMilli());
        } else {
          assertThatThrownBy(() -> read(table), "%s in %s", table, option)
              .hasMessageContaining(":ZONE");
        }
        choose("time=" + heading + ":" + meant);
        assertThat(read(table).getFirst().timeMs()).as(table).isEqualTo(NOW.toEpochMilli());
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"2,true", "120,true", "-120,true", "7200,true", "1,false", "330,false"})
  void aCountInAColumnOfZonesMustFitTheOption(String count, boolean fits) throws IOException {
    zone = ZoneId.of("Europe/Berlin");
    choose("time=time");
    String table = "time,lat,lon,utc_offset~2026-07-25 16:30,54,1.5," + count;
    if (fits) {
      assertThat(read(table)).hasSize(1);
    } else {
      assertThatThrownBy(() -> read(table)).hasMessageContaining("zone of 'utc_offset'");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "local time (no UTC)~time",
        "Ortszeit~time",
        "Pacific Daylight Time~time",
        "localtime"
      })
  void localTimeIsNotUtc(String header) throws IOException {
    choose("time=" + header.replaceAll(".*~", ""));
    String table = header + ",lat,lon~2026-01-25 14:30,54,1.5";
    zone = ZoneId.of("UTC");
    assertThatThrownBy(() -> read(table)).hasMessageContaining(":ZONE");
    zone = ZoneId.of("Europe/London");
    assertThat(read(table)).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "WEST YARD",
        "Local buses of Berlin",
        "Shift 08:00-12:00 on 2026-07-05",
        "Call +44 1423 555",
        "CAT D-10"
      })
  void aTitleThatNamesNoZoneIsNoQuestion(String title) throws IOException {
    zone = ZoneId.of("UTC");
    assertThat(read(title + "~time,lat,lon~2026-07-25 14:30,54,1.5")).hasSize(1);
  }

  @Test
  void rowsOfOneTimeKeepTheirTrueOrderOrAreAskedAbout() throws IOException {
    List<Event> driven = read(drive(0, 1, 2, 3, 4, 5));
    assertThat(read(drive(5, 4, 3, 2, 1, 0))).isEqualTo(driven);

    String sortedBySpreadsheet = drive(4, 5, 2, 3, 0, 1);
    String shuffled = drive(2, 3, 0, 4, 1, 5);
    for (String table : List.of(sortedBySpreadsheet, shuffled)) {
      rowOrder = null;
      assertThatThrownBy(() -> read(table))
          .isInstanceOf(InputException.class)
          .hasMessageContaining("--row-order");
      rowOrder = RowOrder.OLDEST_FIRST;
      assertThat(read(table)).isEqualTo(driven);
    }
  }

  @Test
  void shuffledRowsWithTimesOfTheirOwnAreNoQuestion() throws IOException {
    assertThat(read(drive(2, 0, 4, 4))).hasSize(4);
  }

  /** Those rows of a drive to the north, which has two in each minute. */
  private static String drive(Integer... rows) {
    return Stream.of(rows)
        .map(i -> "~2026-07-25 14:3" + i / 2 + "Z,54.00" + (i + 1) + ",1.5")
        .reduce("time,lat,lon", String::concat);
  }

  private void choose(@Nullable String choice) {
    if (choice != null) {
      String[] parts = choice.split("=", 2);
      chosen.put(parts[0], parts[1]);
    }
  }

  private List<Event> read(String table) throws IOException {
    String text = table.replace("@", NOW.toString()).replace('~', '\n') + "\n";
    return new TrackCsv(chosen, ignored, zone, null, rowOrder)
        .read(Files.writeString(folder.resolve("one.csv"), text), _ -> {}, _ -> {}, m -> errorM = m)
        .getOrDefault("one", List.of());
  }
}
