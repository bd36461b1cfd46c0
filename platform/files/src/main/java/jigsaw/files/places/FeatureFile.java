package jigsaw.files.places;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import jigsaw.files.text.InputException;
import jigsaw.files.text.Json;
import jigsaw.files.text.TextFile;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The features of a GeoJSON file, each with the line on which it starts.
 *
 * @param rest the collection's other members
 */
record FeatureFile(List<Feature> features, ObjectNode rest) {
  /**
   * A feature, not yet checked.
   *
   * @param datumErrorM how far its coordinates may be from those of WGS 84
   */
  record Feature(long line, JsonNode json, double datumErrorM) {}

  private static final List<String> TOTALS =
      List.of("numberMatched", "totalFeatures", "context/matched");

  /** The features of a FeatureCollection, or the file's one Feature. Throws InputException. */
  static FeatureFile read(Path file, Consumer<String> notes) {
    List<Feature> features = new ArrayList<>();
    ObjectNode top = Json.MAPPER.createObjectNode();
    try (JsonParser in = Json.STRICT.createParser(TextFile.read(file))) {
      if (in.nextToken() != JsonToken.START_OBJECT) {
        throw new InputException(file.toString(), 1, "expected a GeoJSON FeatureCollection");
      }
      for (String key = in.nextName(); key != null; key = in.nextName()) {
        if (in.nextToken() == JsonToken.START_ARRAY
            && (key.equals("features") || key.equals(Geozones.ZONE_LIST))) {
          while (in.nextToken() != JsonToken.END_ARRAY) {
            long line = in.currentTokenLocation().getLineNr();
            JsonNode json =
                Objects.requireNonNullElse(in.readValueAsTree(), Json.MAPPER.nullNode());
            features.add(new Feature(line, Geozones.asFeature(json), 0));
          }
        } else {
          top.set(key, in.<JsonNode>readValueAsTree());
        }
      }
      if (in.nextToken() != null) {
        throw new InputException(
            file.toString(),
            in.currentTokenLocation().getLineNr(),
            "more follows the first object; put all features in one FeatureCollection");
      }
    } catch (JacksonException e) {
      long line = e.getLocation() == null ? 0 : e.getLocation().getLineNr();
      throw new InputException(file.toString(), line, "not valid JSON: " + Json.cause(e));
    }
    refuseOnePageOfSeveral(file, top, features.size());
    if (top.has("geometry")) {
      features.add(new Feature(1, top, 0));
    }
    if (features.isEmpty()) {
      throw new InputException(
          file.toString(), 1, "it has no features; expected a GeoJSON FeatureCollection");
    }
    try {
      double errorM =
          StatedDatum.errorM(
              Stream.concat(Stream.of(top), features.stream().map(Feature::json)).toList(), notes);
      return new FeatureFile(
          features.stream().map(each -> new Feature(each.line, each.json, errorM)).toList(),
          top.has("geometry") ? top.objectNode() : top);
    } catch (IllegalArgumentException e) {
      throw new InputException(file.toString(), 1, String.valueOf(e.getMessage()));
    }
  }

  /** ArcGIS, WFS and OGC API servers cut a long answer short, and say so beside the features. */
  private static void refuseOnePageOfSeveral(Path file, JsonNode top, int count) {
    String sign = null;
    boolean counted = false;
    for (String total : TOTALS) {
      long stated = top.at("/" + total).asLong(-1);
      counted |= stated >= 0;
      if (stated > count) {
        sign = "'%s' is %d, and it holds %d".formatted(total, stated, count);
      }
    }
    if (top.findValues("exceededTransferLimit").stream().anyMatch(flag -> flag.asBoolean(false))) {
      sign = "'exceededTransferLimit' is true";
    } else if (!counted && hasNextPage(top)) {
      sign = "it links to the 'next' one";
    }
    if (sign != null) {
      throw new InputException(
          file.toString(),
          1,
          "it is one page of several: " + sign + "; fetch all its features into one file");
    }
  }

  private static boolean hasNextPage(JsonNode top) {
    return !top.path("next").stringValue("").isEmpty()
        || top.path("links")
            .valueStream()
            .anyMatch(link -> link.path("rel").stringValue("").equals("next"));
  }
}
