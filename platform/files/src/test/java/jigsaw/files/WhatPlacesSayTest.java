package jigsaw.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.files.mission.MissionFiles;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever a file says about a place is obeyed, or refused with a key that settles it. */
class WhatPlacesSayTest {
  private static final String OUTLINE = "[8,47Z],[8.1,47Z],[8,47.1Z],[8,47Z]";
  private static final String ZONE = "'identifier':'A','country':'LVA'";

  @TempDir Path folder;
  private final List<String> notes = new ArrayList<>();

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          lower_limit_altitude | 2500
          upperLimitAltitude   | 4500
          ALT_MAX_FT           | 400
          height_limit_m       | 60
          zone_ceiling         | 120
          Obergrenze           | 'FL 95'
          altitude             | 120
          vertical             | 'GND - 2500 ft MSL'
          coordRefSys          | 'http://www.opengis.net/def/crs/EPSG/0/4277'
          spatialReference     | {'wkid':4301}
          source               | 'Amap, GCJ-02'
          axis_order           | 'lat,lon'
          operating_hours      | 'daytime'
          OPENINGHOURS         | 'daytime'
          expirydate           | '2027-02-01'
          date_from            | '2027-02-01'
          note                 | 'Mo-Fr 08:00-17:00'
          lifecycle            | 'Expired'
          extendedProperties   | {'phase':'withdrawn'}
          """)
  void itIsRefusedByNameUntilItIsIgnored(String key, String value) throws IOException {
    String file = collection(feature("'a'", "'" + key + "':" + value, ""));
    assertThatThrownBy(() -> read(file, "")).hasMessageContaining("Add 'ignore: [");
    assertThat(read(file, "ignore: [" + key + "]")).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'lower_limit_altitude':0,'lower_limit_unit':'ft','lower_limit_alt_ref':'AGL','upper':'UNL'",
        "'spatialReference':{'wkid':4326,'latestWkid':4326},'Datum':'05.01.2027'",
        "'altitudeMode':'clampToGround','begin':null,'extrude':0,'fill':'#ED50FF','elevation':'120 m MSL'",
        "'updated':'2027-01-05T06:00+01:00','floor_area':90,'max_zoom':12,'owner':'Draft Horses Ltd'"
      })
  void whatChangesNothingIsOnlyNamed(String properties) throws IOException {
    assertThat(read(collection(feature("'a'", properties, "")), "")).hasSize(1);
    assertThat(notes).singleElement().asString().contains("left out");
  }

  @Test
  void aDatumBesideTheFeaturesIsRefusedToo() {
    String file = "{'spatialReference':{'wkid':4301},'features':[" + feature("'a'", "", "") + "]}";
    assertThatThrownBy(() -> read(file, "")).hasMessageContaining("ignore: [spatialReference]");
  }

  @Test
  void aThirdCoordinateIsNamedAndALevelOneIsAskedAbout() throws IOException {
    read(collection(feature("'a'", "", ",0")), "");
    assertThat(notes).singleElement().asString().contains("third coordinate");

    String lid = collection(feature("'a'", "", ",120"));
    assertThatThrownBy(() -> read(lid, "")).hasMessageContaining("ignore: [z]");
    assertThat(read(lid, "ignore: [z]")).hasSize(1);
    assertThat(read(lid.replaceFirst("8.1,47,120", "8.1,47,131"), "")).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          true  | 1       | ""               | ""
          true  | '0'     | ""               | ""
          true  | 'north' | ""               | north
          false | 1       | ""               | 1
          false | 'Wales' | ignore: [region] | ""
          """)
  void aGeozonesNumberedRegionIsNoHome(boolean isZone, String region, String key, String home)
      throws IOException {
    String properties = (isZone ? ZONE + "," : "") + "'region':" + region;
    assertThat(read(collection(feature("'a'", properties, "")), key).getFirst().region())
        .isEqualTo(home);
  }

  @Test
  void aZoneOfSeveralFeaturesIsNamedByTheirIds() throws IOException {
    String file = collection(feature("1", ZONE, "") + "," + feature("2", ZONE, ""));
    assertThatThrownBy(() -> read(file, "")).hasMessageContaining("named_by: id");
    assertThat(read(file, "named_by: id")).extracting(PlaceSpec::name).containsExactly("1", "2");
  }

  private static String feature(String id, String properties, String third) {
    return "{'id':%s,'properties':{%s},'geometry':{'type':'Polygon','coordinates':[[%s]]}}"
        .formatted(id, properties, OUTLINE.replace("Z", third));
  }

  private static String collection(String features) {
    return "{'features':[" + features + "]}";
  }

  private List<PlaceSpec> read(String file, String key) throws IOException {
    Files.writeString(folder.resolve("places.json"), file.replace('\'', '"'));
    Files.writeString(folder.resolve("roster.csv"), "agent,squad,region,max_speed\nd,s,north,9\n");
    String mission =
        "{name: m, starts: 2027-01-05T06:00:00Z, roster: roster.csv,"
            + " rules: [{name: ban, type: occupancy, at_most: 0, places: places.json, "
            + key
            + "}]}";
    return MissionFiles.read(
            Files.writeString(folder.resolve("mission.yaml"), mission),
            note -> notes.add(note.cause()))
        .rules()
        .getFirst()
        .places();
  }
}
