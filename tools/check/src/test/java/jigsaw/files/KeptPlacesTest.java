package jigsaw.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.change.Amendment;
import jigsaw.core.delta.MissionDelta;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.MissionCodec;
import jigsaw.files.mission.KeptPlaces;
import jigsaw.files.mission.MissionBundle;
import jigsaw.files.text.Json;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class KeptPlacesTest {
  private static final String CELL =
      """
      {"id":"c%d","properties":{"at_most":%d},"geometry":{"type":"Polygon","coordinates":[[[2,1],[3,1],[3,%d],[2,1]]]}}""";

  @TempDir private Path folder;

  @Test
  void anOrderIsAsLargeAsItsChange() throws IOException {
    Mission current = mission("at_most: 3", 2000, cell -> CELL.formatted(cell, 3, 2));
    Mission stated = mission("at_most: 3", 2001, cell -> CELL.formatted(cell, 3, 2));

    KeptPlaces places = KeptPlaces.of(current, stated);

    assertThat(MissionBundle.write(places.rest()).toString() + places.kept()).hasSizeLessThan(2000);
    assertThat(Amendment.apply(current, sent(current, stated), 10_000).changes())
        .endsWith("+ place c2000 of r: limit 3");
  }

  @ParameterizedTest
  @CsvSource({"r, 2", "renamed, 3"})
  void shapesAreNotSentAgainForANewLimitOrName(String rule, int limit) throws IOException {
    IntFunction<String> cells = cell -> CELL.formatted(cell, limit, 2);
    Mission current = mission("at_most: 3", 2000, cell -> CELL.formatted(cell, 3, 2));
    Mission stated = mission(rule, "at_most: 3", 2000, cells);

    KeptPlaces places = KeptPlaces.of(current, stated);
    Mission next = Amendment.apply(current, sent(current, stated), 10_000).mission();
    ByteWriter delta = new ByteWriter();
    MissionDelta.write(current, next, delta);

    assertThat(MissionBundle.write(places.rest()).toString() + places.kept()).hasSizeLessThan(2000);
    assertThat(delta.size()).isLessThan(2000 * 80);
    assertThat(MissionDelta.read(current, new ByteReader(delta.toBytes())))
        .isEqualTo(Amendment.apply(current, stated, 10_000).mission());
  }

  @Test
  void anyEditsChangeWhatTheWholeFilesWould() throws IOException {
    Random random = new Random(1);
    String[] terms = {"at_most: 3", "at_most: 4", "scope: reach", "scope: fleet"};
    Mission current = mission(terms[0], 8, cell -> CELL.formatted(cell, 3, 2));
    for (int order = 1; order <= 100; order++) {
      int added = 100 + order;
      Mission stated =
          mission(
              terms[random.nextInt(terms.length)],
              9,
              cell ->
                  CELL.formatted(
                      cell == 8 ? added : cell + 10 * (random.nextInt(6) / 5),
                      3 + random.nextInt(6) / 5,
                      2 + random.nextInt(6) / 5));
      Amendment whole = Amendment.apply(current, stated, order * 10_000L);

      Amendment split = Amendment.apply(current, sent(current, stated), order * 10_000L);

      assertThat(split.changes()).containsExactlyInAnyOrderElementsOf(whole.changes());
      current = MissionCodec.decode(MissionCodec.encode(split.mission()));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "[]",
        "{\"other\":[]}",
        "{\"r\":1}",
        "{\"r\":[[0,1]]}",
        "{\"r\":[[0,1,1.5]]}",
        "{\"r\":[[1,1,1]]}",
        "{\"r\":[[0,1,2]]}",
        "{\"r\":[[0,1,1,-1]]}",
        "{\"r\":[[0,1,1,2.5]]}",
        "{\"r\":[[0,0,1]]}"
      })
  void runsThatDoNotFitAreRefused(String kept) throws IOException {
    Mission current = mission("at_most: 3", 2, cell -> CELL.formatted(cell, 3, 2));
    Mission rest = mission("at_most: 3", 1, cell -> CELL.formatted(cell, 3, 2));

    assertThatThrownBy(() -> new KeptPlaces(rest, Json.MAPPER.readTree(kept)).joinedWith(current))
        .hasMessageStartingWith("'kept' must");
  }

  private static Mission sent(Mission current, Mission stated) {
    KeptPlaces places = KeptPlaces.of(current, stated);
    return new KeptPlaces(
            MissionBundle.read(MissionBundle.write(places.rest())),
            Json.MAPPER.readTree(places.kept().toString()))
        .joinedWith(current);
  }

  private Mission mission(String terms, int cells, IntFunction<String> cell) throws IOException {
    return mission("r", terms, cells, cell);
  }

  private Mission mission(String rule, String terms, int cells, IntFunction<String> cell)
      throws IOException {
    String features = IntStream.range(0, cells).mapToObj(cell).collect(Collectors.joining(","));
    return new Checked(folder)
        .mission(
            "name: " + rule + ", type: occupancy, " + terms,
            Checked.HEADER + "a,s,r,,,1,,\n",
            "{\"features\":[" + features + "]}",
            _ -> {})
        .endingAt(Mission.NO_END);
  }
}
