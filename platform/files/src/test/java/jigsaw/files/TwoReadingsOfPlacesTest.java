package jigsaw.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import jigsaw.core.geo.Places;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.files.mission.MissionFiles;
import jigsaw.files.places.Shapes;
import jigsaw.files.text.Degrees;
import jigsaw.files.text.FileProblem;
import jigsaw.files.trace.TraceReader;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.locationtech.jts.geom.Coordinate;

/** Where a file of places has two readings, the reader asks, and obeys the answer. */
class TwoReadingsOfPlacesTest {
  private static final String HERE = "'geometry':{'type':'Point','coordinates':[8,47]}";

  private final List<FileProblem> notes = new ArrayList<>();
  private Path folder = Path.of("");
  private String range = "50";
  private String kinds = "imagery";

  @BeforeEach
  void nameFolder(@TempDir Path temporary) {
    folder = temporary;
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          'buffer_m':500                                    | ignore: [buffer_m]
          'keepOutMetres':'500'                             | ignore: [keepOutMetres]
          'diameter':80                                     | ignore: [diameter]
          'max_alt_m':120                                   | heights: ignore
          'UPPER_VAL':'400'                                 | heights: ignore
          'opening_hours':'Sa 20:00-23:00'                  | during: always
          'min_alt':60                                      | heights: ignore
          'CEILING':'FL 95'                                 | heights: ignore
          'active':'Sat 20:00-23:00'                        | during: always
          'applicability':[{'permanent':'NO'}]              | during: always
          'limitedApplicability':[{'startDateTime':'2027'}] | during: always
          """)
  void aPropertyThatCouldChangeAVerdictIsAskedAbout(String property, String key)
      throws IOException {
    String site = "{'id':'a','properties':{" + property + "}," + HERE + "}";
    assertThatThrownBy(() -> read("", site)).hasMessageContainingAll("('a')", "'" + key + "'");
    assertThat(places(key, site).getFirst().shape().getDimension()).isZero();
  }

  @Test
  void everyOtherPropertyIsUsedOrNamedAsLeftOut() throws IOException {
    places(
        "",
        "{'properties':{'name':'a','radius':9,'owner':'b','floor':0,'ceiling':99999,'buffer':0},"
            + HERE
            + "}");
    assertThat(notes)
        .extracting(FileProblem::cause)
        .contains("properties that are left out: buffer, ceiling, floor, owner");
  }

  @Test
  void aNameThatTwoFeaturesAnswerToIsAskedAbout() throws IOException {
    for (String[] ids : new String[][] {{"0", "1", "1", "2"}, {"1", "2", "0", "1"}}) {
      String sites =
          ("{'id':%s,'properties':{'id':%s},"
                  + HERE
                  + "},{'id':%s,'properties':{'id':%s},"
                  + HERE
                  + "}")
              .formatted((Object[]) ids);
      assertThatThrownBy(() -> read("", sites))
          .hasMessageContainingAll("'1'", "named_by: id", "named_by: property");
      assertThat(places("named_by: id", sites))
          .extracting(PlaceSpec::name)
          .containsExactly(ids[0], ids[2]);
      assertThat(places("named_by: property", sites))
          .extracting(PlaceSpec::name)
          .containsExactly(ids[1], ids[3]);
    }
  }

  @Test
  void oneSwappedPlaceAmongOthersIsAskedAbout() throws IOException {
    String sites = "{'id':'a'," + HERE + "},{'id':'b'," + HERE.replace("8,47", "47.1,8") + "}";
    assertThatThrownBy(() -> read("", sites)).hasMessageContainingAll("('b')", "axes: lon_lat");
    assertThat(places("axes: lon_lat", sites)).hasSize(2);
  }

  @Test
  void aLongEdgeGoesTheWayThatTheUserSays() throws IOException {
    String world =
        "{'id':'a','geometry':{'type':'Polygon','coordinates':[[[-179.99,-85],[179.99,-85],[179.99,85],[-179.99,85],[-179.99,-85]]]}}";
    assertThatThrownBy(() -> read("", world))
        .hasMessageContainingAll("long_edges: short", "long_edges: long");
    PlaceSpec wide = places("long_edges: long", world).getFirst();
    PlaceSpec narrow = places("long_edges: short", world).getFirst();
    assertThat(
            List.of(
                holds(wide, 8, 47),
                holds(wide, 180, 47),
                holds(narrow, 8, 47),
                holds(narrow, 180, 47)))
        .containsExactly(true, false, false, true);
  }

  @Test
  void aRadiusBesideHeightsInFeetIsAskedAbout() throws IOException {
    String zone =
        "{'identifier':'a','country':'X','geometry':[{'uomDimensions':'FT','horizontalProjection':{'type':'Circle','center':[8,47],'radius':1000}}]}";
    assertThatThrownBy(() -> read("", zone))
        .hasMessageContainingAll("radius_unit: ft", "radius_unit: m");
    assertThat(holds(places("radius_unit: m", zone).getFirst(), 8, 47.008)).isTrue();
    assertThat(holds(places("radius_unit: ft", zone).getFirst(), 8, 47.003)).isFalse();
  }

  @Test
  void aPlaceInANearbyDatumIsWidenedByItsError() throws IOException {
    PlaceSpec site =
        places("", "{'id':'a','crs':{'properties':{'name':'EPSG:4269'}}," + HERE + "}").getFirst();
    // At latitude 47 a degree is 111,171 m northwards and 76,056 m eastwards.
    assertThat(holds(site, 8, 47 + 2 / 111_171.0) && holds(site, 8 - 2 / 76_056.0, 47)).isTrue();
    assertThat(holds(site, 8, 47 + 2.2 / 111_171.0) || holds(site, 8 - 2.2 / 76_056.0, 47))
        .isFalse();
  }

  @Test
  void aSitesNameIsKnownWhateverItsSpaces() throws IOException {
    List<PlaceSpec> sites = places("", "{'id':'North\u00A0Quay\u200B'," + HERE + "}");
    assertThat(new Places(sites).named("North Quay")).containsExactly(0);
  }

  @Test
  void aCollectThatNearlyNamesASiteIsRefusedAndAnyOtherUnknownNameIsNoted() throws IOException {
    Mission mission = read("", "{'id':'North Quay'," + HERE + "}");
    assertThatThrownBy(() -> collect(mission, "north-quay"))
        .hasMessageContaining("did you mean 'North Quay'?");
    collect(mission, "North Quay");
    assertThat(notes).isEmpty();
    collect(mission, "mill");
    assertThat(notes).singleElement().matches(note -> note.cause().contains("'mill'"));
  }

  @Test
  void aSensorsRangeIsAskedForOnceARuleCountsItsKind() throws IOException {
    range = "";
    assertThatThrownBy(() -> read("", "{'id':'a'," + HERE + "}"))
        .hasMessageContaining("sensor_range");
    kinds = "sonar";
    assertThat(read("", "{'id':'a'," + HERE + "}").agents().getFirst().sensorRangeM())
        .isGreaterThan(2e7);
  }

  private void collect(Mission mission, String site) {
    String line =
        "{\"agent\":\"d\",\"t\":1799128800000,\"type\":\"collect\",\"kind\":\"imagery\",\"site\":\""
            + site
            + "\"}";
    try (TraceReader trace =
        TraceReader.open(
            new ByteArrayInputStream(line.getBytes(StandardCharsets.UTF_8)),
            "trace",
            mission,
            notes::add)) {
      trace.next();
    }
  }

  private List<PlaceSpec> places(String key, String features) throws IOException {
    return read(key, features).rules().getFirst().places();
  }

  private Mission read(String key, String features) throws IOException {
    Files.writeString(
        folder.resolve("sites.geojson"), ("{'features':[" + features + "]}").replace('\'', '"'));
    Files.writeString(
        folder.resolve("roster.csv"),
        "agent,squad,region,lat,lon,max_speed,kinds,sensor_range\nd,s,r,47,8,9,"
            + kinds
            + ","
            + range
            + "\n");
    return MissionFiles.read(
        Files.writeString(
            folder.resolve("mission.yaml"),
            """
            name: m
            starts: 2027-01-05T06:00:00Z
            roster: roster.csv
            rules:
              - name: pictures
                type: collection
                places: sites.geojson
                kinds: [imagery]
                within: 1h
                %s
            """
                .formatted(key)),
        notes::add);
  }

  private static boolean holds(PlaceSpec place, double lon, double lat) {
    return place
        .shape()
        .intersects(
            Shapes.FACTORY.createPoint(new Coordinate(Degrees.toE7(lon), Degrees.toE7(lat))));
  }
}
