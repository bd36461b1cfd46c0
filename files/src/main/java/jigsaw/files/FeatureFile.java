package jigsaw.files;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Finds the features of a GeoJSON file, each with the line on which it starts. */
final class FeatureFile {
  /** A feature, not yet checked. */
  record Feature(long line, JsonNode json) {}

  private FeatureFile() {}

  /** The features of a FeatureCollection, or the file's one Feature. Throws InputException. */
  static List<Feature> read(Path file) {
    List<Feature> features = new ArrayList<>();
    ObjectNode top = Json.MAPPER.createObjectNode();
    try (JsonParser in = Json.MAPPER.createParser(TextFile.read(file))) {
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
            features.add(new Feature(line, Geozones.asFeature(json)));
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
    if (top.has("geometry")) {
      features.add(new Feature(1, top));
    }
    if (features.isEmpty()) {
      throw new InputException(
          file.toString(), 1, "it has no features; expected a GeoJSON FeatureCollection");
    }
    return features;
  }
}
