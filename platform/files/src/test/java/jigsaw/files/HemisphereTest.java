package jigsaw.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import jigsaw.core.log.Event;
import jigsaw.files.trace.TrackCsv;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Tracks whose degrees are unsigned, with the hemisphere in a column of its own. */
class HemisphereTest {
  @TempDir Path folder = Path.of("");

  @ParameterizedTest
  @CsvSource({
    "N/S;E/W, 1;2;N;W, 1, -2",
    "GPSLatitudeRef;GPSLongitudeRef, 1;2;South;East, -1, 2",
    "lat_dir;lon_dir, 1;2;s;w, -1, -2",
    "NS;EW, -1;-2;S;W, -1, -2",
    "NS;EW, -1;-2;;, -1, -2",
    "Hemisphere, 1;2;SW, -1, -2",
    "valid;heading, 1;2;Y;NE, 1, 2"
  })
  void theColumnsGiveTheSigns(String headings, String row, int lat, int lon) throws IOException {
    assertThat(fix(Map.of(), headings, row)).isEqualTo(at(lat, lon));
  }

  @ParameterizedTest
  @CsvSource({"-1;2;N;E, disagree", "1;2;N;O, 'O'", "1;2;N;, hemisphere"})
  void aRowWithTwoReadingsIsRefused(String row, String cause) {
    assertThatThrownBy(() -> fix(Map.of(), "N/S;E/W", "1;2;N;W", row)).hasMessageContaining(cause);
  }

  @Test
  void aColumnThatMayBeOneIsAQuestion() throws IOException {
    assertThatThrownBy(() -> fix(Map.of(), "side", "1;2;W"))
        .hasMessageContainingAll("--column ew=side", "ew=none");
    assertThat(fix(Map.of("ew", "side"), "side", "1;2;W")).isEqualTo(at(1, -2));
    assertThat(fix(Map.of("ew", "none"), "side", "1;2;W")).isEqualTo(at(1, 2));
    assertThat(fix(Map.of(), "course", "1;2;W", "1;2;S", "1;2;NNE")).isEqualTo(at(1, 2));
  }

  @ParameterizedTest
  @CsvSource({"E/O, O, O", "quadrant, NW, NW", "card, W, V", "x, Oeste, ?", "lon_x, L, L"})
  void aColumnIsAQuestionWhateverElseItHolds(String heading, String first, String second) {
    assertThatThrownBy(() -> fix(Map.of(), heading, "1;2;" + first, "1;2;" + second))
        .hasMessageContaining("--column ew=" + heading);
  }

  private static Event at(int lat, int lon) {
    return Event.position(1_814_443_200_000L, lat * 10_000_000, lon * 10_000_000);
  }

  private Event fix(Map<String, String> columns, String headings, String... rows)
      throws IOException {
    String text =
        "time;lat;lon;"
            + headings
            + "\n2027-07-01T12:00:00Z;"
            + String.join("\n2027-07-01T12:00:01Z;", rows);
    Path file = Files.writeString(folder.resolve("a.csv"), text + "\n");
    return new TrackCsv(columns, null, null)
        .read(file, _ -> {}, _ -> {})
        .values()
        .iterator()
        .next()
        .getFirst();
  }
}
