package jigsaw.operator;

import java.io.IOException;
import java.io.InputStream;
import java.util.Map;
import java.util.Optional;

/** The web console's files. They hold no data, so they need no token. */
public final class Console {
  private static final String WEBJARS = "/META-INF/resources/webjars/";
  private static final Map<String, String> LIBRARIES =
      Map.of(
          "leaflet.js", WEBJARS + "leaflet/1.9.4/dist/leaflet.js",
          "leaflet.css", WEBJARS + "leaflet/1.9.4/dist/leaflet.css",
          "preact.js", WEBJARS + "preact/10.27.2/dist/preact.module.js");
  private static final Map<String, String> TYPES =
      Map.of("html", "text/html", "js", "text/javascript", "css", "text/css");

  private Console() {}

  /** One of the files. */
  public record Asset(String contentType, byte[] bytes) {}

  /** The page loads nothing from elsewhere but those tiles, and runs only these files' scripts. */
  public static String policy(Optional<MapTiles> tiles) {
    return "default-src 'self'; img-src 'self' data:%s; base-uri 'none'; frame-ancestors 'none'"
        .formatted(tiles.map(own -> " " + own.origin()).orElse(""));
  }

  public static Optional<Asset> asset(String name) throws IOException {
    if (!name.matches("[a-z]+\\.(html|js|css)")) {
      return Optional.empty();
    }
    try (InputStream in =
        Console.class.getResourceAsStream(LIBRARIES.getOrDefault(name, "/console/" + name))) {
      String type = TYPES.get(name.substring(name.indexOf('.') + 1)) + "; charset=utf-8";
      return in == null ? Optional.empty() : Optional.of(new Asset(type, in.readAllBytes()));
    }
  }
}
