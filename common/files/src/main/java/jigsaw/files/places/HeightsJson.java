package jigsaw.files.places;

import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import jigsaw.core.spec.HeightBand;
import jigsaw.core.spec.HeightBand.Above;
import jigsaw.files.text.Json;
import jigsaw.files.text.Values;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * A band of heights as a rule, a feature's {@code heights} property and a geozone's layer state it.
 * Reading throws IllegalArgumentException, with the cause.
 */
public final class HeightsJson {
  private static final String EXAMPLE = "{from: 60m, to: 120m, above: ground}";
  private static final Pattern LENGTH = Pattern.compile("(?i)(-?\\d+(?:\\.\\d+)?)\\s*(m|km|ft)?");

  private HeightsJson() {}

  public static HeightBand read(JsonNode json) {
    if (json.stringValue("").equalsIgnoreCase("ignore")) {
      return HeightBand.ALL;
    }
    if (!json.isObject()) {
      throw new IllegalArgumentException("expected 'ignore', or keys as in " + EXAMPLE);
    }
    HoursJson.allowOnly(json, List.of("from", "to", "above"));
    if (!json.hasNonNull("above")) {
      throw new IllegalArgumentException("'above' is missing; it is 'ground' or 'sea'");
    }
    return HeightBand.of(
        json.hasNonNull("from") ? metres(json.get("from"), "m") : HeightBand.NO_FLOOR,
        json.hasNonNull("to") ? metres(json.get("to"), "m") : HeightBand.NO_CEILING,
        Json.constant(Above.values(), json.get("above").asString(""), "value of 'above'"));
  }

  /** Both its bounds must be measured from the same. */
  public static ObjectNode write(HeightBand band) {
    ObjectNode json = Json.MAPPER.createObjectNode();
    if (band.floorM() != HeightBand.NO_FLOOR) {
      json.put("from", Values.format(band.floorM()) + "m");
    }
    if (band.ceilingM() != HeightBand.NO_CEILING) {
      json.put("to", Values.format(band.ceilingM()) + "m");
    }
    return json.put("above", Json.word(band.floorAbove()));
  }

  /** Reads the {@code layer} of an ED-318 geometry. */
  static HeightBand readLayer(JsonNode layer) {
    String unit = layer.path("uom").stringValue("m").toLowerCase(Locale.ROOT);
    if (!unit.matches("m|ft")) {
      throw new IllegalArgumentException("its layer's unit is '" + unit + "', not m or ft");
    }
    double floorM =
        StatedBounds.isStated(layer.path("lower"))
            ? metres(layer.get("lower"), unit)
            : HeightBand.NO_FLOOR;
    double ceilingM =
        StatedBounds.isStated(layer.path("upper"))
                && metres(layer.get("upper"), "m") < HeightBand.STATED_NO_CEILING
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

  private static double metres(JsonNode value, String usualUnit) {
    String text = value.isNumber() ? Values.format(value.asDouble()) : value.asString("").strip();
    Matcher length = LENGTH.matcher(text);
    if (!length.matches()) {
      throw new IllegalArgumentException("'" + text + "' is not a height such as 120m or 400ft");
    }
    String perUnit =
        switch (Objects.requireNonNullElse(length.group(2), usualUnit).toLowerCase(Locale.ROOT)) {
          case "ft" -> "0.3048";
          case "km" -> "1000";
          default -> "1";
        };
    return new BigDecimal(length.group(1)).multiply(new BigDecimal(perUnit)).doubleValue();
  }
}
