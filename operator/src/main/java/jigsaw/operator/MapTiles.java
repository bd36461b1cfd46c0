package jigsaw.operator;

import java.util.Base64;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.proto.RegionMessages;
import jigsaw.files.text.Json;
import jigsaw.schema.view.StoredTiles;
import tools.jackson.databind.node.ObjectNode;

/**
 * The operator's own background for the console's map. Browsers fetch it, and nodes never do.
 *
 * @param url has {z}, {x}, and {y} or, where rows are counted from the south, {-y}
 * @param maxZoom the deepest level that the server has
 */
public record MapTiles(String url, String attribution, int maxZoom) {
  public static final int USUAL_ZOOM = 19;
  private static final String SETTING = "map-tiles";
  private static final int LONGEST = 1000;

  /**
   * Its origin goes into the page's policy, so it holds nothing that could widen that. A page that
   * came over TLS may load plain HTTP only from the browser's own machine.
   */
  private static final Pattern ADDRESS =
      Pattern.compile(
          "((?:https://[A-Za-z0-9][A-Za-z0-9.-]*|http://(?:localhost|127\\.0\\.0\\.1))(?::\\d{1,5})?)/[!-~]*");

  public MapTiles {
    if (url.length() > LONGEST || attribution.length() > LONGEST) {
      throw new IllegalArgumentException(
          "the address and the attribution may each have " + LONGEST + " characters");
    } else if (!ADDRESS.matcher(url).matches()
        || !Stream.of("{z}", "{x}", "{y}").allMatch(url.replace("{-y}", "{y}")::contains)
        || url.replaceAll("\\{([zxy]|-y)}", "").matches(".*[{}].*")) {
      throw new IllegalArgumentException(
          "the tiles' address must be like https://HOST/{z}/{x}/{y}.png, with no other braces");
    } else if (maxZoom < 0 || maxZoom > 24) {
      throw new IllegalArgumentException("the deepest zoom level must be from 0 to 24");
    }
  }

  public static Optional<MapTiles> in(Configuration configuration) {
    return Optional.ofNullable(configuration.settings().get(SETTING))
        .map(text -> RegionMessages.parse(StoredTiles.parser(), Base64.getDecoder().decode(text)))
        .map(one -> new MapTiles(one.getUrl(), one.getAttribution(), one.getMaxZoom()));
  }

  public static Configuration removeFrom(Configuration configuration) {
    return configuration.withoutSetting(SETTING);
  }

  public Configuration addTo(Configuration configuration) {
    StoredTiles stored =
        StoredTiles.newBuilder()
            .setUrl(url)
            .setAttribution(attribution)
            .setMaxZoom(maxZoom)
            .build();
    return configuration.withSetting(
        SETTING, Base64.getEncoder().encodeToString(stored.toByteArray()));
  }

  /** The server alone, without a key that the rest of the address may hold. */
  public String origin() {
    return ADDRESS.matcher(url).replaceFirst("$1");
  }

  public ObjectNode toJson() {
    return Json.MAPPER
        .createObjectNode()
        .put("url", url)
        .put("attribution", attribution)
        .put("max_zoom", maxZoom);
  }
}
