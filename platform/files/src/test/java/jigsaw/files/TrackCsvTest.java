package jigsaw.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import jigsaw.core.log.Event;
import jigsaw.files.text.Times;
import jigsaw.files.trace.TrackCsv;
import jigsaw.files.trace.TrackTimes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TrackCsvTest {
  private static final TrackTimes LONDON =
      new TrackTimes(ZoneId.of("Europe/London"), null, Stream.of());

  @ParameterizedTest
  @CsvSource({
    "1814443200",
    "1814443200000",
    "1814443200000000",
    "2027-07-01 13:00:00",
    "2027/7/1 1:00 pm",
    "2027-07-01T14:00:00+0200",
    "2027-07-01 12:00:00 UTC"
  })
  void readsOneInstantInManyForms(String text) {
    assertThat(Times.format(LONDON.parse(text))).isEqualTo("2027-07-01T12:00:00Z");
  }

  @ParameterizedTest
  @CsvSource({
    "03/04/2027 10:00,--date-order",
    "03/04/27 10:00,is the year?",
    "2027-10-31 01:30,Which offset",
    "12.5,from when",
    "20270701120000,from when"
  })
  void asksWhereThereAreTwoReadings(String text, String question) {
    assertThatThrownBy(() -> LONDON.parse(text)).hasMessageContaining(question);
  }

  @Test
  void readsASpreadsheetOnceItsZoneIsKnown(@TempDir Path dir) throws IOException {
    Path file =
        Files.writeString(
            dir.resolve("a.csv"),
            """
        \uFEFFMy buses
        ID;Vehicle ID;Time;Latitude;Longitude
        1;7;03.04.2027 10:00;53,5;-2,25

        2;7;13.04.2027 10:00;;
        """);
    assertThatThrownBy(() -> new TrackCsv(Map.of(), null, null).read(file, _ -> {}, _ -> {}))
        .hasMessageContaining("a.csv:3: in which time zone")
        .hasMessageNotContaining("a.csv:5");
    assertThat(new TrackCsv(Map.of(), ZoneId.of("UTC"), null).read(file, _ -> {}, _ -> {}))
        .isEqualTo(
            Map.of(
                "7",
                List.of(
                    Event.position(Times.parse("2027-04-03T10:00:00Z"), 535_000_000, -22_500_000),
                    Event.position(Times.parse("2027-04-13T10:00:00Z"), 0, 0))));
  }
}
