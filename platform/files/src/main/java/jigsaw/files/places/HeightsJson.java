package jigsaw.files.places;

import java.util.List;
import java.util.stream.Stream;
import jigsaw.core.spec.HeightBand;
import jigsaw.core.spec.HeightBand.Above;
import jigsaw.files.text.Json;
import jigsaw.files.text.Leftovers;
import jigsaw.files.text.Lengths;
import jigsaw.files.text.Lengths.Unit;
import jigsaw.files.text.Values;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * A band of heights as a rule, a feature's {@code heights} property and a geozone's layer state it.
 * Reading throws IllegalArgumentException, with the cause.
 */
public final class HeightsJson {
  private static final String EXAMPLE = "{from: 60m, to: 120m, above: ground}";

  private HeightsJson() {}

  public static HeightBand read(JsonNode json) {
    if (json.stringValue("").equalsIgnoreCase("ignore")) {
      return HeightBand.ALL;
    }
    if (!json.isObject()) {
      throw new IllegalArgumentException("expected 'ignore', or keys as in " + EXAMPLE);
    }
    new Leftovers(json.propertyNames()).allowOnly(List.of("from", "to", "above"));
    if (!json.hasNonNull("above")) {
      throw new IllegalArgumentException("'above' is missing; it is 'ground' or 'sea'");
    }
    return HeightBand.of(
        json.hasNonNull("from") ? metres(json.get("from"), Unit.M) : HeightBand.NO_FLOOR,
        json.hasNonNull("to") ? metres(json.get("to"), Unit.M) : HeightBand.NO_CEILING,
        Json.constant(Above.values(), json.get("above").asString(""), "value of 'above'"));
  }

  /** Both its bounds must be measured from the same. */
  public static ObjectNode write(HeightBand band) {
    ObjectNode json = Json.MAPPER.createObjectNode();
    if (band.floorM() != HeightBand.NO_FLOOR) {
      json.put("from", text(band.floorM()));
    }
    if (band.ceilingM() != HeightBand.NO_CEILING) {
      json.put("to", text(band.ceilingM()));
    }
    return json.put("above", Json.word(band.floorAbove()));
  }

  /** Three decimals could be read as thousands. */
  private static String text(double metres) {
    return Values.format(metres).replaceFirst("\\.\\d{3}$", "$0\\0") + "m";
  }

  /** Reads the {@code layer} of an ED-318 geometry. */
  static HeightBand readLayer(JsonNode stated, List<String> ignored) {
    JsonNode layer = Geozones.withCurrentKeys(stated);
    if (StatedBounds.isStated(layer) && !layer.isObject()) {
      throw new IllegalArgumentException("its 'layer' must be one object");
    }
    StatedBounds.allowOnly(
        layer, ignored, List.of("uom", "lower", "lowerReference", "upper", "upperReference"));
    String word = layer.hasNonNull("uom") ? layer.get("uom").asString("") : "m";
    Unit unit =
        Unit.named(word)
            .orElseThrow(
                () ->
                    new IllegalArgumentException(
                        "its layer's unit is '" + word + "', not m or ft"));
    double floorM =
        StatedBounds.isStated(layer.path("lower"))
            ? metres(layer.get("lower"), unit)
            : HeightBand.NO_FLOOR;
    double ceilingM =
        StatedBounds.isStated(layer.path("upper"))
                && metres(layer.get("upper"), Unit.M) < HeightBand.STATED_NO_CEILING
            ? metres(layer.get("upper"), unit)
            : HeightBand.NO_CEILING;
    boolean grounded =
        floorM == HeightBand.NO_FLOOR || (floorM == 0 && !layer.hasNonNull("lowerReference"));
    return new HeightBand(
        floorM,
        grounded ? Above.GROUND : referenceOf(layer, "lower"),
        ceilingM,
        ceilingM == HeightBand.NO_CEILING ? Above.GROUND : referenceOf(layer, "upper"));
  }

  static ObjectNode writeLayer(HeightBand band) {
    ObjectNode layer = Json.MAPPER.createObjectNode().put("uom", "m");
    if (band.floorM() != HeightBand.NO_FLOOR) {
      layer.put("lower", band.floorM()).put("lowerReference", codeOf(band.floorAbove()));
    }
    if (band.ceilingM() != HeightBand.NO_CEILING) {
      layer.put("upper", band.ceilingM()).put("upperReference", codeOf(band.ceilingAbove()));
    }
    return layer;
  }

  private static String codeOf(Above above) {
    return above == Above.GROUND ? "AGL" : "AMSL";
  }

  private static Above referenceOf(JsonNode layer, String bound) {
    String code = layer.path(bound + "Reference").asString("");
    return Stream.of(Above.values())
        .filter(above -> codeOf(above).equalsIgnoreCase(code))
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "its %s limit is measured from '%s', and events give only AGL and AMSL"
                        .formatted(bound, code)));
  }

  private static double metres(JsonNode value, Unit ofBareNumber) {
    return Lengths.metres(
        value.isString() ? Values.withOneReading(value.asString()) : value.asString(""),
        ofBareNumber);
  }
}
