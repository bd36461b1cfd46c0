package jigsaw.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import jigsaw.core.rule.RuleTypes;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.files.places.PlaceChoices;
import jigsaw.files.places.PlacesReader;
import jigsaw.files.places.Shapes;
import jigsaw.files.text.Degrees;
import jigsaw.files.text.FileProblem;
import jigsaw.files.text.FileProblems;
import jigsaw.files.text.YamlSection;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.Polygon;

class PlacesReaderTest {
  private final List<FileProblem> notes = new ArrayList<>();
  private String keys = "";
  private Path file = Path.of("");

  @BeforeEach
  void nameFile(@TempDir Path folder) {
    file = folder.resolve("cells.geojson");
  }

  @Test
  void aHoleIsOutsideAndItsRimInsideInEitherWinding() throws IOException {
    for (String shell :
        List.of("[[0,0],[4,0],[4,4],[0,4],[0,0]]", "[[0,0],[0,4],[4,4],[4,0],[0,0]]")) {
      Geometry shape = shape("Polygon", "[" + shell + ",[[1,1],[2,1],[2,2],[1,2],[1,1]]]");
      assertThat(List.of(holds(shape, 3, 3), holds(shape, 1, 1.5), holds(shape, 1.5, 1.5)))
          .containsExactly(true, true, false);
    }
    assertThat(notes).isEmpty();
  }

  @Test
  void aBoxAcrossTheAntimeridianIsCutThereWithItsHole() throws IOException {
    keys = "long_edges: short";
    Geometry shape =
        shape(
            "Polygon",
            """
            [[[179.9,0],[-179.9,0],[-179.9,1],[179.9,1],[179.9,0]],
             [[-179.97,0.4],[-179.93,0.4],[-179.93,0.6],[-179.97,0.6],[-179.97,0.4]]]""");
    assertThat(List.of(179.95, 180.0, -180.0, -179.91)).allMatch(lon -> holds(shape, lon, 0.5));
    assertThat(List.of(0.0, 179.8, -179.8, -179.95)).noneMatch(lon -> holds(shape, lon, 0.5));
  }

  @Test
  void aBandRoundTheWorldStaysWhole() throws IOException {
    assertThat(
            holds(shape("Polygon", "[[[-180,10],[180,10],[180,20],[-180,20],[-180,10]]]"), 0, 15))
        .isTrue();
  }

  @Test
  void overlappingPartsCountOnce() throws IOException {
    Geometry shape =
        shape(
            "MultiPolygon",
            "[[[[0,0],[2,0],[2,2],[0,2],[0,0]]],[[[1,1],[3,1],[3,3],[1,3],[1,1]]]]");
    assertThat(shape.getArea()).isEqualTo(7e14);
  }

  @Test
  void aRingThatCrossesItselfKeepsAllItsGround() throws IOException {
    Random random = new Random(1);
    for (int round = 0; round < 60; round++) {
      // Rings a few units wide make rounding matter as much as it can.
      int size = round % 2 == 0 ? 50 : 5_000_000;
      Coordinate[] ring = new Coordinate[9];
      Arrays.setAll(ring, i -> new Coordinate(random.nextInt(size), random.nextInt(size)));
      ring[8] = ring[0];
      Polygon drawn = Shapes.FACTORY.createPolygon(ring);
      Geometry shape =
          shape(
              "Polygon",
              Stream.of(ring)
                  .map(at -> "[" + at.x / 1e7 + "," + at.y / 1e7 + "]")
                  .collect(Collectors.joining(",", "[[", "]]")));
      assertThat(shape.covers(drawn.getExteriorRing())).isTrue();
      for (int i = 0; i < 200; i++) {
        Geometry point =
            Shapes.FACTORY.createPoint(new Coordinate(random.nextInt(size), random.nextInt(size)));
        assertThat(shape.intersects(point) || !drawn.intersects(point)).isTrue();
      }
    }
    assertThat(notes)
        .isNotEmpty()
        .allMatch(note -> note.cause().matches("feature 1 \\('a'\\): .*no less ground"));
  }

