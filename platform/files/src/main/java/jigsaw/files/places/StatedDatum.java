package jigsaw.files.places;

import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.Locale;
import java.util.Set;
import java.util.function.Consumer;
import tools.jackson.databind.JsonNode;

/** The {@code crs} member of GeoJSON before RFC 7946, which GDAL still writes by default. */
final class StatedDatum {
  /** The last part of a name, as in {@code urn:ogc:def:crs:EPSG::4326}. */
  private static final Set<String> WGS_84 =
      Set.of("crs84", "crs84h", "84", "wgs84", "4326", "4979");

  /** ETRS89 and NAD83, in which authorities publish. */
  private static final Set<String> NEAR_WGS_84 = Set.of("4258", "4269");

  private static final double NEAR_M = 2;

  private StatedDatum() {}

  /** How far these objects may be from WGS 84. Throws IllegalArgumentException if that is far. */
  static double errorM(Collection<JsonNode> objects, Consumer<String> notes) {
    Set<JsonNode> stated = new LinkedHashSet<>();
    for (JsonNode object : objects) {
      stated.add(object.path("crs"));
      stated.addAll(object.path("geometry").findValues("crs"));
    }
    stated.removeIf(crs -> crs.isMissingNode() || crs.isNull());
    double errorM = 0;
    for (JsonNode crs : stated) {
      JsonNode properties = crs.path("properties");
      String name =
          properties.path("name").asString(properties.path("code").asString(crs.asString("")));
      String code = name.toLowerCase(Locale.ROOT).replaceFirst(".*[:/#]", "");
      if (NEAR_WGS_84.contains(code)) {
        notes.accept(
            "its 'crs', " + name + ", is up to 2 m off WGS 84, so each place is widened by 2 m");
        errorM = NEAR_M;
      } else if (!WGS_84.contains(code)) {
        throw new IllegalArgumentException(
            "its 'crs' is %s, and not WGS 84; convert it, as with ogr2ogr -t_srs EPSG:4326"
                .formatted(name.isEmpty() ? crs : name));
      }
    }
    return errorM;
  }
}
