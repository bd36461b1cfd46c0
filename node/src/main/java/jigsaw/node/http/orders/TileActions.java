package jigsaw.node.http.orders;

import java.util.List;
import java.util.Map;
import jigsaw.control.admin.Administration;
import jigsaw.control.admin.Outcome;
import jigsaw.node.http.request.JsonFields;
import jigsaw.operator.MapTiles;
import tools.jackson.databind.JsonNode;

/** Reads the order that gives the console's map its background. */
final class TileActions {
  private TileActions() {}

  static void addTo(Map<String, AdminEndpoints.Action> actions) {
    actions.put("tiles-set", AdminActions.of(TileActions::set, "url", "attribution", "max_zoom"));
  }

  private static Administration.Change set(JsonNode body) {
    String url = JsonFields.text(body, "url");
    if (url.equals("off")) {
      return (current, _) ->
          new Outcome(MapTiles.removeFrom(current), List.of("~ map tiles: none"));
    }
    JsonNode zoom = body.path("max_zoom");
    if (!zoom.isMissingNode() && !zoom.isInt()) {
      throw new IllegalArgumentException("'max_zoom' must be a whole number");
    }
    MapTiles tiles =
        new MapTiles(
            url,
            body.has("attribution") ? JsonFields.text(body, "attribution") : "",
            zoom.asInt(MapTiles.USUAL_ZOOM));
    return (current, _) ->
        new Outcome(tiles.addTo(current), List.of("~ map tiles: from " + tiles.origin()));
  }
}