  @Test
  void aLaterRingThatIsNoHoleIsGround() throws IOException {
    Geometry apart = rings(square(0, 4), square(10, 14), square(11, 12));
    assertThat(List.of(1.0, 13.0)).allMatch(at -> holds(apart, at, at));
    assertThat(List.of(7.0, 11.5)).noneMatch(at -> holds(apart, at, at));

    Geometry island = rings(square(0, 9), square(1, 8), square(3, 6), square(4, 5));
    assertThat(List.of(0.5, 3.5)).allMatch(at -> holds(island, at, at));
    assertThat(List.of(2.0, 4.5)).noneMatch(at -> holds(island, at, at));

    Geometry overlapping = rings(square(0, 4), square(2, 6));
    assertThat(List.of(1.0, 3.0, 5.0)).allMatch(at -> holds(overlapping, at, at));
  }

  @Test
  void aHoleThatBarelyCrossesItsOutlineOrIsWrittenTwiceStaysAHole() throws IOException {
    assertThat(holds(rings(square(0, 4), square(2, 4.001)), 3, 3)).isFalse();
    assertThat(holds(rings(square(0, 4), square(1, 2), square(1, 2)), 1.5, 1.5)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{CRS,'features':[{'id':'a','geometry':{SHAPE}}]}",
        "{'features':[{'id':'a',CRS,'geometry':{SHAPE}}]}",
        "{'id':'a','geometry':{SHAPE,CRS}}"
      })
  void anotherDatumIsRefusedWhereverItIsStated(String form) throws IOException {
    String shape = "'type':'Polygon','coordinates':[" + square(0, 1) + "]";
    String text = form.replace("SHAPE", shape).replace("CRS", "'crs':%s").replace('\'', '"');
    String named = "{\"type\":\"name\",\"properties\":{\"name\":\"%s\"}}";
    for (String crs :
        List.of(
            named.formatted("urn:ogc:def:crs:EPSG::4301"),
            named.formatted("EPSG:44326"),
            "{\"type\":\"EPSG\",\"properties\":{\"code\":4230}}",
            "{\"type\":\"link\",\"properties\":{\"href\":\"data.prj\"}}")) {
      assertThatThrownBy(() -> read(Files.writeString(file, text.formatted(crs))))
          .hasMessageContainingAll("'crs'", "WGS 84");
    }
    for (String crs :
        List.of(
            "null",
            named.formatted("urn:ogc:def:crs:OGC:1.3:CRS84"),
            named.formatted("EPSG:4326"),
            "{\"type\":\"EPSG\",\"properties\":{\"code\":4326}}")) {
      assertThat(read(Files.writeString(file, text.formatted(crs)))).hasSize(1);
    }
    assertThat(notes).isEmpty();
    read(Files.writeString(file, text.formatted(named.formatted("urn:ogc:def:crs:EPSG::4258"))));
    assertThat(notes).anyMatch(note -> note.cause().contains("4258"));
  }

  @Test
  void eachFeatureThatCannotBeUsedIsRefusedByName() {
    String box = "[[[0,0],[1,0],[1,1],[0,0]]]";
    assertThatThrownBy(
            () ->
                read(
                    feature("a", "Polygon", box),
                    feature("a", "Polygon", box),
                    feature(
                        "b",
                        "Polygon",
                        "[[[-41.3,174.8],[-41.2,174.8],[-41.2,174.9],[-41.3,174.8]]]"),
                    feature("c", "LineString", "[[0,0],[1,1]]"),
                    feature("d", "Point", "[0,1]"),
                    feature("e", "Polygon", "[[[0,0],[1,1],[2,2],[0,0]]]"),
                    feature("f", "Polygon", "[[0,0],[1,0],[1,1],[0,0]]"),
                    feature("", "Polygon", box),
                    "{\"id\":\"g\",\"geometry\":null}",
                    feature("h", "Polygon", box).replace("{}", "{\"atMost\":1}")))
        .hasMessageContainingAll(
            ":3: feature 2 ('a'): a duplicate name",
            ":4: feature 3 ('b'): latitude 174.8 is outside -90 to 90; are latitude and longitude swapped?",
            ":5: feature 4 ('c'): a LineString cannot be used",
            ":6: feature 5 ('d'): it is a point",
            ":7: feature 6 ('e'): it encloses no ground",
            ":8: feature 7 ('f'): expected a position",
            ":9: feature 8: it has no name",
            ":10: feature 9 ('g'): it has no geometry",
            ":11: feature 10 ('h'): it has the property 'atMost'; did you mean 'at_most'?");
  }

