package jigsaw.cli.shift;

import java.util.Locale;
import tools.jackson.databind.JsonNode;

/** The regions' mirrors in a status, for a person. */
final class MirrorText {
  private static final long NORMAL_LAG_MS = 2000;

  private MirrorText() {}

  static String of(JsonNode mirror) {
    String region = mirror.path("region").asString();
    if (!mirror.hasNonNull("partner")) {
      return region + ": NOT MIRRORED, since no other region has machines that it does not use";
    }
    long lagMs = mirror.path("lag_ms").asLong(0);
    String lag =
        mirror.hasNonNull("lag_ms")
            ? String.format(
                Locale.ROOT, "%s %.1f s", lagMs > NORMAL_LAG_MS ? "LAG" : "lag", lagMs / 1000.0)
            : "NOT KNOWN TO BE WHOLE";
    return "%s: partner %s, %s%s%s"
        .formatted(
            region,
            mirror.path("partner").asString(),
            lag,
            mirror.has("refusal") ? ". " + mirror.path("refusal").asString() : "",
            mirror.has("shortage")
                ? ". TOO LITTLE ROOM FOR A TAKE-OVER: " + mirror.path("shortage").asString()
                : "");
  }
}
