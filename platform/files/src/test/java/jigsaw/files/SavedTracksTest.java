package jigsaw.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import jigsaw.core.log.Event;
import jigsaw.files.trace.TrackCsv;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One fix, at 54 N 1.5 W and 14:30 UTC, as many programs save it. A tilde ends a line. */
class SavedTracksTest {
  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "UTC|''|Date,Time,Lat,Lon~2026-07-25 00:00:00,14:30:00,54,-1.5",
        "UTC|''|Date,Time,Lat,Lon~7/25/2026 12:00:00 AM,14:30,54,-1.5",
        "-07:00|''|Date,Time,Lat,Lon~1784937600000,07:30:00,54,-1.5",
        "UTC|date=Date|Date,Time,Lat,Lon~2026-07-25,1899-12-30 14:30:00,54,-1.5",
        "UTC|''|Date,Time,Lat,Lon~2026-07-25,2026-07-25 14:30:00,54,-1.5",
        "+12:00|''|Date,Time,Lat,Lon~2026-07-26,2026-07-25T14:30:00Z,54,-1.5",
        "UTC|''|time,AM/PM,lat,lon~2026-07-25 02:30:00,PM,54,-1.5",
        "UTC|''|time,shift,lat,lon~2026-07-25 14:30:00,PM,54,-1.5",
        "''|time=datetime(utc)|datetime(utc),lat,lon~2026-07-25 14:30:00,54,-1.5",
        "Europe/London|time=t (GMT/BST)|t (GMT/BST),lat,lon~2026-07-25 15:30:00,54,-1.5",
        "+05:30|time=t (UTC+5.5)|t (UTC+5.5),lat,lon~2026-07-25 20:00:00,54,-1.5",
        "+02:00|time=t_utc_plus_2|t_utc_plus_2,lat,lon~2026-07-25 16:30:00,54,-1.5",
        "+12:00|date=Date|Date,Time,Lat,Lon~2026-07-26,2026-07-25T14:30:00Z,54,-1.5",
        "UTC|''|time,lat,lon~UTC,rad N,rad E~2026-07-25T14:30:00Z,0.942477796,-0.026179939",
        "''|''|Time (UTC+2),lat,lon~2026-07-25 16:30:00,54,-1.5",
        "Europe/Berlin|''|Time zone: UTC+02:00~time,lat,lon~2026-07-25 16:30:00,54,-1.5",
        "''|''|Time (UTC),Latitude (deg),Longitude [°]~2026-07-25 14:30:00,54,-1.5",
        "UTC|''|time;lat;lon~2026-07-25 14:30:00,000;54;\u22121,5",
        "UTC|''|time;lat;lon~7/25/2026, 2:30:00\u202fPM;54;-1,5",
        "UTC|''|time,lat,lon,velN~,(deg),(deg),(m/s)~2026-07-25T14:30:00Z,54,-1.5,3",
        "''|time=utc_time|utc_time,lat,lon~2026-07-25 14:30:00,54,-1.5",
        "''|time=Time (Zulu)|Time (Zulu),lat,lon~2026-07-25 14:30:00,54,-1.5",
        "Europe/Berlin|''|time,lat,lon,offset~2026-07-25 16:30:00,54,-1.5,+02:00",
        "Europe/London|''|time,lat,lon,offset~2026-07-25 15:30:00,54,-1.5,0",
        "UTC|''|time,lat,lon~2026-07-25 14:30:00 AM,54,-1.5",
        "''|time=time_utc|time_utc,lat,lon,utc_offset~2026-07-25 14:30:00,54,-1.5,+01:00",
        "Europe/Berlin|time=t|t,lat,lon,timezone~2026-07-25 16:30:00,54,-1.5,CEST",
        "UTC|time=t|t,lat,lon,timezone~2026-07-25T14:30:00Z,54,-1.5,CEST",
        "''|time=UTC (hh:mm:ss)|date,UTC (hh:mm:ss),lat,lon~2026-07-25,14:30:00,54,-1.5",
        "UTC|''|date,time,lat,lon~2026-07-25,23:00:00,54,-1.5~2026-07-25,14:30:00,54,-1.5",
        "UTC|''|time,lat,lon,agl~2026-07-25 14:30:00,54,-1.5,NA",
        "UTC|time=t|t,lat,lon,tz~2026-07-25 14:30:00,54,-1.5,0.35",
        "UTC|time=t|t,lat,lon,tz~2026-07-25 14:30:00,54,-1.5,-1.2e-3",
        "UTC|time=t|t,lat,lon,tz~2026-07-25 14:30:00,54,-1.5,(UTC) Coordinated Universal Time",
        "''|time=time_est:UTC|time_est,lat,lon~2026-07-25 14:30:00,54,-1.5",
        "''|time=t UTC (Europe/Berlin):UTC|t UTC (Europe/Berlin),lat,lon~2026-07-25 14:30:00,54,-1.5",
        "''|time=time:UTC|# Site: Europe/Berlin~time,lat,lon~2026-07-25 14:30:00,54,-1.5",
        "UTC|time=t|t,lat,lon,tz~2026-07-25 14:30:00,54,-1.5,Greenwich Mean Time",
        "UTC|time=Time (TEXT)|Time (TEXT),lat,lon~2026-07-25 14:30:00,54,-1.5",
        "''|time=t (Europe/Berlin)|t (Europe/Berlin),lat,lon~2026-07-25 16:30:00,54,-1.5",
        "+02:00|time=t (not UTC)|t (not UTC),lat,lon~2026-07-25 16:30:00,54,-1.5",
        "UTC|time=t|t,lat,lon,timezone~2026-07-25 14:30:00,54,-1.5,NA",
        "UTC|time=t|t,lat,lon,offset~2026-07-25 14:30:00,54,-1.5,-1250",
        "UTC|''|,rad,rad~time,lat,lon~2026-07-25T14:30:00Z,0.942477796,-0.026179939"
      })
  void itIsReadRightly(String zone, String chosen, String table) throws IOException {
    Event fix = read(zone, chosen, table).getFirst();

    assertThat(Instant.ofEpochMilli(fix.timeMs())).isEqualTo("2026-07-25T14:30:00Z");
    assertThat(fix.latE7()).isCloseTo(540_000_000, within(1));
    assertThat(fix.lonE7()).isCloseTo(-15_000_000, within(1));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "--column date=Date|''|Date,Time,Lat,Lon~2026-07-25,2026-07-26 14:30:00,54,-1.5",
        "dates alone|''|Date,Time,Lat,Lon~2026-07-24T23:00:00Z,14:30:00,54,-1.5~2026-07-24T23:00:00Z,14:30:01,54,-1.5",
        "correct 'time'|''|time,half,lat,lon~2026-07-25 02:30:00,p.m.,54,-1.5",
        "--time-zone +02:00|''|Time zone: UTC+02:00~time,lat,lon~2026-07-25 16:30:00,54,-1.5",
        "which unit|agl=Höhe (Fuß)|time,lat,lon,Höhe (Fuß)~2026-07-25T14:30:00Z,54,-1.5,300",
        "--time-zone +02:00|''|Time (UTC+2),lat,lon~2026-07-25 16:30:00,54,-1.5",
        "correct 'time'|''|time,half,lat,lon~2026-07-25 02:30:00,p. m.,54,-1.5",
        "dates alone|''|Date,Time,Lat,Lon~2026-07-24 06:00,07:00:00,54,-1.5~2026-07-25 06:10,19:00:00,54,-1.5",
        "which unit|agl=h (100 ft)|time,lat,lon,h (100 ft)~2026-07-25T14:30:00Z,54,-1.5,3",
        "which unit|''|time,lat,lon,agl~UTC,deg,deg,Fuss~2026-07-25T14:30:00Z,54,-1.5,300",
        "which unit|agl=agl_kft|time,lat,lon,agl_kft~2026-07-25T14:30:00Z,54,-1.5,3.5",
        "which unit|agl=hundreds of feet|time,lat,lon,hundreds of feet~2026-07-25T14:30:00Z,54,-1.5,35",
        "which unit|amsl=FL|time,lat,lon,FL~2026-07-25T14:30:00Z,54,-1.5,35",
        "two zones|date=Date (local)|Date (local),Time (UTC),lat,lon~2026-07-26,23:30:00,54,-1.5",
        "--time-zone +02:00|''|time,lat,lon,offset~2026-07-25 16:30:00,54,-1.5,+02:00",
        "--time-zone Europe/Berlin|time=time|time,lat,lon,zone~2026-07-25 16:30:00,54,-1.5,Europe/Berlin",
        "--time-zone +02:00|time=t|t,lat,lon,utc_offset~2026-07-25 16:30:00,54,-1.5,+0200",
        "zone of 'utc_offset'|time=t|t,lat,lon,utc_offset~2026-07-25 16:30:00,54,-1.5,2",
        "zone of 'timezone'|time=t|t,lat,lon,timezone~2026-07-25 16:30:00,54,-1.5,CEST",
        "zone of 'Time (CEST)'|time=Time (CEST)|Time (CEST),lat,lon~2026-07-25 16:30:00,54,-1.5",
        "zone of 'tz'|time=t|t,lat,lon,tz~2026-07-25 16:30:00,54,-1.5,W. Europe Standard Time",
        "zone of 'tz'|time=t|t,lat,lon,tz~2026-07-25 16:30:00,54,-1.5,(UTC+01:00) Amsterdam",
        "zone of 'tz'|time=t|t,lat,lon,tz~2026-07-25 16:30:00,54,-1.5,cest",
        "zone of 'tz'|time=t|t,lat,lon,tz~2026-07-25 16:30:00,54,-1.5,5.5",
        "zone of 'utc_offset'|time=t|t,lat,lon,utc_offset~2026-07-25 16:30:00,54,-1.5,+2h",
        "zone of 'time_cest'|time=time_cest|time_cest,lat,lon~2026-07-25 16:30:00,54,-1.5",
        "zone of 't (non-UTC)'|time=t (non-UTC)|t (non-UTC),lat,lon~2026-07-25 16:30:00,54,-1.5",
        "--time-zone +02:00|time=t|t,lat,lon,offset~2026-07-25 16:30:00,54,-1.5,+0200",
        "--time-zone +02:00|time=t (+02:00)|t (+02:00),lat,lon~2026-07-25 16:30:00,54,-1.5",
        "--time-zone Europe/Berlin|''|# Time zone: Europe/Berlin~time,lat,lon~2026-07-25 16:30:00,54,-1.5",
        "midnight|''|date,time,lat,lon~2026-07-20,10:00:00,54,-1.5~2026-07-25,23:59:59,54,-1.5~2026-07-25,00:00:00,54,-1.5",
        "from when|time=gps_time|gps_time,lat,lon~1469025018,54,-1.5",
        "midnight|''|date,time,lat,lon~2026-07-25,23:59:59,54,-1.5~2026-07-25,00:00:00,54,-1.5",
        "minutes|''|time,lat,N/S,lon,E/W~2026-07-25T14:30:00Z,0030.5000,N,00130.0000,E",
        "which unit|agl=agl_dm|time,lat,lon,agl_dm~2026-07-25T14:30:00Z,54,-1.5,900"
      })
  void orItIsAQuestion(String question, String chosen, String table) {
    assertThatThrownBy(() -> read("UTC", chosen, table)).hasMessageContaining(question);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "time=utc_time|utc_time,lat,lon~2026-07-25 14:30:00,54,-1.5",
        "time=UTC Time|UTC Date,UTC Time,lat,lon~2026-07-25,14:30:00,54,-1.5",
        "''|Date (UTC),Time,lat,lon~2026-07-25,14:30:00,54,-1.5",
        "''|time,lat,lon,timezone~2026-07-25 14:30:00,54,-1.5,UTC",
        "''|time,lat,lon,utc_offset~2026-01-25 14:30:00,54,-1.5,0~2026-07-25 14:30:00,54,-1.5,0"
      })
  void aStatedUtcIsNotPassedOverForTheOption(String chosen, String table) {
    assertThatThrownBy(() -> read("Europe/London", chosen, table))
        .hasMessageContaining("give --time-zone Z");
  }

  @ParameterizedTest
  @ValueSource(strings = {"9999", "32767", "65535"})
  void aLoggersLargestNumberIsNoHeight(String cell) throws IOException {
    assertThat(read("UTC", "", "time,lat,lon,agl~2026-07-25 14:30:00,54,-1.5," + cell))
        .allMatch(fix -> fix.hasFix() && Double.isNaN(fix.height().aglM()))
        .hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"nan,nan,0", "NA,NA,0", "91,181,0", "54,-1.5,-1"})
  void aMarkForNoPositionCostsOnlyItsFix(String cells) throws IOException {
    assertThat(
            read(
                "UTC",
                "",
                "time,lat,lon,field.status.status~2026-07-25 14:30:00,54,-1.5,0~2026-07-25 14:30:01,"
                    + cells))
        .extracting(Event::hasFix)
        .containsExactly(true, false);
  }

  private List<Event> read(String zone, String chosen, String table) throws IOException {
    String[] choice = chosen.split("=", 2);
    Path file = Files.writeString(folder.resolve("one.csv"), table.replace('~', '\n') + "\n");
    return new TrackCsv(
            chosen.isEmpty() ? Map.of() : Map.of(choice[0], choice[1]),
            zone.isEmpty() ? null : ZoneId.of(zone),
            null)
        .read(file, _ -> {}, _ -> {})
        .getOrDefault("one", List.of());
  }
}