  @Test
  void aCircleIsCoveredAndBarelyExceeded() throws IOException {
    keys = "radius_unit: ft";
    String ed318 =
        """
        {"properties":{"identifier":"a"},"geometry":{"type":"Point","coordinates":[179.99,60],"extent":{"subType":"Circle","radius":3048}}}""";
    String ed269 =
        """
        {"identifier":"b","country":"X","geometry":[{"uomDimensions":"FT","horizontalProjection":{"type":"Circle","center":[179.99,60],"radius":10000}}]}""";
    // At latitude 60 a degree is 111,412 m northwards and 55,800 m eastwards.
    assertThat(read(ed318, ed269))
        .hasSize(2)
        .extracting(PlaceSpec::shape)
        .allMatch(
            shape ->
                holds(shape, 179.99, 60 + 3048 / 111_412.0)
                    && !holds(shape, 179.99, 60 + 3055 / 111_412.0))
        .allMatch(
            shape ->
                holds(shape, -180.01 + 3048 / 55_800.0, 60)
                    && !holds(shape, -180.01 + 3055 / 55_800.0, 60));
  }

  @Test
  void publishedZoneFilesLoadWhole() throws IOException {
    Path zones = Samples.realData("zones");
    assertThatThrownBy(() -> read(zones.resolve("faa-facility-map.geojson")))
        .hasMessageContainingAll("('1')", "CEILING", "heights: ignore");
    keys = "heights: ignore, during: always";
    Map.of(
            "ed269-interuss-sample.json", List.of("LSXX"),
            "ed269-luxembourg.json", List.of("LU-P-001", "LU-T-002"),
            "ed318-example-circle.json", List.of("ABC1234"),
            "ed318-example-two-layers.json", List.of("NFZ6547"),
            "faa-facility-map.geojson", List.of("1", "2"))
        .forEach(
            (name, places) ->
                assertThat(read(zones.resolve(name)))
                    .extracting(PlaceSpec::name)
                    .isEqualTo(places));

    Map<String, Geometry> swiss =
        read(zones.resolve("swiss-ed318-national.zip")).stream()
            .collect(Collectors.toMap(PlaceSpec::name, PlaceSpec::shape));
    assertThat(swiss)
        .hasSize(1179)
        .allSatisfy((name, shape) -> assertThat(shape.isValid()).as(name).isTrue());
    assertThat(holds(Objects.requireNonNull(swiss.get("GE70-0")), 6.1127, 46.1794)).isFalse();
    assertThat(notes).anyMatch(note -> note.cause().matches(".*'VBS_8-0'.*repaired.*"));
  }

  private Geometry rings(String... rings) throws IOException {
    return shape("Polygon", "[" + String.join(",", rings) + "]");
  }

  private static String square(double from, double to) {
    return "[[%1$s,%1$s],[%2$s,%1$s],[%2$s,%2$s],[%1$s,%2$s],[%1$s,%1$s]]".formatted(from, to);
  }

  private Geometry shape(String type, String coordinates) throws IOException {
    Geometry shape = read(feature("a", type, coordinates)).getFirst().shape();
    assertThat(shape.isValid()).isTrue();
    assertThat(shape.getCoordinates()).allMatch(at -> at.x % 1 == 0 && at.y % 1 == 0);
    return shape;
  }

  private List<PlaceSpec> read(String... features) throws IOException {
    return read(Files.writeString(file, "{\"features\":[\n" + String.join(",\n", features) + "]}"));
  }

  private List<PlaceSpec> read(Path places) {
    FileProblems findings = new FileProblems(notes::add);
    List<PlaceSpec> read =
        new PlacesReader(findings, 1_799_128_800_000L, Mission.NO_END)
            .read(places, RuleTypes.named("occupancy").syntax(), 3, choices(findings));
    findings.throwIfAny();
    return read;
  }

  private PlaceChoices choices(FileProblems findings) {
    try {
      Path rule = Files.writeString(file.resolveSibling("rule.yaml"), "{" + keys + "}");
      return PlaceChoices.of(YamlSection.parse(rule, findings));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static String feature(String id, String type, String coordinates) {
    return "{\"id\":\"%s\",\"properties\":{},\"geometry\":{\"type\":\"%s\",\"coordinates\":%s}}"
        .formatted(id, type, coordinates);
  }

  private static boolean holds(Geometry shape, double lon, double lat) {
    return shape.intersects(
        Shapes.FACTORY.createPoint(new Coordinate(Degrees.toE7(lon), Degrees.toE7(lat))));
  }
}
