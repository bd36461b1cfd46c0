package jigsaw.operator.explain;

import jigsaw.core.rule.RuleTypes;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.decide.settle.Warning;
import jigsaw.files.text.Json;
import jigsaw.files.text.Times;
import tools.jackson.databind.node.ObjectNode;

/** The places that are near their limit, as operators and their programs are told of them. */
public final class NearPlaces {
  private NearPlaces() {}

  public static ObjectNode toJson(Mission mission, Warning warning) {
    RuleSpec rule = mission.rules().get(warning.rule());
    PlaceSpec place = rule.places().get(warning.place());
    ObjectNode json =
        Json.MAPPER.createObjectNode().put("rule", rule.name()).put("place", place.name());
    json.put("since", warning.sinceMs() == Warning.UNTOLD ? null : Times.format(warning.sinceMs()));
    String state;
    if (RuleTypes.of(rule).syntax().hasLimit()) {
      json.put("used", warning.used()).put("limit", place.limit());
      state = "is at %d of %d".formatted(warning.used(), place.limit());
    } else {
      warning.lacks().forEach(json.putArray("lacks")::add);
      state =
          "lacks only "
              + (warning.lacks().isEmpty() ? "one piece" : String.join(" or ", warning.lacks()));
    }
    return json.put("summary", "%s at %s %s".formatted(rule.name(), place.name(), state));
  }
}
